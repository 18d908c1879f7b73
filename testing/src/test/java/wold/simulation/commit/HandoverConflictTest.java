package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.history.WriteRequest;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.protocol.Result;

/** Each key has one writer, which waits over 200 ms after each answer. */
class HandoverConflictTest {
    private static final int SHARD_COUNT = 12;

    /** A key's last commit, with the leaders at the time of its request. */
    private record Commit(List<SimulatedMachine> leaders, long replyNanos) {}

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedMachine stoppedMachine =
            scenario.cluster.listSite(SITE_A).getFirst();
    private final List<Result> results = new ArrayList<>();
    private long lastRequestId;

    @BeforeEach
    void startWritersWithLeadersInSiteB() {
        scheduler.runFor(10 * SECOND);
        Scenario.killMachine(stoppedMachine);
        scheduler.runFor(10 * SECOND);
        for (int index = 0; index < 300; index++) {
            repeatWrites(scenario.createKey(index % SHARD_COUNT), new Commit(listLeaders(), 0));
            scheduler.runFor(10 * MILLISECOND);
        }
        scheduler.runFor(3 * SECOND);
    }

    @Test
    void reportsNoConflictWithStableLeaders() {
        runWithSlowLinks();
        assertThat(results).doesNotHaveAnyElementsOfTypes(Result.Cancelled.class);
    }

    /** A new coordinator's recovery takes several round trips, for which no writer waits. */
    @Test
    void reportsConflictsOnlyWithWritesThatOverlapALeaderChange() {
        stoppedMachine.startProcess();
        scheduler.runUntil(
                30 * SECOND,
                () -> IntStream.range(0, SHARD_COUNT)
                        .mapToObj(scenario.simulation.inspector::findLeader)
                        .anyMatch(stoppedMachine::equals),
                () -> "no leader has returned");
        runWithSlowLinks();
    }

    /** Raises the round trips to between 116 and 156 ms. The filter delays each message separately, and so reorders some. */
    private void runWithSlowLinks() {
        scenario.cluster.network.addFilter(
                (sender, receiver, _, _) -> sender.site == receiver.site ? MessageFilter.PASS : 38 * MILLISECOND);
        scheduler.runFor(10 * SECOND);
        assertThat(results).hasAtLeastOneElementOfType(Result.Committed.class);
    }

    private List<SimulatedMachine> listLeaders() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(scenario.simulation.inspector::findLeader)
                .filter(Objects::nonNull)
                .toList();
    }

    private void repeatWrites(String key, Commit lastCommit) {
        long requestId = ++lastRequestId;
        long startNanos = scheduler.getNanos();
        List<SimulatedMachine> leaders = listLeaders();
        var request = new WriteRequest(requestId, "token-" + requestId, List.of(Scenario.createAppend(key)));
        scenario.startWrite(SITE_A, scenario.client.compileWrite(request, false), result -> {
            results.add(result);
            if (result instanceof Result.Cancelled) {
                assertThat(listLeaders()).isNotEqualTo(lastCommit.leaders);
                assertThat(startNanos - lastCommit.replyNanos).isLessThan(600 * MILLISECOND);
            }
            Commit commit = result instanceof Result.Committed ? new Commit(leaders, scheduler.getNanos()) : lastCommit;
            scheduler.scheduleTask(201 * MILLISECOND, () -> repeatWrites(key, commit));
        });
    }
}
