package wold.ledger;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.LongArrayList;

/** Off-heap pages for the ledgers of one loop, which are reused. */
public final class LedgerPagePool {
    static final int PAGE_BYTES = 8192;
    private static final int MAX_SLAB_PAGES = 1024;

    /** The number of ledgers that hold a second index while they fill it. */
    int rebuildCount;

    private final IntFunction<MemorySegment> allocator;
    /** Keeps the memory from being collected. */
    private final List<MemorySegment> slabs = new ArrayList<>();

    private final LongArrayList freeAddresses = new LongArrayList();
    private long pageCount;
    private long spilledBytes;

    /** {@code allocator} must return native memory. */
    public LedgerPagePool(IntFunction<MemorySegment> allocator) {
        this.allocator = allocator;
    }

    /** Returns the size of the outcomes that the loop's ledgers keep on disk instead of in pages. */
    public long getSpilledBytes() {
        return spilledBytes;
    }

    void addSpilledBytes(long byteCount) {
        spilledBytes += byteCount;
    }

    public long getUsedBytes() {
        return (pageCount - freeAddresses.size()) * PAGE_BYTES;
    }

    /** Returns the address of a page with arbitrary content. */
    long allocatePage() {
        if (freeAddresses.isEmpty()) {
            int slabPages = Math.clamp(pageCount, 2, MAX_SLAB_PAGES);
            slabs.add(allocator.apply(slabPages * PAGE_BYTES));
            pageCount += slabPages;
            for (int page = slabPages - 1; page >= 0; page--) {
                freeAddresses.addLong(slabs.getLast().address() + (long) page * PAGE_BYTES);
            }
        }
        return freeAddresses.popLong();
    }

    void freePage(long address) {
        freeAddresses.addLong(address);
    }
}
