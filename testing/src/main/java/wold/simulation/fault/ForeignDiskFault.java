package wold.simulation.fault;

import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.Objects;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.Simulation;

/** Starts a node on the disk of its counterpart in another cluster, which has the same founders and a newer map. */
public final class ForeignDiskFault {
    private ForeignDiskFault() {}

    /** Returns when the fault has ended. */
    public static void injectFault(SimulatedCluster cluster) {
        Scheduler scheduler = cluster.scheduler;
        SimulatedMachine machine = scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
        scheduler.recordEvent("fault.FOREIGN_DISK", machine);
        var foreign = new Simulation(new Scheduler(scheduler.random.nextLong(), null), cluster.settings);
        foreign.cluster.clusterId = "foreign";
        foreign.startCluster();
        SimulatedMachine counterpart = foreign.cluster.machines.get(machine.getId() - 1);
        for (int index = 0; getMapVersion(counterpart) <= getMapVersion(machine); index++) {
            foreign.createTable("foreign-" + index);
        }
        foreign.scheduler.runFor(SECOND);

        Runnable mountOwnDisk = machine.unmountDisk(scheduler.random.nextBoolean(), SimulatedMachine.UNTIL_STARTED);
        machine.disk.restoreImage(counterpart.disk.createImage());
        machine.hasForeignDisk = true;
        machine.startProcess();
        scheduler.runFor(SECOND);
        mountOwnDisk.run();
        machine.hasForeignDisk = false;
        machine.startProcess();
    }

    private static long getMapVersion(SimulatedMachine machine) {
        return Objects.requireNonNull(machine.getProcess()).getNode().getMap().version();
    }
}
