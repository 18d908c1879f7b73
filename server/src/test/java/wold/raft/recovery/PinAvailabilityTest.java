package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** Sequences after which two nodes with current disks run, so that no pin may stop the shard. */
class PinAvailabilityTest extends OutageFixture {
    @Test
    void commitsAfterABrokenLinkAndTheCrashOfTheThirdNode() {
        cluster.brokenLinks.add(List.of(1, 2));
        cluster.runFor(2 * PIN_MILLIS);
        cluster.getNode(3).crash();
        cluster.brokenLinks.clear();
        assertCommit();
    }

    /** Node 3 has not reached node 1 for over 30 s, and pins. Node 2 has lost that contact only 10 s before the crash. */
    @Test
    void commitsAfterAShortLinkFailureBesideAPinnedPartner() {
        cluster.getNode(2).retainsIncarnations = true;
        cluster.brokenLinks.add(List.of(1, 3));
        cluster.runFor(2 * PIN_MILLIS);
        cluster.brokenLinks.add(List.of(1, 2));
        cluster.runFor(10_000);
        assertThat(getGroup(3).storage.isPinned()).isTrue();
        cluster.getNode(3).crash();
        cluster.brokenLinks.clear();
        assertCommit();
    }

    @Test
    void pinsNothingInAShutdownBehindABrokenLink() {
        cluster.brokenLinks.add(List.of(1, 2));
        cluster.runFor(10_000);
        for (int pollCount = 0; pollCount < 70; pollCount++) {
            cluster.getNode(2).host.pinQuorumsForShutdown();
            cluster.runFor(100);
        }
        cluster.getNode(2).crash();
        cluster.getNode(3).crash();
        cluster.brokenLinks.clear();
        cluster.getNode(2).start();
        assertCommit();
    }

    @Test
    void releasesBothPinsIfOnlyOnePartnerReachesTheReturnedVoter() {
        startOutage();
        cluster.brokenLinks.add(List.of(1, 2));
        cluster.getNode(1).start();
        cluster.runFor(2 * PIN_MILLIS);
        cluster.getNode(3).crash();
        cluster.brokenLinks.clear();
        assertCommit();
    }

    @ParameterizedTest
    @CsvSource({"2,1000", "2,6000", "3,6000", "2,29000", "2,40000", "3,40000"})
    void commitsAfterOverlappingStopsWhenTheFirstNodeReturns(int secondNodeId, int delayMillis) {
        stopNode(1);
        cluster.runFor(delayMillis);
        stopNode(secondNodeId);
        cluster.runFor(2_000);
        cluster.getNode(1).start();
        assertCommit();
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 40_000})
    void commitsAfterEachNodeStopsBeforeThePreviousOneReturns(int delayMillis) {
        stopNode(1);
        for (int step = 1; step <= 6; step++) {
            cluster.runFor(delayMillis);
            stopNode(step % 3 + 1);
            cluster.runFor(2_000);
            cluster.getNode((step - 1) % 3 + 1).start();
            assertCommit();
        }
    }

    @Test
    void commitsAfterTheRestartedNodesPartnerStops() {
        stopNode(1);
        cluster.runFor(6_000);
        stopNode(2);
        rebootNode(2);
        assertCommit();
        stopNode(3);
        cluster.getNode(1).start();
        assertCommit();
    }

    @Test
    void commitsAfterBothPartnersStopTogetherAndOneReturns() {
        startOutage();
        List<TestNode> partners = Stream.of(2, 3).map(cluster::getNode).toList();
        cluster.runUntil(
                2_000,
                () -> partners.stream()
                                .mapToInt(node -> node.host.pinQuorumsForShutdown())
                                .sum()
                        == 0);
        cluster.runFor(700);
        partners.forEach(TestNode::crash);
        cluster.getNode(1).start();
        cluster.getNode(2).start();
        assertCommit();
    }

    @Test
    void commitsAfterTheCrashOfAMachineWhoseProcessRestartedInTheOutage() {
        cluster.getNode(1).crash();
        cluster.runFor(22_000);
        cluster.getNode(2).crash();
        cluster.getNode(2).start();
        cluster.runFor(12_000);
        cluster.getNode(2).crash();
        rebootNode(2);
        assertCommit();
    }

    @Test
    void commitsAfterACrashIfBothProcessesRestartedInTheOutage() {
        cluster.getNode(1).crash();
        cluster.runFor(22_000);
        for (int nodeId = 2; nodeId <= 3; nodeId++) {
            cluster.getNode(nodeId).crash();
            cluster.getNode(nodeId).start();
        }
        cluster.runFor(12_000);
        cluster.getNode(2).crash();
        rebootNode(2);
        assertCommit();
    }

    @Test
    void commitsAfterACrashIfAPartnerWasDownWhenTheOutageBegan() {
        cluster.getNode(1).crash();
        cluster.getNode(3).crash();
        cluster.runFor(25_000);
        cluster.getNode(3).start();
        cluster.runFor(3_000);
        restartProcesses(2);
        cluster.runFor(12_000);
        cluster.getNode(2).crash();
        rebootNode(2);
        assertCommit();
    }

    @Test
    void keepsTheStartOfAnOutageInACheckpoint() {
        cluster.getNode(1).crash();
        cluster.runFor(22_000);
        // A checkpoint may delete only half of the obsolete records.
        for (int count = 0; count < 10; count++) {
            cluster.nodes.subList(1, 3).forEach(node -> node.runIteration(node.storage::startCheckpoint));
            cluster.runFor(100);
        }
        restartProcesses(2, 3);
        cluster.runFor(9_000);
        rebootNode(2);
        assertCommit();
    }

    /** With {@code hadEarlierOutage}, the start of an outage that has ended would make the next one seem old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinsNothingAfterRestartsEarlyInAnOutage(boolean hadEarlierOutage) {
        if (hadEarlierOutage) {
            startOutage();
            cluster.getNode(1).start();
            cluster.runFor(5_000);
        }
        cluster.getNode(1).crash();
        cluster.runFor(10_000);
        restartProcesses(2, 3);
        cluster.runFor(18_000);
        cluster.getNode(3).crash();
        cluster.getNode(1).start();
        assertCommit();
    }

    /** After {@code downtimeMillis=15000}, the partners have no leader. A shutdown has made them release their pins. */
    @ParameterizedTest
    @CsvSource({
        "3,false,1000",
        "3,true,1000",
        "3,false,15000",
        "3,true,15000",
        "5,false,1000",
        "5,true,1000",
        "5,false,15000",
        "5,true,15000"
    })
    void commitsAfterACrashThatFollowsTheFirstCommitAfterAReboot(
            int voterCount, boolean isOrderly, int downtimeMillis) {
        for (int firstId = 2; firstId <= 3; firstId++) {
            cluster = TestCluster.startCluster(voterCount, 5, 1, RaftSettings.DEFAULT);
            cluster.getNode(4).crash();
            startOutage();
            if (isOrderly) {
                stopNode(firstId);
            }
            TestNode node = cluster.getNode(firstId);
            node.replaceDisk(node.disk);
            cluster.runFor(downtimeMillis);
            node.start();
            cluster.runUntil(5_000, () -> cluster.findLeader(0) != null);
            long committedIndex = cluster.getHistory(0).maxCommittedIndex;
            cluster.appendCommands(1);
            cluster.runUntil(5_000, () -> cluster.getHistory(0).maxCommittedIndex > committedIndex);
            rebootNode(5 - firstId);
            assertCommit();
        }
    }

    /** Each of the two other partners gets the other's query after it has begun to suspect node 3. */
    @Test
    void pinsAgainAtOnceIfAQueryArrivedWhileAPartnerWasDown() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        startOutage();
        stopNode(3);
        var delayedQueries = new ArrayList<TestCluster.Envelope>();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.PIN_QUERY && delayedQueries.add(envelope);
        TestNode node = cluster.getNode(3);
        node.replaceDisk(node.disk);
        cluster.runFor(1_000);
        cluster.isLost = _ -> false;
        delayedQueries.forEach(envelope -> cluster.getNode(envelope.targetId()).deliverMessage(envelope));
        cluster.runFor(1_000);
        node.start();
        cluster.runFor(1_500);
        rebootNode(2);
        assertCommit();
    }

    /** Both partners have been asking for its pre-vote. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void needsOneElectionWhenTheThirdOfFiveVotersReturns(int nodeId) {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        startOutage();
        long term = cluster.getNode(2).getStatus(0).term();
        cluster.getNode(nodeId).crash();
        cluster.runFor(10_000);
        rebootNode(nodeId);
        cluster.runUntil(5_000, () -> cluster.findLeader(0) != null);
        assertThat(cluster.findLeader(0).getStatus(0).term()).isEqualTo(term + 1);
    }

    /** Node 2 may have dropped its pin, and committed with node 1. */
    @Test
    void stopsAttestingAfterAnElectionWithTheReturnedVoter() {
        stopNode(1);
        cluster.runFor(6_000);
        stopNode(2);
        cluster.runFor(2_000);
        cluster.getNode(1).start();
        assertCommit();
        cluster.getNode(1).crash();
        rebootNode(2);
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    @Test
    @ExpectedToFail(
            value =
                    "Node 2 cannot tell this from a partition in which node 3 still attests (journal/pinned-quorums.md)",
            withExceptions = AssertionError.class)
    void commitsAfterAPartnerCrashesLateInAnOutageAndTheVoterReturns() {
        startOutage();
        cluster.getNode(3).crash();
        cluster.getNode(1).start();
        assertCommit();
    }

    @Test
    @ExpectedToFail(value = "H5: a partner that reboots too cannot attest", withExceptions = AssertionError.class)
    void commitsAfterBothPartnersRebootLateInAnOutage() {
        startOutage();
        List<TestNode> nodes = cluster.nodes.subList(1, 3);
        nodes.forEach(node -> node.replaceDisk(node.disk));
        cluster.runFor(5_000);
        nodes.forEach(TestNode::start);
        cluster.runFor(PIN_MILLIS);
        assertCommit();
    }

    private void restartProcesses(int... nodeIds) {
        for (int nodeId : nodeIds) {
            cluster.getNode(nodeId).crash();
            cluster.getNode(nodeId).start();
        }
    }
}
