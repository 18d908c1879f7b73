package wold.raft.membership;

import static wold.raft.leadership.LoopDelay.RANK_MILLIS;

import java.util.List;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.leadership.LoadReport;
import wold.raft.leadership.LoopDelay;
import wold.raft.replication.Leader;
import wold.raft.replication.Progress;

/**
 * The rule for who leads (journal/leader-selection.md). A voter's cost is its delay plus {@link LoopDelay#RANK_MILLIS} for each
 * rank. The leader counts the delay that it has sustained, and for the other voters three times their predicted delay. It
 * transfers to the cheapest voter, and the loop's shards follow at a pace that is proportional to the gain.
 */
final class LeaderSelector {
    /** Loops that are equally slow keep their leaders, although their delays vary. */
    private static final int PREDICTION_FACTOR = 3;

    /** Only a leader that refuses every write prefers a voter that is about to leave. */
    private static final int LEAVING_VOTER_MILLIS = LoadReport.FULL_DISK_MILLIS / 2;

    /**
     * The heartbeat intervals in which all of a loop's shards move for a gain of one rank. A transfer stalls its shard for
     * a few round trips, so all shards at once would stall every transaction (journal/failover.md).
     */
    private static final double HANDOVER_HEARTBEATS = 0.5;

    /** The longest handover. A target that compiles the leader's code would report its delay only after a faster one. */
    private static final double MAX_HANDOVER_HEARTBEATS = 8;

    private final RaftLoop loop;
    private final int shard;
    private final Leader leader;
    private final List<Integer> desiredVoters;

    LeaderSelector(RaftGroup group, Leader leader, List<Integer> desiredVoters) {
        this.loop = group.loop;
        this.shard = group.shard;
        this.leader = leader;
        this.desiredVoters = desiredVoters;
    }

    /** Returns whether another voter has a better rank. */
    boolean hasPreferredVoter() {
        return desiredVoters.stream().anyMatch(nodeId -> getRank(nodeId) < getRank(loop.nodeId));
    }

    /** Returns whether a voter is cheaper than the leader. If not {@code usesOwnRank}, the leader counts as the preferred voter. */
    boolean transferIfCheaper(boolean usesOwnRank) {
        int delayMillis = loop.delay.getLeaderDelayMillis();
        // A busy shard first finishes the transactions that its election has delayed.
        if (!leader.isIdle()
                && loop.nowNanos - leader.electedAtNanos < loop.settings.heartbeatNanos()
                && delayMillis < LoadReport.FULL_DISK_MILLIS) {
            return false;
        }
        return transferBelowCost(delayMillis + (usesOwnRank ? RANK_MILLIS * getRank(loop.nodeId) : 0), false);
    }

    /** The leader must leave. Returns whether a voter can take over. */
    boolean transferToCheapest() {
        return transferBelowCost(PREDICTION_FACTOR * LoadReport.BLOCKED_DISK_MILLIS, true);
    }

    private boolean transferBelowCost(double ownCostMillis, boolean isRequired) {
        Progress target = null;
        double targetCostMillis = ownCostMillis;
        for (Progress member : leader.members) {
            if (member.canLead() && (isRequired || member.peer.getStableNanos() >= loop.settings.heartbeatNanos())) {
                double costMillis = predictCostMillis(member);
                if (costMillis < targetCostMillis) {
                    target = member;
                    targetCostMillis = costMillis;
                }
            }
        }
        if (target == null || !leader.transfer.canStart()) {
            return false;
        }
        if (!isRequired
                && loop.delay.isSlowLeader()
                && !loop.delay.isDiskBlocked()
                && !target.peer.successor.hasRecentReport(loop.nowNanos)) {
            // The acknowledgement has a new report.
            var _ = leader.requestConfirmation();
            return false;
        }
        double heartbeatCount = isRequired
                ? getRequiredHandoverHeartbeats(target)
                : HANDOVER_HEARTBEATS
                        * RANK_MILLIS
                        / (ownCostMillis - targetCostMillis)
                        * (target.isUncompiled() ? MAX_HANDOVER_HEARTBEATS / HANDOVER_HEARTBEATS : 1);
        long intervalNanos = leader.isIdle()
                ? 0
                : (long) (Math.min(heartbeatCount, MAX_HANDOVER_HEARTBEATS)
                        * loop.settings.heartbeatNanos()
                        / loop.groupCount);
        // A leader's share of this loop's load exceeds what it adds to a follower's, if the machines are equally fast.
        // A return has time to assume the worst: that all shards fill a core.
        boolean isReturn = !isRequired && getRank(target.nodeId) < getRank(loop.nodeId);
        double shardPercent = Math.min(
                100.0 / loop.groupCount,
                isReturn && !leader.isIdle()
                        ? 100
                        : (double) loop.delay.getLoad().cpuPercent() / loop.leaderCount);
        if (target.peer.successor.tryAcquireTransfer(loop.nowNanos, intervalNanos, shardPercent)) {
            leader.transfer.start(target);
            loop.delay.recordSentLeader(loop.nowNanos, 1.0 / loop.groupCount);
            if (!isRequired && !isReturn) {
                loop.delay.recordLostLeader(loop.nowNanos);
            }
        }
        return true;
    }

    /** The moves of replicas have their own pace. Even a warm successor compiles some code, and cannot carry a heavy load meanwhile. */
    private double getRequiredHandoverHeartbeats(Progress target) {
        if (!loop.isShuttingDown || loop.delay.isDiskBlocked()) {
            return 0;
        }
        return loop.wasHeavilyLoaded
                        || target.isUncompiled()
                        || PREDICTION_FACTOR * predictDelayMillis(target) > RANK_MILLIS
                ? MAX_HANDOVER_HEARTBEATS
                : HANDOVER_HEARTBEATS;
    }

    private double predictCostMillis(Progress member) {
        return PREDICTION_FACTOR * predictDelayMillis(member)
                + RANK_MILLIS * getRank(member.nodeId)
                + (desiredVoters.contains(member.nodeId) ? 0 : LEAVING_VOTER_MILLIS);
    }

    private double predictDelayMillis(Progress member) {
        double delayMillis = member.peer.successor.predictDelayMillis(loop.nowNanos);
        // A rejection reports a full disk too, and a paused member may send nothing else.
        if (member.isDiskFull()) {
            return Math.max(delayMillis, LoadReport.FULL_DISK_MILLIS);
        }
        return member.isWarmingUp() && !leader.isIdle() ? Math.max(delayMillis, LoopDelay.UNREADY_MILLIS) : delayMillis;
    }

    private int getRank(int nodeId) {
        return loop.placement.getLeaderRank(shard, nodeId);
    }
}
