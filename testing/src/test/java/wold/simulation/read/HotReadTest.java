package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/** Reads of items that are never free of marks together. Times are virtual. */
class HotReadTest {
    private static final int READ_COUNT = 10;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private boolean writing = true;

    @AfterEach
    void auditCluster() {
        writing = false;
        scenario.finishScenario();
    }

    @ParameterizedTest
    @CsvSource({"10, 3, false", "10, 1, false", "100, 3, false", "100, 3, true"})
    void readsEveryHotItemInOneCall(int keyCount, int shardCount, boolean allowSubset) {
        scenario.simulation.firstFaultNanos = Long.MAX_VALUE;
        List<String> keys = IntStream.range(0, keyCount)
                .mapToObj(index -> scenario.createKey(index % shardCount))
                .toList();
        keys.forEach(this::scheduleWrite);
        scheduler.runFor(200 * MILLISECOND);
        for (int readIndex = 0; readIndex < READ_COUNT; readIndex++) {
            long startNanos = scheduler.getNanos();
            assertThat(scenario.readItems(SITE_A, keys, allowSubset))
                    .isInstanceOfSatisfying(
                            Result.Items.class,
                            items -> assertThat(items.unread().isEmpty()).isTrue());
            assertThat(scheduler.getNanos() - startNanos).isLessThan(200 * MILLISECOND);
        }
    }

    /** The slow transaction has marked a read item, but it follows one that starts after the read's first pass. */
    @Test
    void includesNoTransactionWithoutItsPredecessor() {
        String fastKey = scenario.createKey(Scenario.COORDINATOR_SHARD);
        String slowKey = scenario.createKey(Scenario.NEIGHBOR_SHARD);
        String sharedKey = scenario.createKey(Scenario.REMOTE_SHARD);
        Write slow = scenario.createTransaction(slowKey, sharedKey);
        Write fast = scenario.createTransaction(fastKey, sharedKey);
        Runnable passPrepares = scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.PREPARE ? 100 * MILLISECOND : MessageFilter.PASS);
        scenario.startWrite(SITE_A, slow, _ -> {});
        scheduler.scheduleTask(15 * MILLISECOND, () -> {
            passPrepares.run();
            scenario.startWrite(SITE_A, fast, _ -> {});
        });
        scheduler.runFor(5 * MILLISECOND);

        assertThat(scenario.readItems(SITE_A, List.of(fastKey, slowKey), false)).isInstanceOf(Result.Items.class);
        assertThat(scenario.client.getLastSeen(slowKey).writeIds())
                .containsExactly(slow.request().id());
        assertThat(scenario.client.getLastSeen(fastKey).writeIds())
                .containsExactly(fast.request().id());
        scenario.assertApplied(sharedKey, fast, slow);
    }

    private void scheduleWrite(String key) {
        scheduler.scheduleTask((long) (scheduler.random.nextExponential() * 50 * MILLISECOND), () -> {
            if (writing) {
                scenario.startWrite(scheduler.random.nextInt(3), scenario.createTransaction(key), _ -> {});
                scheduleWrite(key);
            }
        });
    }
}
