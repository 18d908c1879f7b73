package wold.storage;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import wold.runtime.LoopContext;
import wold.storage.buffer.LookupKey;
import wold.storage.buffer.PagePool;
import wold.storage.buffer.WriteBuffer;
import wold.storage.cache.FilteredCache;
import wold.storage.cache.KeyFilter;
import wold.storage.cache.RowCache;
import wold.storage.engine.Engine;
import wold.storage.environment.StorageContext;
import wold.storage.environment.TaskBarrier;

/**
 * What the stores of one loop share. A row's current value is in the cache, else in the active write buffer, else in the
 * frozen one, else in the engine.
 *
 * <p>Two barriers keep background reads consistent without engine snapshots. A frozen buffer enters the engine only
 * after the tasks that started before the freeze, so none of them sees a later write. Its pages are reused only after
 * the tasks that started before it entered the engine.
 */
public final class LoopRows {
    public final StorageContext context;
    public final Executor loopExecutor;
    public final Engine engine;
    public final KeyFilter filter;
    public final FilteredCache cache;
    public final LookupKey lookupKey;
    public final TaskBarrier barrier = new TaskBarrier();
    final CachePreloader preloader;
    final SnapshotBudget snapshotBudget;
    final MemoryBudget memoryBudget;
    private final PagePool pool;
    private WriteBuffer activeBuffer;

    /** Other threads read these counters without synchronization, for statistics only. */
    long memoryReadCount;

    long diskReadCount;

    LoopRows(
            StorageContext context,
            LoopContext loop,
            Engine engine,
            KeyFilter filter,
            PagePool pool,
            MemoryBudget memoryBudget,
            SnapshotBudget snapshotBudget) {
        this.snapshotBudget = snapshotBudget;
        this.context = context;
        this.loopExecutor = loop.executor();
        this.engine = engine;
        this.memoryBudget = memoryBudget;
        RowCache rowCache = memoryBudget.createCache();
        this.cache = new FilteredCache(rowCache, filter);
        this.preloader = new CachePreloader(this, rowCache.getRingBytes());
        this.lookupKey = new LookupKey(filter.getHasher());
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
    public <T> void submitTask(Executor executor, Supplier<T> task, Consumer<T> onResult) {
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
