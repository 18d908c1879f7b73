package wold.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import wold.runtime.ShardStore;
import wold.storage.format.EngineLayout;
import wold.time.Clock;

/** Reads the cold rows of one loop in batches, so that one wake-up serves the loads of a whole loop iteration. */
@SuppressWarnings("ReferenceEquality") // NOT_CACHED is a sentinel.
final class RowLoader {
    /** Small enough that reads which miss the page cache spread over several threads. */
    private static final int TARGET_BATCH_KEY_COUNT = 32;
    /** Further loads wait while this many copied bytes, or this many read bytes, await their callbacks. */
    private static final int MAX_HELD_BYTES = 2 << 20;

    private final LoopRows rows;
    private final Clock clock;
    private final ArrayDeque<QueuedLoad> pendingLoads = new ArrayDeque<>();
    /** The values that read threads have read and the loop has not consumed. */
    private final AtomicLong readBytes = new AtomicLong();
    /** The start of the first load of each unfinished batch. Batches finish almost in order, so each removes the oldest time. */
    private final ArrayDeque<Long> batchStartNanos = new ArrayDeque<>();
    /** The values that were copied from memory for the unfinished batches. */
    private long copiedBytes;

    private boolean isSubmitScheduled;

    private static final class QueuedLoad {
        final Load load;
        /** The first time at which it was due for submission. */
        long startNanos = Long.MAX_VALUE;

        int copiedBytes;
        int readBytes;
        boolean isRead;

        QueuedLoad(Load load) {
            this.load = load;
        }
    }

    /** One call of {@link ShardStore#load}, in the store version that {@code prefix} names. */
    record Load(CachedShardStore store, byte[] prefix, List<LoadedRow> rows, Runnable onLoaded) {}

    /** A key and its value at the time when its batch was submitted; {@code NOT_CACHED} after the load's limit. */
    static final class LoadedRow {
        final byte[] key;
        byte @Nullable [] value;

        LoadedRow(byte[] key) {
            this.key = key;
        }
    }

    RowLoader(LoopRows rows, Clock clock) {
        this.rows = rows;
        this.clock = clock;
    }

    long getDelayNanos() {
        long startNanos = Math.min(
                batchStartNanos.isEmpty() ? Long.MAX_VALUE : batchStartNanos.getFirst(),
                pendingLoads.isEmpty() ? Long.MAX_VALUE : pendingLoads.getFirst().startNanos);
        return startNanos == Long.MAX_VALUE ? 0 : clock.getNanos() - startNanos;
    }

    void addLoad(Load load) {
        if (!isSubmitScheduled) {
            isSubmitScheduled = true;
            rows.loopExecutor.execute(this::submitNewLoads);
        }
        pendingLoads.add(new QueuedLoad(load));
    }

    private void submitNewLoads() {
        isSubmitScheduled = false;
        long nowNanos = clock.getNanos();
        for (QueuedLoad queued : pendingLoads.reversed()) {
            if (queued.startNanos != Long.MAX_VALUE) {
                break;
            }
            queued.startNanos = nowNanos;
        }
        submitLoads();
    }

    private void submitLoads() {
        List<QueuedLoad> batch = new ArrayList<>();
        int keyCount = 0;
        while (!pendingLoads.isEmpty() && copiedBytes < MAX_HELD_BYTES && readBytes.get() < MAX_HELD_BYTES) {
            QueuedLoad queued = pendingLoads.removeFirst();
            keyCount += copyCachedRows(queued);
            batch.add(queued);
            if (keyCount >= TARGET_BATCH_KEY_COUNT) {
                submitBatch(batch);
                batch = new ArrayList<>();
                keyCount = 0;
            }
        }
        if (!batch.isEmpty()) {
            submitBatch(batch);
        }
    }

    /** Keeps the values that are in memory, which may be evicted before the callback. Returns the count of the others. */
    private int copyCachedRows(QueuedLoad queued) {
        int missingCount = 0;
        queued.copiedBytes = 0;
        for (LoadedRow row : queued.load.rows()) {
            row.value = queued.copiedBytes > ShardStore.MAX_LOAD_BYTES
                    ? ShardStore.NOT_CACHED
                    : queued.load.store().findInMemory(row.key);
            queued.copiedBytes += getValueBytes(row);
            missingCount += row.value == ShardStore.NOT_CACHED ? 1 : 0;
        }
        copiedBytes += queued.copiedBytes;
        rows.diskReadCount += missingCount;
        return missingCount;
    }

    private void submitBatch(List<QueuedLoad> batch) {
        batchStartNanos.addLast(batch.getFirst().startNanos);
        rows.submitTask(rows.context.environment().readExecutor(), () -> readBatch(batch), this::completeBatch);
    }

    /** Runs on a read thread, and skips the loads for which {@link #readBytes} has no room. */
    private List<QueuedLoad> readBatch(List<QueuedLoad> batch) {
        prefetchBatch(batch);
        for (int index = 0; index < batch.size() && readBytes.get() < MAX_HELD_BYTES; index++) {
            QueuedLoad queued = batch.get(index);
            int loadBytes = 0;
            for (LoadedRow row : queued.load.rows()) {
                if (row.value == ShardStore.NOT_CACHED && loadBytes <= ShardStore.MAX_LOAD_BYTES) {
                    row.value = rows.engine.readValue(EngineLayout.prependPrefix(queued.load.prefix(), row.key));
                    queued.readBytes += getValueBytes(row);
                }
                loadBytes += getValueBytes(row);
            }
            queued.isRead = true;
            readBytes.addAndGet(queued.readBytes);
        }
        return batch;
    }

    /** Overlapping disk reads share interrupts and wake-ups, so each takes a third of the CPU (journal/cache-misses.md). */
    private void prefetchBatch(List<QueuedLoad> batch) {
        List<byte[]> keys = new ArrayList<>();
        for (QueuedLoad queued : batch) {
            for (LoadedRow row : queued.load.rows()) {
                if (row.value == ShardStore.NOT_CACHED) {
                    keys.add(EngineLayout.prependPrefix(queued.load.prefix(), row.key));
                }
            }
        }
        if (keys.size() > 1) {
            keys.forEach(rows.engine::prefetchValue);
        }
    }

    private void completeBatch(List<QueuedLoad> batch) {
        batchStartNanos.removeFirst();
        for (QueuedLoad queued : batch.reversed()) {
            copiedBytes -= queued.copiedBytes;
            readBytes.addAndGet(-queued.readBytes);
            if (!queued.isRead) {
                // A checkpoint may pass before the next submission, so that one copies the values again.
                queued.load.rows().forEach(row -> row.value = null);
                pendingLoads.addFirst(queued);
            } else {
                queued.load.rows().forEach(row -> queued.load.store().queuePrefetch(row.key));
            }
        }
        for (QueuedLoad queued : batch) {
            if (queued.isRead) {
                queued.load.store().completeLoad(queued.load);
            }
        }
        if (!isSubmitScheduled) {
            submitLoads();
        }
    }

    private static int getValueBytes(LoadedRow row) {
        return row.value == null ? 0 : row.value.length;
    }
}
