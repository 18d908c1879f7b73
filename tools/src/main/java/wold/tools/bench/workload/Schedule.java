package wold.tools.bench.workload;

import java.util.List;

/**
 * The offered rate over time: a warm-up that ramps up to {@code ratePerSecond}, then the measured period.
 *
 * @param ratePerSecond the transactions of all generators
 * @param steps the parts of the measured period, in order; at least one
 */
public record Schedule(int ratePerSecond, long warmupMillis, List<Step> steps) {
    private static final double RAMP_SHARE_OF_WARMUP = 0.7;
    private static final double INITIAL_LOAD = 0.02;

    /** Offers {@code factor} times the rate until {@code endMillis} after the start of the measured period. */
    public record Step(long endMillis, double factor) {}

    public static Schedule createConstant(int ratePerSecond, long warmupMillis, long measuredMillis) {
        return new Schedule(ratePerSecond, warmupMillis, List.of(new Step(measuredMillis, 1)));
    }

    public long measuredMillis() {
        return steps.getLast().endMillis;
    }

    public long getEndMillis() {
        return warmupMillis + measuredMillis();
    }

    public double getPeakRate() {
        return ratePerSecond * getPeakFactor();
    }

    public double getPeakFactor() {
        double peakFactor = 0;
        for (Step step : steps) {
            peakFactor = Math.max(peakFactor, step.factor);
        }
        return peakFactor;
    }

    public boolean startsWithBurst() {
        return steps.size() > 1 && steps.get(0).factor > steps.get(1).factor;
    }

    /** Returns the multiple of the rate at {@code timeMillis} after the start of the warm-up. */
    public double getLoadFactor(double timeMillis) {
        if (timeMillis < warmupMillis) {
            // Quadratic, so that the nodes compile their hot paths while the rate is still low.
            double progress = timeMillis / (RAMP_SHARE_OF_WARMUP * warmupMillis);
            return Math.min(1, steps.getFirst().factor) * Math.min(1, INITIAL_LOAD + progress * progress);
        }
        for (Step step : steps) {
            if (timeMillis < warmupMillis + step.endMillis) {
                return step.factor;
            }
        }
        return steps.getLast().factor;
    }
}
