package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.raft.FakeStorage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;

/** A disk returns to a copy from before an upgrade without a rollback, so the witness of that upgrade still applies. */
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
            node.start();
        }
        cluster.runFor(20_000);
    }
}
