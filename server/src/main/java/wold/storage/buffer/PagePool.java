package wold.storage.buffer;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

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
    private final ArrayDeque<MemorySegment> freePages = new ArrayDeque<>();
    private final AtomicLong usedBytes = new AtomicLong();
    private long allocatedBytes;
    private long minAllocatedBytes;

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

    /** Returns a page of at least {@code minBytes}. An oversized one is left to the garbage collector. */
    synchronized MemorySegment acquirePage(int minBytes) {
        if (minBytes > pageBytes) {
            return MemorySegment.ofArray(new byte[minBytes]);
        }
        return freePages.isEmpty() ? allocatePage() : freePages.pop();
    }

    public synchronized boolean lacksReserve() {
        return allocatedBytes + pageBytes <= budgetBytes
                && (allocatedBytes < minAllocatedBytes
                        || (long) freePages.size() * pageBytes
                                < Math.min(budgetBytes / RESERVE_DIVISOR, allocatedBytes));
    }

    /** Extends the reserve until {@code share} of the budget is allocated. */
    public synchronized void setMinAllocatedShare(double share) {
        minAllocatedBytes = (long) (budgetBytes * share);
    }

    /** Adds resident pages. The first touch of a page can take milliseconds, which a loop must not spend. Blocks. */
    public void fillReserve() {
        while (lacksReserve()) {
            releasePage(allocatePage().fill((byte) 0));
        }
    }

    private synchronized MemorySegment allocatePage() {
        allocatedBytes += pageBytes;
        return allocator.apply(pageBytes);
    }

    synchronized void releasePage(MemorySegment page) {
        if (page.byteSize() == pageBytes) {
            freePages.push(page);
        }
    }
}
