package wold.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Suspends the warm-up while a node that must serve without it lags, as after a restart of all nodes. The cores and the
 * compiler's queue then go to the code that clients need (journal/restart.md).
 */
public final class WarmUpPause {
    static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(5);
    /** The warm-up resumes after this long without lag. */
    static final long RESUME_DELAY_NANOS = SECONDS.toNanos(1);
    /** Lag that lasts longer is not due to uncompiled code. */
    static final long MAX_TOTAL_PAUSE_NANOS = SECONDS.toNanos(20);

    /** A step takes about 1 ms. Steps discard compiled code that clients need, so they are spread out under load. */
    static final long STEP_PAUSE_NANOS = MILLISECONDS.toNanos(4);

    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private final LongSupplier lagNanos;
    private final BooleanSupplier hasWriteLoad;
    private final BooleanSupplier hasLeaders;
    private final LongConsumer sleepNanos;
    private long totalPauseNanos;
    private long leadingNanos;

    /** Unless the node serves ahead of its warm-up, {@code lagNanos} is 0 and {@code hasWriteLoad} is false. */
    public WarmUpPause(
            LongSupplier lagNanos, BooleanSupplier hasWriteLoad, BooleanSupplier hasLeaders, LongConsumer sleepNanos) {
        this.hasLeaders = hasLeaders;
        this.hasWriteLoad = hasWriteLoad;
        this.lagNanos = lagNanos;
        this.sleepNanos = sleepNanos;
    }

    /** Throws {@link CancellationException} once the node has led under load for so long that its clients have warmed it up. */
    public void yieldToWrites() {
        while (hasWriteLoad.getAsBoolean() && hasLeaders.getAsBoolean()) {
            if (leadingNanos >= MAX_TOTAL_PAUSE_NANOS) {
                throw new CancellationException();
            }
            sleepNanos.accept(POLL_INTERVAL_NANOS);
            leadingNanos += POLL_INTERVAL_NANOS;
        }
        if (hasWriteLoad.getAsBoolean()) {
            sleepNanos.accept(STEP_PAUSE_NANOS);
        }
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
