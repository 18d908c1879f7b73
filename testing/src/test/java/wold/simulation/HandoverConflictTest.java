package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.history.WriteRequest;
import wold.raft.RaftHost;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/** Each key has one writer, which waits over 200 ms after each answer. Round trips are 116 to 156 ms. */
class HandoverConflictTest {
    private static final int SHARD_COUNT = 12;

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedMachine stoppedMachine =
            scenario.cluster.listSite(SITE_A).getFirst();
    private final List<Result> results = new ArrayList<>();
    private long lastRequestId;

    @BeforeEach
    void startWritersWithLeadersInSiteB() {
        scenario.cluster.network.addFilter(
                (sender, receiver, _, _) -> sender.site == receiver.site ? MessageFilter.PASS : 38 * MILLISECOND);
        scheduler.runFor(10 * SECOND);
        Scenario.killMachine(stoppedMachine);
        scheduler.runFor(10 * SECOND);
        for (int index = 0; index < 150; index++) {
            repeatWrites(scenario.createKey(index % SHARD_COUNT));
            scheduler.runFor(10 * MILLISECOND);
        }
        scheduler.runFor(3 * SECOND);
    }

    @Test
    void reportsNoConflictWithStableLeaders() {
        assertNoWriteIsCancelled();
    }

    @Test
    @ExpectedToFail(value = "T5: a leader transfer delays the end of a mark", withExceptions = AssertionError.class)
    void reportsNoConflictWhileLeadersReturn() {
        stoppedMachine.startProcess();
        RaftHost raft =
                stoppedMachine.getProcess().loops.getFirst().getNodeLoop().getRaft();
        scheduler.runUntil(120 * SECOND, () -> raft.getLeaderCount() > 0, () -> "no leader has returned");
        assertNoWriteIsCancelled();
    }

    private void assertNoWriteIsCancelled() {
        scheduler.runFor(10 * SECOND);
        assertThat(results)
                .hasAtLeastOneElementOfType(Result.Committed.class)
                .filteredOn(Result.Cancelled.class::isInstance)
                .isEmpty();
    }

    private void repeatWrites(String key) {
        long requestId = ++lastRequestId;
        var request = new WriteRequest(requestId, "token-" + requestId, List.of(Scenario.createAppend(key)));
        scenario.startWrite(SITE_A, scenario.client.compileWrite(request, false), result -> {
            results.add(result);
            scheduler.scheduleTask(201 * MILLISECOND, () -> repeatWrites(key));
        });
    }
}
