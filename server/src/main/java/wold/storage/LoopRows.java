package wold.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import wold.runtime.KeyValueEngine;
import wold.runtime.LoopContext;

/**
 * What the stores of one loop share. A row's current value is in the cache, else in the active write buffer, else in the
 * frozen one, else in the engine.
 *
 * <p>Two barriers keep background reads consistent without engine snapshots. A frozen buffer enters the engine only
 * after the tasks that started before the freeze, so none of them sees a later write. Its pages are reused only after
 * the tasks that started before it entered the engine.
 */
final class LoopRows {
    private static final int MAX_DEFERRED_WRITE_COUNT = 32;

    final StorageContext context;
    final Executor loopExecutor;
    final KeyValueEngine engine;
    final KeyFilter filter;
    final RowCache cache;
    final LookupKey lookupKey;
    final TaskBarrier barrier = new TaskBarrier();
    final CachePreloader preloader = new CachePreloader(this);
    private final PagePool pool;
    private WriteBuffer activeBuffer;

    private final LookupKey deferredKey;
    private final long[] deferredReferences = new long[MAX_DEFERRED_WRITE_COUNT];
    private final long[] deferredHashes = new long[MAX_DEFERRED_WRITE_COUNT];
    private final long[] announcedHashes = new long[128];
    private int announcedReadCount;
    private int deferredWriteCount;

    /** Never read; see {@link RowCache#prefetchEntries}. */
    int prefetchSum;

    /** Other threads read these counters without synchronization, for statistics only. */
    long memoryReadCount;

    long diskReadCount;

    LoopRows(StorageContext context, LoopContext loop, KeyValueEngine engine, KeyFilter filter, PagePool pool) {
        this.context = context;
        this.loopExecutor = loop.executor();
        this.engine = engine;
        this.cache = new RowCache(
                context.environment().allocator(), context.settings().getRowCacheBytes() / loop.loopCount());
        this.lookupKey = new LookupKey(filter);
        this.deferredKey = new LookupKey(filter);
        this.filter = filter;
        this.pool = pool;
        this.activeBuffer = new WriteBuffer(pool);
    }

    WriteBuffer getActiveBuffer() {
        return activeBuffer;
    }

    /** Notes a row of the active buffer for {@link #updateCache}, which overlaps the cache misses of several. */
    void deferCacheWrite(long reference, long hash) {
        deferredReferences[deferredWriteCount] = reference;
        deferredHashes[deferredWriteCount++] = hash;
        if (deferredWriteCount == MAX_DEFERRED_WRITE_COUNT) {
            updateCache();
        }
    }

    void announceRead(long hash) {
        if (announcedReadCount < announcedHashes.length) {
            announcedHashes[announcedReadCount++] = hash;
        }
    }

    void prefetchAnnouncedReads() {
        if (announcedReadCount > 0) {
            prefetchSum = filter.prefetchWords(announcedHashes, announcedReadCount)
                    + cache.prefetchEntries(announcedHashes, announcedReadCount);
            announcedReadCount = 0;
        }
    }

    /** Applies the deferred writes. Called before the cache or the key filter is read. */
    void updateCache() {
        if (deferredWriteCount == 0) {
            return;
        }
        prefetchSum = cache.prefetchEntries(deferredHashes, deferredWriteCount);
        BufferedRows rows = activeBuffer.getRows();
        int newKeyCount = 0;
        for (int i = 0; i < deferredWriteCount; i++) {
            long reference = deferredReferences[i];
            long valueOffset = (long) BufferedRows.getKeyOffset(reference)
                    + deferredKey.setKey(rows, reference, deferredHashes[i]).getLength();
            if (deferredKey.isInternal()
                    || !cache.writeValue(
                            deferredKey, rows.getPage(reference), valueOffset, rows.getValueLength(reference))) {
                deferredHashes[newKeyCount++] = deferredHashes[i];
            }
        }
        filter.addKeys(deferredHashes, newKeyCount);
        deferredWriteCount = 0;
    }

    /** Replaces the active buffer and returns the old one. */
    WriteBuffer freezeBuffer() {
        updateCache();
        WriteBuffer frozenBuffer = activeBuffer;
        activeBuffer = new WriteBuffer(pool);
        return frozenBuffer;
    }

    /** Runs {@code task} on {@code executor}, then {@code onResult} on the loop. */
    <T> void submitTask(Executor executor, Supplier<T> task, Consumer<T> onResult) {
        TaskBarrier.Epoch epoch = barrier.startTask();
        context.monitor().submitTask(executor, () -> {
            T result = task.get();
            loopExecutor.execute(() -> {
                onResult.accept(result);
                epoch.finishTask();
            });
        });
    }
}
