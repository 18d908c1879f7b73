package wold.storage.file;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import wold.storage.environment.LowPriorityExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs one task at a time, normally on a low-priority thread, so that checkpoints and merges yield the core to an event loop.
 * Other processes starve that thread far more than the loops, which then wait for its locks and its checkpoints. A thread
 * cannot raise its priority without privileges, so a starved node uses a second one (journal/slow-leaders.md).
 */
public final class CheckpointExecutor implements LowPriorityExecutor {
    private static final long RAISED_PRIORITY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Executor lowPriorityThread;
    private final Executor normalPriorityThread;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private volatile long raisedUntilNanos = System.nanoTime();

    public CheckpointExecutor(Executor lowPriorityThread, Executor normalPriorityThread) {
        this.lowPriorityThread = lowPriorityThread;
        this.normalPriorityThread = normalPriorityThread;
    }

    /** Applies to the tasks that start within {@link #RAISED_PRIORITY_NANOS}. */
    @Override
    public void raisePriority() {
        raisedUntilNanos = System.nanoTime() + RAISED_PRIORITY_NANOS;
    }

    @Override
    public synchronized void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            startTask(task);
        }
    }

    private void startTask(Runnable task) {
        Executor thread = System.nanoTime() - raisedUntilNanos < 0 ? normalPriorityThread : lowPriorityThread;
        thread.execute(() -> {
            try {
                task.run();
            } finally {
                finishTask();
            }
        });
    }

    private synchronized void finishTask() {
        tasks.remove();
        if (!tasks.isEmpty()) {
            startTask(tasks.element());
        }
    }
}
