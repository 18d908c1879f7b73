package wold.node.process;

import wold.node.config.LoopTiming;

/**
 * The shortest period of a node's loops and of its log's syncs. It trades latency for CPU only while the loops have a high load or the cores are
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

    /** A loop that applies fewer log entries per second has a low load, at which latency matters more than CPU. */
    private static final double MIN_BATCHED_ENTRY_RATE = 30_000;
    /** From this rate on, a loop has its longest period. */
    private static final double FULLY_BATCHED_ENTRY_RATE = 60_000;

    private static final double FOLLOWER_BATCH_FACTOR = 1.5;
    private static final long MAX_SYNC_INTERVAL_NANOS = 4_000_000;
    /** Items that are marked half of the time stay below this share (journal/two-paths.md). */
    private static final double USUAL_BACKLOG_SHARE = 0.15;

    private static final double MAX_URGENT_UTILIZATION = 0.9;

    private final LoopTiming timing;
    private final long batchPeriodNanos;
    /** From 0 at the minimum period to 1 at the busy period. */
    private double level;

    /** From 0 at the minimum period to 1 at the batch period. */
    private double batchLevel;

    private double backlogShare;
    private long lastEntryCount;
    private volatile long nanos;

    BasePeriod(LoopTiming timing, long batchPeriodNanos) {
        this.batchPeriodNanos = batchPeriodNanos;
        this.timing = timing;
        nanos = timing.minPeriodNanos();
    }

    long getNanos() {
        return nanos;
    }

    /** Followers infer commits from the leader's syncs, so those delay replies. */
    long getSyncNanos() {
        return Math.min(nanos, MAX_SYNC_INTERVAL_NANOS);
    }

    /** A link thread's iteration is cheap, and its frames have their own budget. */
    long getLinkNanos() {
        return Math.max(timing.minPeriodNanos(), nanos / 4);
    }

    /**
     * Called once a second, before {@link #recordUtilization}.
     *
     * @param entryCount the mean number of log entries that a loop has applied since the start
     * @param newBacklogShare the share of the recent hot votes whose item had a backlog
     */
    void recordLoad(long entryCount, double newBacklogShare) {
        batchLevel = Math.clamp(
                ((double) (entryCount - lastEntryCount) - MIN_BATCHED_ENTRY_RATE)
                        / (FULLY_BATCHED_ENTRY_RATE - MIN_BATCHED_ENTRY_RATE),
                0,
                1);
        lastEntryCount = entryCount;
        backlogShare = newBacklogShare;
    }

    void recordUtilization(double utilization, boolean hasLeaders, boolean hasBusyLinks) {
        double threshold = hasBusyLinks ? BUSY_LINKS_UTILIZATION_THRESHOLD : UTILIZATION_THRESHOLD;
        level = Math.clamp(level + GAIN * (utilization - threshold + SAVED_UTILIZATION * level), 0, 1);
        long minNanos = timing.minPeriodNanos();
        if (minNanos > 0 && minNanos < timing.busyPeriodNanos()) {
            if (!hasLeaders && !hasBusyLinks) {
                minNanos = Math.max(minNanos, MIN_FOLLOWER_PERIOD_NANOS);
            }
            double batchNanos =
                    batchPeriodNanos * (hasLeaders ? 1 : FOLLOWER_BATCH_FACTOR) / (1 + computeUrgency(utilization));
            // Geometric, because each doubling saves half as much CPU as the one before.
            nanos = Math.round(minNanos
                    * Math.max(
                            Math.pow((double) timing.busyPeriodNanos() / minNanos, level),
                            Math.pow(batchNanos / minNanos, batchLevel)));
        }
    }

    /** Returns 0 to 1. Writers of saturated items need several attempts within their timeout, so spare CPU shortens those. */
    private double computeUrgency(double utilization) {
        return Math.clamp(backlogShare / USUAL_BACKLOG_SHARE - 1, 0, 1)
                * Math.clamp(
                        (MAX_URGENT_UTILIZATION - utilization) / (MAX_URGENT_UTILIZATION - UTILIZATION_THRESHOLD),
                        0,
                        1);
    }
}
