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
    final StorageContext context;
    final Executor loopExecutor;
    final KeyValueEngine engine;
    final KeyFilter filter;
    final FilteredCache cache;
    final LookupKey lookupKey;
    final TaskBarrier barrier = new TaskBarrier();
    final CachePreloader preloader = new CachePreloader(this);
    private final PagePool pool;
    private WriteBuffer activeBuffer;

    /** Other threads read these counters without synchronization, for statistics only. */
    long memoryReadCount;

    long diskReadCount;

    LoopRows(StorageContext context, LoopContext loop, KeyValueEngine engine, KeyFilter filter, PagePool pool) {
        this.context = context;
        this.loopExecutor = loop.executor();
        this.engine = engine;
        long cacheBytes = context.settings().getRowCacheBytes() / loop.loopCount();
        this.cache = new FilteredCache(new RowCache(context.environment().allocator(), cacheBytes), filter);
        this.lookupKey = new LookupKey(filter);
        this.filter = filter;
        this.pool = pool;
        this.activeBuffer = new WriteBuffer(pool);
    }

    WriteBuffer getActiveBuffer() {
        return activeBuffer;
    }

    /** Replaces the active buffer and returns the old one. */
    WriteBuffer freezeBuffer() {
        cache.applyWrites();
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
