package wold.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import wold.runtime.KeyRange;
import wold.storage.format.EngineLayout;

/**
 * What the store records about itself. It changes atomically with the rows.
 *
 * @param lineage the random number that this store shares with its log
 * @param installCount how many snapshots were installed
 * @param maxReplayBytes the {@link StorageSettings#maxReplayBytes} of the last start, or 0
 * @param liveStoreVersions by shard; a shard without an entry is in store version 0
 * @param obsoleteRanges the store versions that an install has replaced, until a checkpoint or a start deletes them
 */
public record StoreMetadata(
        long lineage,
        Checkpoint checkpoint,
        long installCount,
        long maxReplayBytes,
        SortedMap<Integer, Integer> liveStoreVersions,
        List<KeyRange> obsoleteRanges) {
    /**
     * The log frames that the store depends on.
     *
     * @param replaySequence the first frame to replay
     * @param requiredSequence the last frame that was synced before the checkpoint was written
     */
    public record Checkpoint(long replaySequence, long requiredSequence) {}

    public static StoreMetadata createInitial(long lineage) {
        return new StoreMetadata(lineage, new Checkpoint(1, 1), 0, 0, new TreeMap<>(), List.of());
    }

    public StoreMetadata withCheckpoint(Checkpoint newCheckpoint) {
        return new StoreMetadata(
                lineage, newCheckpoint, installCount, maxReplayBytes, liveStoreVersions, obsoleteRanges);
    }

    public StoreMetadata withMaxReplayBytes(long newMaxReplayBytes) {
        return new StoreMetadata(
                lineage, checkpoint, installCount, newMaxReplayBytes, liveStoreVersions, obsoleteRanges);
    }

    public StoreMetadata withInstall(int shard, int storeVersion) {
        SortedMap<Integer, Integer> storeVersions = new TreeMap<>(liveStoreVersions);
        storeVersions.put(shard, storeVersion);
        List<KeyRange> ranges = new ArrayList<>(obsoleteRanges);
        int liveStoreVersion = liveStoreVersions.getOrDefault(shard, 0);
        if (storeVersion != liveStoreVersion) {
            ranges.add(KeyRange.createForPrefix(EngineLayout.createPrefix(shard, liveStoreVersion)));
        }
        return new StoreMetadata(lineage, checkpoint, installCount + 1, maxReplayBytes, storeVersions, ranges);
    }

    StoreMetadata withoutObsoleteRanges(List<KeyRange> deletedRanges) {
        Set<KeyRange> ranges = new TreeSet<>(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned)
                .thenComparing(KeyRange::end, Arrays::compareUnsigned));
        ranges.addAll(obsoleteRanges);
        deletedRanges.forEach(ranges::remove);
        return new StoreMetadata(
                lineage, checkpoint, installCount, maxReplayBytes, liveStoreVersions, List.copyOf(ranges));
    }
}
