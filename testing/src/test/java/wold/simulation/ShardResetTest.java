package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;
import static wold.simulation.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.node.NodeStatus;
import wold.node.ReplicaInventory;
import wold.node.ResetPlan;
import wold.raft.ResetOrder;
import wold.raft.ResetResult;

/** Some shards lose a suffix of their logs under load, while the others remember its transactions. */
class ShardResetTest {
    private SimulatedCluster cluster;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wold.resetSeedCount", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void finishesEveryRequestAndReleasesEveryMarkAfterAReset(long seed) {
        var scheduler = new Scheduler(seed, null);
        var simulation = new Simulation(scheduler, SimulationSettings.createStandard(2, 3));
        cluster = simulation.cluster;
        var workload = new RandomWorkload(cluster, simulation.client, List.of(simulation.startCluster()));
        int nodeIndex = scheduler.random.nextInt(2);
        int survivingSite = scheduler.random.nextInt(3);
        workload.startClients();
        scheduler.runFor(SECOND);

        Runnable endIsolation = cluster.isolateSite(survivingSite);
        scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 3 * SECOND));
        for (int offset = 1; offset < 3; offset++) {
            var _ = cluster.listSite((survivingSite + offset) % 3)
                    .get(nodeIndex)
                    .unmountDisk(true, MILLISECOND);
        }
        endIsolation.run();
        scheduler.runFor(2 * SECOND);
        List<ResetOrder> orders = createPlan().orders();
        assertThat(orders).hasSize(2);
        for (SimulatedMachine machine : cluster.machines) {
            sendOrders(
                    machine,
                    orders.stream()
                            .filter(order -> order.sourceId() == machine.getId())
                            .toList());
        }
        cluster.machines.forEach(machine -> sendOrders(machine, orders));
        scheduler.runFor(3 * SECOND);

        workload.stopClients();
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, workload::isIdle, () -> "a request has no outcome");
        simulation.waitUntilQuiescent();
        assertThat(createPlan().orders()).isEmpty();
    }

    private ResetPlan createPlan() {
        return ResetPlan.createPlan(
                cluster.listMachines(ANY_MACHINE).stream()
                        .map(machine -> cluster.<NodeStatus>awaitResult(
                                () -> "no status of " + machine,
                                machine.getProcess().getNode()::collectStatus))
                        .map(ReplicaInventory::createFrom)
                        .toList(),
                List.of(),
                0);
    }

    private void sendOrders(SimulatedMachine machine, List<ResetOrder> orders) {
        long deadlineNanos = cluster.scheduler.getNanos() + LIVENESS_TIMEOUT_NANOS;
        while (true) {
            var results = machine.getProcess().getNode().resetShards(orders);
            cluster.scheduler.runFor(50 * MILLISECOND);
            if (results.resultNow().stream().allMatch(result -> result.getValue() == ResetResult.APPLIED)) {
                return;
            }
            assertThat(cluster.scheduler.getNanos()).isLessThan(deadlineNanos);
        }
    }
}
