package wold.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedHttpClient;

/** The audit requires empty memory budgets on all loops at once, which overlapping expiry passes prevent. */
class ExpiryWorkloadTest {
    /** A cluster without expiry is charged for one round trip every 10 s. */
    private static final int MAX_IDLE_SAMPLE_COUNT = 20;

    private final Scenario scenario = new Scenario();

    @Test
    void scansNoShardAfterItsBackgroundWorkHasStopped() {
        var workload = new ExpiryWorkload(scenario.cluster);
        workload.startClients();
        new SimulatedHttpClient(scenario.cluster)
                .repeatCall(
                        "PutItem",
                        "{'TableName':'expiring','Item':{%s}}".formatted(SimulatedHttpClient.formatKey("permanent")),
                        _ -> {});
        workload.stopClients();
        scenario.waitUntil("the clients have stopped", workload::isIdle);
        scenario.scheduler.runFor(2 * SECOND);
        assertThat(countChargedSamples()).isGreaterThan(MAX_IDLE_SAMPLE_COUNT);

        workload.stopBackgroundWork();
        scenario.scheduler.runFor(2 * SECOND);
        assertThat(countChargedSamples()).isLessThanOrEqualTo(MAX_IDLE_SAMPLE_COUNT);
    }

    /** Samples two intervals between expiry passes. */
    private int countChargedSamples() {
        int chargedCount = 0;
        for (int index = 0; index < 4_000; index++) {
            scenario.scheduler.runFor(5 * MILLISECOND);
            if (scenario.cluster.listLoops().stream()
                    .anyMatch(loop -> loop.getNodeLoop().getTransactions().getRequestBytes() != 0)) {
                chargedCount++;
            }
        }
        return chargedCount;
    }
}
