package wold.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The mean interval of a loop's ticks over the last few seconds. Each interval is weighted by its length, so the mean is
 * the interval in which an arriving message typically falls.
 */
public final class TickMeter {
    /** Bounds the effect of a single pause. */
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final long AVERAGING_NANOS = SECONDS.toNanos(2);

    private long meanNanos;

    public void recordInterval(long elapsedNanos) {
        long intervalNanos = Math.min(elapsedNanos, MAX_INTERVAL_NANOS);
        meanNanos += (intervalNanos - meanNanos) * intervalNanos / AVERAGING_NANOS;
    }

    /** Returns at most 250 ms. */
    public long getMeanNanos() {
        return meanNanos;
    }
}
