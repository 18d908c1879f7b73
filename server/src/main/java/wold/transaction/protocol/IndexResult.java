package wold.transaction.protocol;

import java.util.List;
import wold.item.HashRange;
import wold.item.IndexStatus;

/** The answer to an {@link IndexRequest}. */
public sealed interface IndexResult {
    record CollectionSize(long byteCount) implements IndexResult {}

    record Predicted(List<Operation> entries) implements IndexResult {}

    /**
     * Every entry of the request is durable, except those at the listed positions.
     *
     * @param outdatedIndexes the entries whose items must be read again
     * @param duplicateIndexes the entries whose unique key belongs to another item
     */
    record EntriesWritten(List<Integer> outdatedIndexes, List<Integer> duplicateIndexes) implements IndexResult {}

    /** The committed backfill of a shard's {@code range}, of which {@code remainingHashCount} are left. */
    record Progress(HashRange range, long remainingHashCount, IndexStatus status) implements IndexResult {}
}
