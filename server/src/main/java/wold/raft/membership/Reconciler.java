package wold.raft.membership;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.ShardPlacement;
import wold.raft.replication.Leader;
import wold.raft.replication.Progress;

/** Takes one step toward the desired voters and the preferred leader. The configuration must be committed. */
public final class Reconciler {
    private static final int MIN_VOTERS = 3;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final Leader leader;
    private final List<Integer> voters;
    private final List<Integer> learners;
    private final List<Integer> desiredVoters;
    private final LeaderSelector selector;

    /** An older placement version would undo a finished move, and add a node that may have been stopped. */
    private final boolean isPlacementStale;

    private Reconciler(RaftGroup group, Leader leader) {
        this.loop = group.loop;
        this.group = group;
        this.leader = leader;
        this.voters = group.getConfiguration().voters();
        this.learners = group.getConfiguration().learners();
        this.isPlacementStale =
                loop.placement.getVersion() < group.getConfiguration().placementVersion();
        this.desiredVoters = findDesiredVoters();
        this.selector = new LeaderSelector(group, leader, desiredVoters);
    }

    /** Requires {@link Leader#isReconciliationDue}. */
    public static void reconcileMembers(RaftGroup group, Leader leader) {
        long placementVersion = group.loop.placement.getVersion();
        var reconciler = new Reconciler(group, leader);
        if (reconciler.isSettled()) {
            leader.recordSettledPlacement(placementVersion);
        } else {
            reconciler.takeStep();
        }
    }

    /** Returns whether no step can become due until the placement changes, the loop becomes slow or the node shuts down. */
    private boolean isSettled() {
        return !loop.isShuttingDown
                && !loop.delay.isSlowLeader()
                && learners.isEmpty()
                && group.getConfiguration().exchangedVoters().isEmpty()
                && voters.equals(desiredVoters)
                && voters.contains(loop.nodeId)
                && !selector.hasPreferredVoter();
    }

    private void takeStep() {
        if (loop.isShuttingDown || !voters.contains(loop.nodeId)) {
            selector.transferToCheapest();
            return;
        }
        boolean isPlaced = !isPlacementStale && desiredVoters.contains(loop.nodeId);
        if (loop.delay.isSlowLeader() && selector.transferIfCheaper(isPlaced)) {
            return;
        }
        if (!isPlacementStale && !changeMembers() && isPlaced) {
            selector.transferIfCheaper(true);
        }
    }

    /** Returns the current voters unless placement names a different set that is allowed. */
    private List<Integer> findDesiredVoters() {
        int[] nodeIds = loop.placement.getDesiredVoters(group.shard);
        boolean isUnchanged = nodeIds.length == voters.size();
        for (int nodeId : nodeIds) {
            isUnchanged &= voters.contains(nodeId);
        }
        if (isUnchanged) {
            return voters;
        }
        List<Integer> desired = Arrays.stream(nodeIds).distinct().boxed().toList();
        return isAllowed(desired) ? desired : voters;
    }

    private boolean changeMembers() {
        List<Integer> exchangedVoters = group.getConfiguration().exchangedVoters();
        if (!exchangedVoters.isEmpty()) {
            // Only the two halves of a joint configuration are certain to intersect its quorums.
            List<Integer> undesired = listUndesiredNodes(exchangedVoters);
            return demoteVoter(undesired.isEmpty() ? exchangedVoters : undesired);
        }
        if (learners.isEmpty() && voters.equals(desiredVoters)) {
            return false;
        }
        List<Integer> desiredLearners = desiredVoters.stream()
                .filter(nodeId -> !voters.contains(nodeId))
                .sorted()
                .toList();
        if (!learners.equals(desiredLearners)) {
            leader.appendConfiguration(voters, desiredLearners, List.of());
            return true;
        }
        if (group.hasStoppingPartner()) {
            return false;
        }
        List<Integer> removableVoters = listUndesiredNodes(voters).stream()
                .filter(nodeId -> isAllowed(removeNode(voters, nodeId)))
                .toList();
        return (voters.size() > desiredVoters.size() && demoteVoter(removableVoters)) || promoteLearner();
    }

    private boolean demoteVoter(List<Integer> nodeIds) {
        List<Integer> candidates = nodeIds.stream()
                .filter(nodeId -> canCommit(removeNode(voters, nodeId)))
                .toList();
        for (int nodeId : candidates) {
            if (nodeId != loop.nodeId) {
                leader.appendConfiguration(removeNode(voters, nodeId), addNode(learners, nodeId), List.of());
                return true;
            }
        }
        // The next leader demotes this one, so that the group is never without a leader.
        return !candidates.isEmpty() && selector.transferToCheapest();
    }

    private boolean promoteLearner() {
        for (int nodeId : learners) {
            List<Integer> newVoters = addNode(voters, nodeId);
            if (isCaughtUp(nodeId)
                    && !awaitsWarmUp(nodeId)
                    && !wouldDependOnBusyLearner(nodeId)
                    && isAllowed(newVoters)
                    && canCommit(newVoters)) {
                leader.appendConfiguration(newVoters, removeNode(learners, nodeId), findExchangedVoters(nodeId));
                return true;
            }
        }
        return false;
    }

    /** A promotion can force a transfer to the learner. It does not wait if it restores redundancy. */
    private boolean awaitsWarmUp(int learnerId) {
        Progress learner = leader.findMember(learnerId);
        return learner != null
                && learner.isWarmingUp()
                && !leader.isIdle()
                && voters.stream().allMatch(this::isCaughtUp);
    }

    /** A learner that shuts down is busy. After a reboot as a voter that every quorum needs, it would wait for the absent voters. */
    private boolean wouldDependOnBusyLearner(int learnerId) {
        Progress learner = leader.findMember(learnerId);
        if (learner == null || !learner.isBusy()) {
            return false;
        }
        List<Integer> exchangedVoters = findExchangedVoters(learnerId);
        long caughtUpCount = voters.stream()
                .filter(nodeId -> !exchangedVoters.contains(nodeId) && isCaughtUp(nodeId))
                .count();
        return 2 * caughtUpCount <= voters.size() + (exchangedVoters.isEmpty() ? 1 : 0);
    }

    /** Returns the voter that {@code learnerId} replaces, and the learner; or nothing if it is an addition. */
    private List<Integer> findExchangedVoters(int learnerId) {
        if (voters.size() == desiredVoters.size() && voters.size() % 2 == 1) {
            // Replacing another site's voter would leave this site's move waiting for that site.
            int site = loop.placement.getSite(learnerId);
            for (int nodeId : listUndesiredNodes(voters).stream()
                    .sorted(Comparator.comparing(id -> loop.placement.getSite(id) != site))
                    .toList()) {
                List<Integer> newVoters = addNode(removeNode(voters, nodeId), learnerId);
                if (isAllowed(newVoters) && canCommit(newVoters)) {
                    return List.of(nodeId, learnerId);
                }
            }
        }
        return List.of();
    }

    private List<Integer> listUndesiredNodes(List<Integer> nodeIds) {
        return nodeIds.stream()
                .filter(nodeId -> !desiredVoters.contains(nodeId))
                .toList();
    }

    private boolean isCaughtUp(int nodeId) {
        Progress member = leader.findMember(nodeId);
        return member == null ? nodeId == loop.nodeId : member.isCaughtUp();
    }

    /** Returns whether a majority of {@code nodeIds} is caught up. */
    private boolean canCommit(List<Integer> nodeIds) {
        return 2 * nodeIds.stream().filter(this::isCaughtUp).count() > nodeIds.size();
    }

    /** No site may hold a majority. A node of an unknown site is counted in every site. */
    private boolean isAllowed(List<Integer> nodeIds) {
        int[] sites = nodeIds.stream().mapToInt(loop.placement::getSite).toArray();
        for (int site : sites) {
            long voterCount = Arrays.stream(sites)
                    .filter(other -> other == site || other == ShardPlacement.UNKNOWN_SITE)
                    .count();
            if (2 * voterCount > sites.length) {
                return false;
            }
        }
        return sites.length >= MIN_VOTERS;
    }

    private static List<Integer> addNode(List<Integer> nodeIds, int nodeId) {
        return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
    }

    private static List<Integer> removeNode(List<Integer> nodeIds, int nodeId) {
        return nodeIds.stream().filter(other -> other != nodeId).toList();
    }
}
