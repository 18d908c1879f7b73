package wold.raft.log;

import java.util.ArrayDeque;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;

/** What must wait until the WAL records written so far are durable. */
public final class SyncQueue {
    private record Task(long batch, Runnable action) {}

    private final PositionQueue followerPositions;
    private final PositionQueue leaderPositions;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();

    private long writtenBatch;
    private long syncedBatch;
    private long waitStartNanos;

    public SyncQueue(RaftLoop loop) {
        followerPositions = new PositionQueue(
                loop, (group, index, leaderBatch) -> group.follower.onEntriesSynced(index, leaderBatch));
        leaderPositions = new PositionQueue(loop, (group, index, _) -> {
            if (group.leader != null) {
                group.leader.onEntriesSynced(index);
            }
        });
    }

    void recordWrite(long batch, long nowNanos) {
        if (isSynced(writtenBatch)) {
            waitStartNanos = nowNanos;
        }
        writtenBatch = batch;
    }

    public boolean isSynced(long batch) {
        return batch <= syncedBatch;
    }

    public boolean hasFollowerPositions() {
        return !followerPositions.isEmpty();
    }

    /** Returns for how long a written record has waited without any sync completing. */
    public long getStallNanos(long nowNanos) {
        return isSynced(writtenBatch) ? 0 : nowNanos - waitStartNanos;
    }

    /** Calls {@link Follower#onEntriesSynced} after the sync, which must be outstanding. */
    public void addFollowerPosition(RaftGroup group, long index, long leaderBatch) {
        followerPositions.addPosition(writtenBatch, group, index, leaderBatch);
    }

    /** Calls {@link Leader#onEntriesSynced} after the sync of {@code batch}, which must be outstanding. */
    public void addLeaderPosition(RaftGroup group, long index, long batch) {
        leaderPositions.addPosition(batch, group, index, batch);
    }

    public void runAfterSync(Runnable action) {
        if (isSynced(writtenBatch)) {
            action.run();
        } else {
            tasks.add(new Task(writtenBatch, action));
        }
    }

    public void onSynced(long batch, long nowNanos) {
        syncedBatch = batch;
        waitStartNanos = nowNanos;
        followerPositions.drainThrough(batch);
        leaderPositions.drainThrough(batch);
        while (!tasks.isEmpty() && tasks.element().batch() <= batch) {
            tasks.remove().action().run();
        }
    }
}
