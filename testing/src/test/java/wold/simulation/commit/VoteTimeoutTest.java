package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.PREPARE;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.item.TableDefinition;
import wold.simulation.Scenario;
import wold.transaction.support.TransactionSettings;

/** The vote timeout limits the wait for one Prepare's answer, and not the sum of an attempt's sequential Prepares. */
class VoteTimeoutTest {
    private static final int SHARD_COUNT = 24;
    private static final long VOTE_TIMEOUT_NANOS = TransactionSettings.DEFAULT.voteTimeoutMillis() * MILLISECOND;

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    /** Several hot shards of a pipelined table are prepared one after another. */
    private final TableDefinition table = scenario.createPipelinedTable();

    /** One key in each shard that the coordinator's node does not lead. */
    private final String[] hotKeys = IntStream.range(0, SHARD_COUNT)
            .filter(shard -> !scenario.getLeader(shard).equals(scenario.getLeader(COORDINATOR_SHARD)))
            .mapToObj(shard -> scenario.createKey(table, shard))
            .toArray(String[]::new);

    @BeforeEach
    void makeItemsHot() {
        for (String key : hotKeys) {
            for (int count = 0; count < 8; count++) {
                scenario.startWrite(SITE_A, scenario.createTransaction(key), _ -> {});
            }
        }
        scenario.scheduler.runFor(SECOND);
    }

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void commitsWhenOrderedPreparesTogetherExceedTheTimeout() {
        scenario.delayPreparesAndAnswers(40 * MILLISECOND);
        assertThat(hotKeys.length * 80L * MILLISECOND).isGreaterThan(VOTE_TIMEOUT_NANOS);

        scenario.commitWrite(SITE_A, scenario.createTransaction(hotKeys));

        assertThat(scenario.countAbandonedAttempts()).isZero();
    }

    @Test
    void commitsAHotWriteWhenEachMessageTakesAQuarterSecond() {
        scenario.delayPreparesAndAnswers(250 * MILLISECOND);

        scenario.commitWrite(SITE_A, scenario.createTransaction(hotKeys[0]));

        assertThat(scenario.countAbandonedAttempts()).isZero();
    }

    @Test
    void releasesMarksOneTimeoutAfterAnUnansweredOrderedPrepare() {
        Runnable removeDelay = scenario.delayPreparesAndAnswers(40 * MILLISECOND);
        scenario.startWrite(SITE_A, scenario.createTransaction(hotKeys), _ -> {});
        scenario.waitUntil("three items are marked", () -> scenario.getMarkCount() == 3);
        removeDelay.run();
        scenario.dropMessages(PREPARE);

        scenario.scheduler.runFor(VOTE_TIMEOUT_NANOS + 150 * MILLISECOND);

        assertThat(scenario.countAbandonedAttempts()).isOne();
        assertThat(scenario.getMarkCount()).isZero();
    }
}
