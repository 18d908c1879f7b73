package wold.raft;

import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;

/** What must wait until the WAL records written so far are durable. */
final class SyncQueue {
    private record Task(long batch, Runnable action) {}

    private final ArrayDeque<RaftGroup> groups = new ArrayDeque<>();
    /** The batch, term and index for each element of {@code groups}. */
    private final LongArrayQueue positions = new LongArrayQueue();

    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private long writtenBatch;
    private long syncedBatch;
    private long waitStartNanos;

    void recordWrite(long batch, long nowNanos) {
        if (isSynced(writtenBatch)) {
            waitStartNanos = nowNanos;
        }
        writtenBatch = batch;
    }

    boolean isSynced(long batch) {
        return batch <= syncedBatch;
    }

    /** Returns for how long a written record has waited without any sync completing. */
    long getStallNanos(long nowNanos) {
        return isSynced(writtenBatch) ? 0 : nowNanos - waitStartNanos;
    }

    /** Calls {@link RaftGroup#onEntriesSynced} after the sync, which must be outstanding. Does not allocate. */
    void addEntries(RaftGroup group, long term, long index) {
        groups.add(group);
        positions.addLong(writtenBatch);
        positions.addLong(term);
        positions.addLong(index);
    }

    void runAfterSync(Runnable action) {
        if (isSynced(writtenBatch)) {
            action.run();
        } else {
            tasks.add(new Task(writtenBatch, action));
        }
    }

    void onSynced(long batch, long nowNanos) {
        syncedBatch = batch;
        waitStartNanos = nowNanos;
        prefetchGroups(batch);
        while (!groups.isEmpty() && positions.peekLong() <= batch) {
            positions.pollLong();
            groups.remove().onEntriesSynced(positions.pollLong(), positions.pollLong());
        }
        while (!tasks.isEmpty() && tasks.element().batch() <= batch) {
            tasks.remove().action().run();
        }
    }

    private void prefetchGroups(long batch) {
        LongArrayQueue.LongIterator position = positions.iterator();
        for (RaftGroup group : groups) {
            if (position.nextValue() > batch) {
                return;
            }
            prefetchSum += group.prefetchSynced() + position.nextValue() + position.nextValue();
        }
    }
}
