package wold.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.collections.LongArrayList;

/** Off-heap pages for the ledgers of one loop. The memory is reused, and is released when the pool is collected. */
public final class LedgerPagePool {
    static final int PAGE_BYTES = 8192;
    private static final int MAX_SLAB_PAGES = 512;

    private final List<ByteBuffer> slabs = new ArrayList<>();
    private final LongArrayList freeAddresses = new LongArrayList();
    private long pageCount;
    private long spilledBytes;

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
            ByteBuffer slab = ByteBuffer.allocateDirect(slabPages * PAGE_BYTES);
            slabs.add(slab);
            pageCount += slabPages;
            for (int page = slabPages - 1; page >= 0; page--) {
                freeAddresses.addLong(BufferUtil.address(slab) + (long) page * PAGE_BYTES);
            }
        }
        return freeAddresses.popLong();
    }

    void freePage(long address) {
        freeAddresses.addLong(address);
    }
}
