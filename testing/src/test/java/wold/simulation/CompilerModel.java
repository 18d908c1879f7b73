package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

/**
 * The JIT compilers of a new process that has one core and one loop. The constants are measurements of real nodes
 * (journal/bugs/h1-restart-under-load.md).
 */
public final class CompilerModel {
    private static final long COMPILATION_CPU_NANOS = 15 * SECOND;
    /** The additional CPU time of a step before the optimizing compiler has run, as a share of its final cost. */
    private static final double UNOPTIMIZED_EXTRA_COST = 0.6;
    /** The loop and the compilers have equal shares of the core while both are runnable. */
    private static final int RUNNABLE_THREAD_COUNT = 2;

    private static final long UPDATE_INTERVAL_NANOS = 100 * MILLISECOND;

    private final SimulatedProcess process;
    private long remainingNanos = COMPILATION_CPU_NANOS;
    private long previousBusyNanos;

    private CompilerModel(SimulatedProcess process) {
        this.process = process;
    }

    /** Starts a process on {@code machine}, and controls its {@code stepCostNanos} until the compilation has ended. */
    public static void startProcess(SimulatedMachine machine) {
        machine.startProcess();
        new CompilerModel(machine.getProcess()).updateStepCost();
    }

    private void updateStepCost() {
        if (remainingNanos <= 0) {
            process.machine.stepCostNanos = OpenLoad.STEP_COST_NANOS;
            return;
        }
        double costFactor = 1 + UNOPTIMIZED_EXTRA_COST * remainingNanos / COMPILATION_CPU_NANOS;
        process.machine.stepCostNanos = (long) (RUNNABLE_THREAD_COUNT * costFactor * OpenLoad.STEP_COST_NANOS);
        process.scheduleTask(UPDATE_INTERVAL_NANOS, () -> {
            long busyNanos = process.loops.getFirst().readThreadTimes().busyNanos();
            remainingNanos -= UPDATE_INTERVAL_NANOS - (busyNanos - previousBusyNanos) / RUNNABLE_THREAD_COUNT;
            previousBusyNanos = busyNanos;
            updateStepCost();
        });
    }
}
