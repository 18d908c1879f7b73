package wold.simulation.fault;

import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.function.Predicate;
import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;

/** Starts a node on a spare machine while its first machine still runs, and then gives each of the two one other site. */
public final class DuplicateNodeFault {
    private DuplicateNodeFault() {}

    /** Returns when the fault has ended. */
    public static void injectFault(SimulatedCluster cluster) {
        Scheduler scheduler = cluster.scheduler;
        SimulatedMachine original = scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
        scheduler.recordEvent("fault.DUPLICATE_NODE", original);
        Runnable reconnectOriginal =
                cluster.addPartition((sender, receiver) -> sender.equals(original) || receiver.equals(original));
        var duplicate = new SimulatedMachine(cluster, original.getId(), original.site, false);
        cluster.network.duplicateMachine = duplicate;
        duplicate.startProcess();
        scheduler.runFor(scheduler.random.nextLong(3 * SECOND));
        reconnectOriginal.run();
        scheduler.runFor(scheduler.random.nextBoolean() ? 0 : scheduler.random.nextLong(SECOND));

        int otherSite = (original.site + scheduler.random.nextInt(1, Topology.SITE_COUNT)) % Topology.SITE_COUNT;
        Predicate<SimulatedMachine> reachesDuplicate =
                machine -> machine.equals(duplicate) || machine.site == otherSite;
        Runnable reconnectSites = cluster.addPartition(
                (sender, receiver) -> reachesDuplicate.test(sender) != reachesDuplicate.test(receiver));
        scheduler.runFor(scheduler.random.nextLong(3 * SECOND));
        duplicate.destroyMachine();
        cluster.network.duplicateMachine = null;
        reconnectSites.run();
    }
}
