package wold.trace;

import org.jspecify.annotations.Nullable;

/** Why a request was refused, or why the first of its failed actions failed. A refusal has no {@code action}. */
public record Rejection(String reason, @Nullable Action action) {
    /** {@code key} is from {@link TracedKeys#limitKey}. {@code leaderId} leads {@code shard}, as far as the gateway knows. */
    public record Action(int index, byte[] key, int shard, int leaderId) {}
}
