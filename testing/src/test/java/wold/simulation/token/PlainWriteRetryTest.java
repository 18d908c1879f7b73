package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.ConflictMode;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.transaction.protocol.Result;

/** Plain writes of a merchant's row, which purchases check continuously. All clients follow their retry hints. */
class PlainWriteRetryTest {
    private static final int WRITE_COUNT = 400;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private boolean checking = true;

    @ParameterizedTest
    @CsvSource({"EXCLUSIVE, 10, 5", "EXCLUSIVE, 50, 25", "PIPELINED, 50, 25"})
    void appliesRejectedWritesAtTheirRetryHints(ConflictMode mode, int checksPerSecond, int minRejectedPercent) {
        String key = mode == ConflictMode.PIPELINED
                ? scenario.createKey(scenario.createPipelinedTable(), REMOTE_SHARD)
                : scenario.createKey(REMOTE_SHARD);
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(key));
        scheduleChecks(Mutation.createCheck(key, new Condition.BalanceAtLeast(0)), checksPerSecond);
        int rejectedCount = 0;
        int retryCount = 0;
        for (int index = 0; index < WRITE_COUNT; index++) {
            scheduler.runFor(500 * MILLISECOND);
            Result result = scenario.sendOnce(index % 3, scenario.createPlainWrite(key));
            rejectedCount += result instanceof Result.Cancelled ? 1 : 0;
            for (; result instanceof Result.Cancelled cancelled; retryCount++) {
                assertThat(cancelled.retryAfterMillis()).isNotNegative();
                assertThat(retryCount).isLessThan(5 * WRITE_COUNT);
                scheduler.runFor(cancelled.retryAfterMillis() * MILLISECOND);
                result = scenario.sendOnce(index % 3, scenario.createPlainWrite(key));
            }
        }
        checking = false;

        assertThat(rejectedCount).isGreaterThan(WRITE_COUNT * minRejectedPercent / 100);

        assertThat((double) retryCount / rejectedCount).isLessThan(1.7);
        scenario.finishScenario();
    }

    private void scheduleChecks(Mutation check, int checksPerSecond) {
        scheduler.scheduleTask((long) (scheduler.random.nextExponential() * SECOND / checksPerSecond), () -> {
            if (checking) {
                sendCheck(scheduler.random.nextInt(3), check);
                scheduleChecks(check, checksPerSecond);
            }
        });
    }

    private void sendCheck(int site, Mutation check) {
        scenario.startWrite(site, scenario.createTransaction(List.of(check)), result -> {
            if (checking && result instanceof Result.Cancelled cancelled) {
                scheduler.scheduleTask(cancelled.retryAfterMillis() * MILLISECOND, () -> sendCheck(site, check));
            }
        });
    }
}
