package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedMachine;

/** H23: a follower needs a snapshot that is larger than its free space. */
class FullDiskCatchUpTest {
    private final Scenario scenario = new Scenario(1);
    private final StreamedTable table = new StreamedTable(scenario);
    private final SimulatedHttpClient client = new SimulatedHttpClient(scenario.cluster);

    @Test
    void catchesUpOnItemsAndStreamRecordsAndThenReplacesASite() {
        var random = new SplittableRandom(1);
        List<String> expectedRecordKeys = new ArrayList<>();
        for (int index = 0; index < 40; index++) {
            expectedRecordKeys.add("large-" + index);
            table.putItem(
                    expectedRecordKeys.getLast(),
                    random.ints(10_000, 'a', 'z')
                            .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                            .toString());
        }
        SimulatedMachine follower = scenario.simulation.inspector.listReplicas(0).stream()
                .map(replica -> replica.getMachine())
                .filter(Scenario.selectSite(SITE_C))
                .findFirst()
                .orElseThrow();
        scenario.scheduler.runFor(5 * SECOND);
        follower.disk.lowFreeBytes = SimulatedDisk.RESERVE_BYTES / 4;
        follower.disk.space = SimulatedDisk.Space.LOW;
        scenario.scheduler.runFor(70 * SECOND);

        expectedRecordKeys.addAll(table.putItems("small-", 10));
        // A paused follower gets a deletion in a snapshot.
        client.awaitSuccess("DeleteItem", "{'TableName':'changes','Key':{'k':{'S':'large-0'}}}");
        expectedRecordKeys.add("large-0");
        long index = scenario.getStatus(scenario.getLeader(0), 0).lastIndex();
        scenario.scheduler.runFor(40 * SECOND);

        assertThat(scenario.getStatus(follower, 0).appliedIndex()).isGreaterThanOrEqualTo(index);
        follower.disk.space = SimulatedDisk.Space.AMPLE;
        scenario.cluster.listSite(SITE_A).forEach(Scenario::killMachine);
        scenario.scheduler.runFor(10 * SECOND);
        table.selectSite(SITE_C);
        assertThat(table.readKeys(table.createIterator(table.listShards().getFirst(), "'TRIM_HORIZON'")))
                .isEqualTo(expectedRecordKeys);
        assertThat(client.scanItems("changes")).hasSize(49);
        scenario.cluster.listSite(SITE_A).forEach(SimulatedMachine::startProcess);
        scenario.simulation.waitUntilQuiescent();
    }
}
