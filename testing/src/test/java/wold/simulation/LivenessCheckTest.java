package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.history.Condition;
import wold.history.Mutation;
import wold.node.NodeSettings;

/** The transaction with which each seed shows that its cluster still commits. */
class LivenessCheckTest {
    private final Scenario scenario = new Scenario();
    private final AtomicLong requestCount = new AtomicLong();

    @Test
    void startsNoTokenThatConflictsWithItsUndecidedOne() {
        scenario.scheduler.scheduleTask(3 * SECOND, scenario.dropMessages(Scenario.VOTE_REPORT));
        commitTransaction();
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void failsIfNothingCommits() {
        scenario.dropMessages(Scenario.VOTE_REPORT);
        assertThatThrownBy(this::commitTransaction).hasMessageContaining("no call returned Committed");
    }

    @Test
    void commitsATransactionWhoseOperationsAloneFillTheWriteBudget() {
        var simulation = new Simulation(new Scheduler(1, null), SimulationSettings.createStandard(1, 1));
        simulation.cluster.machines.forEach(machine -> machine.adjustSettings = settings -> new NodeSettings(
                settings.transport(),
                settings.forwarding(),
                settings.storage(),
                settings.raft(),
                settings.transaction().withMemoryLimits(settings.transaction().maxLedgerBytes(), 32 << 10),
                settings.placement()));
        var table = simulation.startCluster();
        List<Mutation> mutations = IntStream.range(0, 60)
                .mapToObj(index -> Mutation.createAppend(
                        simulation.client.model.addKey(table, "item-" + index, 0), 1, new Condition.Always()))
                .toList();
        // Each commit enlarges the items, until they have over twice the size of the operations.
        for (int count = 0; count < 150; count++) {
            simulation.commitTransaction(Scenario.SITE_A, mutations, requestCount::incrementAndGet);
        }
        simulation.auditCluster();
    }

    private void commitTransaction() {
        List<Mutation> mutations = List.of(
                Mutation.createAppend(scenario.createKey(Scenario.COORDINATOR_SHARD), 1, new Condition.Always()),
                Mutation.createAppend(scenario.createKey(Scenario.REMOTE_SHARD), 1, new Condition.Always()));
        scenario.simulation.commitTransaction(Scenario.SITE_A, mutations, requestCount::incrementAndGet);
    }
}
