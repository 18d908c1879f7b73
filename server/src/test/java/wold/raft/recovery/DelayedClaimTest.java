package wold.raft.recovery;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** Node 1 reboots, and loses its disk before any peer has received its claim of a new disk epoch. */
class DelayedClaimTest extends OutageFixture {
    @Test
    void commitsInAnOutageIfTheClaimIsLost() {
        var _ = rebuildNodeAndStartOutage();

        assertCommit();
    }

    @Test
    @ExpectedToFail(
            value = "the claim looks like that of a newer disk, so node 1 recovers again, which needs node 3",
            withExceptions = AssertionError.class)
    void commitsInAnOutageIfTheClaimArrivesLate() {
        cluster.getNode(2).deliverMessage(rebuildNodeAndStartOutage());
        cluster.runFor(10_000);

        assertCommit();
    }

    /** Returns the last term query of the lost disk. */
    private TestCluster.Envelope rebuildNodeAndStartOutage() {
        List<TestCluster.Envelope> queries = new ArrayList<>();
        cluster.isLost = envelope -> envelope.senderId() == 1
                && (envelope.type() != RaftMessage.TERM_QUERY || envelope.targetId() != 2 || queries.add(envelope));
        // Each reboot raises the claim, so that it exceeds the next disk's whatever their random parts are.
        for (int rebootCount = 0; rebootCount < 4; rebootCount++) {
            rebootNode(1);
            cluster.runFor(1_000);
        }
        TestNode node = cluster.getNode(1);
        node.replaceDisk(new FakeStorage.Disk());
        cluster.isLost = _ -> false;
        node.start();
        cluster.runUntil(20_000, cluster::hasConverged);
        cluster.runFor(1_000);
        cluster.getNode(3).crash();
        return queries.getLast();
    }
}
