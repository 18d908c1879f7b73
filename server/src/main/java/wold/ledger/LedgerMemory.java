package wold.ledger;

import static wold.ledger.LedgerPagePool.PAGE_BYTES;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.agrona.collections.LongArrayList;

/** The pages and sizes of all ledgers of a node. Its loops share them, since the entries of one item go to one loop. */
public final class LedgerMemory {
    private static final int MAX_SLAB_PAGES = 1024;

    final AtomicLong usedBytes = new AtomicLong();
    final AtomicLong spilledBytes = new AtomicLong();

    /** Keeps the memory from being collected. */
    private final List<MemorySegment> slabs = new ArrayList<>();

    private final LongArrayList freeAddresses = new LongArrayList();
    private long pageCount;

    synchronized long allocatePage(IntFunction<MemorySegment> allocator) {
        if (freeAddresses.isEmpty()) {
            int slabPages = Math.clamp(pageCount, 2, MAX_SLAB_PAGES);
            slabs.add(allocator.apply(slabPages * PAGE_BYTES));
            pageCount += slabPages;
            for (int page = slabPages - 1; page >= 0; page--) {
                freeAddresses.addLong(slabs.getLast().address() + (long) page * PAGE_BYTES);
            }
        }
        usedBytes.addAndGet(PAGE_BYTES);
        return freeAddresses.popLong();
    }

    synchronized void freePage(long address) {
        usedBytes.addAndGet(-PAGE_BYTES);
        freeAddresses.addLong(address);
    }
}
