package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpLivenessTest {
    private static final int REPLACED_COMMAND_COUNT = 60;

    /** The leader's log ends before the restored replica's base with 0 commands, and after it with 100. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void restoredReplicaDiscardsReplacedEntriesThatItHasCompacted(int newCommandCount) {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
        TestNode restoredNode = cluster.getNode(2);
        cluster.runFor(3_000);
        var appends = new ArrayList<TestCluster.Envelope>();
        cluster.isLost = envelope -> envelope.senderId() == 1 && (envelope.targetId() != 2 || appends.add(envelope));
        cluster.appendCommands(REPLACED_COMMAND_COUNT, 10);
        cluster.runFor(20);
        Runnable restoreSnapshot = restoredNode.takeSnapshot();
        cluster.getNode(1).crash();
        cluster.isLost = _ -> false;
        restoredNode.crash();
        restoredNode.start();
        cluster.runFor(5_000);
        for (int count = 0; count < newCommandCount; count++) {
            cluster.appendCommands(1, 200);
            cluster.runFor(20);
        }
        cluster.runFor(500);

        cluster.isLost = envelope -> envelope.targetId() == 2 || envelope.senderId() == 2;
        cluster.runFor(100);
        var hashByIndex = cluster.getHistory(0).hashByIndex;
        hashByIndex.clear();
        restoreSnapshot.run();
        cluster.runFor(20);
        appends.forEach(restoredNode::deliverMessage);
        cluster.runFor(1_000);
        assertThat(restoredNode.stateMachines.get(0).commandCount).isEqualTo(REPLACED_COMMAND_COUNT);
        hashByIndex.clear();
        cluster.getHistory(0).maxCommittedIndex =
                cluster.getNode(3).getStatus(0).appliedIndex();
        cluster.isLost = _ -> false;
        cluster.runFor(2_000);
        cluster.getNode(1).start();

        cluster.runUntil(20_000, cluster::hasConverged);
        assertThat(restoredNode.stateMachines.get(0).commandCount).isEqualTo(newCommandCount);
    }

    @Test
    void sendsTheBacklogWithoutPacingWhileCommitsWaitForIt() {
        assertThat(measureCatchUpMillis(false, true)).isLessThan(measureCatchUpMillis(false, false) / 2);
    }

    @Test
    void sendsASnapshotWithoutPacingWhileCommitsWaitForIt() {
        assertThat(measureCatchUpMillis(true, true)).isLessThan(measureCatchUpMillis(true, false) / 2);
    }

    @Test
    void stopsPacingOnceTheLoopHasBeenIdleForTenSeconds() {
        TestCluster cluster = startClusterWithSmallWindow();
        cluster.getNode(3).crash();
        cluster.runUnderLoad(4_000);
        cluster.runFor(7_000);
        cluster.getNode(3).start();
        cluster.runFor(2_900);
        assertThat(cluster.hasConverged()).isFalse();
        cluster.runUntil(1_000, cluster::hasConverged);
    }

    @Test
    void resendsDroppedEntriesAsSoonAsTheFollowerHasMemory() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
        cluster.roundTripMillis = 10;
        cluster.getNode(3).storage.canAcceptEntries = false;
        cluster.appendCommands(1);
        cluster.runFor(20);
        cluster.getNode(3).storage.canAcceptEntries = true;
        cluster.runFor(30);
        assertThat(cluster.getNode(3).getStatus(0).lastIndex())
                .isEqualTo(cluster.getNode(1).getStatus(0).lastIndex());
    }

    @Test
    void pacesRetransmissionsToAFollowerThatDropsEveryEntry() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS.withMaxLogBytes(1 << 20));
        cluster.roundTripMillis = 2;
        cluster.getNode(3).storage.canAcceptEntries = false;
        cluster.runUnderLoad(4_000);
        long pacedCount = countAppends(cluster, 4_000);
        cluster.runFor(10_000);
        assertThat(countAppends(cluster, 4_000)).isCloseTo(pacedCount, withinPercentage(10));
    }

    @Test
    void erasesAReplicaThatADelayedAppendCreatesAfterItsRemoval() {
        TestCluster cluster = TestCluster.startCluster(3, 6, 1, RaftSettings.DEFAULT);
        var appends = new ArrayList<TestCluster.Envelope>();
        cluster.isLost =
                envelope -> envelope.targetId() == 3 && envelope.type() == RaftMessage.APPEND && appends.add(envelope);
        cluster.runUnderLoad(100);
        cluster.isLost = _ -> false;
        cluster.desiredVoters = new int[] {1, 2, 6};
        cluster.runUntil(10_000, cluster::hasConverged);
        cluster.runFor(1_000);

        cluster.getNode(3).deliverMessage(appends.getFirst());
        assertThat(cluster.getNode(3).getStatus(0)).isNotNull();
        cluster.runUntil(2 * cluster.roundTripMillis, cluster::hasConverged);
    }

    @Test
    void returnsLeadersToARestartedNodeWhileAppendsAreReordered() {
        TestCluster cluster = TestCluster.startCluster(3, 3, 8, RaftSettings.DEFAULT);
        cluster.getNode(1).crash();
        cluster.runUntil(2_000, () -> cluster.isEveryShardServedBy(2));
        cluster.jitterNanos = () -> cluster.random.nextLong(MILLISECONDS.toNanos(3));
        cluster.getNode(1).start();

        appendEveryMillisecond(cluster, 8_000);
        assertThat(cluster.isEveryShardServedBy(1))
                .as(cluster::describeReplicas)
                .isTrue();
    }

    /** Returns the time in which a restarted follower catches up, with or without the other follower. */
    private static long measureCatchUpMillis(boolean needsSnapshot, boolean stopsOtherFollower) {
        TestCluster cluster = startClusterWithSmallWindow();
        cluster.getNode(1).storage.scratchFile.freeDiskBytes = needsSnapshot ? 0 : Long.MAX_VALUE;
        cluster.getNode(3).crash();
        cluster.runUnderLoad(4_000);
        long lastIndex = cluster.getNode(1).getStatus(0).lastIndex();
        if (stopsOtherFollower) {
            cluster.getNode(2).crash();
        }
        cluster.runFor(500);
        long startNanos = cluster.nowNanos;
        cluster.getNode(3).start();
        cluster.runUntil(60_000, () -> cluster.getNode(3).getStatus(0).lastIndex() >= lastIndex);
        assertThat(cluster.countSnapshots()).isEqualTo(needsSnapshot ? 1 : 0);
        return NANOSECONDS.toMillis(cluster.nowNanos - startNanos);
    }

    private static TestCluster startClusterWithSmallWindow() {
        RaftSettings small = TestCluster.SMALL_SETTINGS;
        var settings = new RaftSettings(
                small.lazyDelayNanos(),
                small.applyIntervalNanos(),
                small.retryNanos(),
                small.heartbeatNanos(),
                small.electionTimeoutNanos(),
                small.maxLogBytes(),
                small.maxUncommittedBytes(),
                small.maxAppendBytes(),
                /* catchUpWindowBytes= */ 10,
                small.snapshotChunkBytes(),
                small.snapshotWindowChunks(),
                small.maxSnapshotCount());
        TestCluster cluster = TestCluster.startCluster(3, 3, 1, settings);
        cluster.roundTripMillis = 10;
        return cluster;
    }

    private static long countAppends(TestCluster cluster, long durationMillis) {
        cluster.messageCountByType.clear();
        cluster.runFor(durationMillis);
        return cluster.messageCountByType.get(RaftMessage.APPEND);
    }

    private static void appendEveryMillisecond(TestCluster cluster, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (TestNode node : cluster.nodes) {
                node.runIteration(() -> node.stateMachines.values().stream()
                        .filter(stateMachine -> stateMachine.replica.isAcceptingWork())
                        .forEach(stateMachine -> stateMachine.appendCommand(0, 200, true)));
            }
            cluster.runFor(1);
        }
    }
}
