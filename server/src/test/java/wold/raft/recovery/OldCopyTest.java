package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.FakeStorage;
import wold.raft.RaftSettings;
import wold.raft.Replica;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;
import wold.runtime.DiskTrust;
import wold.runtime.LoopStorage.Pressure;

/** Nodes 1 and 2 commit while node 3 is away, and node 2 then returns to a copy of its disk and witness. */
class OldCopyTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
    private final TestNode restoredNode = cluster.getNode(2);

    @ParameterizedTest
    @ValueSource(strings = {"empty peer", "marker", "trusted"})
    void peerRecognizesACopyFromBeforeItsOwnAbsence(String variant) {
        commitAndRollBack(6_000);
        if (variant.equals("empty peer")) {
            cluster.getNode(1).replaceDisk(new FakeStorage.Disk());
            cluster.getNode(1).start();
        }
        if (!variant.equals("marker")) {
            restoredNode.replaceDisk(restoredNode.disk);
        }
        restoredNode.diskTrust = variant.equals("trusted") ? DiskTrust.TRUSTED : DiskTrust.BY_IDENTITY;
        assertNoLeaderAfterRestart();
    }

    @Test
    @ExpectedToFail("L2: an old copy with its witness counts as complete")
    void oldCopyWithItsWitnessAndAnEmptyDiskElectNoLeader() {
        commitAndRollBack(0);
        restoredNode.replaceDisk(restoredNode.disk);
        cluster.getNode(1).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(1).start();
        assertNoLeaderAfterRestart();
    }

    @Test
    @ExpectedToFail("L3: a memory snapshot without a running process restores a valid marker")
    void machineThatIsRestoredWithItsMarkerDoesNotVote() {
        commitAndRollBack(0);
        assertNoLeaderAfterRestart();
    }

    @Test
    @ExpectedToFail("L12: --trust-disk makes an old copy current")
    void trustedOldCopyDoesNotVote() {
        commitAndRollBack(0);
        restoredNode.replaceDisk(restoredNode.disk);
        restoredNode.diskTrust = DiskTrust.TRUSTED;
        assertNoLeaderAfterRestart();
    }

    @Test
    void peerRecognizesACopyOfAnIdleShard() {
        cluster.runFor(30_000);
        commitAndRollBack(() -> cluster.runFor(30_000));
        restoredNode.replaceDisk(restoredNode.disk);
        cluster.getNode(1).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(1).start();
        assertNoLeaderAfterRestart();
    }

    @Test
    void peerRecognizesACopyOfAFullDisk() {
        commitAndRollBack(() -> {
            restoredNode.storage.pressure = Pressure.DISK_FULL;
            restoredNode.storage.reservePercent = 50;
            cluster.runFor(12_000);
            cluster.getNode(3).crash();
            restoredNode.storage.pressure = Pressure.NONE;
            restoredNode.storage.reservePercent = 100;
        });
        assertNoLeaderAfterRestart();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void peerRecognizesACopyThatWasMadeWhileADiskWasFull(int fullNodeId) {
        assertCopyIsRecognized(fullNodeId, 5);
    }

    @Test
    @ExpectedToFail(
            value = "L2: a node without space in its log stores no renewal",
            withExceptions = AssertionError.class)
    void peerRecognizesACopyThatWasMadeWhileItsLogLackedSpace() {
        assertCopyIsRecognized(3, 0);
    }

    private void assertCopyIsRecognized(int fullNodeId, int reservePercent) {
        cluster.getNode(fullNodeId).storage.pressure = Pressure.DISK_FULL;
        cluster.getNode(fullNodeId).storage.reservePercent = reservePercent;
        commitAndRollBack(() -> cluster.runFor(12_000));
        assertNoLeaderAfterRestart();
    }

    @Test
    void peerStoresDeferredEpochsOnceItHasSpace() {
        commitAndRollBack(() -> {
            cluster.getNode(3).storage.pressure = Pressure.DISK_FULL;
            cluster.getNode(3).storage.reservePercent = 0;
            cluster.runFor(12_000);
            cluster.getNode(3).storage.pressure = Pressure.NONE;
            cluster.getNode(3).storage.reservePercent = 100;
            cluster.runFor(500);
        });
        assertNoLeaderAfterRestart();
    }

    @Test
    void trustedCurrentDiskServesAfterAStartOnAnEmptyDisk() {
        assertTrustedCurrentDiskServes(() -> {
            restoredNode.replaceDisk(new FakeStorage.Disk());
            restoredNode.start();
            cluster.runFor(5_000);
        });
    }

    @Test
    void repeatedStartsDoNotMakeACopyCurrent() {
        commitAndRollBack(12_000);
        restoredNode.replaceDisk(restoredNode.disk);
        restoredNode.diskTrust = DiskTrust.TRUSTED;
        for (int count = 0; count < 10; count++) {
            runWithoutPeers();
        }
        assertNoLeaderAfterRestart();
    }

    @Test
    void unfinishedRecoveryDoesNotMakeATrustedCopyCurrent() {
        commitAndRollBack(12_000);
        restoredNode.replaceDisk(restoredNode.disk);
        runWithoutPeers();
        restoredNode.diskTrust = DiskTrust.TRUSTED;
        assertNoLeaderAfterRestart();
    }

    @Test
    void diskThatLostItsLastFrameAndAnEmptyDiskElectNoLeader() {
        loseLastFrameInAReboot();
        cluster.getNode(1).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(1).start();
        assertNoLeaderAfterRestart();
    }

    @Test
    void diskThatLostItsLastFrameIsNotTrustedAtALaterStart() {
        loseLastFrameInAReboot();
        runWithoutPeers();
        restoredNode.diskTrust = DiskTrust.TRUSTED;
        assertNoLeaderAfterRestart();
    }

    private void loseLastFrameInAReboot() {
        commitAndRollBack(0);
        restoredNode.replaceDisk(restoredNode.disk);
        restoredNode.diskTrust = DiskTrust.ROLLED_BACK;
    }

    @Test
    void trustedCurrentDiskServesAfterAnUnfinishedRecovery() {
        assertTrustedCurrentDiskServes(() -> {
            restoredNode.replaceDisk(restoredNode.disk);
            restoredNode.start();
            cluster.runFor(5_000);
        });
    }

    @Test
    void trustedCurrentDiskServesAfterAReboot() {
        assertTrustedCurrentDiskServes(() -> {
            restoredNode.crash();
            cluster.runFor(5_000);
        });
    }

    private void runWithoutPeers() {
        restoredNode.start();
        cluster.runFor(6_000);
        restoredNode.crash();
    }

    private void assertTrustedCurrentDiskServes(Runnable beforeTrustedStart) {
        cluster.runFor(30_000);
        cluster.getNode(3).crash();
        FakeStorage.Disk currentDisk = restoredNode.disk;
        beforeTrustedStart.run();

        restoredNode.replaceDisk(currentDisk);
        restoredNode.diskTrust = DiskTrust.TRUSTED;
        restoredNode.start();
        cluster.runFor(20_000);

        assertThat(cluster.isEveryShardServedBy(1, 2)).isTrue();
        cluster.appendCommands(1);
        cluster.runFor(1_000);
        Replica replica = cluster.getNode(1).stateMachines.get(0).replica;
        assertThat(replica.getCommitIndex()).isEqualTo(replica.getLastIndex());
    }

    /** Node 3 stops {@code copyAgeMillis} after the copy is made. */
    private void commitAndRollBack(int copyAgeMillis) {
        commitAndRollBack(() -> cluster.runUnderLoad(copyAgeMillis));
    }

    private void commitAndRollBack(Runnable afterCopy) {
        FakeStorage.Disk oldDisk = restoredNode.disk.copy();
        oldDisk.identity = restoredNode.disk.identity;
        byte[] oldWitness = restoredNode.witness.encodeRecords();
        afterCopy.run();
        cluster.getNode(3).crash();
        cluster.appendCommands(1);
        cluster.runFor(1_000);
        cluster.nodes.forEach(TestNode::crash);
        cluster.runFor(1_000);
        restoredNode.disk = oldDisk;
        restoredNode.witness = CommitWitness.decodeRecords(1, oldWitness);
    }

    private void assertNoLeaderAfterRestart() {
        restoredNode.start();
        cluster.getNode(3).start();
        cluster.runFor(20_000);
        assertThat(cluster.findLeader(0)).isNull();
    }
}
