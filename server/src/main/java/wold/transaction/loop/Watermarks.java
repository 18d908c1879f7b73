package wold.transaction.loop;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.runtime.Generations;
import wold.runtime.GrowingLongArray;
import wold.transaction.protocol.Message;

/**
 * What a node knows of every shard's finished work, shared by its loops. A watermark describes committed entries, so it
 * stays true whichever node reported it and however late it arrives. Watermarks replace a Finalize and its acknowledgement for
 * each vote; see journal/commit-path-cpu.md.
 */
public final class Watermarks {
    private static final int INDEX_BITS = 40;
    private static final int TERM_BITS = 19;
    private static final int GENERATION_BITS = Long.SIZE - INDEX_BITS - TERM_BITS;
    private static final long INDEX_MASK = (1L << INDEX_BITS) - 1;

    /** For each shard, the decided index and then the resolved index. */
    private final GrowingLongArray indexes = new GrowingLongArray();

    /** For each shard, the term and the index of an entry that this node's follower knows to be committed. */
    private final GrowingLongArray commits = new GrowingLongArray();

    /** Every Begin through this {@link Generations#qualifyIndex qualified index} has a committed Decision. */
    public long getDecidedIndex(int shard) {
        return indexes.getValue(2 * shard);
    }

    /** Every vote through this qualified index has a committed resolution. */
    public long getResolvedIndex(int shard) {
        return indexes.getValue(2 * shard + 1);
    }

    Message.WatermarkReport createReport(IntStream shards, @Nullable Integer answerLoopIndex) {
        return new Message.WatermarkReport(
                shards.mapToObj(shard -> new Message.Watermark(shard, getDecidedIndex(shard), getResolvedIndex(shard)))
                        .toList(),
                answerLoopIndex);
    }

    /** Only the shard's own loop calls it. A position that does not fit in a word is not recorded. */
    public void recordCommit(int shard, long term, long index) {
        long packedTerm = packTerm(term);
        if (index <= INDEX_MASK && packedTerm >= 0) {
            commits.setValue(shard, packedTerm << INDEX_BITS | index);
        }
    }

    /**
     * Returns true only if the entry that the leader of {@code term} appended at {@code index} is committed. The commit of a later entry of the same term implies that.
     */
    public boolean isCommitted(int shard, long term, long index) {
        long commit = commits.getValue(shard);
        return commit >>> INDEX_BITS == packTerm(term) && (commit & INDEX_MASK) >= index;
    }

    /** Returns the generation above the term's offset in it, or -1 if either is too large. */
    private static long packTerm(long term) {
        long generation = Generations.getGeneration(term);
        long offset = term - Generations.getFirstTerm(generation);
        return generation >>> GENERATION_BITS == 0 && offset >>> TERM_BITS == 0 ? generation << TERM_BITS | offset : -1;
    }

    public void advanceIndexes(int shard, long decidedIndex, long resolvedIndex) {
        indexes.raiseValue(2 * shard, decidedIndex);
        indexes.raiseValue(2 * shard + 1, resolvedIndex);
    }
}
