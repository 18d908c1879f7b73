package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import wold.raft.ReplicaStatus;
import wold.routing.Topology;
import wold.simulation.ClusterInspector;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;

/**
 * Lets the leader's site and a new node finish a move and commit alone, so that all other logs end in the joint
 * configuration. They restart on empty disks while the others return, and later get their disks back.
 */
public final class MoveDiskLossFault {
    private static final long MAX_MOVE_NANOS = 10 * SECOND;

    private MoveDiskLossFault() {}

    /** Returns when the fault has ended. Injects none if no move is due. */
    public static void injectFault(SimulatedCluster cluster, ClusterInspector inspector) {
        Scheduler scheduler = cluster.scheduler;
        int site = scheduler.random.nextInt(Topology.SITE_COUNT);
        SimulatedMachine newMachine = cluster.addMachine(site);
        var quorum = new ArrayList<>(List.of(newMachine));
        var repairs = new ArrayList<Runnable>();
        cluster.faultPoints.armFault(
                (machine, name, _) -> name.equals("raft.afterConfigurationAppend")
                        && machine.site != site
                        && isLeavingJointConfiguration(cluster, inspector, site),
                leader -> {
                    quorum.addAll(cluster.listSite(leader.site));
                    repairs.add(new NetworkFaults(cluster).cutOff(quorum));
                });
        newMachine.startProcess();
        long deadlineNanos = scheduler.getNanos() + MAX_MOVE_NANOS;
        while (repairs.isEmpty() && scheduler.getNanos() < deadlineNanos) {
            scheduler.runFor(10 * MILLISECOND);
        }
        cluster.faultPoints.disarmFault();
        if (repairs.isEmpty()) {
            return;
        }
        scheduler.recordEvent("fault.DISK_LOSS_IN_MOVE", site);
        scheduler.runFor(scheduler.random.nextLong(2 * SECOND));
        List<Runnable> mounts = quorum.stream()
                .map(machine -> machine.unmountDisk(scheduler.random.nextBoolean(), 100 * MILLISECOND))
                .toList();
        // If other shards recovered on the empty disks, the return of the old ones would be a second loss.
        Runnable resumeReplication = new NetworkFaults(cluster).dropReplicationTo(quorum);
        repairs.forEach(Runnable::run);
        scheduler.runFor(scheduler.random.nextLong(SECOND, 3 * SECOND));
        mounts.forEach(Runnable::run);
        resumeReplication.run();
    }

    /** Returns whether a leader has a simple configuration, while a replica in {@code site} has the joint one. */
    private static boolean isLeavingJointConfiguration(SimulatedCluster cluster, ClusterInspector inspector, int site) {
        for (int shard = 0; shard < SplitDriver.findNewestRanges(cluster).getGroupCount(); shard++) {
            List<ClusterInspector.Replica> replicas = inspector.listReplicas(shard);
            if (replicas.stream().anyMatch(replica -> replica.status().isServing() && !isJoint(replica.status()))
                    && replicas.stream()
                            .anyMatch(replica -> replica.getMachine().site == site && isJoint(replica.status()))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isJoint(ReplicaStatus status) {
        return !status.configuration().exchangedVoters().isEmpty();
    }
}
