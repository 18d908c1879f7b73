package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The executor of the log's single thread. A task that the running task submits, which is the next sync of a busy log, waits for
 * the end of the {@link Cycle}'s sync step. One that finds the executor idle starts at once.
 */
final class SyncPacer implements Executor {
    /** A sync costs the same CPU time whatever it carries, so a shorter cycle does not sync more often. */
    private static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    private final Executor delegate;
    private final Cycle cycle;
    private volatile boolean isSyncDue;
    private volatile @Nullable Thread logThread;
    private long taskStartNanos;

    SyncPacer(Executor delegate, Cycle cycle) {
        this.delegate = delegate;
        this.cycle = cycle;
        cycle.syncStep.addListener(this::endPause);
    }

    @Override
    public void execute(Runnable task) {
        boolean pauses = Thread.currentThread() == logThread;
        delegate.execute(() -> {
            logThread = Thread.currentThread();
            long endNanos = taskStartNanos + Math.max(MIN_INTERVAL_NANOS, cycle.getSyncTimeoutNanos());
            while (pauses && !isSyncDue && endNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            isSyncDue = false;
            taskStartNanos = System.nanoTime();
            task.run();
        });
    }

    private void endPause() {
        if (cycle.getSyncTimeoutNanos() > MIN_INTERVAL_NANOS) {
            isSyncDue = true;
            LockSupport.unpark(logThread);
        }
    }
}
