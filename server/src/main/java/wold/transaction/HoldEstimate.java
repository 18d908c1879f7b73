package wold.transaction;

/** How long committing attempts hold their marks, and how much that varies. */
final class HoldEstimate {
    /** Holds that end together are alike, so the estimate averages over time and not over a number of holds. */
    private static final double WINDOW_MILLIS = 400;

    private static final double MAX_SAMPLE_WEIGHT = 0.125;
    /** A hold that a pause or a failover has lengthened says little about the next one. */
    private static final double MAX_ERROR_PER_JITTER = 2;
    /** Hints are whole milliseconds, and clients' timers are no better. */
    private static final double MIN_JITTER_MILLIS = 1;
    /** Wider spacing would leave the item idle for longer than the early retries that it prevents. */
    private static final double MIN_HOLD_PER_JITTER = 12;

    private double meanMillis;
    /** Twice the mean absolute deviation of a hold. */
    private double jitterMillis = MIN_JITTER_MILLIS;

    private long lastEndNanos;

    void recordHold(long startNanos, long endNanos) {
        double holdMillis = (endNanos - startNanos) / 1e6;
        double weight = Math.min((endNanos - lastEndNanos) / 1e6 / WINDOW_MILLIS, MAX_SAMPLE_WEIGHT);
        lastEndNanos = endNanos;
        // No hold is shorter than a round trip, so a much shorter one shows that the estimate dates from a stall.
        if (meanMillis == 0 || holdMillis < meanMillis / 2) {
            meanMillis = holdMillis;
        }
        double maxErrorMillis = MAX_ERROR_PER_JITTER * jitterMillis;
        double errorMillis = Math.clamp(holdMillis - meanMillis, -maxErrorMillis, maxErrorMillis);
        meanMillis += weight * errorMillis;
        jitterMillis = Math.max(jitterMillis + weight * (2 * Math.abs(errorMillis) - jitterMillis), MIN_JITTER_MILLIS);
    }

    /** Returns 0 before the first hold. */
    double getMeanMillis() {
        return meanMillis;
    }

    double getJitterMillis() {
        return Math.min(jitterMillis, meanMillis / MIN_HOLD_PER_JITTER);
    }
}
