package wold.raft.leadership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The load that recent transfers have moved, as far as the measurements do not show it yet. */
final class UnmeasuredLoad {
    /** The duration of a transfer, plus the time constant of the measurements. */
    private static final long DECAY_NANOS = MILLISECONDS.toNanos(600);

    private double value;
    private long updateNanos;

    double getValue(long nowNanos) {
        return value * StrictMath.exp((double) (updateNanos - nowNanos) / DECAY_NANOS);
    }

    void addValue(long nowNanos, double addend) {
        value = getValue(nowNanos) + addend;
        updateNanos = nowNanos;
    }
}
