package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.transaction.protocol.Result;

/** The cost of a leader's short pauses, and the failover time after them. Times are virtual. */
class FailureDetectionTest {
    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final SimulatedMachine leader = scenario.getLeader(COORDINATOR_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    /** A pause of 300 ms causes a suspicion, which ends before the pre-vote does. */
    @ParameterizedTest
    @ValueSource(ints = {20, 200, 300})
    void shortPauseCausesNoElectionAndFailsNoTransaction(int pauseMillis) {
        scheduler.runFor(5 * SECOND);
        long electionCount = scenario.countElections();
        List<Result> results = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            if (index % 201 == 50) {
                leader.getProcess().pauseFor(pauseMillis * MILLISECOND);
            }
            scenario.startWrite(index % 3, createTransaction(), results::add);
            scheduler.runFor(10 * MILLISECOND);
        }
        scheduler.runFor(SECOND);
        assertThat(scenario.countElections()).isEqualTo(electionCount);
        assertThat(results).hasSize(1_000).hasOnlyElementsOfType(Result.Committed.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void commitsWithinOneSecondOfAFailureThatFollowsPauses(int pauseMillis) {
        scheduler.runFor(5 * SECOND);
        for (int index = 0; index < 10; index++) {
            leader.getProcess().pauseFor(pauseMillis * MILLISECOND);
            scheduler.runFor(SECOND);
        }
        long startNanos = scheduler.getNanos();
        leader.getProcess().pauseFor(3 * SECOND);
        scenario.commitWrite(SITE_B, createTransaction());
        System.out.printf(
                "pauseMillis=%d: committed after %d ms%n",
                pauseMillis, (scheduler.getNanos() - startNanos) / MILLISECOND);
        assertThat(scheduler.getNanos() - startNanos).isLessThan(SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {SITE_B, SITE_C})
    void keepsTheBacklogAtTheGatewaysUntilTheElectionEnds(int site) {
        scheduler.runFor(5 * SECOND);
        var earlyCallCount = new AtomicInteger();
        List<Result> results = new ArrayList<>();
        scenario.cluster.network.addFilter((_, receiver, type, shard) -> {
            if (type == Scenario.CALL
                    && receiver.site != SITE_A
                    && !receiver.equals(scenario.simulation.inspector.findLeader(shard))) {
                earlyCallCount.incrementAndGet();
            }
            return SimulatedNetwork.MessageFilter.PASS;
        });
        scenario.cluster.isolateSite(SITE_A);
        for (int index = 0; index < 500; index++) {
            scenario.startWrite(site, createTransaction(), results::add);
            scheduler.runFor(MILLISECOND);
        }
        scheduler.runFor(500 * MILLISECOND);
        assertThat(results).hasSize(500).hasOnlyElementsOfType(Result.Committed.class);
        assertThat(earlyCallCount).hasValueBetween(1, 50);
    }

    private Write createTransaction() {
        return scenario.createTransaction(scenario.createKey(NEIGHBOR_SHARD), scenario.createKey(REMOTE_SHARD));
    }
}
