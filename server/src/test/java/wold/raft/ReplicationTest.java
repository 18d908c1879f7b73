package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;

class ReplicationTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);

    @Test
    void followersCommitAfterHalfARoundTripWithoutCommitMessages() {
        cluster.messageCountByType.clear();
        cluster.appendCommands(3);

        cluster.runFor(45);
        assertThat(countCommittedCommands(cluster, 1)).isZero();
        assertThat(countCommittedCommands(cluster, 2)).isEqualTo(3);
        cluster.runFor(200);
        assertThat(countCommittedCommands(cluster, 1)).isEqualTo(3);
        // The interval also contains two periodic clock stamps for each ordered pair of nodes.
        assertThat(cluster.messageCountByType)
                .isEqualTo(Map.of(
                        RaftMessage.APPEND,
                        2L,
                        RaftMessage.SYNC_REPORT,
                        2L,
                        RaftMessage.ACKNOWLEDGEMENT,
                        2L,
                        RaftMessage.CLOCK_STAMP,
                        6L,
                        RaftMessage.PERIODIC_CLOCK_STAMP,
                        6L));
    }

    /** A leader with a newer last term could still replace them (figure 8 of the Raft paper). */
    @Test
    void commitsNoEntryOfAnEarlierTermBeforeOneOfItsOwn() {
        TestCluster small = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
        ReplicaStatus initial = small.getNode(3).getStatus(0);
        small.isolatedNodeIds.add(3);
        small.isLost = envelope -> envelope.type() != RaftMessage.APPEND;
        small.appendCommands(20, 60);
        small.runFor(50);
        small.getNode(1).crash();
        small.isolatedNodeIds.clear();
        // Node 3 gets only the first window of the entries that it lacks.
        small.isLost = envelope -> envelope.type() == RaftMessage.APPEND
                && small.getNode(3).getStatus(0).lastIndex() > initial.lastIndex();

        small.runUntil(5_000, () -> small.getNode(3).getStatus(0).lastIndex() > initial.lastIndex());
        small.runFor(200);

        assertThat(small.getNode(2).getStatus(0).leaderId()).isEqualTo(2);
        assertThat(small.getNode(3).getStatus(0).lastTerm()).isEqualTo(initial.term());
        assertThat(small.getNode(2).stateMachines.get(0).replica.getCommitIndex())
                .isLessThanOrEqualTo(initial.lastIndex());
    }

    @Test
    void finishesASnapshotWhoseChunksAreFurtherApartThanItsTimeout() {
        RaftSettings small = TestCluster.SMALL_SETTINGS;
        // The window releases one byte per tick, so the end of the snapshot follows its 16 rows after over a second.
        var slowSnapshots = new RaftSettings(
                small.lazyDelayNanos(),
                small.applyIntervalNanos(),
                small.retryNanos(),
                MILLISECONDS.toNanos(100),
                MILLISECONDS.toNanos(400),
                small.maxLogBytes(),
                small.maxUncommittedBytes(),
                small.maxAppendBytes(),
                16,
                1_000,
                1,
                1);
        TestCluster slow = TestCluster.startCluster(3, 3, 1, slowSnapshots);
        slow.appendCommands(16);
        slow.runFor(1_000);
        slow.getNode(3).replaceDisk(new FakeStorage.Disk());
        slow.getNode(3).start();

        slow.runUntil(10_000, slow::hasConverged);
        assertThat(slow.getNode(1).host.getStatistics().sentSnapshotCount()).isOne();
    }

    @Test
    void flushesNoEntryThatASuccessorTruncatedInTheSameIteration() {
        cluster.isolatedNodeIds.add(1);
        var oldLeader = getLeader();
        cluster.appendCommands(200, 100);
        List<TestCluster.Envelope> appends = new ArrayList<>();
        cluster.isLost = envelope -> envelope.senderId() == 1
                || (envelope.targetId() == 1 && (envelope.type() != RaftMessage.APPEND || appends.add(envelope)));
        cluster.runUntil(
                2000,
                () -> cluster.getNode(2).getStatus(0).term()
                        > cluster.getNode(1).getStatus(0).term());
        cluster.isolatedNodeIds.clear();
        cluster.runUntil(2000, () -> !appends.isEmpty());
        TestNode node = cluster.getNode(1);
        assertThat(node.getStatus(0).isServing()).isTrue();

        node.runIteration(() -> {
            oldLeader.appendCommand(1, 100, true);
            appends.forEach(append ->
                    node.host.handleMessage(append.senderId(), 0, append.type(), new ByteReader(append.body())));
        });

        assertThat(node.getStatus(0).lastIndex()).isLessThan(10);
        cluster.isLost = _ -> false;
        cluster.runUntil(2000, cluster::hasConverged);
    }

    @Test
    void stopsAtAnAcknowledgementOfEntriesThatWereNeverSent() {
        byte term = (byte) cluster.getNode(1).getStatus(0).term();
        var acknowledgement =
                new TestCluster.Envelope(2, 1, 0, RaftMessage.ACKNOWLEDGEMENT, new byte[] {term, 99, 0, 1, 0, 0});

        assertThatThrownBy(() -> cluster.getNode(1).deliverMessage(acknowledgement))
                .hasMessageContaining("acknowledged index=99");
    }

    @Test
    void followersOfFiveVotersWaitForTheCommitIndex() {
        TestCluster fiveVoters = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        fiveVoters.appendCommands(1);

        fiveVoters.runFor(110);
        assertThat(countCommittedCommands(fiveVoters, 2)).isZero();
        fiveVoters.runFor(20);
        assertThat(countCommittedCommands(fiveVoters, 2)).isEqualTo(1);
    }

    @Test
    void infersNoCommitForAnEntryOfAnEarlierTerm() {
        cluster.getNode(3).crash();
        cluster.isLost = _ -> true;
        int entryBytes = cluster.settings.maxAppendBytes();
        cluster.getNode(1).runIteration(() -> getLeader().appendCommand(1, entryBytes, true));
        cluster.runFor(10);
        // The entry fills one append. Every later append, which has the new term's first entry, is lost.
        var isEntrySent = new AtomicBoolean();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.APPEND
                && isEntrySent.getAndSet(isEntrySent.get() || envelope.body().length > entryBytes);
        TestNode node = cluster.getNode(1);
        long lastIndex = node.getStatus(0).lastIndex();
        long term = node.getStatus(0).term();
        node.crash();
        node.start();
        cluster.runUntil(500, () -> node.getStatus(0).term() > term);
        cluster.runFor(500);

        assertThat(cluster.getNode(2).getStatus(0).lastIndex()).isEqualTo(lastIndex);
        assertThat(countCommittedCommands(cluster, 2)).isZero();
    }

    @Test
    void delaysAnEntryThatIsNotUrgent() {
        cluster.getNode(1).runIteration(() -> getLeader().appendCommand(1, 0, false));

        cluster.runFor(50);
        assertThat(countCommittedCommands(cluster, 2)).isZero();
        cluster.runUntil(20, () -> countCommittedCommands(cluster, 2) == 1);
    }

    @Test
    void appliesOneBatchPerIntervalOnTheLeaderAndPerThreeOnAFollower() {
        var leaderCounts = new TreeSet<Long>();
        var followerCounts = new TreeSet<Long>();
        for (int step = 0; step < 150; step++) {
            cluster.appendCommands(step < 100 ? 1 : 0);
            cluster.runFor(10);
            leaderCounts.add(countCommands(cluster, 1));
            followerCounts.add(countCommands(cluster, 2));
        }

        assertThat(leaderCounts).hasSizeBetween(11, 13).endsWith(100L);
        assertThat(followerCounts).hasSizeBetween(4, 6).endsWith(100L);
    }

    @Test
    void appliesCommittedEntriesAtOnceWhenThereAreMany() {
        for (int batch = 1; batch <= 5; batch++) {
            cluster.appendCommands(2_000);
            cluster.runFor(50);
            assertThat(countCommands(cluster, 2)).isEqualTo(2_000L * batch);
        }
    }

    @Test
    void notifiesAFollowerOnlyAtTheRequestedCommitIndex() {
        CheckedStateMachine follower = cluster.getNode(2).stateMachines.get(0);
        follower.watchesCommits = false;
        cluster.appendCommands(1);
        cluster.runFor(100);
        follower.progressCount = 0;
        follower.replica.requestProgress(follower.replica.getCommitIndex() + 2);

        for (int expectedCount : new int[] {0, 1, 1}) {
            cluster.appendCommands(1);
            cluster.runFor(45);
            assertThat(follower.progressCount).isEqualTo(expectedCount);
        }
    }

    @Test
    void retransmitsALostAppendBeforeTheNextHeartbeat() {
        cluster.isLost = _ -> true;
        cluster.appendCommands(1);
        cluster.runFor(10);
        cluster.isLost = _ -> false;

        cluster.runUntil(700, cluster::hasConverged);
    }

    @Test
    void replicatesAnEntryLargerThanEveryLimit() {
        cluster.getNode(3).crash();
        cluster.getNode(1).runIteration(() -> getLeader().appendCommand(1, 10 << 20, true));
        assertThat(getLeader().replica.isAcceptingWork()).isFalse();
        cluster.runFor(500);
        assertThat(getLeader().replica.isAcceptingWork()).isTrue();
        cluster.getNode(3).start();

        cluster.runUntil(1_000, cluster::hasConverged);
    }

    @Test
    void confirmsAReadOnlyWithAMajority() {
        cluster.getNode(1).runIteration(getLeader()::startRead);
        cluster.runUntil(85, () -> cluster.getHistory(0).confirmedReadCount == 1);

        cluster.isolatedNodeIds.add(1);
        cluster.getNode(1).runIteration(getLeader()::startRead);
        cluster.runFor(1_000);
        assertThat(cluster.getHistory(0).confirmedReadCount).isEqualTo(1);
    }

    @Test
    void compactsMatchedEntriesAndRemembersTheirTerm() {
        cluster.appendCommands(100);
        cluster.runFor(2_000);

        for (TestNode node : cluster.nodes) {
            Replica replica = node.stateMachines.get(0).replica;
            assertThat(node.host.getStatistics().logBytes()).isZero();
            assertThat(replica.isCommitted(replica.getTerm(), 50)).isTrue();
            assertThat(replica.isCommitted(replica.getTerm() + 1, 50)).isFalse();
            assertThat(replica.isCommitted(replica.getTerm(), 500)).isFalse();
        }
    }

    @Test
    void followerRetainsEntriesThatAnAbsentMemberLacksAcrossHeartbeats() {
        cluster.getNode(3).crash();
        cluster.appendCommands(100);
        cluster.runFor(3_000);

        assertThat(cluster.getNode(2).host.getStatistics().logBytes())
                .isPositive()
                .isEqualTo(cluster.getNode(1).host.getStatistics().logBytes());
    }

    @Test
    void catchesUpFromTheLogAfterEveryNodeCrashed() {
        cluster.getNode(3).crash();
        cluster.appendCommands(20_000);
        cluster.runFor(500);
        cluster.nodes.forEach(node -> node.runIteration(node.storage::startCheckpoint));
        cluster.runFor(100);
        cluster.nodes.forEach(TestNode::crash);
        cluster.nodes.forEach(TestNode::start);

        cluster.runUntil(2_000, cluster::hasConverged);
        assertThat(countCommands(cluster, 3)).isEqualTo(20_000);
        assertThat(cluster.countSnapshots()).isZero();
    }

    @Test
    void boundsTheLogWhileAMemberIsAwayAndThenSendsSnapshots() {
        TestCluster small = TestCluster.startCluster(3, 3, 2, TestCluster.SMALL_SETTINGS);
        small.getNode(3).crash();
        small.appendCommands(100);
        small.runFor(1_000);
        assertThat(small.getNode(1).host.getStatistics().logBytes()).isLessThanOrEqualTo(small.settings.maxLogBytes());
        assertThat(small.getNode(2).host.getStatistics().logBytes()).isLessThanOrEqualTo(small.settings.maxLogBytes());
        small.getNode(3).start();

        small.runUntil(3_000, small::hasConverged);
        assertThat(small.countSnapshots()).isEqualTo(2);
        assertThat(countCommands(small, 3)).isEqualTo(100);
    }

    private CheckedStateMachine getLeader() {
        return cluster.getNode(1).stateMachines.get(0);
    }

    private static long countCommands(TestCluster cluster, int nodeId) {
        return cluster.getNode(nodeId).stateMachines.get(0).commandCount;
    }

    /** The first entry of the log is the first leader's empty one. */
    private static long countCommittedCommands(TestCluster cluster, int nodeId) {
        return cluster.getNode(nodeId).stateMachines.get(0).replica.getCommitIndex() - 1;
    }
}
