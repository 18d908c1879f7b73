package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.LoopLoad;

/** Timeouts are in simulated time, with round trips of 80 ms and suspicion after 300 ms. */
class ElectionTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 8, RaftSettings.DEFAULT);

    @Test
    void electsEveryGroupOfANewClusterAtTheLongestRoundTrip() {
        var large = new TestCluster(1, 3, 3, 1_025, RaftSettings.DEFAULT);
        large.roundTripMillis = 160;
        large.nodes.forEach(TestNode::start);

        large.runUntil(1_300, large::hasConverged);
        assertThat(large.getNode(1).host.getStatistics().electionCount()).isEqualTo(1_025);
    }

    @Test
    void failsOverToThePreferredVoterThatNoticesFirst() {
        cluster.getNode(2).suspicionDelayMillis = 250;
        cluster.getNode(3).suspicionDelayMillis = 350;
        cluster.isolatedNodeIds.add(1);

        cluster.runUntil(600, () -> cluster.isEveryShardServedBy(2));
    }

    @Test
    void failsOverToThePreferredVoterThatNoticesLast() {
        cluster.getNode(2).suspicionDelayMillis = 350;
        cluster.getNode(3).suspicionDelayMillis = 250;
        cluster.isolatedNodeIds.add(1);

        cluster.runUntil(620, () -> cluster.isEveryShardServedBy(2));
    }

    @Test
    void preferredVoterThatIsSlightlyBehindGetsTheMissingEntriesAndWinsTheFirstTerm() {
        long term = cluster.getNode(1).getStatus(0).term();
        cluster.isLost = envelope -> envelope.targetId() == 2;
        cluster.appendCommands(5);
        cluster.runFor(10);
        cluster.isLost = _ -> false;
        cluster.isolatedNodeIds.add(1);

        cluster.runUntil(600, () -> cluster.isEveryShardServedBy(2));
        assertThat(cluster.getNode(2).getStatus(0).term()).isEqualTo(term + 1);
        assertThat(cluster.getNode(2).stateMachines.get(0).commandCount).isEqualTo(5);
    }

    @Test
    void failsOverAsQuicklyWhenThePreferredVoterIsFarBehind() {
        cluster.isLost = envelope -> envelope.targetId() == 2;
        cluster.appendCommands(5, RaftSettings.DEFAULT.maxAppendBytes() / 4);
        cluster.runFor(10);
        cluster.isLost = _ -> false;
        cluster.isolatedNodeIds.add(1);

        cluster.runUntil(560, () -> cluster.isEveryShardServedBy(3));
        cluster.runUntil(1_000, () -> cluster.isEveryShardServedBy(2));
        assertThat(cluster.getNode(2).stateMachines.get(0).commandCount).isEqualTo(5);
    }

    @Test
    void followersKeepTheirConnectionToEachOtherInUse() {
        Set<List<Integer>> pairs = new HashSet<>();
        cluster.isLost = envelope -> {
            pairs.add(List.of(envelope.senderId(), envelope.targetId()));
            return false;
        };
        cluster.runFor(6_000);

        assertThat(pairs).contains(List.of(2, 3), List.of(3, 2));
    }

    @Test
    void failsOverWhenTheLeaderRestartsBeforeItIsSuspected() {
        cluster.getNode(1).crash();
        cluster.getNode(1).start();

        cluster.runUntil(300, () -> cluster.isEveryShardServedBy(1, 2));
    }

    @Test
    void replacesALeaderWhoseDiskStalls() {
        cluster.getNode(1).isDiskStalled = true;
        cluster.appendCommands(1);

        cluster.runUntil(9_000, () -> cluster.isEveryShardServedBy(2, 3));
    }

    @Test
    void electsALeaderWhenSyncsTakeLongerThanTheElectionInterval() {
        cluster.diskDelayNanos = () -> MILLISECONDS.toNanos(600);
        cluster.getNode(1).crash();

        cluster.runUntil(8_000, () -> cluster.isEveryShardServedBy(2, 3));
    }

    @Test
    void isolatedLeaderStepsDownAndLaterLeadsAgain() {
        cluster.isolatedNodeIds.add(1);
        cluster.appendCommands(3);
        cluster.runUntil(1_500, () -> cluster.getNode(1).host.getLeaderCount() == 0);
        cluster.isolatedNodeIds.clear();

        cluster.runUntil(2_000, cluster::hasConverged);
        assertThat(cluster.getNode(1).stateMachines.get(0).commandCount).isZero();
        assertThat(cluster.countSnapshots()).isZero();
    }

    @Test
    void isolatedFollowerCausesNoElection() {
        long term = cluster.getNode(1).getStatus(0).term();
        cluster.isolatedNodeIds.add(2);
        cluster.runFor(10_000);
        cluster.isolatedNodeIds.clear();

        cluster.runUntil(500, cluster::hasConverged);
        assertThat(cluster.getNode(2).getStatus(0).term()).isEqualTo(term);
    }

    @Test
    void transfersLeadershipWhileEntriesKeepArriving() {
        cluster.runFor(1_000);
        long term = cluster.getNode(1).getStatus(0).term();
        cluster.leaderPreference = List.of(3, 2, 1);
        TestNode node = cluster.getNode(1);
        CheckedStateMachine stateMachine = node.stateMachines.get(0);
        cluster.runUntil(500, () -> {
            if (stateMachine.isServing) {
                node.runIteration(() -> stateMachine.appendCommand(1, 0, true));
            }
            return cluster.isEveryShardServedBy(3);
        });

        assertThat(cluster.getNode(3).getStatus(0).term()).isEqualTo(term + 1);
    }

    @Test
    void spacesTheTransfersOfBusyShards() {
        assertHandoverEndsWithin(4_700);
    }

    @Test
    void transfersAllBusyShardsInUnderThreeSeconds() {
        assertHandoverEndsWithin(2_700);
    }

    private void assertHandoverEndsWithin(int timeoutMillis) {
        cluster.runFor(1_000);
        runUnderLoad(200);
        cluster.leaderPreference = List.of(2, 1, 3);

        runUnderLoad(400);
        assertThat(cluster.getNode(2).host.getLeaderCount()).isBetween(1, 5);
        runUnderLoad(timeoutMillis - 400);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    @Test
    void keepsBusyShardsFromAPreferredNodeUntilItHasWarmedUp() {
        cluster.getNode(2).host.setWarmingUp(true);
        runUnderLoad(1_000);
        cluster.leaderPreference = List.of(2, 1, 3);

        runUnderLoad(60_000);
        assertThat(cluster.isEveryShardServedBy(1)).isTrue();
        cluster.getNode(2).host.setWarmingUp(false);
        runUnderLoad(4_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    @Test
    void transfersSlowlyToANodeWithoutWarmUpUntilItHasLed() {
        cluster.getNode(2).host.recordSkippedWarmUp();
        runUnderLoad(1_000);
        cluster.leaderPreference = List.of(2, 1, 3);
        runUnderLoad(4_000);
        assertThat(cluster.isEveryShardServedBy(2)).isFalse();
        runUnderLoad(6_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();

        runUnderLoad(60_000);
        cluster.leaderPreference = List.of(1, 2, 3);
        runUnderLoad(4_000);
        assertThat(cluster.isEveryShardServedBy(1)).isTrue();
        cluster.leaderPreference = List.of(2, 1, 3);
        runUnderLoad(2_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    @Test
    void transfersSlowlyToANodeWithoutWarmUpThatHasLedOnlyIdleShards() {
        cluster.getNode(2).host.recordSkippedWarmUp();
        cluster.leaderPreference = List.of(2, 1, 3);
        cluster.runUntil(4_000, () -> cluster.isEveryShardServedBy(2));
        cluster.leaderPreference = List.of(1, 2, 3);
        cluster.runFor(70_000);
        runUnderLoad(1_000);

        cluster.leaderPreference = List.of(2, 1, 3);
        runUnderLoad(4_000);
        assertThat(cluster.isEveryShardServedBy(2)).isFalse();
    }

    @Test
    void handsOffBusyShardsSlowlyToANodeThatIsWarmingUp() {
        cluster.getNode(3).host.setWarmingUp(true);
        cluster.getNode(2).host.setWarmingUp(true);
        runUnderLoad(1_000);
        cluster.getNode(1).host.beginShutdown();

        runUnderLoad(4_000);
        assertThat(cluster.isEveryShardServedBy(2)).isFalse();
        runUnderLoad(6_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    @Test
    void handsOffBusyShardsToALaggingNodeBeforeTheShutdownTimeout() {
        setDelay(2, 20);
        setDelay(3, 20);
        runUnderLoad(1_000);
        cluster.getNode(1).host.beginShutdown();

        runUnderLoad(14_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    @Test
    void handsOffToTheThirdVoterWhileTheSecondWarmsUp() {
        cluster.getNode(2).host.setWarmingUp(true);
        runUnderLoad(1_000);
        cluster.getNode(1).host.beginShutdown();

        runUnderLoad(1_500);
        assertThat(cluster.isEveryShardServedBy(3)).isTrue();
    }

    /** The delays are those of the voters in order of preference. */
    @ParameterizedTest
    @CsvSource({"20, 0, 0, 1", "60, 0, 0, 2", "60, 20, 10, 1", "200, 60, 0, 3", "300, 300, 300, 1", "1500, 300, 300, 2"
    })
    void leadsFromTheVoterWithTheLowestCost(int firstMillis, int secondMillis, int thirdMillis, int expectedLeaderId) {
        setDelay(2, secondMillis);
        setDelay(3, thirdMillis);
        runUnderLoad(1_500);
        setDelay(1, firstMillis);

        runUnderLoad(20_000);
        assertThat(cluster.isEveryShardServedBy(expectedLeaderId)).isTrue();
    }

    @Test
    void defersTransfersToAPreferredNodeWhileItLags() {
        setDelay(2, 20);
        runUnderLoad(1_000);
        cluster.leaderPreference = List.of(2, 1, 3);

        runUnderLoad(40_000);
        assertThat(cluster.isEveryShardServedBy(1)).isTrue();
        setDelay(2, 6);
        runUnderLoad(2_000);
        assertThat(cluster.getNode(2).host.getLeaderCount()).isBetween(1, 5);
        runUnderLoad(7_000);
        assertThat(cluster.isEveryShardServedBy(2)).isTrue();
    }

    private void setDelay(int nodeId, int delayMillis) {
        cluster.getNode(nodeId).host.setLoad(new LoopLoad(delayMillis, delayMillis, 0, 0, 100, false));
    }

    /** Every 50 ms, appends a command to each shard that has a serving leader. */
    private void runUnderLoad(int millis) {
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 50) {
            for (int shard = 0; shard < cluster.shardCount; shard++) {
                TestNode leader = cluster.findLeader(shard);
                if (leader != null) {
                    CheckedStateMachine stateMachine = leader.stateMachines.get(shard);
                    leader.runIteration(() -> stateMachine.appendCommand(1, 0, true));
                }
            }
            cluster.runFor(50);
        }
    }

    @Test
    void handsOffEveryShardForShutdownAndTakesNoneBack() {
        cluster.getNode(1).host.beginShutdown();

        cluster.runUntil(400, () -> cluster.isEveryShardServedBy(2));
        cluster.runFor(3_000);
        assertThat(cluster.getNode(1).host.getLeaderCount()).isZero();
    }
}
