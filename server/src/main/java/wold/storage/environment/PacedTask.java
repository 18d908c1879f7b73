package wold.storage.environment;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Runs background work in short steps with pauses between them, so that it never takes a core or the disk from the event
 * loops for long, and several tasks can share one executor.
 */
public final class PacedTask {
    /** The result of a step after which no work is left. */
    public static final long FINISHED = -1;

    /** Pauses end at a tick, so steps that are this late may run back to back. */
    private static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final StorageContext context;
    private final Executor executor;
    private final LongSupplier step;
    private final AtomicBoolean isSubmitted = new AtomicBoolean();
    private volatile boolean hasWork;
    private volatile long resumeNanos;

    /**
     * {@code step} returns the nanoseconds from its start to the start of the next step, or {@link #FINISHED}. It is
     * repeated if it finds the disk full.
     */
    public PacedTask(StorageContext context, Executor executor, LongSupplier step) {
        this.context = context;
        this.executor = executor;
        this.step = step;
        this.resumeNanos = context.clock().getNanos();
    }

    /** Makes a later {@link #tick} start at least one more step. Any thread may call it. */
    public void requestRun() {
        hasWork = true;
    }

    /** Any thread may call it. */
    public void tick(long nowNanos) {
        if (hasWork && nowNanos >= resumeNanos && isSubmitted.compareAndSet(false, true)) {
            context.monitor().submitTask(executor, this::runStep);
        }
    }

    private void runStep() {
        hasWork = false;
        long startNanos = context.clock().getNanos();
        long periodNanos = step.getAsLong();
        if (periodNanos != FINISHED) {
            resumeNanos = Math.max(resumeNanos, startNanos - MAX_LATENESS_NANOS) + periodNanos;
            hasWork = true;
        }
        isSubmitted.set(false);
        tick(context.clock().getNanos());
    }
}
