package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.Role;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.runtime.DiskTrust;

class RecoveryTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);

    @Test
    void replicaWithAnOldDiskWaitsForTheOnlyOtherHolderOfAnEntry() {
        FakeStorage.Disk oldDisk = cluster.getNode(2).disk.copy();
        cluster.isolatedNodeIds.add(3);
        cluster.appendCommands(1);
        cluster.runFor(200);
        cluster.getNode(1).crash();
        cluster.isolatedNodeIds.clear();
        restartWithDisk(2, oldDisk);

        cluster.runFor(20_000);
        assertThat(cluster.findLeader(0)).isNull();
        assertThat(cluster.getNode(2).getStatus(0).waitReason()).isEqualTo(WaitReason.TERM_OF_MEMBER);
        assertThat(cluster.getNode(2).getStatus(0).awaitedNodeId()).isEqualTo(1);
        cluster.getNode(1).start();
        cluster.runUntil(3_000, cluster::hasConverged);
        assertThat(cluster.getNode(2).stateMachines.get(0).commandCount).isEqualTo(1);
    }

    @Test
    void recoveringReplicaCountsInNoQuorumEvenAfterARestart() {
        cluster.getNode(3).crash();
        restartWithDisk(2, cluster.getNode(2).disk);
        cluster.runFor(300);
        cluster.getNode(2).crash();
        cluster.getNode(2).start();
        cluster.appendCommands(1);
        cluster.getNode(1).runIteration(cluster.getNode(1).stateMachines.get(0)::startRead);

        cluster.runFor(2_000);
        assertThat(cluster.getNode(2).getStatus(0).lastIndex())
                .isEqualTo(cluster.getNode(1).getStatus(0).lastIndex());
        assertThat(cluster.getHistory(0).hashByIndex).isEmpty();
        assertThat(cluster.getNode(1).stateMachines.get(0).replica.isAcceptingWork())
                .isFalse();
        assertThat(cluster.getHistory(0).confirmedReadCount).isZero();
    }

    @Test
    void trustedDiskEndsTheWaitForAnAbsentMemberUnlessItIsEmpty() {
        cluster.getNode(1).crash();
        restartWithDisk(2, cluster.getNode(2).disk);
        cluster.runFor(3_000);
        assertThat(cluster.findLeader(0)).isNull();

        cluster.getNode(2).diskTrust = DiskTrust.TRUSTED;
        restartWithDisk(2, cluster.getNode(2).disk);
        cluster.runUntil(1_000, () -> cluster.isEveryShardServedBy(2, 3));

        restartWithDisk(2, new FakeStorage.Disk());
        cluster.runFor(3_000);
        assertThat(cluster.getNode(2).getStatus(0).isRecovering()).isTrue();
    }

    @Test
    void restartsAfterEveryNodeRebooted() {
        cluster.appendCommands(4);
        cluster.runFor(200);
        cluster.nodes.forEach(node -> restartWithDisk(node.nodeId, node.disk));

        cluster.runUntil(1_000, cluster::hasConverged);
        assertThat(cluster.getNode(3).stateMachines.get(0).commandCount).isEqualTo(4);
    }

    @Test
    void ignoresTermRepliesToAnEarlierProcess() {
        var earlierReplies = new ArrayList<TestCluster.Envelope>();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.TERM_REPLY && earlierReplies.add(envelope);
        restartWithDisk(2, new FakeStorage.Disk());
        cluster.runUntil(
                1_000,
                () -> earlierReplies.stream()
                        .map(TestCluster.Envelope::senderId)
                        .toList()
                        .containsAll(List.of(1, 3)));
        cluster.isolatedNodeIds.add(2);
        restartWithDisk(2, new FakeStorage.Disk());
        cluster.runFor(20);

        earlierReplies.forEach(cluster.getNode(2)::deliverMessage);
        assertThat(cluster.getNode(2).getStatus(0).waitReason()).isEqualTo(WaitReason.TERM_OF_MEMBER);
    }

    @Test
    void learnerDoesNotRelyOnALeaderWithoutAMajority() {
        cluster.getNode(6).crash();
        cluster.desiredVoters = new int[] {1, 2, 6};
        cluster.runFor(500);
        cluster.isolatedNodeIds.addAll(List.of(1, 6));
        cluster.getNode(6).start();
        cluster.runFor(1_000);

        assertThat(cluster.getNode(6).getStatus(0).leaderId()).isEqualTo(1);
        assertThat(cluster.getNode(6).getStatus(0).waitReason()).isEqualTo(WaitReason.TERM_OF_MEMBER);
    }

    /** Node 2 campaigns twice in one term, before and after it loses its disk. */
    @Test
    void ignoresVotesThatWereRequestedBeforeTheDiskLoss() {
        cluster.appendCommands(1);
        cluster.runFor(200);
        var delayedRequests = new ArrayList<TestCluster.Envelope>();
        cluster.isLost = envelope -> isVoteRequest(envelope) && delayedRequests.add(envelope);
        long term = cluster.getNode(2).getStatus(0).term();
        sendTimeoutNow(2, term);
        cluster.runFor(5);
        assertThat(delayedRequests).hasSize(2);

        cluster.isLost =
                envelope -> envelope.type() == RaftMessage.APPEND || envelope.type() == RaftMessage.VOTE_REQUEST;
        restartWithDisk(2, new FakeStorage.Disk());
        // The empty disk learns its previous epoch in one round trip, and adopts the term in a second one.
        cluster.runFor(150 + cluster.roundTripMillis);
        sendTimeoutNow(2, term);
        cluster.runFor(5);
        assertThat(cluster.getNode(2).getStatus(0).term()).isEqualTo(term + 1);
        delayedRequests.forEach(request -> cluster.getNode(request.targetId()).deliverMessage(request));
        cluster.runFor(100);

        assertThat(cluster.getNode(2).getStatus(0).role()).isEqualTo(Role.CANDIDATE);
        cluster.isLost = _ -> false;
        cluster.runUntil(5_000, cluster::hasConverged);
    }

    /** Node 6 replaces node 3 and leads. Node 2 loses its disk, and reaches only the members that it remembers. */
    @Test
    void asksMembersThatOnlyANewerConfigurationNames() {
        cluster.desiredVoters = new int[] {1, 2, 6};
        cluster.runUntil(5_000, cluster::hasConverged);
        cluster.isolatedNodeIds.addAll(List.of(2, 6));
        sendTimeoutNow(6, cluster.getNode(6).getStatus(0).term());
        cluster.runUntil(200, () -> cluster.isEveryShardServedBy(6));
        cluster.appendCommands(1);
        cluster.runFor(100);

        cluster.isolatedNodeIds.remove(2);
        restartWithDisk(2, new FakeStorage.Disk());
        TestNode formerLeader = cluster.getNode(1);
        formerLeader.runIteration(() -> formerLeader.stateMachines.get(0).appendCommand(99, 0, true));
        cluster.runFor(3_000);

        assertThat(cluster.getNode(2).getStatus(0).awaitedNodeId()).isEqualTo(6);
        assertThat(formerLeader.stateMachines.get(0).commandCount).isZero();
        cluster.isolatedNodeIds.clear();
        cluster.runUntil(5_000, cluster::hasConverged);
    }

    private void restartWithDisk(int nodeId, FakeStorage.Disk disk) {
        cluster.getNode(nodeId).replaceDisk(disk);
        cluster.getNode(nodeId).start();
    }

    private void sendTimeoutNow(int nodeId, long term) {
        byte[] body = {(byte) term, 0};
        cluster.getNode(nodeId).deliverMessage(new TestCluster.Envelope(1, nodeId, 0, RaftMessage.TIMEOUT_NOW, body));
    }

    private static boolean isVoteRequest(TestCluster.Envelope envelope) {
        return envelope.type() == RaftMessage.VOTE_REQUEST && envelope.body()[0] == 0;
    }
}
