package wold.raft;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wold.raft.ReplicaStatus.Role;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.recovery.Recovery;
import wold.raft.replication.Leader;

/** Derives a {@link ReplicaStatus} from a group and its roles. */
final class ReplicaStatuses {
    /** Exceeds the time of a failover. */
    private static final long MAX_LEADER_CHANGE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private ReplicaStatuses() {}

    static ReplicaStatus createStatus(RaftGroup group) {
        Leader leader = group.getLeader();
        Recovery recovery = group.getRecovery();
        Role role = leader != null ? Role.LEADER : group.election.isCampaigning() ? Role.CANDIDATE : Role.FOLLOWER;
        WaitReason waitReason = getWaitReason(group, leader, recovery);
        int awaitedNodeId = recovery == null ? group.quorumPin.findBlockingPartner() : recovery.getAwaitedNodeId();
        return new ReplicaStatus(
                group.shard,
                role,
                group.getHighestKnownTerm(),
                group.getLeaderId(),
                leader != null && leader.isServing(),
                group.storage.getHardState().diskIdentity() != group.loop.storage.getDiskIdentity() || recovery != null,
                group.storage.getHardState().isIncomplete(),
                group.getConfiguration(),
                group.isConfigurationCommitted(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                group.getAppliedIndex(),
                leader == null ? 0 : leader.getMaxLagEntries(),
                waitReason,
                awaitedNodeId,
                (waitReason == WaitReason.ELECTION || waitReason == WaitReason.FIRST_COMMIT)
                        && recovery == null
                        && !group.follower.isCatchingUp()
                        && group.getLeaderLossNanos() > group.loop.nowNanos - MAX_LEADER_CHANGE_NANOS);
    }

    private static WaitReason getWaitReason(RaftGroup group, @Nullable Leader leader, @Nullable Recovery recovery) {
        if (!group.isReady()) {
            return group.isObsolete() ? WaitReason.OBSOLETE_DISK : WaitReason.LOADING_STATE;
        } else if (leader != null) {
            return !leader.isServing()
                    ? WaitReason.FIRST_COMMIT
                    : leader.isStalled() ? WaitReason.QUORUM : WaitReason.NONE;
        } else if (recovery != null && recovery.isAwaitingBootstrap()) {
            return WaitReason.BOOTSTRAP;
        } else if (recovery != null && recovery.isQuorumLost()) {
            return WaitReason.LOST_DISKS;
        } else if (group.follower.isReceivingSnapshot()) {
            return WaitReason.SNAPSHOT;
        } else if (recovery != null && !recovery.hasAdoptedTerm()) {
            return WaitReason.TERM_OF_MEMBER;
        } else if (group.getLeaderId() == NO_NODE) {
            return recovery == null && group.quorumPin.findBlockingPartner() != NO_NODE
                    ? WaitReason.PINNED_PARTNER
                    : WaitReason.ELECTION;
        }
        // Leaders pause a full follower, whose node reports the full disk instead and still serves its clients.
        boolean isCatchingUp = recovery != null || (group.follower.isCatchingUp() && !group.loop.isDiskFull);
        return isCatchingUp ? WaitReason.CATCH_UP : WaitReason.NONE;
    }
}
