package wold.node.process;

import wold.node.config.LoopTiming;

/**
 * The shortest period of a node's loops and of its log's syncs. It trades latency for CPU only while the cores are
 * busy. One thread updates it, and any thread reads it.
 */
final class BasePeriod {
    /** The period grows above this utilization. Half of the sustained rate stays below it, at the lowest latency. */
    private static final double UTILIZATION_THRESHOLD = 0.78;
    /** With busy link threads a long period shortens the latency, because it enables the {@link LoopCycle}. */
    private static final double BUSY_LINKS_UTILIZATION_THRESHOLD = 0.72;
    /** The utilization that the busy period saves. The threshold is lowered by it, so that the period does not oscillate. */
    private static final double SAVED_UTILIZATION = 0.3;
    /** A transaction waits for fewer iterations of a follower than of a leader (journal/loop-period.md). */
    private static final long MIN_FOLLOWER_PERIOD_NANOS = 600_000;
    /** The change of {@code level} in one update, over the utilization's distance from the threshold. */
    private static final double GAIN = 5;

    private final LoopTiming timing;
    /** From 0 at the minimum period to 1 at the busy period. */
    private double level;

    private volatile long nanos;

    BasePeriod(LoopTiming timing) {
        this.timing = timing;
        nanos = timing.minPeriodNanos();
    }

    long getNanos() {
        return nanos;
    }

    /** A link thread's iteration is cheap, and its frames have their own budget. */
    long getLinkNanos() {
        return Math.max(timing.minPeriodNanos(), nanos / 4);
    }

    void recordUtilization(double utilization, boolean hasLeaders, boolean hasBusyLinks) {
        double threshold = hasBusyLinks ? BUSY_LINKS_UTILIZATION_THRESHOLD : UTILIZATION_THRESHOLD;
        level = Math.clamp(level + GAIN * (utilization - threshold + SAVED_UTILIZATION * level), 0, 1);
        long minNanos = timing.minPeriodNanos();
        if (minNanos > 0 && minNanos < timing.busyPeriodNanos()) {
            if (!hasLeaders && !hasBusyLinks) {
                minNanos = Math.max(minNanos, MIN_FOLLOWER_PERIOD_NANOS);
            }
            // Geometric, because each doubling saves half as much CPU as the one before.
            nanos = Math.round(minNanos * Math.pow((double) timing.busyPeriodNanos() / minNanos, level));
        }
    }
}
