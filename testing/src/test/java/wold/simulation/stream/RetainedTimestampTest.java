package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.recovery.ResetDriver;

class RetainedTimestampTest {
    @Test
    void staysAboveExpiredRecordsAfterTheRetentionIsRaised() {
        var scenario = new Scenario(ShardRanges.createEqual(1));
        var table = new StreamedTable(scenario);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        table.putItems("expired-", 1);
        scenario.scheduler.runFor(80 * SECOND);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':86400}");

        assertReadableFromRetainedTimestamp(table);
    }

    /** The timestamps of the new generation restart the retention, so the map alone implies that nothing has expired. */
    @Test
    void staysAboveExpiredRecordsAfterARecovery() {
        var scenario = new Scenario(ShardRanges.createEqual(1));
        var table = new StreamedTable(scenario);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        table.putItems("expired-", 1);
        scenario.scheduler.runFor(90 * SECOND);
        scenario.cluster
                .listMachines(machine -> machine.site != Scenario.SITE_C)
                .forEach(machine -> machine.unmountDisk(true, SECOND));
        scenario.scheduler.runFor(5 * SECOND);
        var driver = new ResetDriver(scenario.cluster);
        driver.executePlan(driver.createPlan());
        scenario.scheduler.runFor(15 * SECOND);

        assertReadableFromRetainedTimestamp(table);
    }

    private static void assertReadableFromRetainedTimestamp(StreamedTable table) {
        List<String> keys = table.putItems("kept-", 1);

        String type = "'AT_COMMIT_TIMESTAMP','CommitTimestamp':"
                + table.describeStream().required("RetainedTimestamp");

        assertThat(table.readKeys(table.createIterator(table.listShards().getFirst(), type)))
                .isEqualTo(keys);
    }
}
