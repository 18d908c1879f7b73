package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.node.NodeLoop;
import wold.simulation.Scenario;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.load.FullDiskTest;
import wold.time.TimestampClock;

/** Expiry and positions while the cluster logs no time. */
class StreamClockTest {
    private final Scenario scenario = new Scenario(1);
    private final StreamedTable table = new StreamedTable(scenario);
    private final JsonNode shard = table.listShards().getFirst();

    @Test
    void expiresNoRecordByTimeThatARestartOnFullDisksLoses() {
        setRetention(60);
        table.putItems("old-", 1);
        setSpace(SimulatedDisk.Space.LOW, SimulatedDisk.RESERVE_BYTES / 4);
        scenario.scheduler.runFor(120 * SECOND);
        long retainedTimestamp =
                table.describeStream().required("RetainedTimestamp").asLong();
        List<SimulatedMachine> machines = scenario.cluster.listMachines(_ -> true);
        machines.forEach(Scenario::killMachine);
        scenario.scheduler.runFor(5 * SECOND);
        setSpace(SimulatedDisk.Space.AMPLE, 0);
        machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);

        table.putItems("new-", 1);

        assertThat(StreamedTable.listRecords(table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 10))
                        .getLast()
                        .at("/transaction/CommitTimestamp")
                        .asLong())
                .isGreaterThan(retainedTimestamp);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsNewRecordsWhenTheOnlySurvivingSiteReturns(boolean isPaused) {
        setRetention(100);
        List<SimulatedMachine> others = scenario.cluster.listMachines(machine -> machine.site != SITE_C);
        Runnable healSite = scenario.cluster.isolateSite(SITE_C);
        scenario.cluster
                .listSite(SITE_C)
                .forEach(machine -> machine.getProcess().pauseFor(isPaused ? 150 * SECOND : 0));
        others.forEach(Scenario::killMachine);
        scenario.scheduler.runFor(150 * SECOND);
        others.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);

        List<String> keys = table.putItems("key-", 3);
        healSite.run();
        scenario.scheduler.runFor(80 * SECOND);

        assertThat(table.readKeys(table.createIterator(shard, "'TRIM_HORIZON'")))
                .isEqualTo(keys);
    }

    @Test
    void findsAWallTimeAcrossAJumpOfTheTimestamps() {
        table.putItems("old-", 3);
        scenario.scheduler.runFor(20 * SECOND);
        NodeLoop loop = table.findLoop(Scenario.SITE_A).getNodeLoop();
        long startSeconds = loop.getContext().clock().getWallMillis() / 1000 - 2;
        List<String> keys = table.putItems("new-", 3);

        TimestampClock clock = loop.getTransactions().getClusterClock().getTimestampClock();
        long nowNanos = loop.getContext().clock().getNanos();
        clock.advanceTo(clock.getTimestamp(nowNanos) + 60_000_000, nowNanos);
        scenario.scheduler.runFor(3 * SECOND);

        assertThat(table.readKeys(table.createIterator(shard, "'AT_TIMESTAMP','Timestamp':" + startSeconds)))
                .isEqualTo(keys);
    }

    @Test
    void findsAWallTimeAtANodeWhoseClockIsBehind() {
        scenario.cluster.listSite(SITE_C).forEach(machine -> machine.wallOffsetMillis -= 20_000);
        scenario.scheduler.runFor(10 * SECOND);
        NodeLoop loop = table.findLoop(Scenario.SITE_A).getNodeLoop();
        long startSeconds = loop.getContext().clock().getWallMillis() / 1000 - 2;
        List<String> keys = table.putItems("key-", 3);
        scenario.scheduler.runFor(3 * SECOND);
        table.selectSite(SITE_C);

        assertThat(table.readKeys(table.createIterator(shard, "'AT_TIMESTAMP','Timestamp':" + startSeconds)))
                .isEqualTo(keys);
        assertThat(table.requestIterator(shard, "'AT_TIMESTAMP','Timestamp':" + (startSeconds + 60))
                        .toString())
                .contains("cannot be greater than the current timestamp");
    }

    @Test
    void findsAWallTimeBeforeAClockWasBehind() {
        assertFindsRecordsBeforeClockStep(true);
    }

    @Test
    void findsAWallTimeWhileAClockIsBehind() {
        assertFindsRecordsBeforeClockStep(false);
    }

    private void assertFindsRecordsBeforeClockStep(boolean isCorrected) {
        long startSeconds = table.findLoop(Scenario.SITE_A)
                                .getNodeLoop()
                                .getContext()
                                .clock()
                                .getWallMillis()
                        / 1000
                - 2;
        List<String> keys = new ArrayList<>(table.putItems("before-", 3));
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis -= 60_000);
        for (int index = 0; index < 25; index++) {
            scenario.scheduler.runFor(SECOND);
            keys.addAll(table.putItems("during-" + index + "-", 1));
        }
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis += isCorrected ? 60_000 : 0);
        scenario.scheduler.runFor(45 * SECOND);

        assertThat(table.readKeys(table.createIterator(shard, "'AT_TIMESTAMP','Timestamp':" + startSeconds)))
                .isEqualTo(keys);
    }

    @Test
    void advancesTheResolvedTimestampWhileOnlyDeletionsAreAccepted() {
        String iterator = table.createIterator(shard, "'LATEST'");
        setSpace(SimulatedDisk.Space.LOW, FullDiskTest.MOST_OF_RESERVE_BYTES);
        scenario.scheduler.runFor(3 * SECOND);
        long firstTimestamp =
                table.readPage(iterator, 1).required("ResolvedTimestamp").asLong();

        scenario.scheduler.runFor(10 * SECOND);

        assertThat(table.readPage(iterator, 1).required("ResolvedTimestamp").asLong() - firstTimestamp)
                .isGreaterThan(8_000_000);
    }

    private void setRetention(int retentionSeconds) {
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':" + retentionSeconds + "}");
    }

    private void setSpace(SimulatedDisk.Space space, long lowFreeBytes) {
        for (SimulatedMachine machine : scenario.cluster.machines) {
            machine.disk.lowFreeBytes = lowFreeBytes;
            machine.disk.space = space;
        }
    }
}
