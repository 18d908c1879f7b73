package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;
import wold.node.config.LoopTiming;

/**
 * Decides whether a loop sleeps for a period between iterations or blocks until the next event. A wake-up costs the same
 * for any number of events, so pacing saves CPU once events arrive more often than once per period. The period grows while the loop
 * has to wait for a core, because fewer iterations then shorten that wait.
 */
final class LoopPacer {
    private static final int WINDOW_PERIODS = 32;

    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private final LoopTiming timing;
    private final LongSupplier basePeriodNanos;
    private final LongSupplier runQueueNanos;
    private long periodNanos;
    private long windowStartNanos;
    private int iterationCount;
    private int activeIterationCount;
    private boolean pacing;
    private long lastAdjustmentNanos;
    private long lastRunQueueNanos;
    private int iterationsSinceAdjustment;

    /**
     * Creates a pacer that is not pacing yet.
     *
     * @param runQueueNanos the total time for which the loop's thread has waited for a core
     */
    LoopPacer(LoopTiming timing, LongSupplier basePeriodNanos, LongSupplier runQueueNanos, long nowNanos) {
        this.timing = timing;
        this.basePeriodNanos = basePeriodNanos;
        this.runQueueNanos = runQueueNanos;
        periodNanos = timing.minPeriodNanos();
        windowStartNanos = nowNanos;
        lastAdjustmentNanos = nowNanos;
        lastRunQueueNanos = runQueueNanos.getAsLong();
    }

    boolean isPacing() {
        return pacing;
    }

    long getPeriodNanos() {
        return periodNanos;
    }

    void recordIteration(long nowNanos, boolean foundWork) {
        iterationCount++;
        iterationsSinceAdjustment++;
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
        if (nowNanos - lastAdjustmentNanos >= ADJUSTMENT_INTERVAL_NANOS) {
            adjustPeriod();
            lastAdjustmentNanos = nowNanos;
        }
    }

    private void adjustPeriod() {
        long totalNanos = runQueueNanos.getAsLong();
        long targetNanos = timing.periodPerWait() * (totalNanos - lastRunQueueNanos) / iterationsSinceAdjustment;
        periodNanos +=
                (Math.max(basePeriodNanos.getAsLong(), Math.min(targetNanos, timing.maxPeriodNanos())) - periodNanos)
                        / 4;
        lastRunQueueNanos = totalNanos;
        iterationsSinceAdjustment = 0;
    }
}
