package wold.node.process;

/**
 * Decides whether a loop sleeps for a fixed period between iterations or blocks until the next event. A wake-up costs
 * the same whatever it brings, so pacing pays once events arrive more often than once per period.
 */
final class LoopPacer {
    private static final int WINDOW_PERIODS = 32;

    private final long periodNanos;
    private long windowStartNanos;
    private int iterationCount;
    private int activeIterationCount;
    private boolean pacing;

    /** A {@code periodNanos} of 0 turns pacing off. */
    LoopPacer(long periodNanos, long nowNanos) {
        this.periodNanos = periodNanos;
        windowStartNanos = nowNanos;
    }

    boolean isPacing() {
        return pacing;
    }

    long getPeriodNanos() {
        return periodNanos;
    }

    void recordIteration(long nowNanos, boolean foundWork) {
        iterationCount++;
        if (foundWork) {
            activeIterationCount++;
        }
        long elapsedNanos = nowNanos - windowStartNanos;
        if (periodNanos == 0 || elapsedNanos < WINDOW_PERIODS * periodNanos) {
            return;
        }
        // With Poisson arrivals at one per period, 63% of paced iterations find work.
        pacing = pacing
                ? 3 * activeIterationCount >= 2 * iterationCount
                : activeIterationCount * periodNanos > elapsedNanos;
        windowStartNanos = nowNanos;
        iterationCount = 0;
        activeIterationCount = 0;
    }
}
