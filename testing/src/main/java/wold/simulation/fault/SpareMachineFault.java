package wold.simulation.fault;

import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;

/**
 * Runs a node on a spare machine, and returns it to its first machine while the only other holder of the spare's commits
 * is isolated. The first machine's marker and witness still match its disk.
 */
public final class SpareMachineFault {
    private SpareMachineFault() {}

    /** Returns when the fault has ended. */
    public static void injectFault(SimulatedCluster cluster) {
        Scheduler scheduler = cluster.scheduler;
        SimulatedMachine machine = scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
        int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
        scheduler.recordEvent("fault.SPARE_MACHINE", machine);
        Runnable returnToFirstMachine = machine.moveToSpareMachine();
        scheduler.runFor(scheduler.random.nextLong(3 * SECOND));
        Runnable reconnectStaleSite = cluster.isolateSite((machine.site + siteOffset) % Topology.SITE_COUNT);
        scheduler.runFor(scheduler.random.nextLong(2 * SECOND));
        Runnable reconnectCurrentSite = cluster.isolateSite((machine.site + 2 * siteOffset) % Topology.SITE_COUNT);
        returnToFirstMachine.run();
        reconnectStaleSite.run();
        scheduler.runFor(scheduler.random.nextLong(2 * SECOND));
        reconnectCurrentSite.run();
    }
}
