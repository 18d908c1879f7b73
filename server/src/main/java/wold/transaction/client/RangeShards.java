package wold.transaction.client;

import java.util.Arrays;
import wold.item.KeyLayout;
import wold.runtime.KeyRange;

/** The division of a range within one table among shards. */
public record RangeShards(KeyRange range, int shardCount) {
    public int getFirstShard() {
        return KeyLayout.getShard(range.start(), shardCount);
    }

    /** Returns whether the range continues after {@code shard}. */
    public boolean continuesAfter(int shard) {
        return shard + 1 < shardCount && Arrays.compareUnsigned(getBound(shard + 1), range.end()) < 0;
    }

    public KeyRange getPart(int shard) {
        return new KeyRange(
                shard == getFirstShard() ? range.start() : getBound(shard),
                continuesAfter(shard) ? getBound(shard + 1) : range.end());
    }

    private byte[] getBound(int shard) {
        return KeyLayout.createBound(KeyLayout.getTableId(range.start()), shard, shardCount);
    }
}
