package wold.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import wold.storage.buffer.PagePool;
import wold.storage.cache.RowCache;
import wold.storage.environment.StorageEnvironment;
import wold.storage.environment.StorageSettings;

/**
 * Gives the row caches the memory that the ledger and the write buffers have not needed so far, and takes it back as those
 * grow. A background thread makes each cache resident ahead of its entries, since the first touch of a page can take
 * milliseconds.
 */
final class MemoryBudget {
    /**
     * The caches' guaranteed share becomes resident in this many polls with writes, however full it is. Growth over hours
     * would hide both a leak and a {@code memory_mib} that the machine cannot provide.
     */
    private static final int PREFAULT_STEP_COUNT = 1500;

    /** This fraction of a cache is resident beyond its entries, and its resident size changes by at least an eighth of that. */
    private static final int RESERVE_DIVISOR = 64;

    /** One loop's cache, and its ring's resident size once the running task has ended. */
    private static final class Region {
        final RowCache cache;
        long residentBytes;
        volatile boolean isChanging;

        Region(RowCache cache) {
            this.cache = cache;
        }
    }

    private final StorageEnvironment environment;
    private final StorageSettings settings;
    private final PagePool pool;
    private final int loopCount;
    private final List<Region> regions = new ArrayList<>();
    private final AtomicLong ledgerBytes = new AtomicLong();
    private final AtomicLong prefaultStepCount = new AtomicLong();
    private long lastBufferedBytes;

    MemoryBudget(StorageEnvironment environment, StorageSettings settings, PagePool pool, int loopCount) {
        this.environment = environment;
        this.settings = settings;
        this.pool = pool;
        this.loopCount = loopCount;
    }

    /** Called for each loop in order, before any runs. */
    RowCache createCache() {
        var cache = new RowCache(environment.allocator(), settings.getRowCacheBytes(0) / loopCount);
        regions.add(new Region(cache));
        return cache;
    }

    /** Any thread may call it. */
    void addLedgerBytes(long byteCount) {
        ledgerBytes.addAndGet(byteCount);
    }

    /** One loop calls it periodically. A step needs a write since the last call, so an idle node stays small. */
    void pollWrites() {
        long previousBytes = lastBufferedBytes;
        lastBufferedBytes = pool.getUsedBytes();
        if (lastBufferedBytes > previousBytes && prefaultStepCount.get() < PREFAULT_STEP_COUNT) {
            prefaultStepCount.incrementAndGet();
        }
    }

    /** The cache's loop calls it every few milliseconds. */
    void resizeCache(int loopIndex) {
        Region region = regions.get(loopIndex);
        RowCache cache = region.cache;
        cache.shrinkTo(settings.getRowCacheBytes(pool.getAllocatedBytes() + ledgerBytes.get()) / loopCount);

        long reserveBytes = cache.getRing().byteSize() / RESERVE_DIVISOR;
        long guaranteedBytes = settings.getRowCacheBytes(Long.MAX_VALUE) / loopCount;
        long neededBytes = Math.max(
                cache.getFilledBytes() + Math.min(reserveBytes, cache.getFilledBytes()),
                guaranteedBytes * prefaultStepCount.get() / PREFAULT_STEP_COUNT);
        long oldBytes = region.residentBytes;
        long newBytes = Math.min(Math.max(neededBytes, oldBytes), cache.getRingBytes());
        if (!region.isChanging && Math.abs(newBytes - oldBytes) > reserveBytes / 8) {
            region.isChanging = true;
            region.residentBytes = newBytes;
            environment.readExecutor().execute(() -> {
                if (newBytes > oldBytes) {
                    environment.prefaulter().accept(cache.getRing().asSlice(oldBytes, newBytes - oldBytes));
                } else {
                    environment.releaser().accept(cache.getRing().asSlice(newBytes));
                }
                region.isChanging = false;
            });
        }
    }
}
