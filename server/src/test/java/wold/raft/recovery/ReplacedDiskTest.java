package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;

/** Node 2 runs on a spare machine, and then returns to its first machine, whose marker and witness match its old disk. */
class ReplacedDiskTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
    private final TestNode movedNode = cluster.getNode(2);
    private final FakeStorage.Disk firstDisk = movedNode.disk;
    private final CommitWitness firstWitness = movedNode.witness;

    @BeforeEach
    void moveToSpareMachine() {
        restartWithEmptyDisk(movedNode);
        cluster.runUntil(5_000, cluster::hasConverged);
        cluster.runFor(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldDiskDoesNotVote(boolean peerReplacesItsDisk) {
        TestNode peer = cluster.getNode(3);
        if (peerReplacesItsDisk) {
            restartWithEmptyDisk(peer);
            cluster.runUntil(5_000, cluster::hasConverged);
        }
        peer.runIteration(peer.storage::startCheckpoint);
        cluster.runFor(100);
        assertOldDiskElectsNoLeaderWith(peer);
    }

    @Test
    void oldDiskDoesNotVoteForAMemberThatJoinedLater() {
        cluster.isLost = envelope -> envelope.type() == RaftMessage.EPOCH_NOTICE;
        cluster.desiredVoters = new int[] {1, 2, 6};
        cluster.runUntil(10_000, cluster::hasConverged);
        assertOldDiskElectsNoLeaderWith(cluster.getNode(6));
    }

    @Test
    void oldDiskCommitsNothingWithADeposedLeader() {
        TestNode deposedLeader = cluster.getNode(1);
        deposedLeader.suspicionDelayMillis = 60_000;
        cluster.isolatedNodeIds.add(1);
        cluster.runUntil(1_000, () -> cluster.isEveryShardServedBy(2, 3));
        cluster.appendCommands(1);
        cluster.runFor(200);
        cluster.isolatedNodeIds.add(2);
        returnToFirstMachine();
        deposedLeader.runIteration(() -> deposedLeader.stateMachines.get(0).appendCommand(99, 0, true));
        cluster.runFor(2_000);
        assertThat(deposedLeader.stateMachines.get(0).commandCount).isZero();
        assertThat(movedNode.stateMachines.get(0).commandCount).isZero();
        cluster.isolatedNodeIds.clear();
        cluster.runUntil(10_000, cluster::hasConverged);
    }

    @Test
    void oldDiskAndAnEmptyDiskDoNotOutvoteTheThirdSite() {
        commitWithout(cluster.getNode(3));
        restartWithEmptyDisk(cluster.getNode(1));
        returnToFirstMachine();
        cluster.getNode(3).start();
        cluster.runFor(20_000);
        assertThat(cluster.findLeader(0)).isNull();
        assertThat(movedNode.getStatus(0).waitReason()).isEqualTo(ReplicaStatus.WaitReason.LOST_DISKS);
    }

    private void assertOldDiskElectsNoLeaderWith(TestNode peer) {
        commitWithout(peer);
        cluster.getNode(1).crash();
        returnToFirstMachine();
        peer.start();
        cluster.runFor(20_000);
        assertThat(cluster.findLeader(0)).isNull();
        cluster.getNode(1).start();
        cluster.runUntil(10_000, cluster::hasConverged);
        assertThat(movedNode.stateMachines.get(0).commandCount).isEqualTo(1);
    }

    private void commitWithout(TestNode node) {
        node.crash();
        cluster.appendCommands(1);
        cluster.runFor(500);
    }

    private void restartWithEmptyDisk(TestNode node) {
        node.replaceDisk(new FakeStorage.Disk());
        node.witness = new CommitWitness(1);
        node.start();
    }

    private void returnToFirstMachine() {
        movedNode.crash();
        movedNode.disk = firstDisk;
        movedNode.witness = firstWitness;
        movedNode.start();
    }
}
