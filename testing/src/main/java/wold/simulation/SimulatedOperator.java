package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import wold.metadata.MapStatus;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;

/** An operator who adds, removes and replaces nodes, and switches a machine off once the map lists it as removed. */
public final class SimulatedOperator {
    private static final int MAX_ADDED_COUNT = 3;
    private static final long POLL_NANOS = 100 * MILLISECOND;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ClusterInspector inspector;
    private final List<SimulatedMachine> leavingMachines = new ArrayList<>();
    private int addedCount;

    public SimulatedOperator(SimulatedCluster cluster, ClusterInspector inspector) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.inspector = inspector;
    }

    /** Returns the machines whose removal has not completed. */
    public List<SimulatedMachine> getLeavingMachines() {
        return leavingMachines;
    }

    public void addNode(int site) {
        if (addedCount < MAX_ADDED_COUNT) {
            addedCount++;
            scheduler.scheduleTask(0, cluster.addMachine(site)::startProcess);
        }
    }

    public void removeNode(SimulatedMachine machine) {
        int slotCount = cluster.settings.replicaCount() == 5 && machine.site < 2 ? 2 : 1;
        long remainingCount = cluster.listSite(machine.site).stream()
                .filter(other -> !other.equals(machine) && !leavingMachines.contains(other))
                .count();
        if (remainingCount >= slotCount && !leavingMachines.contains(machine)) {
            leavingMachines.add(machine);
            requestRemoval(machine);
        }
    }

    /** Destroys the machine first, so that its replicas are rebuilt from the other sites. */
    public void replaceNode(SimulatedMachine machine) {
        if (addedCount < MAX_ADDED_COUNT && !leavingMachines.contains(machine) && inspector.hasJoined(machine)) {

            scheduler.recordEvent("node.replace", machine);
            machine.destroyMachine();
            addNode(machine.site);
            removeNode(machine);
        }
    }

    /** Sends {@code cluster found} to every node by mistake, and returns the action that stops it. */
    public Runnable repeatBootstrapOrder() {
        var isStopped = new AtomicBoolean();
        sendBootstrapOrder(isStopped);
        return () -> isStopped.set(true);
    }

    private void sendBootstrapOrder(AtomicBoolean isStopped) {
        if (!isStopped.get()) {
            cluster.listLoops().stream().map(loop -> loop.process).distinct().forEach(process -> {
                var _ = process.getNode().bootstrapShards(true);
            });
            scheduler.scheduleTask(POLL_NANOS, () -> sendBootstrapOrder(isStopped));
        }
    }

    /** NOT_FOUND and PROTECTED last only until this node, or the one that takes its replicas, has joined. */
    private void requestRemoval(SimulatedMachine machine) {
        cluster.connectClient(
                POLL_NANOS,
                ANY_MACHINE,
                loop -> loop.startCall(
                        answer -> loop.getNodeLoop().getMembership().removeNode(null, machine.member.name(), answer),
                        MapStatus.UNAVAILABLE,
                        status -> {
                            scheduler.recordEvent("result.removeNode." + status, machine);
                            if (status == MapStatus.OK) {
                                pollRemoval(machine);
                            } else {
                                requestRemoval(machine);
                            }
                        }));
    }

    private void pollRemoval(SimulatedMachine machine) {
        cluster.connectClient(POLL_NANOS, ANY_MACHINE, loop -> {
            if (loop.process.getNode().getMap().topology().hasState(machine.getId(), NodeEntry.State.REMOVED)) {
                scheduler.recordEvent("node.removed", machine);
                leavingMachines.remove(machine);
                machine.destroyMachine();
            } else {
                pollRemoval(machine);
            }
        });
    }

    /** From now on, briefly starts on an empty disk each destroyed node for which a status says that its partner waits. */
    public void discardPinsOfDestroyedPartners() {
        for (SimulatedLoop loop : cluster.listLoops()) {
            for (ReplicaStatus status : loop.getNodeLoop().getRaft().listStatuses()) {
                if (status.waitReason() == ReplicaStatus.WaitReason.PINNED_PARTNER) {
                    cluster.machines.get(status.awaitedNodeId() - 1).runSubstituteIfDestroyed(3 * Scheduler.SECOND);
                }
            }
        }
        scheduler.scheduleTask(Scheduler.SECOND, this::discardPinsOfDestroyedPartners);
    }
}
