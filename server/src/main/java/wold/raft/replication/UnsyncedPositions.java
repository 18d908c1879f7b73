package wold.raft.replication;

import wold.raft.RaftGroup;
import wold.raft.RaftLoop;

/** The acknowledgements and commits of one loop that wait for a sync of its WAL. */
public final class UnsyncedPositions {
    private final PositionQueue followerPositions;
    private final PositionQueue leaderPositions;

    public UnsyncedPositions(RaftLoop loop) {
        followerPositions = new PositionQueue(
                loop, (group, index, leaderBatch) -> group.follower.onEntriesSynced(index, leaderBatch));
        leaderPositions = new PositionQueue(loop, (group, index, _) -> {
            if (group.getLeader() != null) {
                group.getLeader().onEntriesSynced(index);
            }
        });
    }

    /** Calls {@link Follower#onEntriesSynced} after the sync of the last written batch, which must be outstanding. */
    void addFollowerPosition(RaftGroup group, long index, long leaderBatch) {
        followerPositions.addPosition(group.loop.syncQueue.getWrittenBatch(), group, index, leaderBatch);
    }

    /** Calls {@link Leader#onEntriesSynced} after the sync of {@code batch}, which must be outstanding. */
    void addLeaderPosition(RaftGroup group, long index, long batch) {
        leaderPositions.addPosition(batch, group, index, batch);
    }

    public void onSynced(long batch) {
        followerPositions.drainThrough(batch);
        leaderPositions.drainThrough(batch);
    }
}
