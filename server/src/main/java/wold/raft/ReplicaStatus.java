package wold.raft;

import wold.raft.log.Configuration;

/**
 * One replica's state, for routing, placement and operators.
 *
 * @param leaderId the leader of {@code term}, or {@code PeerStatus.NO_NODE}
 * @param isIncomplete whether the replica is new or has lost entries, and has not caught up since
 * @param configuration the newest configuration in the log, which may be uncommitted
 * @param maxLagEntries on a leader, the most entries that a member has not acknowledged; elsewhere 0
 * @param awaitedNodeId a node that {@code waitReason} refers to, or {@code PeerStatus.NO_NODE}
 * @param isChangingLeader whether it waits only for the successor of a leader that it had seconds ago
 */
public record ReplicaStatus(
        int shard,
        Role role,
        long term,
        int leaderId,
        boolean isServing,
        boolean isRecovering,
        boolean isIncomplete,
        Configuration configuration,
        boolean isConfigurationCommitted,
        long lastTerm,
        long lastIndex,
        long appliedIndex,
        long maxLagEntries,
        WaitReason waitReason,
        int awaitedNodeId,
        boolean isChangingLeader) {

    /** A learner is a follower that the configuration does not list as a voter. */
    public enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    /** Why the replica is not a serving leader or a current follower. */
    public enum WaitReason {
        NONE,
        LOADING_STATE,
        /** Every member is empty, and no operator has stated that the cluster is new. */
        BOOTSTRAP,
        /** The disk may be old, and the awaited member has not reported its term. */
        TERM_OF_MEMBER,
        /** The replica has pinned a quorum with the awaited member, which must confirm the release. */
        PINNED_PARTNER,
        /** A quorum of the voters has lost entries, so the others cannot prove that they hold every commit. */
        LOST_DISKS,
        /** The shard was reset after this replica's log was written. */
        OBSOLETE_DISK,
        /** The log has not reached the leader's since the start, or since the disk was found to be possibly old. */
        CATCH_UP,
        SNAPSHOT,
        ELECTION,
        /** A serving leader has committed nothing for seconds, because too few followers have caught up. */
        QUORUM,
        /** The leader's first entry has not committed. */
        FIRST_COMMIT
    }
}
