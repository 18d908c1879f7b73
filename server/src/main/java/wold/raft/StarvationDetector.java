package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides from the intervals of a loop's ticks whether it is too slow to lead. Admission control keeps the iterations
 * of a merely overloaded loop far shorter than this (journal/stable-leadership.md).
 */
final class StarvationDetector {
    private static final long LONG_ITERATION_NANOS = MILLISECONDS.toNanos(50);
    /** Bounds the weight of one iteration, so that a single pause is not starvation. */
    private static final long MAX_WEIGHT_NANOS = MILLISECONDS.toNanos(250);

    private static final long AVERAGING_NANOS = SECONDS.toNanos(2);
    private static final double STARVED_FRACTION = 0.5;
    private static final double RECOVERED_FRACTION = 0.25;
    /** Longer than the compilation that follows a node's first takeover. */
    private static final long HANDOFF_DELAY_NANOS = SECONDS.toNanos(10);
    /** A loop recovers as soon as it has no leaders, so without this delay they would return and leave again. */
    private static final long HOLD_DOWN_NANOS = SECONDS.toNanos(60);

    /** The moving average of the fraction of the time that is spent in long iterations. */
    private double longFraction;

    private long starvedNanos;
    private long remainingHoldDownNanos;

    void recordTick(long elapsedNanos) {
        long weightNanos = Math.min(elapsedNanos, MAX_WEIGHT_NANOS);
        longFraction += ((elapsedNanos > LONG_ITERATION_NANOS ? 1 : 0) - longFraction) * weightNanos / AVERAGING_NANOS;
        boolean isStarved = longFraction > (starvedNanos > 0 ? RECOVERED_FRACTION : STARVED_FRACTION);
        starvedNanos = isStarved ? starvedNanos + Math.min(elapsedNanos, AVERAGING_NANOS) : 0;
        remainingHoldDownNanos = Math.max(0, remainingHoldDownNanos - elapsedNanos);
    }

    void recordHandoff() {
        remainingHoldDownNanos = HOLD_DOWN_NANOS;
    }

    /** Returns whether the loop should receive no leaders that another voter can take. */
    boolean isStarved() {
        return starvedNanos > 0 || remainingHoldDownNanos > 0;
    }

    /** Returns whether the loop should hand its leaders to voters that do not lag. */
    boolean isHandoffDue() {
        return starvedNanos > HANDOFF_DELAY_NANOS;
    }
}
