package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;
import static wold.simulation.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import wold.node.recovery.ReplicaInventory;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.RowCopy;
import wold.node.recovery.ShardReset;
import wold.node.recovery.TransactionAudit;
import wold.placement.MapReset;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;

/** The steps of {@code cluster recover} on a simulated cluster. */
public final class ResetDriver {
    private final SimulatedCluster cluster;

    public ResetDriver(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public ResetPlan createPlan() {
        return ResetPlan.createPlan(listInventories(), List.of(), List.of(), 0);
    }

    /** The report has each key in hexadecimal. */
    TransactionAudit.Report auditTransactions(ResetPlan plan) {
        return auditTransactions(plan, 0);
    }

    TransactionAudit.Report auditTransactions(ResetPlan plan, int completedGeneration) {
        return new TransactionAudit(plan, listInventories(), completedGeneration, (nodeId, query) -> {
                    var future = cluster.listMachines(machine -> machine.getId() == nodeId)
                            .getFirst()
                            .getProcess()
                            .getNode()
                            .scanAttempts(query, HexFormat.of()::formatHex);
                    cluster.scheduler.runUntil(
                            LIVENESS_TIMEOUT_NANOS, future::isDone, () -> "no answer of nodeId=" + nodeId);
                    return future.resultNow();
                })
                .createReport();
    }

    private List<ReplicaInventory> listInventories() {
        return cluster.listMachines(ANY_MACHINE).stream()
                .map(machine -> machine.getProcess().getNode())
                .map(node -> cluster.<ReplicaInventory>awaitResult(() -> "a node has no inventory", answer -> {
                    var _ = node.createInventory().thenAccept(answer);
                }))
                .toList();
    }

    public void executePlan(ResetPlan plan) {
        plan.orders().forEach(order -> cluster.timestamps.recordReset(order.shard(), order.generation()));
        executeOrders(plan, order -> order.shard() == plan.metadataShard());
        if (plan.unlistedShards().isEmpty()) {
            if (!plan.waitingShards().isEmpty()) {
                assertThat(pollCopies(cluster.machines.getFirst(), List.of(), plan.mapReset()))
                        .isEmpty();
            }
            for (ResetPlan.Stage stage : plan.listDataStages()) {
                executeOrders(plan, stage.orders()::contains);
                stage.rowCopies().forEach(copy -> assertThat(executeCopy(copy)).isEmpty());
            }
            return;
        }
        do {
            cluster.scheduler.runFor(3000 * MILLISECOND);
        } while (!listInventories().stream()
                .allMatch(inventory ->
                        inventory.hasLoadedShard(plan.unlistedShards().getLast())));
        executePlan(createPlan());
    }

    /** Repeats the orders until none is pending. */
    List<ResetResult> sendOrders(SimulatedMachine machine, List<ResetOrder> orders, ShardReset reset) {
        long deadlineNanos = cluster.scheduler.getNanos() + LIVENESS_TIMEOUT_NANOS;
        while (true) {
            var future = machine.getProcess().getNode().resetShards(orders, reset);
            cluster.scheduler.runFor(50 * MILLISECOND);
            cluster.scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, future::isDone, () -> "no answer of " + machine);
            List<ResetResult> results =
                    future.resultNow().stream().map(Map.Entry::getValue).toList();
            if (!results.contains(ResetResult.PENDING) && !results.contains(ResetResult.MEMBER_UNREACHABLE)) {
                return results;
            }
            assertThat(cluster.scheduler.getNanos()).isLessThan(deadlineNanos);
        }
    }

    /** Repeats {@code copy} until it is not pending, and returns its refusal, if any. */
    List<ResetResult> executeCopy(RowCopy copy) {
        long deadlineNanos = cluster.scheduler.getNanos() + LIVENESS_TIMEOUT_NANOS;
        while (true) {
            List<ResetResult> results = pollCopy(copy);
            if (!results.contains(ResetResult.PENDING)) {
                return results;
            }
            assertThat(cluster.scheduler.getNanos()).isLessThan(deadlineNanos);
            cluster.scheduler.runFor(500 * MILLISECOND);
        }
    }

    List<ResetResult> pollCopy(RowCopy copy) {
        return pollCopies(
                cluster.listMachines(machine -> machine.getId() == copy.donor().nodeId())
                        .getFirst(),
                List.of(copy),
                MapReset.DEFAULT);
    }

    private List<ResetResult> pollCopies(SimulatedMachine machine, List<RowCopy> copies, MapReset mapReset) {
        var node = machine.getProcess().getNode();
        var future =
                node.copyRows(copies, new ShardReset(node.getMap().accessKeys().get("simulation"), mapReset));
        cluster.scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, future::isDone, () -> "no answer of " + machine);
        return future.resultNow().stream().map(Map.Entry::getValue).toList();
    }

    void executeOrders(ResetPlan plan, Predicate<ResetOrder> isSelected) {
        cluster.machines.forEach(
                machine -> applyOrders(machine, plan, isSelected.and(order -> order.sourceId() == machine.getId())));
        cluster.machines.forEach(machine -> applyOrders(machine, plan, isSelected));
    }

    private void applyOrders(SimulatedMachine machine, ResetPlan plan, Predicate<ResetOrder> isSelected) {
        var reset = new ShardReset(
                machine.getProcess().getNode().getMap().accessKeys().get("simulation"), plan.mapReset());
        assertThat(sendOrders(machine, plan.orders().stream().filter(isSelected).toList(), reset))
                .isSubsetOf(ResetResult.APPLIED);
    }
}
