package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.transaction.protocol.Result;

/** Requests end on slow links, and beside a continuous stream of other requests. */
class ProgressTest {
    private final Scenario scenario = new Scenario();
    private final String key = scenario.createKey(REMOTE_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void commitsWhenEachVoteArrivesAfterTheSecondAttemptsTimeout() {
        scenario.delayPreparesAndAnswers(1_700 * MILLISECOND);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key));
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 40})
    void readsDistantShardsDuringPlainWrites(int delayMillis) {
        List<String> keys = List.of(scenario.createKey(COORDINATOR_SHARD), key);
        scenario.cluster.network.inSiteDelayNanos = delayMillis * MILLISECOND;
        List<Result> results = new ArrayList<>();
        for (int count = 0; count < 400; count++) {
            Write write = scenario.createPlainWrite(keys.get(count % 2));
            scenario.scheduler.scheduleTask(
                    10L * count * MILLISECOND, () -> scenario.startWrite(SITE_B, write, results::add));
        }
        scenario.scheduler.runFor(200 * MILLISECOND);
        while (results.size() < 400) {
            assertThat(scenario.readItems(SITE_A, keys, false)).isInstanceOf(Result.Items.class);
        }
        assertThat(results).hasOnlyElementsOfType(Result.Written.class);
    }

    @Test
    void reportsReadTimeoutWhileAMajorityIsReachable() {
        scenario.dropMessages(Scenario.RESOLVE);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key));

        assertThat(scenario.readOnce(SITE_C, key))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refused -> assertThat(refused.cause()).hasToString("TIMEOUT"));
    }

    /** The offsets cover one cycle of the checks. A first try that arrives in the gap between two checks applies at once. */
    @Test
    void appliesSecondTryOfAWriteBetweenConsecutiveChecks() {
        var table = scenario.createPipelinedTable();
        int rejectedCount = 0;
        for (int offsetMillis = 0; offsetMillis < 44; offsetMillis++) {
            String checkedKey = scenario.createKey(table, REMOTE_SHARD);
            repeatCheck(checkedKey, scenario.scheduler.getNanos() + SECOND);
            scenario.scheduler.runFor((320 + offsetMillis) * MILLISECOND);

            Result result = scenario.sendOnce(SITE_C, scenario.createPlainWrite(checkedKey));
            if (result instanceof Result.Cancelled rejection) {
                rejectedCount++;
                scenario.scheduler.runFor(rejection.retryAfterMillis() * MILLISECOND);
                result = scenario.sendOnce(SITE_C, scenario.createPlainWrite(checkedKey));
            }

            assertThat(result).as("offsetMillis=%d", offsetMillis).isInstanceOf(Result.Written.class);
            scenario.scheduler.runFor(SECOND);
        }
        assertThat(rejectedCount).isGreaterThan(33);
    }

    private void repeatCheck(String checkedKey, long endNanos) {
        if (scenario.scheduler.getNanos() < endNanos) {
            Write check = scenario.createTransaction(List.of(Mutation.createCheck(checkedKey, new Condition.Absent())));
            scenario.startWrite(
                    SITE_A,
                    check,
                    _ -> scenario.scheduler.scheduleTask(MILLISECOND, () -> repeatCheck(checkedKey, endNanos)));
        }
    }
}
