package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.raft.FakeStorage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.runtime.CommitWitness;

/** Disks return to copies from before an upgrade, while the witnesses of that upgrade stay. */
class UpgradeRollbackTest {
    private TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);

    @Test
    void copyFromBeforeTheUpgradeAndAnEmptyDiskElectNoLeader() {
        List<FakeStorage.Disk> copies = stopAndCopyDisks();
        upgradeAndCommit(1, 2);

        cluster.getNode(1).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(1).start();
        cluster.getNode(2).replaceDisk(copies.get(1));
        upgradeNodes(2, 3);

        assertThat(cluster.findLeader(0)).isNull();
        assertThat(cluster.getNode(2).getStatus(0).waitReason()).isEqualTo(WaitReason.LOST_DISKS);
    }

    @Test
    void upgradeServesAfterTheEarlierReleaseHasServedTheCopies() {
        stopAndCopyDisks();
        upgradeAndCommit(1, 2, 3);
        rollBackAndServe(1);
        upgradeNodes(1, 2, 3);
        assertThat(cluster.isEveryShardServedBy(1, 2, 3)).isTrue();
    }

    @Test
    void upgradeServesAfterASecondRollbackToTheSameCopies() {
        stopAndCopyDisks();
        for (int count = 1; count <= 2; count++) {
            upgradeAndCommit(1, 2, 3);
            rollBackAndServe(count);
        }
        upgradeNodes(1, 2, 3);
        assertThat(cluster.isEveryShardServedBy(1, 2, 3)).isTrue();
    }

    private void rollBackAndServe(long diskIdentity) {
        List<CommitWitness> witnesses =
                cluster.nodes.stream().map(node -> node.witness).toList();

        // The same seed recreates the copies, with a history checker that has not seen the discarded terms.
        cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
        List<FakeStorage.Disk> copies = stopAndCopyDisks();
        // Release 0.1.0 neither reads nor writes the witnesses.
        for (TestNode node : cluster.nodes) {
            node.replaceDisk(copies.get(node.nodeId - 1));
            node.disk.identity = diskIdentity;
            node.start();
        }
        cluster.runFor(20_000);
        cluster.nodes.forEach(TestNode::crash);
        cluster.nodes.forEach(node -> node.witness = witnesses.get(node.nodeId - 1));
    }

    private List<FakeStorage.Disk> stopAndCopyDisks() {
        cluster.runFor(1_000);
        cluster.nodes.forEach(TestNode::crash);
        return cluster.nodes.stream().map(node -> node.disk.copy()).toList();
    }

    private void upgradeAndCommit(Integer... nodeIds) {
        upgradeNodes(nodeIds);
        assertThat(cluster.isEveryShardServedBy(nodeIds)).isTrue();
        cluster.appendCommands(30);
        cluster.runFor(2_000);
        cluster.nodes.forEach(TestNode::crash);
    }

    private void upgradeNodes(Integer... nodeIds) {
        for (int nodeId : nodeIds) {
            TestNode node = cluster.getNode(nodeId);
            node.witness = CommitWitness.decodeRecords(1, node.witness.encodeRecords());
            node.witness.setConversion(new CommitWitness.Conversion(
                    node.witness.getNextConversionSequence(), node.disk.identity, new byte[0]));
            node.start();
        }
        cluster.runFor(20_000);
    }
}
