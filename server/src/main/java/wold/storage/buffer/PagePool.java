package wold.storage.buffer;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.agrona.BitUtil;

/** The memory of all loops' write buffers. Any thread may call it. */
public final class PagePool {
    static final int MAX_PAGE_BYTES = 2 << 20;
    private static final int MIN_PAGE_BYTES = 64;
    private static final int MIN_PAGE_COUNT = 128;
    /** The part of the budget that is kept free and resident while the pool grows. */
    private static final int RESERVE_DIVISOR = 32;

    private final LongFunction<MemorySegment> allocator;
    private final int pageBytes;
    private final long budgetBytes;
    private final Map<Long, ArrayDeque<MemorySegment>> freePagesBySize = new HashMap<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private long allocatedBytes;

    public PagePool(LongFunction<MemorySegment> allocator, long budgetBytes) {
        this.allocator = allocator;
        this.budgetBytes = budgetBytes;
        this.pageBytes = Math.clamp(Long.highestOneBit(budgetBytes / MIN_PAGE_COUNT), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }

    /** Returns the size of the pages in use and of their indexes. */
    public long getUsedBytes() {
        return usedBytes.get();
    }

    void addUsedBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    /** Returns a page of at least {@code minBytes}. The size of an oversized one is the next power of two. */
    synchronized MemorySegment acquirePage(int minBytes) {
        long byteCount = Math.max(pageBytes, BitUtil.findNextPositivePowerOfTwo(minBytes));
        ArrayDeque<MemorySegment> pages = getFreePages(byteCount);
        return pages.isEmpty() ? allocatePage(byteCount) : pages.pop();
    }

    private ArrayDeque<MemorySegment> getFreePages(long byteCount) {
        return freePagesBySize.computeIfAbsent(byteCount, _ -> new ArrayDeque<>());
    }

    public synchronized boolean lacksReserve() {
        return allocatedBytes + pageBytes <= budgetBytes
                && (long) getFreePages(pageBytes).size() * pageBytes
                        < Math.min(budgetBytes / RESERVE_DIVISOR, allocatedBytes);
    }

    /** Returns the highest size that the pages have had, free ones included. */
    public synchronized long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Adds resident pages. The first touch of a page can take milliseconds, which a loop must not spend. Blocks. */
    public void fillReserve() {
        while (lacksReserve()) {
            releasePage(allocatePage(pageBytes).fill((byte) 0));
        }
    }

    private synchronized MemorySegment allocatePage(long byteCount) {
        allocatedBytes += byteCount;
        return allocator.apply(byteCount);
    }

    synchronized void releasePage(MemorySegment page) {
        getFreePages(page.byteSize()).push(page);
    }
}
