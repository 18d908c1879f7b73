package wold.transaction;

import java.util.Arrays;

/**
 * How long committing attempts hold their marks. It uses quantiles of the latest holds, which neither a pause nor a mix
 * of near and distant quorums moves far.
 */
final class HoldEstimate {
    private static final int SAMPLE_COUNT = 16;
    /** Hints are whole milliseconds, and clients' timers are no better. */
    private static final double MIN_JITTER_MILLIS = 1;
    /** Wider spacing would leave the item idle for longer than the early retries that it prevents. */
    private static final double MIN_HOLD_PER_JITTER = 16;

    /** {@code jitterMillis} is the interquartile range, within limits. */
    record Hold(double medianMillis, double jitterMillis) {}

    private final long[] holdsNanos = new long[SAMPLE_COUNT];
    private long holdCount;

    void recordHold(long holdNanos) {
        holdsNanos[(int) (holdCount++ % SAMPLE_COUNT)] = holdNanos;
    }

    boolean isEmpty() {
        return holdCount == 0;
    }

    /** Returns zeros before the first hold. */
    Hold computeHold() {
        long[] sorted = Arrays.copyOf(holdsNanos, Math.clamp(holdCount, 1, SAMPLE_COUNT));
        Arrays.sort(sorted);
        int lastIndex = sorted.length - 1;
        double medianMillis = sorted[lastIndex / 2] / 1e6;
        double rangeMillis = (sorted[3 * lastIndex / 4] - sorted[lastIndex / 4]) / 1e6;
        return new Hold(
                medianMillis, Math.min(Math.max(rangeMillis, MIN_JITTER_MILLIS), medianMillis / MIN_HOLD_PER_JITTER));
    }
}
