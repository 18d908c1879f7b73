package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.stream.StreamedTable.listKeys;
import static wold.simulation.stream.StreamedTable.listRecords;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;

/** Compares AT_TIMESTAMP with a filter of all records. */
class WallTimeSearchTest {
    private Scenario scenario;
    private StreamedTable table;

    /** 45 steps exceed the segments of the index. */
    @ParameterizedTest
    @CsvSource({"0, 6", "2, 12", "1, 45"})
    void findsEachWallTimeAfterClockStepsAndARestart(int splitCount, int stepCount) {
        createTable();
        for (int index = 0; index < splitCount; index++) {
            table.splitShard(0);
        }
        var random = new Random(stepCount);
        for (int step = 0; step < stepCount; step++) {
            setClockOffsets(random.nextInt(-60, 60) * 1_000L);
            scenario.scheduler.runFor(2 * SECOND);
            table.putItems("step-" + step + "-", 1 + random.nextInt(3));
        }
        setClockOffsets(-90_000);
        restartMachines();
        table.putItems("last-", 2);

        assertFindsEachWallTime();
    }

    /** The skipped records are within 10 s of the time, and a gateway reads only one of them in a round trip. */
    @Test
    void returnsNoEmptyPageAfterManySkippedRecords() {
        createTable();
        for (int index = 0; index < 60; index++) {
            table.putItem("skipped-" + index, "x".repeat(40_000));
        }
        scenario.scheduler.runFor(2 * SECOND);
        long startSeconds = getWallSeconds() - 1;
        List<String> keys = table.putItems("key-", 1);

        String iterator = createIterator(startSeconds);

        assertThat(listKeys(List.of(table.readPage(iterator, 1)))).isEqualTo(keys);
    }

    private long getWallSeconds() {
        return table.findLoop(Scenario.SITE_A)
                        .getNodeLoop()
                        .getContext()
                        .clock()
                        .getWallMillis()
                / 1000;
    }

    private String createIterator(long startSeconds) {
        return table.createIterator(table.listShards().getFirst(), "'AT_TIMESTAMP','Timestamp':" + startSeconds);
    }

    private void assertFindsEachWallTime() {
        JsonNode shard = table.listShards().getFirst();
        List<JsonNode> records = listRecords(table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 1000));
        for (long seconds :
                records.stream().map(WallTimeSearchTest::getSeconds).distinct().toList()) {
            List<JsonNode> pages =
                    table.readPages(table.createIterator(shard, "'AT_TIMESTAMP','Timestamp':" + seconds), 1000);

            assertThat(listRecords(pages))
                    .isEqualTo(records.stream()
                            .dropWhile(record -> getSeconds(record) < seconds)
                            .toList());
            assertThat(pages).noneMatch(page -> page.path("Records").isEmpty());
        }
    }

    private static long getSeconds(JsonNode record) {
        return record.requiredAt("/dynamodb/ApproximateCreationDateTime").asLong();
    }

    private void createTable() {
        scenario = new Scenario(ShardRanges.createEqual(1));
        table = new StreamedTable(scenario);
    }

    private void setClockOffsets(long offsetMillis) {
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis = offsetMillis);
    }

    /** A checkpoint precedes the restart, so that the replicas load their state instead of replaying all entries. */
    private void restartMachines() {
        scenario.scheduler.runFor(150 * SECOND);
        List<SimulatedMachine> machines = scenario.cluster.listMachines(_ -> true);
        machines.forEach(Scenario::killMachine);
        machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);
    }
}
