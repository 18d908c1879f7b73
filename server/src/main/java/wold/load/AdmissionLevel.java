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

    /** The gain per second, and per unit of the logarithm of the ratio by which the throughput is below its mean. */
    private static final double DEFICIT_GAIN = 3;

    private static final double RECENT_THROUGHPUT_SECONDS = 0.1;
    private static final double MEAN_THROUGHPUT_SECONDS = 2;
    private static final double MAX_DEFICIT_RATIO = 5;

    private static final double TREND_SECONDS = 0.3;
    private static final double FALLING_DELAY_FRACTION = 0.9;

    private final long[] delayNanosByLoop;
    private double integral = MAX_LOG_LEVEL;
    private double secondsBelowTarget;
    private double meanDelayNanos;

    /** The cost of the writes that a loop starts, per unit of time. */
    private double recentThroughput;

    private double meanThroughput;

    public AdmissionLevel(int loopCount) {
        delayNanosByLoop = new long[loopCount];
    }

    /** Records a loop's queueing delay and the writes that it started in the last {@code elapsedNanos}, and returns the level. */
    synchronized double updateLevel(int loopIndex, long delayNanos, long startedCostNanos, long elapsedNanos) {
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
        double deficit = updateDeficit((double) startedCostNanos / elapsedNanos, elapsedSeconds);
        double changePerSecond = INTEGRAL_GAIN * errorNanos / 1e9
                + (RECOVERY_ACCELERATION * secondsBelowTarget + DEFICIT_GAIN * deficit) * Math.max(0, errorNanos) / TARGET_DELAY_NANOS;
        integral = Math.clamp(integral + changePerSecond * elapsedSeconds, MIN_LOG_LEVEL, MAX_LOG_LEVEL);
        return StrictMath.exp(integral - PROPORTIONAL_GAIN * maxDelayNanos / 1e9);
    }

    /** The level is a share of the requests, so it admits too little once their rate falls. The throughput shows by how much. */
    private double updateDeficit(double throughput, double elapsedSeconds) {
        recentThroughput += (throughput - recentThroughput) * Math.min(1, elapsedSeconds / RECENT_THROUGHPUT_SECONDS);
        meanThroughput += (throughput - meanThroughput) * elapsedSeconds / MEAN_THROUGHPUT_SECONDS;
        // From a level of 1 on, a fast rise would admit the backlog of retries at once.
        return integral >= 0 || recentThroughput >= meanThroughput ? 0 : StrictMath.log(Math.min(MAX_DEFICIT_RATIO, meanThroughput / recentThroughput));
    }
}
