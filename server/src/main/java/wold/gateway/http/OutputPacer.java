package wold.gateway.http;

/**
 * Decides in which iterations a loop that is short of CPU writes to its busy HTTP/2 connections, so that more responses
 * share a system call. Unlike a longer loop period, this does not lengthen the time for which items stay marked
 * (journal/gateway.md).
 */
final class OutputPacer {
    /** With fewer open streams, a period seldom collects a second response. */
    static final int MIN_STREAM_COUNT = 16;

    private static final long MAX_PERIOD_NANOS = 4_000_000;

    /** The mean lag of a paced loop that does not wait for a core is below this. */
    private static final long NORMAL_LAG_NANOS = 500_000;

    private static final int PERIOD_PER_EXCESS_LAG = 16;

    /** A garbage collection is no shortage of CPU, so a sample is bounded. */
    private static final long MAX_LAG_SAMPLE_NANOS = 3_000_000;

    private static final int AVERAGED_TICK_COUNT = 64;

    private long meanLagNanos;
    private long periodNanos;
    private long periodStartNanos;

    void recordLoopLag(long nanos) {
        meanLagNanos += (Math.min(nanos, MAX_LAG_SAMPLE_NANOS) - meanLagNanos) / AVERAGED_TICK_COUNT;
        periodNanos = Math.clamp(PERIOD_PER_EXCESS_LAG * (meanLagNanos - NORMAL_LAG_NANOS), 0, MAX_PERIOD_NANOS);
    }

    /** Returns whether the current period has ended, and if so starts the next one. */
    boolean advancePeriod(long nowNanos) {
        if (periodNanos > 0 && nowNanos - periodStartNanos < periodNanos) {
            return false;
        }
        periodStartNanos = nowNanos;
        return true;
    }
}
