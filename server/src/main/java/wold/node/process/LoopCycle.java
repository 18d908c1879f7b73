package wold.node.process;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import wold.runtime.PriorityTask;

/**
 * Orders the threads of a busy node that has link threads. In each cycle the links are read, all loops run, and then the
 * links are written and the log is synced. So a message waits for one period in a node, instead of one in each thread
 * (journal/loop-cycle.md).
 */
final class LoopCycle {
    /** Below this base period, the threads' independent waits are short, and the log would sync too often. */
    private static final long MIN_BASE_PERIOD_NANOS = MILLISECONDS.toNanos(1);
    /** The time for which the link threads read before the loops start. */
    private static final long LOOP_OFFSET_NANOS = MICROSECONDS.toNanos(300);

    private final List<Runnable> outputStages = new ArrayList<>();
    private final AtomicLongArray wakeNanosByLoop;
    private final AtomicLong earliestWakeNanos = new AtomicLong();
    private final long phaseNanos;
    /** 0 while the threads run independently. */
    private volatile long periodNanos;

    /** Nodes that share a machine need different values of {@code phaseNanos}, or all their loops would start together. */
    LoopCycle(int loopCount, long phaseNanos) {
        wakeNanosByLoop = new AtomicLongArray(loopCount);
        this.phaseNanos = phaseNanos;
    }

    /** Posts {@code task} whenever all loops have finished a cycle. It must be called before any loop runs. */
    void addOutputStage(Executor executor, Runnable task) {
        var priorityTask = new PriorityTask(task);
        outputStages.add(() -> executor.execute(priorityTask));
    }

    void updatePeriod(long basePeriodNanos, boolean hasBusyLinks) {
        periodNanos = hasBusyLinks && basePeriodNanos >= MIN_BASE_PERIOD_NANOS ? basePeriodNanos : 0;
    }

    /** Returns how long after its previous run an output stage stops waiting for a late loop, or 0 without a cycle. */
    long getOutputTimeoutNanos() {
        return periodNanos * 4 / 3;
    }

    /** Records the end of the iteration that a loop began at {@code startNanos}, and returns the start of its next one. */
    long finishLoopIteration(int loopIndex, long startNanos, long ownPeriodNanos) {
        long cycleNanos = periodNanos;
        if (cycleNanos == 0) {
            return startNanos + ownPeriodNanos;
        }
        long wakeNanos = findNextBoundary(startNanos - LOOP_OFFSET_NANOS, cycleNanos) + LOOP_OFFSET_NANOS;
        wakeNanosByLoop.set(loopIndex, wakeNanos);
        long earliestNanos = wakeNanos;
        for (int index = 0; index < wakeNanosByLoop.length(); index++) {
            earliestNanos = Math.min(earliestNanos, wakeNanosByLoop.get(index));
        }
        if (earliestWakeNanos.getAndSet(earliestNanos) != earliestNanos) {
            outputStages.forEach(Runnable::run);
        }
        return wakeNanos;
    }

    long getLinkWakeNanos(long startNanos, long ownPeriodNanos) {
        long cycleNanos = periodNanos;
        return cycleNanos == 0 ? startNanos + ownPeriodNanos : findNextBoundary(startNanos, cycleNanos);
    }

    private long findNextBoundary(long nanos, long cycleNanos) {
        return nanos + cycleNanos - Math.floorMod(nanos - phaseNanos, cycleNanos);
    }
}
