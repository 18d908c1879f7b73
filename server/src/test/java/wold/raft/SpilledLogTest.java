package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.raft.log.RaftLog;
import wold.raft.log.SpillRing;
import wold.raft.log.SpilledLog;

/** The load appends 650 bytes/s to a log that holds 600 bytes in memory and 9,600 on disk. */
class SpilledLogTest {
    private TestCluster cluster = TestCluster.startCluster(3, 3, 1, TestCluster.SMALL_SETTINGS);
    private final FakeScratchFile leaderFile = cluster.getNode(1).storage.scratchFile;

    @BeforeEach
    void stopFollower() {
        cluster.getNode(3).crash();
    }

    @Test
    void catchesUpFromTheDiskAndThenDeletesTheFile() {
        cluster.runUnderLoad(8_000);
        assertThat(cluster.getNode(1).host.getStatistics().logBytes()).isLessThan(1_000);

        assertThat(countSnapshotsOfRestart()).isZero();
        cluster.runFor(1_000);
        assertThat(leaderFile.content).isEmpty();
    }

    @Test
    void catchesUpFromTheDiskOfANewLeader() {
        cluster.runUnderLoad(8_000);
        cluster.leaderPreference = List.of(2, 1, 3);
        cluster.runUntil(5_000, () -> cluster.isEveryShardServedBy(2));

        assertThat(countSnapshotsOfRestart()).isZero();
    }

    @Test
    void stopsSpillingOnceTheRingHasOverwrittenTheFirstMissingEntry() {
        cluster.runUnderLoad(20_000);
        assertThat(leaderFile.content).isEmpty();

        assertThat(countSnapshotsOfRestart()).isOne();
    }

    @Test
    void sendsASnapshotIfTheFileIsDamaged() {
        cluster.runUnderLoad(8_000);
        Arrays.fill(leaderFile.content, 1_000, 1_010, (byte) -1);

        assertThat(countSnapshotsOfRestart()).isOne();
    }

    @Test
    void deletesTheFileAtAPurgeAndSpillsNoEarlierEntry() {
        cluster.runUnderLoad(4_000);
        assertThat(leaderFile.content).isNotEmpty();
        cluster.getNode(1).host.preparePurge();
        cluster.runUnderLoad(4_000);

        assertThat(leaderFile.content).isEmpty();
        assertThat(countSnapshotsOfRestart()).isOne();
    }

    @Test
    void keepsTheFileAtAPurgeUntilAReachableMemberHasCaughtUp() {
        cluster.runUnderLoad(8_000);
        cluster.getNode(3).start();
        cluster.runUntil(1_000, () -> !cluster.getNode(1).isSuspected(3));
        cluster.runFor(20);
        cluster.getNode(1).host.preparePurge();
        cluster.runUntil(10_000, cluster::hasConverged);
        cluster.runFor(1_000);

        assertThat(cluster.countSnapshots()).isZero();
        assertThat(leaderFile.content).isEmpty();
    }

    @Test
    void keepsTheEntriesOfAReachableMemberAtAPurgeWhileAnotherIsDown() {
        cluster = TestCluster.startCluster(5, 5, 1, TestCluster.SMALL_SETTINGS);
        stopFollower();
        cluster.getNode(5).crash();
        cluster.runUnderLoad(8_000);
        cluster.getNode(3).start();
        cluster.runUntil(1_000, () -> !cluster.getNode(1).isSuspected(3));
        cluster.runFor(20);
        cluster.getNode(1).host.preparePurge();
        cluster.runFor(10_000);

        assertThat(cluster.getNode(3).stateMachines.get(0).commandCount)
                .isEqualTo(cluster.getNode(1).stateMachines.get(0).commandCount);
        assertThat(cluster.countSnapshots()).isZero();
    }

    @Test
    void keepsPurgedEntriesInMemoryInsteadOfSpillingThem() {
        var log = new RaftLog();
        for (int count = 0; count < 4; count++) {
            log.appendEntry(1, RaftLog.COMMAND, new ByteWriter(0).writeBytes(new byte[90]));
        }
        var file = new FakeScratchFile(_ -> {});
        var spilledLog = new SpilledLog(new SpillRing(file, RecordCipher.createPlaintextCipher(), 600), log);
        spilledLog.setPurgedIndex(2);

        assertThat(spilledLog.spillThrough(4, 100)).isFalse();
        assertThat(log.getBaseIndex()).isZero();
        assertThat(file.content).isEmpty();
    }

    @Test
    void rewritesNoAppliedEntryInACheckpointAfterAPurge() {
        cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
        stopFollower();
        cluster.runUnderLoad(500);
        int retainingBytes = measureCheckpointBytes();
        cluster.getNode(1).host.preparePurge();

        assertThat(measureCheckpointBytes()).isLessThan(retainingBytes);
        assertThat(countSnapshotsOfRestart()).isZero();
    }

    @Test
    void spillsNothingToANearlyFullDisk() {
        leaderFile.freeDiskBytes = 10_000;
        cluster.runUnderLoad(8_000);
        assertThat(leaderFile.content).isEmpty();

        assertThat(countSnapshotsOfRestart()).isOne();
    }

    @Test
    void keepsInMemoryTheEntriesThatASlowDiskRefused() {
        var log = new RaftLog();
        for (int count = 0; count < 20; count++) {
            log.appendEntry(1, RaftLog.COMMAND, new ByteWriter(0).writeBytes(new byte[90]));
        }
        var spilledLog = new SpilledLog(
                new SpillRing(new FakeScratchFile(_ -> {}), RecordCipher.createPlaintextCipher(), 600), log);

        assertThat(spilledLog.spillThrough(20, 100)).isFalse();
        assertThat(log.getBaseIndex()).isBetween(1L, 19L);
        assertThat(spilledLog.getBaseIndex()).isZero();

        spilledLog.discardThrough(20);
        assertThat(spilledLog.getBaseIndex()).isEqualTo(20);
    }

    private int measureCheckpointBytes() {
        TestNode leader = cluster.getNode(1);
        cluster.runFor(500);
        List<FakeStorage.WalRecord> oldRecords = List.copyOf(leader.disk.records);
        leader.runIteration(leader.storage::startCheckpoint);
        cluster.runFor(100);
        return leader.disk.records.stream()
                .filter(record -> !oldRecords.contains(record))
                .mapToInt(record -> record.body().length)
                .max()
                .orElseThrow();
    }

    private long countSnapshotsOfRestart() {
        cluster.getNode(3).start();
        cluster.runUntil(10_000, cluster::hasConverged);
        return cluster.countSnapshots();
    }
}
