package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.raft.FakeStorage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** A voter reboots while a member is absent. */
class AbsentMemberTest extends OutageFixture {
    @Test
    void commitsAfterSuccessiveRebootsWithADeadLearner() {
        startMoveToDeadNode();
        rebootInTurn(2, 3, 1);
    }

    @Test
    void commitsAfterTwoSimultaneousRebootsWithADeadLearner() {
        startMoveToDeadNode();
        List<TestNode> nodes = List.of(cluster.getNode(2), cluster.getNode(3));
        nodes.forEach(node -> node.replaceDisk(node.disk));
        cluster.runFor(5_000);
        nodes.forEach(TestNode::start);
        cluster.runFor(2 * PIN_MILLIS);
        assertCommit();
    }

    /** A rebooted voter may have voted for the learner in the next term, so the first election is in the one after it. */
    @Test
    void givesUpTheTermOfASkippedLearner() {
        startMoveToDeadNode();
        cluster.runFor(1_000);
        long term = cluster.getNode(1).getStatus(0).term();
        List<TestNode> nodes = cluster.nodes.subList(0, 3);
        nodes.forEach(node -> node.replaceDisk(node.disk));
        nodes.forEach(TestNode::start);
        cluster.runUntil(8_000, () -> cluster.findLeader(0) != null);
        assertThat(cluster.findLeader(0).getStatus(0).term()).isGreaterThan(term + 1);
    }

    /** The two empty disks may have promoted the learner, and committed with it. */
    @Test
    void skipsNoLearnerBesideEmptyDisks() {
        startMoveToDeadNode();
        cluster.runFor(1_000);
        List<FakeStorage.Disk> disks = List.of(cluster.getNode(2).disk, cluster.getNode(3).disk);
        cluster.getNode(2).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(3).replaceDisk(new FakeStorage.Disk());
        rebootNode(1);
        cluster.getNode(2).start();
        cluster.getNode(3).start();
        assertWaits(1, WaitReason.TERM_OF_MEMBER, 4);
        cluster.getNode(2).replaceDisk(disks.getFirst());
        cluster.getNode(3).replaceDisk(disks.getLast());
    }

    @Test
    void commitsAfterSuccessiveRebootsWithFourOfFiveVoters() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(5).crash();
        rebootInTurn(2, 3, 1, 4);
    }

    @Test
    void commitsAfterARebootDuringTheReplacementOfADeadVoter() {
        startOutage();
        cluster.desiredVoters = new int[] {2, 3, 4};
        int leaderId = cluster.nodes.indexOf(cluster.findLeader(0)) + 1;
        cluster.runUntil(
                20_000,
                () -> !cluster.getNode(leaderId)
                        .getStatus(0)
                        .configuration()
                        .exchangedVoters()
                        .isEmpty());

        rebootNode(leaderId == 2 ? 3 : 2);
        cluster.runFor(2 * PIN_MILLIS);

        assertCommit();
    }

    /** Node 2 wins an election with node 4. Node 3 exchanges no vote with that node, so it alone keeps attesting. */
    @Test
    void recoversAVoterThatStoppedInAnOutageAfterOneOfTwoAbsentVotersHasReturned() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        cluster.getNode(5).crash();
        cluster.runUnderLoad(10_000);
        stopNode(1);
        cluster.getNode(1).replaceDisk(cluster.getNode(1).disk);
        cluster.runFor(12_000);
        cluster.brokenLinks.add(List.of(3, 4));
        cluster.getNode(4).start();
        cluster.runUntil(20_000, () -> cluster.findLeader(0) != null);
        cluster.runFor(1_000);
        cluster.brokenLinks.clear();
        cluster.getNode(1).start();
        cluster.runFor(PIN_MILLIS);

        assertThat(cluster.getNode(1).getStatus(0).isRecovering()).isFalse();
    }

    /** Node 2 leads throughout, so it exchanges no vote and keeps attesting. The other partner is absent. */
    @Test
    void recoversAVoterForWhichOnlyTheLeaderAttests() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        cluster.getNode(5).crash();
        cluster.runUnderLoad(10_000);
        stopNode(1);
        cluster.getNode(4).start();
        cluster.getNode(5).start();
        cluster.runFor(3_000);
        cluster.getNode(3).crash();
        rebootNode(1);
        assertThat(getGroup(2).quorumPin.getAttestedPin(1)).containsExactly(1, 2, 3);
        cluster.runFor(10_000);

        assertThat(cluster.getNode(1).getStatus(0).isRecovering()).isFalse();
    }

    /** The rebooted voter may have voted for the absent one in the term after the leader's. */
    @Test
    void givesUpTheTermOfASkippedCandidate() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        long term = cluster.getNode(1).getStatus(0).term();
        cluster.getNode(5).crash();
        rebootNode(2);
        cluster.runFor(1_000);
        cluster.runUntil(10_000, () -> !cluster.getNode(2).getStatus(0).isRecovering());
        assertThat(cluster.getNode(2).getStatus(0).term()).isGreaterThan(term + 1);
    }

    private void startMoveToDeadNode() {
        cluster.getNode(4).crash();
        cluster.desiredVoters = new int[] {2, 3, 4};
        cluster.runUntil(
                5_000, () -> cluster.getNode(2).getStatus(0).configuration().isMember(4));
    }

    private void rebootInTurn(int... nodeIds) {
        for (int nodeId : nodeIds) {
            rebootNode(nodeId);
            cluster.runFor(5_000);
            assertCommit();
        }
    }
}
