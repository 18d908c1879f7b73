package wold.tools.bench.workload;

/**
 * The offered rate over time: a warm-up that ramps up to {@code ratePerSecond}, then the measured period.
 *
 * @param ratePerSecond the transactions of all generators
 * @param burstMillis if positive, the measured period starts with this long at {@code burstFactor} times the rate, and
 *     continues at 80% of the rate
 */
public record Schedule(
        int ratePerSecond, long warmupMillis, long measuredMillis, long burstMillis, double burstFactor) {
    private static final double RAMP_SHARE_OF_WARMUP = 0.7;
    private static final double INITIAL_LOAD = 0.02;
    private static final double LOAD_AFTER_BURST = 0.8;

    public long getEndMillis() {
        return warmupMillis + measuredMillis;
    }

    public double getPeakRate() {
        return ratePerSecond * getPeakFactor();
    }

    public double getPeakFactor() {
        return burstMillis > 0 ? burstFactor : 1;
    }

    /** Returns the share of the full load at {@code timeMillis} after the start of the warm-up. */
    public double getLoadFactor(double timeMillis) {
        if (timeMillis < warmupMillis) {
            // Quadratic, so that the nodes compile their hot paths while the rate is still low.
            double progress = timeMillis / (RAMP_SHARE_OF_WARMUP * warmupMillis);
            return Math.min(1, INITIAL_LOAD + progress * progress);
        }
        if (burstMillis == 0) {
            return 1;
        }
        return timeMillis < warmupMillis + burstMillis ? burstFactor : LOAD_AFTER_BURST;
    }
}
