package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.function.IntConsumer;
import wold.raft.RaftSettings;
import wold.raft.recovery.QuorumPin;
import wold.routing.Topology;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedProcess;

/** Reboots a machine during the outage of another site. The remaining sites must then commit before that site returns. */
public final class OutageRestartFault {
    private static final long POLL_INTERVAL_NANOS = 200 * MILLISECOND;

    /** Covers the longest timeout of the failure detector, and the partners' exchange. */
    private static final long PIN_MARGIN_NANOS = 4 * SECOND;

    /** {@link QuorumPin} counts a process as stopping for this long after its last request. */
    private static final long SHUTDOWN_EXPIRY_NANOS = 2 * RaftSettings.DEFAULT.electionTimeoutNanos();

    private OutageRestartFault() {}

    /** {@code commitThroughSite} returns once a write on every shard has committed. */
    public static void injectFault(SimulatedCluster cluster, IntConsumer commitThroughSite) {
        Scheduler scheduler = cluster.scheduler;
        SimulatedMachine machine = scheduler.drawElement(cluster.listMachines(ANY_MACHINE));
        int siteOffset = scheduler.random.nextInt(1, Topology.SITE_COUNT);
        Runnable reconnectSite = cluster.isolateSite((machine.site + siteOffset) % Topology.SITE_COUNT);
        commitThroughSite.accept(machine.site);
        if (scheduler.drawChance(0.4)) {
            scheduler.recordEvent("fault.POWER_LOSS_IN_OUTAGE", machine);
            scheduler.runFor(QuorumPin.getTimeoutNanos(RaftSettings.DEFAULT));
        } else {
            waitUntilShutdownsExpire(cluster, machine);
            scheduler.recordEvent("fault.SHUTDOWN_IN_OUTAGE", machine);
            long absenceNanos = RaftSettings.DEFAULT.electionTimeoutNanos();
            pinQuorums(machine, absenceNanos + PIN_MARGIN_NANOS);
            scheduler.runFor(absenceNanos);
        }
        scheduler.runFor(PIN_MARGIN_NANOS);
        machine.cutPower(SimulatedMachine.UNTIL_STARTED);
        scheduler.runFor(scheduler.random.nextLong(2 * SECOND));
        machine.startProcess();
        commitThroughSite.accept(machine.site);
        reconnectSite.run();
    }

    /** Repeats a shutdown's request to pin the quorums for {@code durationNanos}, or until the process ends. */
    public static void pinQuorums(SimulatedMachine machine, long durationNanos) {
        SimulatedProcess process = machine.getProcess();
        for (long delayNanos = 0; process != null && delayNanos < durationNanos; delayNanos += POLL_INTERVAL_NANOS) {
            process.scheduleTask(
                    delayNanos,
                    () -> process.loops.forEach(loop -> loop.execute(() -> {
                        process.recordShutdownRequest(SHUTDOWN_EXPIRY_NANOS);
                        loop.getNodeLoop().getRaft().pinQuorumsForShutdown();
                    })));
        }
    }

    /**
     * The end of the safety phase cancels pending reboots, so a process can outlive its shutdown, which a real one cannot.
     * A partner that is stopping does not attest for {@code machine}.
     */
    private static void waitUntilShutdownsExpire(SimulatedCluster cluster, SimulatedMachine machine) {
        cluster.scheduler.runUntil(
                SimulatedCluster.LIVENESS_TIMEOUT_NANOS,
                () -> cluster.listLoops().stream()
                        .filter(loop -> !loop.process.equals(machine.getProcess()))
                        .noneMatch(loop -> loop.process.hasShutdownRequest()),
                () -> "a process other than machine=" + machine + " is still stopping");
    }
}
