package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.LoopStorage.Pressure;

class FullFollowerTest {
    private final TestCluster cluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT);
    private final Replica leader = cluster.getNode(1).stateMachines.get(0).replica;

    @Test
    void reportsWhetherEveryQuorumNeedsAFullDisk() {
        setPressure(3, Pressure.DISK_FULL);
        assertThat(leader.lacksQuorumSpace()).isFalse();
        setPressure(2, Pressure.DISK_FULL);
        assertThat(leader.lacksQuorumSpace()).isTrue();
        setPressure(2, Pressure.NONE);
        assertThat(leader.lacksQuorumSpace()).isFalse();

        cluster.getNode(2).crash();
        cluster.runFor(6_000);
        assertThat(leader.lacksQuorumSpace()).isTrue();
    }

    @Test
    void stopsWritingToAFullFollowerThatNoQuorumNeeds() {
        setPressure(3, Pressure.DISK_FULL);
        cluster.runUnderLoad(5_000);
        cluster.runFor(2_000);
        assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isLessThan(leader.getCommitIndex());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void catchesUpAFullFollowerOnceAQuorumNeedsIt(int crashedNodeId) {
        long commitIndex = pauseFollower();

        cluster.getNode(crashedNodeId).crash();

        cluster.runUntil(3_000, () -> cluster.getNode(3).getStatus(0).appliedIndex() >= commitIndex);
    }

    @ParameterizedTest
    @CsvSource({"80,0", "30,1"})
    void sendsDeletionsToAFullFollower(int reservePercent, long expectedSnapshotCount) {
        cluster.getNode(3).storage.reservePercent = reservePercent;
        long commitIndex = pauseFollower();

        cluster.getNode(1).storage.deletionCount++;
        cluster.runFor(60_000);

        assertThat(cluster.getNode(3).getStatus(0).appliedIndex()).isEqualTo(commitIndex);
        assertThat(cluster.getNode(1).host.getStatistics().sentSnapshotCount()).isEqualTo(expectedSnapshotCount);
    }

    @Test
    void defersASnapshotUntilTheLeaderHasMemoryForIt() {
        cluster.getNode(3).storage.reservePercent = 30;
        long commitIndex = pauseFollower();
        cluster.getNode(1).storage.canOpenSnapshot = false;
        cluster.getNode(1).storage.deletionCount++;
        cluster.runFor(60_000);
        assertThat(cluster.getNode(1).host.getStatistics().sentSnapshotCount()).isZero();

        cluster.getNode(1).storage.canOpenSnapshot = true;
        cluster.runUntil(3_000, () -> cluster.getNode(3).getStatus(0).appliedIndex() == commitIndex);
    }

    @Test
    void sendsDeletionsToAFullFollowerAfterTheOtherMembersHaveRestarted() {
        long commitIndex = pauseFollower();
        cluster.isolatedNodeIds.add(3);
        for (TestNode node : cluster.nodes.subList(0, 2)) {
            node.storage.deletionCount++;
            node.runIteration(node.storage::startCheckpoint);
            cluster.runFor(1_000);
            node.crash();
            node.start();
            cluster.runFor(5_000);
        }
        // The leader learns of the full disk before its first entries arrive.
        cluster.isLost = envelope -> envelope.targetId() == 3
                && (envelope.body().length > 64 || envelope.type() == RaftMessage.SNAPSHOT_CHUNK);
        cluster.isolatedNodeIds.clear();
        cluster.runFor(3_000);
        cluster.isLost = _ -> false;

        cluster.runUntil(30_000, () -> cluster.getNode(3).getStatus(0).appliedIndex() >= commitIndex);
    }

    @Test
    void resumesAFollowerWithSpaceAfterItsEntriesWereDiscarded() {
        TestCluster smallCluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT.withMaxLogBytes(1_000));
        smallCluster.getNode(1).storage.scratchFile.freeDiskBytes = 0;
        smallCluster.getNode(3).storage.pressure = Pressure.DISK_FULL;
        smallCluster.runFor(2_000);
        smallCluster.appendCommands(100, 1_000);
        smallCluster.runFor(10_000);
        assertThat(smallCluster.getNode(3).getStatus(0).lastIndex()).isLessThan(100);

        smallCluster.getNode(3).storage.pressure = Pressure.NONE;

        smallCluster.runUntil(5_000, smallCluster::hasConverged);
        assertThat(smallCluster.getNode(3).host.getStatistics().installedSnapshotCount())
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksASnapshotAsRequiredOnlyIfAQuorumNeedsIt(boolean isOtherFollowerDown) {
        TestCluster smallCluster = TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT.withMaxLogBytes(1_000));
        smallCluster.getNode(1).storage.scratchFile.freeDiskBytes = 0;
        smallCluster.getNode(3).crash();
        smallCluster.appendCommands(100, 1_000);
        smallCluster.runFor(10_000);
        if (isOtherFollowerDown) {
            smallCluster.getNode(2).crash();
            smallCluster.runFor(500);
        }

        smallCluster.getNode(3).start();
        smallCluster.runUntil(5_000, () -> smallCluster.countSnapshots() == 1);

        assertThat(smallCluster.getNode(3).storage.hasRequiredSnapshot).isEqualTo(isOtherFollowerDown);
    }

    @Test
    void keepsTheLastPartOfTheReserveDuringACatchUp() {
        pauseFollower();
        cluster.appendCommands(100, 10_000);
        cluster.runFor(2_000);
        long lastIndex = cluster.getNode(3).getStatus(0).lastIndex();
        cluster.getNode(3).storage.reservePercent = 5;

        cluster.getNode(2).crash();
        cluster.runFor(4_000);

        assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isEqualTo(lastIndex);
        long commitIndex = leader.getCommitIndex();
        cluster.getNode(3).storage.reservePercent = 20;
        cluster.runUntil(10_000, () -> cluster.getNode(3).getStatus(0).lastIndex() >= commitIndex);
    }

    /** 1,000 commands exceed the log's memory, so the leader spills them. */
    @ParameterizedTest
    @CsvSource({"1,100,10,true", "2,100,10,true", "2,1000,10,true", "2,1000,5,false", "2,100,1,false"})
    void catchesUpOnlyIfTheBacklogFits(int crashedNodeId, int commandCount, int reservePercent, boolean expected) {
        cluster.getNode(3).storage.reserveBytes = 512 << 20;
        cluster.getNode(3).storage.reservePercent = reservePercent;
        pauseFollower();
        for (int count = 0; count < commandCount; count += 100) {
            cluster.appendCommands(100, 10_000);
            cluster.runFor(1_000);
        }
        long commitIndex = leader.getCommitIndex();

        cluster.getNode(crashedNodeId).crash();
        cluster.runFor(10_000);

        assertThat(cluster.getNode(3).getStatus(0).appliedIndex() >= commitIndex)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void sendsASnapshotIfTheBacklogDoesNotFit(int crashedNodeId) {
        cluster.getNode(3).storage.reservePercent = 5;
        pauseFollower();
        cluster.appendCommands(100, 10_000);
        cluster.runFor(2_000);
        long commitIndex = leader.getCommitIndex();

        cluster.getNode(crashedNodeId).crash();
        cluster.runUntil(20_000, () -> cluster.getNode(3).getStatus(0).appliedIndex() >= commitIndex);

        assertThat(cluster.getNode(3).storage.hasRequiredSnapshot).isTrue();
    }

    @Test
    void logsNoEpochRenewalOnAFullDisk() {
        cluster.getNode(2).storage.reservePercent = 0;
        setPressure(2, Pressure.DISK_FULL);
        setPressure(1, Pressure.DISK_FULL);
        cluster.runFor(10_000);
        int recordCount = cluster.getNode(2).disk.records.size();

        cluster.runFor(60_000);

        assertThat(cluster.getNode(2).disk.records.size()).isEqualTo(recordCount);
    }

    @Test
    void batchesTheEpochRenewalsOfIdleShards() {
        TestCluster largeCluster = TestCluster.startCluster(3, 3, 120, RaftSettings.DEFAULT);
        largeCluster.runFor(10_000);
        FakeStorage storage = largeCluster.getNode(2).storage;
        long syncCount = storage.syncCount;

        largeCluster.runFor(20_000);

        // Three nodes renew four times each, and the notices of one node can span two batches.
        assertThat(storage.syncCount - syncCount).isBetween(4L, 24L);
    }

    @Test
    void transfersLeadershipFromABlockedDiskToAFullOne() {
        setPressure(2, Pressure.DISK_FULL);
        setPressure(3, Pressure.DISK_FULL);

        cluster.getNode(1).storage.stallNanos = Long.MAX_VALUE;
        cluster.runFor(3_000);
        long term = cluster.getNode(2).getStatus(0).term();
        cluster.runFor(20_000);

        assertThat(cluster.getNode(2).getStatus(0).isServing()).isTrue();
        assertThat(cluster.getNode(2).getStatus(0).term()).isEqualTo(term);
    }

    /** Returns a committed index that node 3 lacks. */
    private long pauseFollower() {
        setPressure(3, Pressure.DISK_FULL);
        cluster.runUnderLoad(1_000);
        cluster.runFor(2_000);
        assertThat(cluster.getNode(3).getStatus(0).lastIndex()).isLessThan(leader.getCommitIndex());
        return leader.getCommitIndex();
    }

    private void setPressure(int nodeId, Pressure pressure) {
        cluster.getNode(nodeId).storage.pressure = pressure;
        cluster.runFor(2_000);
    }
}
