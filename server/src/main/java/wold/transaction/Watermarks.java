package wold.transaction;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of every shard's finished work, shared by its loops. A watermark describes committed entries, so it
 * stays true whoever reported it and however late it arrives. Watermarks replace a Finalize and its acknowledgement for
 * each vote; see journal/commit-path-cpu.md.
 */
public final class Watermarks {
    /** For each shard, the decided index and then the resolved index. */
    private final AtomicLongArray indexes;

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public Watermarks(int groupCount) {
        indexes = new AtomicLongArray(2 * groupCount);
    }

    /** Every Begin in the shard's log through this index has a committed Decision. */
    long getDecidedIndex(int shard) {
        return indexes.get(2 * shard);
    }

    /** Every vote in the shard's log through this index has a committed resolution. */
    long getResolvedIndex(int shard) {
        return indexes.get(2 * shard + 1);
    }

    Message.WatermarkReport createReport(IntStream shards, @Nullable Integer answerLoopIndex) {
        return new Message.WatermarkReport(
                shards.mapToObj(shard -> new Message.Watermark(shard, getDecidedIndex(shard), getResolvedIndex(shard)))
                        .toList(),
                answerLoopIndex);
    }

    void advanceIndexes(int shard, long decidedIndex, long resolvedIndex) {
        indexes.accumulateAndGet(2 * shard, decidedIndex, Math::max);
        indexes.accumulateAndGet(2 * shard + 1, resolvedIndex, Math::max);
    }
}
