package wold.storage;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/** The memory of all loops' write buffers. Any thread may call it. */
final class PagePool {
    static final int MAX_PAGE_BYTES = 2 << 20;
    private static final int MIN_PAGE_BYTES = 64;
    private static final int MIN_PAGE_COUNT = 128;

    private final LongFunction<MemorySegment> allocator;
    private final int pageBytes;
    private final ArrayDeque<MemorySegment> freePages = new ArrayDeque<>();
    private final AtomicLong usedBytes = new AtomicLong();

    PagePool(LongFunction<MemorySegment> allocator, long budgetBytes) {
        this.allocator = allocator;
        this.pageBytes = Math.clamp(Long.highestOneBit(budgetBytes / MIN_PAGE_COUNT), MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }

    /** Returns the size of the pages in use and of their indexes. */
    long getUsedBytes() {
        return usedBytes.get();
    }

    void addUsedBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    /** Returns a page of at least {@code minBytes}. An oversized one is left to the garbage collector. */
    synchronized MemorySegment acquirePage(int minBytes) {
        if (minBytes > pageBytes) {
            return MemorySegment.ofArray(new byte[minBytes]);
        }
        return freePages.isEmpty() ? allocator.apply(pageBytes) : freePages.pop();
    }

    synchronized void releasePage(MemorySegment page) {
        if (page.byteSize() == pageBytes) {
            freePages.push(page);
        }
    }
}
