package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.history.Mutation;
import wold.history.WriteRequest;
import wold.load.Refusal;
import wold.runtime.LoopStorage;
import wold.simulation.Scenario;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.transaction.protocol.Result;

public class FullDiskTest {
    public static final long MOST_OF_RESERVE_BYTES = SimulatedDisk.RESERVE_BYTES * 7 / 8;

    private final Scenario scenario = new Scenario();
    private final String key = scenario.createKey(NEIGHBOR_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.cluster.listMachines(_ -> true).forEach(machine -> machine.disk.space = SimulatedDisk.Space.AMPLE);
        scenario.finishScenario();
    }

    @ParameterizedTest
    @CsvSource({"LOW,0", "LOW," + MOST_OF_RESERVE_BYTES, "EXHAUSTED,0"})
    void commitsOnTheOtherSitesWhileALeadersDiskIsFull(SimulatedDisk.Space space, long freeBytes) {
        setLowFreeBytes(freeBytes);
        SimulatedMachine leader = scenario.getLeader(COORDINATOR_SHARD);
        leader.disk.space = space;
        for (int i = 0; i < 20; i++) {
            scenario.scheduler.runFor(SECOND);
            assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key)))
                    .isInstanceOf(Result.Committed.class);
        }
        leader.disk.space = SimulatedDisk.Space.AMPLE;
        scenario.scheduler.runFor(2 * SECOND);
        assertThat(leader.getProcess()
                        .loops
                        .getFirst()
                        .getNodeLoop()
                        .getStorage()
                        .getPressure())
                .isEqualTo(LoopStorage.Pressure.NONE);
        // After the leaders have left a site, the controller waits a minute before it returns them.
        scenario.scheduler.runFor(90 * SECOND);
        assertThat(scenario.getLeader(COORDINATOR_SHARD)).isEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MOST_OF_RESERVE_BYTES})
    void refusesWritesWhileTwoSitesAreFull(long freeBytes) {
        setLowFreeBytes(freeBytes);
        SimulatedMachine leader = scenario.getLeader(COORDINATOR_SHARD);
        var fullMachines =
                scenario.cluster.listMachines(machine -> !machine.member.site().equals(leader.member.site()));
        fullMachines.forEach(machine -> machine.disk.space = SimulatedDisk.Space.LOW);
        scenario.scheduler.runFor(3 * SECOND);
        assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key)))
                .isEqualTo(new Result.Refused(Refusal.DISK_FULL));
        fullMachines.forEach(machine -> machine.disk.space = SimulatedDisk.Space.AMPLE);
        scenario.scheduler.runFor(3 * SECOND);
        assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key))).isInstanceOf(Result.Committed.class);
    }

    @Test
    void deletesItemWhileEveryDiskIsFull() {
        setLowFreeBytes(MOST_OF_RESERVE_BYTES);
        var write = scenario.createTransaction(key);
        scenario.commitWrite(SITE_B, write);
        scenario.assertApplied(key, write);
        scenario.cluster.listMachines(_ -> true).forEach(machine -> machine.disk.space = SimulatedDisk.Space.LOW);
        scenario.scheduler.runFor(3 * SECOND);

        long writeId = write.request().id();
        var deletion = new WriteRequest(writeId + 1, "deletion", List.of(Mutation.createDelete(key, writeId)));
        assertThat(scenario.sendOnce(SITE_B, scenario.client.compileWrite(deletion, true)))
                .isInstanceOf(Result.Written.class);
    }

    @Test
    void refusesDeletionWithoutHalfOfTheReserve() {
        scenario.cluster.listMachines(_ -> true).forEach(machine -> machine.disk.space = SimulatedDisk.Space.EXHAUSTED);
        scenario.scheduler.runFor(SECOND);

        var deletion = new WriteRequest(1, "deletion", List.of(Mutation.createDelete(key, 0)));
        assertThat(scenario.sendOnce(SITE_B, scenario.client.compileWrite(deletion, true)))
                .isEqualTo(new Result.Refused(Refusal.DISK_FULL));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MOST_OF_RESERVE_BYTES})
    void refusesWritesAndServesReadsWhileEveryDiskIsFull(long freeBytes) {
        setLowFreeBytes(freeBytes);
        var write = scenario.createTransaction(key);
        scenario.commitWrite(SITE_B, write);
        scenario.cluster.listMachines(_ -> true).forEach(machine -> machine.disk.space = SimulatedDisk.Space.LOW);
        scenario.scheduler.runFor(3 * SECOND);
        assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key)))
                .isEqualTo(new Result.Refused(Refusal.DISK_FULL));
        scenario.assertApplied(key, write);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void appendsNoClockEntryInTheLastLogSegment(int fullSiteCount) {
        var write = scenario.createTransaction(key);
        scenario.commitWrite(SITE_B, write);
        var fullMachines = scenario.cluster.listMachines(machine -> machine.site < fullSiteCount);
        fullMachines.forEach(machine -> machine.disk.space = SimulatedDisk.Space.EXHAUSTED);
        scenario.waitUntil(
                "the renewals of disk epochs have reached the last segment",
                () -> fullMachines.stream()
                        .map(machine -> machine.getProcess().loops.getFirst().getNodeLoop())
                        .allMatch(loop -> loop.getStorage().isLogSpaceLow()));
        scenario.scheduler.runFor(20 * SECOND);
        List<Long> lastIndexes = listLastIndexes();

        scenario.scheduler.runFor(40 * SECOND);

        assertThat(listLastIndexes()).isEqualTo(lastIndexes);
        scenario.assertApplied(key, write);
    }

    private void setLowFreeBytes(long freeBytes) {
        scenario.cluster.machines.forEach(machine -> machine.disk.lowFreeBytes = freeBytes);
    }

    private List<Long> listLastIndexes() {
        return IntStream.rangeClosed(0, scenario.cluster.settings.shardCount())
                .boxed()
                .flatMap(shard -> scenario.simulation.inspector.listReplicas(shard).stream())
                .map(replica -> replica.status().lastIndex())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, MOST_OF_RESERVE_BYTES})
    void refusesTransactionWhileTwoReplicasOfAParticipantAreFull(long freeBytes) {
        setLowFreeBytes(freeBytes);
        for (int site : List.of(SITE_B, Scenario.SITE_C)) {
            scenario.cluster.listSite(site).getLast().disk.space = SimulatedDisk.Space.LOW;
        }
        scenario.scheduler.runFor(3 * SECOND);
        String remoteKey = scenario.createKey(Scenario.REMOTE_SHARD);

        assertThat(List.of(
                        scenario.sendOnce(SITE_B, scenario.createPlainWrite(remoteKey)),
                        scenario.sendOnce(SITE_B, scenario.createTransaction(remoteKey))))
                .noneMatch(result -> result instanceof Result.Written || result instanceof Result.Committed);
        assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key, remoteKey)))
                .isEqualTo(new Result.Refused(Refusal.DISK_FULL));
        assertThat(scenario.sendOnce(SITE_B, scenario.createTransaction(key))).isInstanceOf(Result.Committed.class);
    }
}
