package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.TestCluster;
import wold.raft.TestNode;

/** Node 1 is lost, and a node reboots {@code delayMillis} after the start of a move. Node 2 leads. */
class RebootInReplacementTest extends OutageFixture {
    private static final int[] REPLACEMENT_VOTERS = {2, 3, 4};
    private static final int[] OTHER_SITE_VOTERS = {1, 2, 6};
    private static final int[] BOTH_SITES_VOTERS = {1, 5, 6};
    private static final int EARLY_MILLIS = 2_000;

    /** The move takes about 0.8 s, and no step is shorter than the round trip of 80 ms. */
    static Stream<Arguments> listReboots() {
        return listReboots(2, 3);
    }

    static Stream<Arguments> listRebootsWithTarget() {
        return listReboots(2, 3, 6);
    }

    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterACrash(int nodeId, int delayMillis) {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, delayMillis);
        rebootNode(nodeId);
        assertReplacementFinishes();
    }

    /** The first reboot interrupts the move, and the second follows the recovery from it. */
    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterSuccessiveCrashes(int nodeId, int delayMillis) {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, delayMillis);
        rebootNode(nodeId);
        cluster.runUntil(
                20_000, () -> getGroup(nodeId).isReady() && !getGroup(nodeId).isRecovering());
        cluster.runFor(100);
        rebootNode(5 - nodeId);
        assertReplacementFinishes();
    }

    /** Nodes 7 and 10 replace the lost nodes 1 and 4. */
    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterACrashWithFiveVoters(int nodeId, int delayMillis) {
        cluster = TestCluster.startCluster(5, 10, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        startMove(new int[] {2, 3, 5, 7, 10}, PIN_MILLIS, delayMillis);
        rebootNode(nodeId);
        assertReplacementFinishes();
    }

    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterAShutdownBeforeThePinTimeout(int nodeId, int delayMillis) {
        startMove(REPLACEMENT_VOTERS, EARLY_MILLIS, delayMillis);
        stopNode(nodeId);
        rebootNode(nodeId);
        assertReplacementFinishes();
    }

    /** The move starts while the node drains its requests, after its partner has attested for it. */
    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterAMoveAtTheEndOfAShutdown(int nodeId, int delayMillis) {
        rebootAfterMoveInShutdown(REPLACEMENT_VOTERS, nodeId, delayMillis);
        assertReplacementFinishes();
    }

    /** Node 6 replaces node 3, so every quorum of the joint configuration needs all three remaining nodes. */
    @ParameterizedTest
    @MethodSource("listRebootsWithTarget")
    void commitsAfterAShutdownDuringAMoveInAnotherSite(int nodeId, int delayMillis) {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        startMove(OTHER_SITE_VOTERS, EARLY_MILLIS, delayMillis);
        stopNode(nodeId);
        rebootNode(nodeId);
        cluster.runFor(10_000);
        assertCommit();
    }

    @ParameterizedTest
    @MethodSource("listReboots")
    void commitsAfterAMoveInAnotherSiteAtTheEndOfAShutdown(int nodeId, int delayMillis) {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        rebootAfterMoveInShutdown(OTHER_SITE_VOTERS, nodeId, delayMillis);
        cluster.runFor(10_000);
        assertCommit();
    }

    @Test
    @ExpectedToFail(
            value =
                    "A move between two remaining nodes needs a new pin, and a voter that crashes before it waits for the absent one",
            withExceptions = AssertionError.class)
    void commitsAfterACrashDuringAMoveInAnotherSite() {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        startMove(OTHER_SITE_VOTERS, PIN_MILLIS, 0);
        cluster.runUntil(2_000, () -> isJoint(2));
        rebootNode(3);
        cluster.runFor(2 * PIN_MILLIS);
        assertCommit();
    }

    /** With {@code hadReplica}, node 6 has monitored node 1 for a replica that it lost before the outage. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsAfterTheTargetCrashesAfterAMoveInAnotherSite(boolean hadReplica) {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        cluster.getNode(6).retainsIncarnations = true;
        if (hadReplica) {
            for (int[] voters : List.of(OTHER_SITE_VOTERS, new int[] {1, 2, 3})) {
                cluster.desiredVoters = voters;
                cluster.runFor(20_000);
            }
        }
        startMove(OTHER_SITE_VOTERS, PIN_MILLIS, 8_000);
        rebootNode(6);
        assertCommit();
    }

    /** The crash is at least 32 s into the outage, but neither target has monitored node 1 for 30 s. */
    @ParameterizedTest
    @CsvSource({"32000,12000,5", "32000,12000,6", "32000,4000,5", "32000,4000,6", "20000,12000,5", "20000,12000,6"})
    void commitsAfterACrashAfterMovesInBothOtherSites(int outageMillis, int delayMillis, int nodeId) {
        moveBothRemainingReplicas(outageMillis, delayMillis);
        rebootNode(nodeId);
        assertCommit();
    }

    /** Until it has the log, a target monitors the initial voters, which do not include node 4. */
    @Test
    void commitsAfterACrashAfterSlowMovesInBothOtherSites() {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        cluster.desiredVoters = REPLACEMENT_VOTERS;
        cluster.runFor(12_000);
        cluster.getNode(4).crash();
        cluster.runFor(6_000);
        cluster.isLost = envelope -> envelope.targetId() >= 5
                && (envelope.type() == RaftMessage.SNAPSHOT_CHUNK
                        || (envelope.type() == RaftMessage.APPEND && envelope.body().length > 64));
        cluster.desiredVoters = new int[] {4, 5, 6};
        cluster.runFor(12_000);
        assertThat(getGroup(6).getConfiguration().voters()).doesNotContain(4);
        cluster.isLost = _ -> false;
        cluster.runFor(14_000);
        assertThat(getGroup(6).getConfiguration().voters()).containsExactly(4, 5, 6);
        rebootNode(6);
        assertCommit();
    }

    /** Only its stored pin tells each source that the outage has lasted 30 s. */
    @Test
    void commitsAfterACrashAfterMovesFromRestartedNodes() {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        startOutage();
        for (int nodeId : List.of(2, 3)) {
            cluster.getNode(nodeId).crash();
            cluster.getNode(nodeId).start();
            cluster.runFor(3_000);
        }
        cluster.desiredVoters = BOTH_SITES_VOTERS;
        cluster.runFor(12_000);
        assertThat(getGroup(6).getConfiguration().voters()).containsExactly(1, 5, 6);
        rebootNode(6);
        assertCommit();
    }

    @Test
    void pinsNothingAfterMovesInAShortOutage() {
        moveBothRemainingReplicas(10_000, 18_000);
        assertThat(List.of(5, 6)).noneMatch(nodeId -> getGroup(nodeId).storage.isPinned());
    }

    @Test
    void measuresASecondOutageAfterMovesFromItsOwnStart() {
        moveBothRemainingReplicas(PIN_MILLIS, 3_000);
        cluster.getNode(1).start();
        cluster.runFor(1_000);
        cluster.getNode(1).crash();
        cluster.runFor(2_000);
        assertThat(List.of(5, 6)).noneMatch(nodeId -> getGroup(nodeId).storage.isPinned());
    }

    @Test
    void stopsAttestingIfThePinIsNoLongerAQuorum() {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        startMove(OTHER_SITE_VOTERS, PIN_MILLIS, 0);
        assertThat(getGroup(2).quorumPin.getAttestedPin(3)).containsExactly(2, 3);
        cluster.runUntil(2_000, () -> isJoint(2));
        assertThat(getGroup(2).quorumPin.getAttestedPin(3)).isEmpty();
    }

    @Test
    void promotesNoNeededLearnerThatShutsDown() {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        cluster.getNode(6).host.beginShutdown();
        startMove(OTHER_SITE_VOTERS, PIN_MILLIS, 2_000);
        assertThat(getGroup(2).getConfiguration().learners()).containsExactly(6);
        cluster.getNode(6).crash();
    }

    /** Node 3 lacks the last step for a second, and forms no quorum with node 4 without it. */
    @Test
    void keepsThePinUntilTheLastStepHasCommitted() {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, 0);
        cluster.runUntil(2_000, () -> isJoint(3));
        cluster.isLost = message -> message.senderId() == 2 && message.type() == RaftMessage.APPEND;
        cluster.runUntil(2_000, () -> !isJoint(2));
        cluster.runFor(1_000);
        cluster.isLost = _ -> false;
        rebootNode(2);
        assertReplacementFinishes();
    }

    /** Node 2 alone has the last step, which node 3 cannot acknowledge without its disk. Node 4 can, once the pin is released. */
    @Test
    void releasesThePinIfTheLastStepCannotCommit() {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, 0);
        cluster.runUntil(2_000, () -> isJoint(2));
        cluster.runUntil(2_000, () -> !isJoint(2));
        cluster.getNode(3).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(3).start();
        assertReplacementFinishes();
    }

    /** Node 3 stops with a pin. Node 2 finishes the move with node 4 and loses its disk, so only node 4 has the last step. */
    @Test
    void releasesThePinForAnExchangedVoterWithALaterConfiguration() {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, 0);
        cluster.runUntil(2_000, () -> isJoint(3));
        cluster.runFor(10);
        cluster.isLost = message -> message.targetId() == 3 && message.type() == RaftMessage.APPEND;
        cluster.getNode(3).host.pinQuorumsForShutdown();
        cluster.runUntil(3_000, () -> !getGroup(4).getConfiguration().isVoter(1));
        cluster.runFor(10);
        assertThat(isJoint(3) && getGroup(3).storage.isPinned()).isTrue();
        cluster.getNode(3).crash();
        cluster.getNode(2).replaceDisk(new FakeStorage.Disk());
        cluster.isLost = _ -> false;
        cluster.getNode(2).start();
        cluster.getNode(3).start();
        assertReplacementFinishes();
    }

    /** A release of node 2 arrives before node 3 has its first term reply, as when node 3 is slow to load its replica. */
    @Test
    void recoversAfterThePartnerHasReleasedItsPin() {
        startMove(REPLACEMENT_VOTERS, PIN_MILLIS, 0);
        cluster.runUntil(2_000, () -> isJoint(2));
        cluster.isLost = message -> message.senderId() == 3 && message.type() == RaftMessage.TERM_QUERY;
        rebootNode(3);
        cluster.runUntil(10_000, () -> !getGroup(2).storage.isPinned());
        cluster.runFor(500);
        cluster.isLost = _ -> false;
        assertReplacementFinishes();
    }

    private static Stream<Arguments> listReboots(Integer... nodeIds) {
        return IntStream.rangeClosed(0, 14)
                .boxed()
                .flatMap(step -> Stream.of(nodeIds).map(nodeId -> Arguments.of(nodeId, 70 * step)));
    }

    private void moveBothRemainingReplicas(int outageMillis, int delayMillis) {
        cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        startMove(BOTH_SITES_VOTERS, outageMillis, 0);
        cluster.runFor(delayMillis);
        assertThat(getGroup(6).getConfiguration().voters()).containsExactly(1, 5, 6);
    }

    private void rebootAfterMoveInShutdown(int[] desiredVoters, int nodeId, int delayMillis) {
        startOutage();
        TestNode node = cluster.getNode(nodeId);
        node.host.beginShutdown();
        cluster.runUntil(2_000, () -> node.host.getLeaderCount() == 0);
        cluster.runUntil(7_000, () -> node.host.pinQuorumsForShutdown() == 0);
        cluster.desiredVoters = desiredVoters;
        cluster.runFor(delayMillis);
        rebootNode(nodeId);
    }

    private boolean isJoint(int nodeId) {
        return !getGroup(nodeId).getConfiguration().exchangedVoters().isEmpty();
    }

    private void startMove(int[] desiredVoters, int outageMillis, int delayMillis) {
        cluster.getNode(1).crash();
        cluster.runFor(outageMillis);
        cluster.desiredVoters = desiredVoters;
        for (int elapsedMillis = 0; elapsedMillis < delayMillis; elapsedMillis += 10) {
            cluster.appendCommands(1);
            cluster.runFor(10);
        }
    }

    private void assertReplacementFinishes() {
        cluster.runUntil(30_000, cluster::hasConverged);
        assertCommit();
        assertThat(List.of(2, 3)).noneMatch(nodeId -> getGroup(nodeId).storage.isPinned());
    }
}
