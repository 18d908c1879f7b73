package wold.raft.replication;

import org.agrona.collections.LongArrayQueue;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;

/** Log positions that each wait for a batch of one WAL to be synced, in arrival order. Does not allocate per element. */
public final class PositionQueue {
    /** Receives a position unless its group has left the position's term or is not ready. */
    public interface Handler {
        void handlePosition(RaftGroup group, long index, long leaderBatch);
    }

    private final RaftLoop loop;
    private final Handler handler;
    /** The awaited batch, shard, term, index and leader batch of each position. */
    private final LongArrayQueue positions = new LongArrayQueue();

    public PositionQueue(RaftLoop loop, Handler handler) {
        this.loop = loop;
        this.handler = handler;
    }

    /** {@code leaderBatch} is passed to the handler unchanged. */
    public void addPosition(long awaitedBatch, RaftGroup group, long index, long leaderBatch) {
        positions.addLong(awaitedBatch);
        positions.addLong(group.shard);
        positions.addLong(group.getTerm());
        positions.addLong(index);
        positions.addLong(leaderBatch);
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    public void drainThrough(long syncedBatch) {
        prefetchGroups(syncedBatch);
        while (!positions.isEmpty() && positions.peekLong() <= syncedBatch) {
            positions.pollLong();
            RaftGroup group = loop.groupsByShard[(int) positions.pollLong()];
            long term = positions.pollLong();
            long index = positions.pollLong();
            long leaderBatch = positions.pollLong();
            if (group != null && term == group.getTerm() && group.isReady()) {
                handler.handlePosition(group, index, leaderBatch);
            }
        }
    }

    private void prefetchGroups(long syncedBatch) {
        LongArrayQueue.LongIterator position = positions.iterator();
        while (position.hasNext() && position.nextValue() <= syncedBatch) {
            loop.prefetcher.queuePrefetch((int) position.nextValue(), false);
            position.nextValue();
            position.nextValue();
            position.nextValue();
        }
        loop.prefetcher.prefetchQueued();
    }
}
