package wold.ledger;

import wold.storage.file.AnonymousMemory;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.Arena;
import org.agrona.collections.LongArrayList;

/** Off-heap pages for the ledgers of one loop. The memory is reused, and is released when the pool is collected. */
public final class PagePool {
    static final int PAGE_BYTES = 8192;
    private static final int MAX_SLAB_PAGES = 2048;

    private final Arena arena = Arena.ofAuto();
    private final LongArrayList freeAddresses = new LongArrayList();
    private long pageCount;

    public long getUsedBytes() {
        return (pageCount - freeAddresses.size()) * PAGE_BYTES;
    }

    /** Returns the address of a page with arbitrary content. */
    long allocatePage() {
        if (freeAddresses.isEmpty()) {
            int slabPages = Math.clamp(pageCount, 2, MAX_SLAB_PAGES);
            MemorySegment slab = AnonymousMemory.allocate(arena, (long) slabPages * PAGE_BYTES);
            
            pageCount += slabPages;
            for (int page = slabPages - 1; page >= 0; page--) {
                freeAddresses.addLong(slab.address() + (long) page * PAGE_BYTES);
            }
        }
        return freeAddresses.popLong();
    }

    void freePage(long address) {
        freeAddresses.addLong(address);
    }
}
