package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.TableDefinition;
import wold.simulation.ClosedLoopCalls;
import wold.simulation.Scenario;
import wold.transaction.protocol.Result;

/** Atomic reads of hot counters on many shards, so frequent that one is always between its passes. Times are virtual. */
class WidePipelinedReadTest {
    private static final int COUNTER_COUNT = 25;
    private static final int WRITERS_PER_COUNTER = 4;
    private static final int READER_COUNT = 64;

    @ParameterizedTest
    @ValueSource(ints = {8, 15})
    void starvesNeitherReadersNorWriters(int inSiteDelayMillis) {
        var scenario = new Scenario(COUNTER_COUNT);
        TableDefinition table = scenario.createPipelinedTable();
        List<String> counters = IntStream.range(0, COUNTER_COUNT)
                .mapToObj(shard -> scenario.createKey(table, shard))
                .toList();
        var calls = new ClosedLoopCalls(scenario);
        scenario.cluster.network.inSiteDelayNanos = inSiteDelayMillis * MILLISECOND;
        for (int index = 0; index < WRITERS_PER_COUNTER * COUNTER_COUNT; index++) {
            calls.schedulePurchase(
                    scenario.createKey(index / WRITERS_PER_COUNTER), counters.get(index % COUNTER_COUNT));
        }
        // Conflicts make the counters hot.
        scenario.scheduler.runFor(2 * SECOND);
        calls.writes.clear();
        IntStream.range(0, READER_COUNT).forEach(_ -> calls.scheduleRead(counters));
        scenario.scheduler.runFor(2 * SECOND);
        calls.running = false;
        scenario.scheduler.runFor(2 * SECOND);

        assertThat(calls.reads)
                .hasSizeGreaterThan(8 * READER_COUNT)
                .allMatch(call -> call.result() instanceof Result.Items && call.latencyMillis() < 450);
        assertThat(calls.writes)
                .hasSizeGreaterThan(7 * WRITERS_PER_COUNTER * COUNTER_COUNT)
                .allMatch(call -> call.result() instanceof Result.Committed && call.latencyMillis() < 400);
        scenario.finishScenario();
    }
}
