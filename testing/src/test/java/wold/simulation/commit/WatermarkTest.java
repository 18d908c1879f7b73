package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.transaction.support.TransactionStatistics;

/** How a committed transaction's votes and attempt are removed. Times are virtual. */
class WatermarkTest {
    private final Scenario scenario = new Scenario();
    private final String key = scenario.createKey(REMOTE_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void finishesWithoutFinalize() {
        scenario.dropMessages(Scenario.FINALIZE_ACKNOWLEDGEMENT);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key));
        scenario.scheduler.runFor(SECOND);

        assertThat(getUnfinishedCount()).isZero();
    }

    @Test
    void finishesWithFinalizeWhenEveryReportIsLost() {
        scenario.dropMessages(Scenario.WATERMARK_REPORT);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key));
        scenario.scheduler.runFor(SECOND);
        assertThat(scenario.getMarkCount()).isZero();
        assertThat(getUnfinishedCount()).isPositive();

        scenario.scheduler.runFor(2 * SECOND);
        assertThat(getUnfinishedCount()).isZero();
    }

    private long getUnfinishedCount() {
        return scenario.simulation.inspector.sumStatistic(TransactionStatistics::voteCount)
                + scenario.simulation.inspector.sumStatistic(TransactionStatistics::attemptCount);
    }
}
