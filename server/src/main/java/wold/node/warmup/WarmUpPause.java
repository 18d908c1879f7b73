package wold.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Suspends the warm-up while a node that must serve without it lags, as after a restart of all nodes. The cores and the
 * compiler's queue then go to the code that clients need (journal/restart.md).
 */
final class WarmUpPause {
    static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(5);
    /** The warm-up resumes after this long without lag. */
    static final long RESUME_DELAY_NANOS = SECONDS.toNanos(1);
    /** Lag that lasts longer is not due to uncompiled code. */
    static final long MAX_TOTAL_PAUSE_NANOS = SECONDS.toNanos(20);

    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private final LongSupplier lagNanos;
    private final LongConsumer sleepNanos;
    private long totalPauseNanos;

    WarmUpPause(LongSupplier lagNanos, LongConsumer sleepNanos) {
        this.lagNanos = lagNanos;
        this.sleepNanos = sleepNanos;
    }

    void waitWhileLagging() {
        long resumeNanos = 0;
        while (totalPauseNanos < MAX_TOTAL_PAUSE_NANOS) {
            if (lagNanos.getAsLong() > MAX_LAG_NANOS) {
                resumeNanos = totalPauseNanos + RESUME_DELAY_NANOS;
            }
            if (totalPauseNanos >= resumeNanos) {
                return;
            }
            sleepNanos.accept(POLL_INTERVAL_NANOS);
            totalPauseNanos += POLL_INTERVAL_NANOS;
        }
    }
}
