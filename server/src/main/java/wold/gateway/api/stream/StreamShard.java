package wold.gateway.api.stream;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import wold.item.ShardRanges;
import wold.item.ShardSplit;

/** The records of {@code shard} after {@code splitCount} of its splits, and before the next. Each split ends one and starts two. */
record StreamShard(int shard, int splitCount) {
    static StreamShard decodeNumber(int number) {
        return new StreamShard((char) number, number >>> Character.SIZE);
    }

    /** Lists the stream shards, each with its parent. */
    static Map<StreamShard, Optional<StreamShard>> listLineage(ShardRanges ranges) {
        Map<StreamShard, Optional<StreamShard>> parents = new HashMap<>();
        ranges.streamDataShards().forEach(shard -> parents.put(new StreamShard(shard, 0), Optional.empty()));
        int[] splitCounts = new int[ranges.getGroupCount()];
        for (ShardSplit split : ranges.getSplits()) {
            if (split.isPublished()) {
                var parent = new StreamShard(split.parent(), splitCounts[split.parent()]++);
                parents.put(new StreamShard(parent.shard, parent.splitCount + 1), Optional.of(parent));
                parents.put(new StreamShard(split.child(), 0), Optional.of(parent));
            }
        }
        return parents;
    }

    int encodeNumber() {
        return splitCount << Character.SIZE | shard;
    }

    /** Returns the timestamps of the shard's published splits. */
    List<Long> listSplitTimestamps(ShardRanges ranges) {
        return ranges.getSplits().stream()
                .filter(split -> split.parent() == shard && split.isPublished())
                .map(ShardSplit::timestamp)
                .toList();
    }
}
