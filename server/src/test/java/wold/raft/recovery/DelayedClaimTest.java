package wold.raft.recovery;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** Node 3 reboots, and loses its disk before any peer has received its claim of a new disk epoch. */
class DelayedClaimTest extends OutageFixture {
    @Test
    void commitsInAnOutageIfTheClaimIsLost() {
        var _ = rebuildNodeAndStartOutage(RaftMessage.TERM_QUERY);

        assertCommit();
    }

    @ParameterizedTest
    @ValueSource(ints = {RaftMessage.TERM_QUERY, RaftMessage.ACKNOWLEDGEMENT})
    void commitsInAnOutageIfTheClaimArrivesLate(int messageType) {
        cluster.getNode(1).deliverMessage(rebuildNodeAndStartOutage(messageType));
        cluster.runFor(10_000);

        assertCommit();
    }

    /** Returns the last message of {@code messageType} that the lost disk has sent to node 1, the leader. */
    private TestCluster.Envelope rebuildNodeAndStartOutage(int messageType) {
        List<TestCluster.Envelope> messages = new ArrayList<>();
        cluster.isLost = envelope -> envelope.senderId() == 3
                && (envelope.type() != messageType || envelope.targetId() != 1 || messages.add(envelope));
        // Each reboot raises the claim, so that it exceeds the next disk's whatever their random parts are.
        for (int rebootCount = 0; rebootCount < 4; rebootCount++) {
            rebootNode(3);
            cluster.runFor(1_000);
        }
        TestNode node = cluster.getNode(3);
        node.replaceDisk(new FakeStorage.Disk());
        cluster.isLost = _ -> false;
        node.start();
        cluster.runUntil(20_000, cluster::hasConverged);
        cluster.runFor(1_000);
        cluster.getNode(2).crash();
        return messages.getLast();
    }
}
