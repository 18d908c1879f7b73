package wold.transaction.contention;

import java.util.Arrays;

/**
 * How long committing attempts hold their marks. It averages those of the latest holds that are near their median, so
 * neither a pause nor a mix of near and distant quorums moves it far.
 */
final class HoldEstimate {
    private static final int SAMPLE_COUNT = 16;
    private static final double MAX_DEVIATION_PER_MEDIAN = 0.25;
    /** Hints are whole milliseconds, and clients' timers are no better. */
    private static final double MIN_JITTER_MILLIS = 1;
    /** Wider spacing would leave the item idle for longer than the early retries that it prevents. */
    private static final double MIN_HOLD_PER_JITTER = 12;

    /** {@code jitterMillis} is twice the mean absolute deviation, within limits. */
    record Hold(double meanMillis, double jitterMillis) {}

    private final long[] holdsNanos = new long[SAMPLE_COUNT];
    private long holdCount;
    private long lastEndNanos = Long.MIN_VALUE;

    /** Ignores a hold that overlaps the last sample, because one stall lengthens all concurrent holds. */
    void recordHold(long startNanos, long endNanos) {
        if (startNanos >= lastEndNanos) {
            lastEndNanos = endNanos;
            holdsNanos[(int) (holdCount++ % SAMPLE_COUNT)] = endNanos - startNanos;
        }
    }

    boolean isEmpty() {
        return holdCount == 0;
    }

    /** Returns zeros before the first hold. */
    Hold computeHold() {
        long[] sorted = Arrays.copyOf(holdsNanos, Math.clamp(holdCount, 1, SAMPLE_COUNT));
        Arrays.sort(sorted);
        long medianNanos = sorted[(sorted.length - 1) / 2];
        int startIndex = 0;
        int endIndex = sorted.length;
        while (sorted[startIndex] < (1 - MAX_DEVIATION_PER_MEDIAN) * medianNanos) {
            startIndex++;
        }
        while (sorted[endIndex - 1] > (1 + MAX_DEVIATION_PER_MEDIAN) * medianNanos) {
            endIndex--;
        }
        double meanMillis = 0;
        for (int index = startIndex; index < endIndex; index++) {
            meanMillis += sorted[index] / 1e6 / (endIndex - startIndex);
        }
        double deviationMillis = 0;
        for (int index = startIndex; index < endIndex; index++) {
            deviationMillis += Math.abs(sorted[index] / 1e6 - meanMillis) / (endIndex - startIndex);
        }
        return new Hold(
                meanMillis,
                Math.min(Math.max(2 * deviationMillis, MIN_JITTER_MILLIS), meanMillis / MIN_HOLD_PER_JITTER));
    }
}
