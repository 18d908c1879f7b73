package wold.placement.health;

import java.util.concurrent.TimeUnit;

/**
 * The lowest round trip to one site in the last five to ten minutes. An overloaded node measures long round trips, and
 * moving every leader because of those would add to the overload.
 */
final class RoundTripWindow {
    private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(5);

    private long windowEndNanos;
    private long currentMinNanos = Long.MAX_VALUE;
    private long previousMinNanos = Long.MAX_VALUE;

    /** Returns the lowest sample, this one included. */
    long recordSample(long sampleNanos, long nowNanos) {
        if (nowNanos >= windowEndNanos) {
            windowEndNanos = nowNanos + WINDOW_NANOS;
            previousMinNanos = currentMinNanos;
            currentMinNanos = Long.MAX_VALUE;
        }
        currentMinNanos = Math.min(currentMinNanos, sampleNanos);
        return Math.min(currentMinNanos, previousMinNanos);
    }
}
