package wold.raft.recovery;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** A node reboots, and loses its disk before any peer has received its claim of a new disk epoch. */
class DelayedClaimTest extends OutageFixture {
    @ParameterizedTest
    @CsvSource({"1, 2, 3", "3, 1, 2"})
    void commitsInAnOutageIfTheClaimIsLost(int rebuiltId, int receiverId, int crashedId) {
        var _ = rebuildNodeAndStartOutage(rebuiltId, receiverId, crashedId, RaftMessage.TERM_QUERY);

        assertCommit();
    }

    @ParameterizedTest
    @ValueSource(ints = {RaftMessage.TERM_QUERY, RaftMessage.ACKNOWLEDGEMENT})
    void commitsInAnOutageIfTheClaimArrivesLate(int messageType) {
        cluster.getNode(1).deliverMessage(rebuildNodeAndStartOutage(3, 1, 2, messageType));
        cluster.runFor(10_000);

        assertCommit();
    }

    @Test
    void commitsInAnOutageIfTheClaimOfTheLeaderArrivesLate() {
        cluster.getNode(2).deliverMessage(rebuildNodeAndStartOutage(1, 2, 3, RaftMessage.TERM_QUERY));
        cluster.runFor(10_000);

        assertCommit();
    }

    /** Returns the last message of {@code messageType} that the lost disk has sent to {@code receiverId}. Node 1 leads at first. */
    private TestCluster.Envelope rebuildNodeAndStartOutage(
            int rebuiltId, int receiverId, int crashedId, int messageType) {
        List<TestCluster.Envelope> messages = new ArrayList<>();
        cluster.isLost = envelope -> envelope.senderId() == rebuiltId
                && (envelope.type() != messageType || envelope.targetId() != receiverId || messages.add(envelope));
        // Each reboot raises the claim, so that it exceeds the next disk's whatever their random parts are.
        for (int rebootCount = 0; rebootCount < 4; rebootCount++) {
            rebootNode(rebuiltId);
            cluster.runFor(1_000);
        }
        TestNode node = cluster.getNode(rebuiltId);
        node.replaceDisk(new FakeStorage.Disk());
        cluster.isLost = _ -> false;
        node.start();
        cluster.runUntil(20_000, cluster::hasConverged);
        cluster.runFor(1_000);
        cluster.getNode(crashedId).crash();
        return messages.getLast();
    }
}
