package wold.transaction.replica;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Position;

/**
 * The result of an {@link AttemptScan}, as of the end of the replica's log.
 *
 * @param truncated whether matching records are omitted
 * @param resolvedTime null if the replica knows none, and before release 0.5.0
 */
public record AttemptRecords(
        List<Begin> begins,
        List<Vote> votes,
        boolean truncated,
        @Nullable ResolvedTime resolvedTime) {
    /** The replica has all writes of {@code shard} through {@code wallMillis}. */
    public record ResolvedTime(int shard, long wallMillis) {}

    /**
     * An attempt at its coordinator.
     *
     * @param tokenDigest in hexadecimal
     * @param shards the participants, in ascending order
     * @param voteIds one for each of {@code shards} if the attempt has committed, and otherwise none
     */
    public record Begin(
            Position attempt,
            String tokenDigest,
            List<Integer> shards,
            boolean decided,
            List<Position> voteIds,
            boolean ended) {}

    /** {@code items} describes the written keys, unless the replica no longer has them. */
    public record Vote(Position attempt, Position id, Resolution resolution, boolean dropped, List<String> items) {}
}
