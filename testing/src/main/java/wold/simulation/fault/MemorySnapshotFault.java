package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.List;
import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;

/**
 * Restores a machine from a memory snapshot while the only other holder of its later commits is isolated.
 *
 * <p>It runs after the other faults have ended, because a restart of a peer makes the restore undetectable. So would a
 * snapshot younger than {@link #MIN_AGE_NANOS} (docs/guarantees.md).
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
        scheduler.recordEvent("fault.MEMORY_SNAPSHOT", machine + " for " + ageNanos / MILLISECOND + " ms");

        Runnable reconnectStaleSite = cluster.isolateSite((machine.site + siteOffset) % Topology.SITE_COUNT);
        machine.restoreMemorySnapshotAfter(ageNanos);
        scheduler.runFor(ageNanos);
        reconnectStaleSite.run();
        Runnable reconnectCurrentSite = cluster.isolateSite((machine.site + 2 * siteOffset) % Topology.SITE_COUNT);
        scheduler.runFor(scheduler.random.nextLong(3 * SECOND));
        reconnectCurrentSite.run();
    }
}
