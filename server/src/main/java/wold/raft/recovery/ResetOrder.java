package wold.raft.recovery;

import java.util.List;
import java.util.stream.Collectors;
import wold.runtime.Generations;

/**
 * An operator's order to restart a shard that may have lost commits. The replica on {@code sourceId} keeps its log, and
 * every other replica is erased.
 *
 * @param generation above the generation of every replica of the shard; see {@link Generations}
 * @param voters the voters of the new generation
 */
public record ResetOrder(int shard, int generation, int sourceId, List<Integer> voters) {
    public static final int MAX_GENERATION = 511;

    /** Throws {@link IllegalArgumentException} for a component that is out of range. No voter may be null. */
    public ResetOrder {
        voters = voters.stream().distinct().collect(Collectors.toUnmodifiableList());
        if (shard < 0 || generation < 1 || generation > MAX_GENERATION || voters.size() < 3) {
            throw new IllegalArgumentException(
                    "expected shard >= 0, generation in 1..%d and at least 3 voters, got shard=%d, generation=%d, voters=%s"
                            .formatted(MAX_GENERATION, shard, generation, voters));
        }
    }
}
