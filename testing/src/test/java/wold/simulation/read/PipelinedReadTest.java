package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.TableDefinition;
import wold.simulation.ClosedLoopCalls;
import wold.simulation.ClosedLoopCalls.Call;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedNetwork;
import wold.transaction.protocol.Result;

/** Closed-loop purchases on pipelined counters, beside closed-loop atomic reads of their items. Times are virtual. */
class PipelinedReadTest {
    private static final int COUNTER_COUNT = 3;
    private static final int ACCOUNT_COUNT = 60;

    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final TableDefinition table = scenario.createPipelinedTable();
    private final List<String> counters = IntStream.range(0, COUNTER_COUNT)
            .mapToObj(shard -> scenario.createHotKey(table, shard))
            .toList();
    private final List<String> accounts = IntStream.range(0, ACCOUNT_COUNT)
            .mapToObj(index -> scenario.createKey(index / COUNTER_COUNT % 3))
            .toList();
    private final ClosedLoopCalls calls = new ClosedLoopCalls(scenario);

    @ParameterizedTest
    @CsvSource({"true, false, 1, 1", "true, true, 1, 1", "false, true, 1, 1", "true, false, 24, 4", "true, true, 8, 2"})
    void starvesNeitherReadersNorWriters(
            boolean readsCounters, boolean readsAccounts, int readerCount, int inSiteDelayMillis) {
        scenario.cluster.network.inSiteDelayNanos = inSiteDelayMillis * MILLISECOND;
        IntStream.range(0, ACCOUNT_COUNT)
                .forEach(index -> calls.schedulePurchase(accounts.get(index), counters.get(index % COUNTER_COUNT)));
        scheduler.runFor(300 * MILLISECOND);
        List<String> keys = new ArrayList<>(readsCounters ? counters : List.of());
        keys.addAll(readsAccounts ? accounts : List.of());
        IntStream.range(0, readerCount).forEach(_ -> calls.scheduleRead(keys));
        scheduler.runFor(2 * SECOND);
        calls.running = false;
        scheduler.runFor(2 * SECOND);
        assertThat(calls.reads)
                .hasSizeGreaterThan(8 * readerCount)
                .extracting(Call::result)
                .hasOnlyElementsOfType(Result.Items.class);
        assertThat(calls.writes)
                .hasSizeGreaterThan(7 * ACCOUNT_COUNT)
                .extracting(Call::result)
                .hasOnlyElementsOfType(Result.Committed.class);
        assertThat(calls.writes.stream().mapToLong(Call::latencyMillis).max().orElseThrow())
                .isLessThan(300);
        scenario.finishScenario();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 21, 42, 63, 84})
    void delaysAWriterByAtMost100MillisForAReadWhoseSecondPassNeverComes(int startDelayMillis) {
        String counter = counters.get(Scenario.COORDINATOR_SHARD);
        scenario.cluster.network.addFilter(
                (_, _, type, address) -> address == Scenario.REMOTE_SHARD && !Scenario.isRaftMessage(type)
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        calls.running = false;
        calls.scheduleRead(counters);
        scheduler.runFor((60L + startDelayMillis) * MILLISECOND);

        long startNanos = scheduler.getNanos();
        RecordingClient.Write write = scenario.createTransaction(counter);
        scenario.sendUntilFault(Scenario.SITE_A, write, "participant.afterFinalPreparePostponed", _ -> {});
        scenario.commitWrite(Scenario.SITE_A, write);
        assertThat((scheduler.getNanos() - startNanos) / MILLISECOND).isLessThanOrEqualTo(250L);
        scenario.finishScenario();
    }

    /** The first attempt has no final vote in the first pass, but gets it before the second attempt, which is included. */
    @Test
    void excludesNoAttemptWhoseLastAgentVotesBetweenThePasses() {
        String counter = counters.get(Scenario.REMOTE_SHARD);
        scenario.simulation.waitUntilQuiescent();
        RecordingClient.Write first = scenario.createTransaction(accounts.get(0), counter);
        RecordingClient.Write second = scenario.createTransaction(accounts.get(COUNTER_COUNT), counter);
        scenario.sendUntilFault(Scenario.SITE_A, first, "coordinator.afterDelegationRequest", _ -> {});
        Runnable passPrepares = scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.PREPARE ? 170 * MILLISECOND : SimulatedNetwork.MessageFilter.PASS);
        scenario.startWrite(Scenario.SITE_A, second, _ -> {});
        scenario.waitUntil("both accounts are marked", () -> scenario.getMarkCount() == 2);
        scheduler.scheduleTask(10 * MILLISECOND, passPrepares);

        assertThat(scenario.readItems(Scenario.SITE_A, List.of(accounts.get(0), accounts.get(COUNTER_COUNT)), false))
                .isInstanceOf(Result.Items.class);
        assertThat(scenario.client.getLastSeen(accounts.get(COUNTER_COUNT)).writeIds())
                .containsExactly(second.request().id());
        assertThat(scenario.client.getLastSeen(accounts.get(0)).writeIds())
                .containsExactly(first.request().id());
        scenario.assertApplied(counter, first, second);
        scenario.finishScenario();
    }
}
