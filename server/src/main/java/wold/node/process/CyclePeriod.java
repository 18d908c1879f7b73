package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The one rule that trades latency for CPU time: the period of a node's {@link Cycle} doubles while the node's work exceeds
 * its budget, and halves while the work is below {@link #HALVING_SHARE} of it. Halving the period at most doubles the work, so a steady load
 * has a steady period. Work is counted and not timed, so other processes and uncompiled code do not lengthen the period
 * (journal/one-cycle.md).
 */
final class CyclePeriod {
    static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A longer period saves no further CPU time. */
    static final long MAX_NANOS = MILLISECONDS.toNanos(10);

    /** Half of this period is 0: each event starts an iteration. */
    static final long MIN_NANOS = MAX_NANOS / 32;

    /** The margin below one half absorbs the variation between two intervals. */
    private static final double HALVING_SHARE = 0.4;

    // Each of these rates alone uses the whole budget of one loop.
    private static final double ITERATIONS_PER_SECOND = 10_000;
    private static final double FRAMES_PER_SECOND = 1_000;
    private static final double ENTRIES_PER_SECOND = 40_000;

    /**
     * Totals of all loops since the start.
     *
     * @param iterationCount the iterations that found an event
     * @param frameCount the frames sent to other hosts on shared links; other frames are few or cheap, and count as part of an iteration
     * @param entryCount the applied log entries, which measure the load at any period
     */
    record WorkCounts(long timeNanos, long iterationCount, long frameCount, long entryCount) {}

    private final double loopCapacity;
    private WorkCounts lastCounts;
    private volatile long nanos;

    /** {@code loopCapacity} is the number of loops, or less if they share their cores with other nodes. */
    CyclePeriod(double loopCapacity, long nowNanos) {
        this.loopCapacity = loopCapacity;
        lastCounts = new WorkCounts(nowNanos, 0, 0, 0);
    }

    /** Any thread may call it. */
    long getNanos() {
        return nanos;
    }

    /** One thread calls it, every {@link #UPDATE_INTERVAL_NANOS}. */
    void updatePeriod(WorkCounts counts) {
        double workSeconds = (counts.iterationCount - lastCounts.iterationCount) / ITERATIONS_PER_SECOND
                + (counts.frameCount - lastCounts.frameCount) / FRAMES_PER_SECOND
                + (counts.entryCount - lastCounts.entryCount) / ENTRIES_PER_SECOND;
        double budgetSeconds = loopCapacity * (counts.timeNanos - lastCounts.timeNanos) / SECONDS.toNanos(1);
        lastCounts = counts;
        long oldNanos = nanos;
        if (workSeconds > budgetSeconds) {
            nanos = Math.clamp(2 * oldNanos, MIN_NANOS, MAX_NANOS);
        } else if (workSeconds < budgetSeconds * HALVING_SHARE) {
            nanos = oldNanos > MIN_NANOS ? oldNanos / 2 : 0;
        }
    }
}
