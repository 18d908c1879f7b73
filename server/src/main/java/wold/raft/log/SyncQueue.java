package wold.raft.log;

import java.util.ArrayDeque;
import wold.runtime.Invariants;

/** Tracks which WAL batches of one loop are durable, and runs the tasks that wait for them. */
public final class SyncQueue {
    private record Task(long batch, Runnable action) {}

    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private long writtenBatch;
    private long syncedBatch;
    private long stallNanos;

    public void recordWrite(long batch) {
        writtenBatch = batch;
    }

    public long getWrittenBatch() {
        return writtenBatch;
    }

    public boolean isSynced(long batch) {
        return batch <= syncedBatch;
    }

    /** Adds {@code elapsedNanos}, and returns for how long a written record has waited without any sync completing. */
    public long measureStallNanos(long elapsedNanos) {
        stallNanos = isSynced(writtenBatch) ? 0 : stallNanos + elapsedNanos;
        return stallNanos;
    }

    public void runAfterSync(Runnable action) {
        if (isSynced(writtenBatch)) {
            action.run();
        } else {
            tasks.add(new Task(writtenBatch, action));
        }
    }

    public void recordSync(long batch) {
        if (batch < syncedBatch) {
            throw Invariants.createViolation("synced batch=%d precedes syncedBatch=%d", batch, syncedBatch);
        }
        syncedBatch = batch;
        stallNanos = 0;
    }

    public void runSyncedTasks() {
        while (!tasks.isEmpty() && isSynced(tasks.element().batch())) {
            tasks.remove().action().run();
        }
    }
}
