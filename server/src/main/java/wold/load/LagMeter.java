package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How late a loop's recent ticks ran. Each lag is weighted by its duration, so the mean is about the time for which
 * arriving input waits for the loop.
 */
final class LagMeter {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(5);
    private static final long AVERAGING_NANOS = MILLISECONDS.toNanos(150);
    /** Bounds the effect of a single pause. */
    private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(250);

    /** Only the loop's thread writes it. */
    private volatile long meanNanos;

    void recordLag(long lagNanos) {
        long boundedNanos = Math.min(lagNanos, MAX_LAG_NANOS);
        long weightNanos = TICK_NANOS + boundedNanos;
        long oldMeanNanos = meanNanos;
        meanNanos = oldMeanNanos + (boundedNanos - oldMeanNanos) * weightNanos / (AVERAGING_NANOS + weightNanos);
    }

    long getMeanNanos() {
        return meanNanos;
    }
}
