package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SyncOverlapTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
    private final TestNode leader = cluster.getNode(1);
    private final TestNode follower = cluster.getNode(2);

    @Test
    void commitsAfterOneSyncAndTheNetworkDelay() {
        cluster.diskDelayNanos = () -> MILLISECONDS.toNanos(10);
        cluster.appendCommands(1);

        cluster.runFor(49);
        assertThat(countUncommittedEntries(follower)).isEqualTo(1);
        cluster.runFor(2);
        assertThat(countUncommittedEntries(follower)).isZero();
        cluster.runFor(40);
        assertThat(countUncommittedEntries(leader)).isZero();
    }

    @Test
    void commitsAndAppliesWithBothFollowers() {
        leader.isDiskStalled = true;
        cluster.appendCommands(1);

        cluster.runFor(85);
        assertThat(countUncommittedEntries(leader)).isZero();
        cluster.runFor(110);
        assertThat(leader.stateMachines.get(0).commandCount).isOne();
    }

    @Test
    void sendsNoSnapshotOfUnsyncedEntries() {
        cluster.appendCommands(1);
        cluster.runFor(2_000);
        leader.isDiskStalled = true;
        cluster.appendCommands(1);
        cluster.runFor(200);
        follower.replaceDisk(new FakeStorage.Disk());
        follower.start();

        cluster.runFor(700);
        assertThat(leader.host.getStatistics().sentSnapshotCount()).isOne();
        assertThat(cluster.messageCountByType).doesNotContainKey(RaftMessage.SNAPSHOT_CHUNK);
        leader.isDiskStalled = false;
        cluster.runUntil(10_000, cluster::hasConverged);
    }

    @Test
    void keepsCommitsThatTheLeaderLosesInAPowerLoss() {
        leader.isDiskStalled = true;
        FakeStorage.Disk syncedDisk = leader.disk.copy();
        for (int step = 0; step < 8; step++) {
            cluster.appendCommands(1);
            cluster.runFor(100);
        }
        assertThat(countUncommittedEntries(leader)).isZero();

        leader.replaceDisk(syncedDisk);
        leader.isDiskStalled = false;
        leader.start();
        cluster.runUntil(10_000, cluster::hasConverged);

        assertThat(cluster.nodes).allMatch(node -> node.stateMachines.get(0).commandCount == 8);
        assertThat(leader.host.getStatistics().installedSnapshotCount()).isZero();
    }

    @Test
    void leaderThatCrashesBeforeItsSyncStillVotes() {
        leader.isDiskStalled = true;
        FakeStorage.Disk syncedDisk = leader.disk.copy();
        syncedDisk.identity = leader.disk.identity;
        cluster.appendCommands(1);
        cluster.runFor(800);
        assertThat(countUncommittedEntries(leader)).isZero();

        // The witness must not hold the unsynced position, which would make the replica incomplete.
        leader.crash();
        follower.crash();
        leader.disk = syncedDisk;
        leader.isDiskStalled = false;
        leader.start();
        cluster.runFor(5_000);

        assertThat(cluster.isEveryShardServedBy(1, 3)).isTrue();
        assertThat(leader.stateMachines.get(0).commandCount).isOne();
    }

    @Test
    void recoveringWinnerServesOnlyAfterItsOwnSync() {
        leader.replaceDisk(leader.disk);
        leader.start();
        cluster.isLost = envelope -> {
            leader.isDiskStalled |= envelope.senderId() == 1 && envelope.type() == RaftMessage.APPEND;
            return envelope.senderId() != 1 && envelope.type() == RaftMessage.VOTE_REQUEST;
        };
        cluster.runUntil(10_000, () -> leader.isDiskStalled);
        cluster.isLost = _ -> false;

        cluster.runFor(800);
        assertThat(countUncommittedEntries(leader)).isZero();
        assertThat(leader.getStatus(0).isServing()).isFalse();
        leader.isDiskStalled = false;
        cluster.runUntil(20, () -> leader.getStatus(0).isServing());
    }

    @Test
    void commitsNowhereWithOneFollowerUntilTheLeaderHasSynced() {
        cluster.getNode(3).isDiskStalled = true;
        leader.isDiskStalled = true;
        cluster.appendCommands(1);

        cluster.runFor(200);
        assertThat(cluster.nodes).allMatch(node -> countUncommittedEntries(node) == 1);
        leader.isDiskStalled = false;
        cluster.runFor(7);
        assertThat(countUncommittedEntries(leader)).isZero();
        cluster.runFor(40);
        assertThat(countUncommittedEntries(follower)).isZero();
    }

    @Test
    void acceptsWorkUpToItsMemoryLimitAfterItHasSpilledUnsyncedEntries() {
        TestCluster small = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
        TestNode slowLeader = small.getNode(1);
        slowLeader.isDiskStalled = true;
        small.appendCommands(8, 50);

        small.runFor(190);
        RaftGroup group = (RaftGroup) slowLeader.stateMachines.get(0).replica;
        assertThat(group.log.getBaseIndex()).isGreaterThan(group.getLeader().getSyncedCommitIndex());
        assertThat(group.isAcceptingWork()).isTrue();
        // Only an array of over maxUncommittedBytes has its offsets read, and those of spilled entries are gone.
        small.appendCommands(200, 50);
        assertThat(group.isAcceptingWork()).isFalse();
    }

    @Test
    void commitsNowhereUntilAFollowerHasSynced() {
        follower.isDiskStalled = true;
        cluster.getNode(3).isDiskStalled = true;
        cluster.appendCommands(1);

        cluster.runFor(200);
        assertThat(cluster.nodes).allMatch(node -> countUncommittedEntries(node) == 1);
        follower.isDiskStalled = false;
        cluster.runFor(50);
        assertThat(countUncommittedEntries(leader)).isZero();
    }

    @Test
    void commitsSyncedEntriesWhileLaterOnesAreUnsynced() {
        cluster.appendCommands(1);
        cluster.runFor(2);
        leader.isDiskStalled = true;
        cluster.isLost = envelope -> envelope.senderId() == 3 && envelope.type() == RaftMessage.ACKNOWLEDGEMENT;
        cluster.appendCommands(2);

        cluster.runFor(100);
        assertThat(cluster.nodes).allMatch(node -> countUncommittedEntries(node) == 2);
    }

    @Test
    void sendsOneReportPerPeerForAllShardsOfABatch() {
        TestCluster sharded = TestCluster.startCluster(3, 3, 8, RaftSettings.DEFAULT);
        TestNode node = sharded.getNode(1);
        sharded.messageCountByType.clear();
        node.runIteration(() -> node.stateMachines.values().forEach(shard -> shard.appendCommand(1, 0, true)));

        sharded.runFor(45);
        assertThat(sharded.messageCountByType).containsEntry(RaftMessage.SYNC_REPORT, 2L);
        assertThat(sharded.getNode(2).stateMachines.values())
                .hasSize(8)
                .allMatch(shard -> shard.replica.getCommitIndex() == 2);
    }

    @Test
    void commitsWhenEveryReportIsLost() {
        cluster.isLost = envelope -> envelope.type() == RaftMessage.SYNC_REPORT;
        cluster.appendCommands(1);

        cluster.runFor(85);
        assertThat(countUncommittedEntries(leader)).isZero();
        assertThat(countUncommittedEntries(follower)).isEqualTo(1);
        cluster.runUntil(1_500, () -> countUncommittedEntries(follower) == 0);
    }

    @Test
    void ignoresReportsOfAnEarlierProcess() {
        List<TestCluster.Envelope> oldReports = new ArrayList<>();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.SYNC_REPORT && oldReports.add(envelope);
        for (int batch = 0; batch < 100; batch++) {
            cluster.appendCommands(1);
            cluster.runFor(2);
        }
        cluster.isLost = _ -> false;
        leader.crash();
        leader.start();
        cluster.runUntil(10_000, () -> cluster.isEveryShardServedBy(1) && cluster.hasConverged());
        leader.isDiskStalled = true;
        cluster.appendCommands(1);
        cluster.runFor(50);

        assertThat(oldReports).hasSize(200);
        oldReports.forEach(report -> cluster.getNode(report.targetId()).deliverMessage(report));
        assertThat(countUncommittedEntries(follower)).isEqualTo(1);
    }

    @Test
    void replacesALeaderThatKeepsAppendingWithAStalledDisk() {
        leader.isDiskStalled = true;
        for (int step = 0; step < 100; step++) {
            if (leader.getStatus(0).isServing()) {
                leader.runIteration(() -> leader.stateMachines.get(0).appendCommand(1, 0, true));
            }
            cluster.runFor(100);
        }

        assertThat(cluster.isEveryShardServedBy(2, 3)).isTrue();
    }

    private static long countUncommittedEntries(TestNode node) {
        Replica replica = node.stateMachines.get(0).replica;
        return replica.getLastIndex() - replica.getCommitIndex();
    }
}
