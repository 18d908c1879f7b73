package wold.transaction.split;

import java.util.function.Consumer;
import wold.item.HashRange;
import wold.item.ShardRanges;
import wold.item.ShardSplit;

/** The cluster map, as the parents of splits use it. */
public interface SplitMap {
    ShardRanges getRanges();

    /** Records the phase of {@code split}, unless the map has a later one. {@code callback} gets false without an answer, and for an abandoned split. */
    void reportProgress(ShardSplit split, Consumer<Boolean> callback);

    /** Starts a split of {@code shard} if one of these measurements exceeds its limit, and the shard still has {@code range}. */
    void reportUsage(int shard, HashRange range, long storedBytes, long entriesPerSecond);
}
