package wold.raft;

import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;

/** Log positions that each wait for a batch of one WAL to be synced, in arrival order. Does not allocate per element. */
final class PositionQueue {
    /** Receives a position unless its group has left the position's term or is not ready. */
    interface Handler {
        void handlePosition(RaftGroup group, long index, long leaderBatch);
    }

    private final Handler handler;
    private final ArrayDeque<RaftGroup> groups = new ArrayDeque<>();
    /** The awaited batch, term, index and leader batch for each element of {@code groups}. */
    private final LongArrayQueue positions = new LongArrayQueue();

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    PositionQueue(Handler handler) {
        this.handler = handler;
    }

    /** {@code leaderBatch} is passed to the handler unchanged. */
    void addPosition(long awaitedBatch, RaftGroup group, long index, long leaderBatch) {
        groups.add(group);
        positions.addLong(awaitedBatch);
        positions.addLong(group.term);
        positions.addLong(index);
        positions.addLong(leaderBatch);
    }

    void drainThrough(long syncedBatch) {
        prefetchGroups(syncedBatch);
        while (!groups.isEmpty() && positions.peekLong() <= syncedBatch) {
            positions.pollLong();
            RaftGroup group = groups.remove();
            long term = positions.pollLong();
            long index = positions.pollLong();
            long leaderBatch = positions.pollLong();
            if (term == group.term && group.isReady) {
                handler.handlePosition(group, index, leaderBatch);
            }
        }
    }

    private void prefetchGroups(long syncedBatch) {
        LongArrayQueue.LongIterator position = positions.iterator();
        for (RaftGroup group : groups) {
            if (position.nextValue() > syncedBatch) {
                return;
            }
            prefetchSum += group.prefetchSynced() + position.nextValue() + position.nextValue() + position.nextValue();
        }
    }
}
