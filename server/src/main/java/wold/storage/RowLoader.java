package wold.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.Clock;
import wold.runtime.ShardStore;
import wold.storage.format.EngineLayout;

/** Reads the cold rows of one loop in batches, so that one wake-up serves the loads of a whole loop iteration. */
@SuppressWarnings("ReferenceEquality") // NOT_CACHED is a sentinel.
final class RowLoader {
    /** Small enough that reads which miss the page cache spread over several threads. */
    private static final int TARGET_BATCH_KEY_COUNT = 32;

    private final LoopRows rows;
    private final Clock clock;
    private final List<Load> pendingLoads = new ArrayList<>();
    /** When each unfinished batch was submitted. Batches finish almost in order, so each removes the oldest time. */
    private final ArrayDeque<Long> batchStartNanos = new ArrayDeque<>();

    /** One call of {@link ShardStore#load}, in the generation that {@code prefix} names. */
    record Load(CachedShardStore store, byte[] prefix, List<LoadedRow> rows, Runnable onLoaded) {}

    /** A key and its value at the time when its batch was submitted. */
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
        return batchStartNanos.isEmpty() ? 0 : clock.getNanos() - batchStartNanos.getFirst();
    }

    void addLoad(Load load) {
        if (pendingLoads.isEmpty()) {
            rows.loopExecutor.execute(this::submitLoads);
        }
        pendingLoads.add(load);
    }

    private void submitLoads() {
        List<Load> batch = new ArrayList<>();
        int keyCount = 0;
        for (Load load : pendingLoads) {
            for (LoadedRow row : load.rows()) {
                // A value that is in memory now is kept too, since it may be evicted before the callback.
                row.value = load.store().findInMemory(row.key);
                if (row.value == ShardStore.NOT_CACHED) {
                    keyCount++;
                    rows.diskReadCount++;
                }
            }
            batch.add(load);
            if (keyCount >= TARGET_BATCH_KEY_COUNT) {
                submitBatch(batch);
                batch = new ArrayList<>();
                keyCount = 0;
            }
        }
        pendingLoads.clear();
        if (!batch.isEmpty()) {
            submitBatch(batch);
        }
    }

    private void submitBatch(List<Load> batch) {
        batchStartNanos.addLast(clock.getNanos());
        rows.submitTask(rows.context.environment().readExecutor(), () -> readBatch(batch), loads -> {
            batchStartNanos.removeFirst();
            for (Load load : loads) {
                load.store().completeLoad(load);
            }
        });
    }

    private List<Load> readBatch(List<Load> batch) {
        for (Load load : batch) {
            for (LoadedRow row : load.rows()) {
                if (row.value == ShardStore.NOT_CACHED) {
                    row.value = rows.engine.get(EngineLayout.prependPrefix(load.prefix(), row.key));
                }
            }
        }
        return batch;
    }
}
