package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/**
 * A node's admission level: gateways refuse a request that needs this node unless its rank is below the level. A
 * proportional-integral controller on the level's logarithm holds the queueing delay of the node's slowest loop at
 * {@link #TARGET_DELAY_NANOS}. All loops of the node share one instance.
 */
public final class AdmissionLevel {
    static final long TARGET_DELAY_NANOS = MILLISECONDS.toNanos(40);

    /** This level exceeds every rank. From it, a delay must exceed 250 ms or persist before a first attempt is refused. */
    private static final double MAX_LOG_LEVEL = 0.85;

    private static final double MIN_LOG_LEVEL = -3.5;

    /** The gain per second of delay. The feedback takes about 100 ms, and a gain of 5 oscillates. */
    private static final double PROPORTIONAL_GAIN = 3;
    /** The gain per second, and per second of delay above the target. */
    private static final double INTEGRAL_GAIN = 5;
    /** An empty queue says nothing about the spare capacity, so the rise accelerates by this much per second squared. */
    private static final double RECOVERY_ACCELERATION = 4;

    private static final double TREND_SECONDS = 0.3;
    private static final double FALLING_DELAY_FRACTION = 0.9;

    private final long[] delayNanosByLoop;
    private double integral = MAX_LOG_LEVEL;
    private double secondsBelowTarget;
    private double meanDelayNanos;

    public AdmissionLevel(int loopCount) {
        delayNanosByLoop = new long[loopCount];
    }

    /** Records a loop's queueing delay, {@code elapsedNanos} after that loop's previous call, and returns the level. */
    synchronized double updateLevel(int loopIndex, long delayNanos, long elapsedNanos) {
        delayNanosByLoop[loopIndex] = delayNanos;
        long maxDelayNanos = Arrays.stream(delayNanosByLoop).max().orElseThrow();
        double elapsedSeconds = elapsedNanos / 1e9 / delayNanosByLoop.length;
        double errorNanos = (double) (TARGET_DELAY_NANOS - maxDelayNanos);
        meanDelayNanos += (maxDelayNanos - meanDelayNanos) * Math.min(1, elapsedSeconds / TREND_SECONDS);
        if (errorNanos < 0 && maxDelayNanos < FALLING_DELAY_FRACTION * meanDelayNanos) {
            // Anti-windup: the queue is draining, so the level is low enough already.
            errorNanos = 0;
        }
        secondsBelowTarget = errorNanos > 0 ? secondsBelowTarget + elapsedSeconds : 0;
        double changePerSecond = INTEGRAL_GAIN * errorNanos / 1e9
                + RECOVERY_ACCELERATION * secondsBelowTarget * errorNanos / TARGET_DELAY_NANOS;
        integral = Math.clamp(integral + changePerSecond * elapsedSeconds, MIN_LOG_LEVEL, MAX_LOG_LEVEL);
        return StrictMath.exp(integral - PROPORTIONAL_GAIN * maxDelayNanos / 1e9);
    }
}
