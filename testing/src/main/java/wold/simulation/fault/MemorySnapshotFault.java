package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.List;
import java.util.stream.Stream;
import wold.raft.ReplicaStatus;
import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;

/**
 * Restores a machine from a memory snapshot while the only other holder of its later commits is isolated.
 *
 * <p>It runs after the other faults have ended, because a restart of a peer makes the restore undetectable. So would a
 * snapshot younger than {@link #MIN_AGE_NANOS} (docs/applications/guarantees.md), and a crash that loses entries which the snapshot
 * holds. The simulator cannot copy a process, so every snapshot comes with a crash: see {@link #canCrashLoseCommit}.
 */
public final class MemorySnapshotFault {
    private static final long MIN_AGE_NANOS = 2500 * MILLISECOND;

    /** Each pair of voters exchanges clock stamps in both directions within this time. */
    private static final long STAMP_EXCHANGE_NANOS = 3 * SECOND;

    private MemorySnapshotFault() {}

    /** Returns when the fault has ended. Injects none if a node restarts first. */
    public static void injectFault(SimulatedCluster cluster) {
        Scheduler scheduler = cluster.scheduler;
        List<SimulatedLoop> loops = cluster.listLoops();
        scheduler.runFor(STAMP_EXCHANGE_NANOS);
        if (!loops.equals(cluster.listLoops())) {
            return;
        }
        SimulatedMachine machine = scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
        int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
        long ageNanos = scheduler.random.nextLong(MIN_AGE_NANOS, 2 * MIN_AGE_NANOS);
        int staleSite = (machine.site + siteOffset) % Topology.SITE_COUNT;
        int currentSite = (machine.site + 2 * siteOffset) % Topology.SITE_COUNT;
        long drawNanos = scheduler.getNanos();
        scheduler.runUntil(
                SimulatedCluster.LIVENESS_TIMEOUT_NANOS,
                () -> !canCrashLoseCommit(cluster, machine, staleSite, currentSite),
                () -> "node=" + machine + " always has unsynced input");
        if (!loops.equals(cluster.listLoops())) {
            return;
        }
        if (scheduler.getNanos() > drawNanos) {
            scheduler.recordEvent("memorySnapshot.postponed", scheduler.getNanos() - drawNanos + " ns");
        }
        scheduler.recordEvent("fault.MEMORY_SNAPSHOT", machine + " for " + ageNanos / MILLISECOND + " ms");

        Runnable reconnectStaleSite = cluster.isolateSite(staleSite);
        machine.restoreMemorySnapshotAfter(ageNanos);
        scheduler.runFor(ageNanos);
        reconnectStaleSite.run();
        Runnable reconnectCurrentSite = cluster.isolateSite(currentSite);
        scheduler.runFor(scheduler.random.nextLong(3 * SECOND));
        reconnectCurrentSite.run();
    }

    /**
     * Returns whether {@code machine} may have an unsynced entry that {@code staleSite} holds and {@code currentSite} lacks.
     * The restored process would sync and commit it, after its successor and {@code currentSite} have replaced it.
     */
    private static boolean canCrashLoseCommit(
            SimulatedCluster cluster, SimulatedMachine machine, int staleSite, int currentSite) {
        return cluster.listLoops().stream()
                .filter(loop -> loop.process.equals(machine.getProcess()) && loop.hasUnsyncedInput())
                .flatMap(loop -> loop.getNodeLoop().getRaft().listStatuses().stream())
                .anyMatch(own -> streamReplicas(cluster, staleSite, own.shard())
                        .anyMatch(stale -> streamReplicas(cluster, currentSite, own.shard())
                                .anyMatch(current -> stale.lastIndex() > current.lastIndex()
                                        || stale.lastTerm() > current.lastTerm())));
    }

    private static Stream<ReplicaStatus> streamReplicas(SimulatedCluster cluster, int site, int shard) {
        return cluster.listSite(site).stream()
                .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
                .flatMap(process -> process.loops.stream())
                .flatMap(loop -> Stream.ofNullable(loop.getNodeLoop().getRaft().getStatus(shard)));
    }
}
