package wold.ledger;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import java.util.function.IntFunction;
import java.util.Arrays;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.collections.LongArrayList;

/** Off-heap pages for the ledgers of one loop, which are reused. An address is a slab's index above an offset in it. */
public final class LedgerPagePool {
    static final int PAGE_BYTES = 8192;
    private static final int MAX_SLAB_PAGES = 1024;

    /** The number of ledgers that hold a second index while they fill it. */
    int rebuildCount;

    private final IntFunction<MemorySegment> allocator;
    private MemorySegment[] slabs = {};
    private final LongArrayList freeAddresses = new LongArrayList();
    private long pageCount;
    private long spilledBytes;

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
            int slabIndex = slabs.length;
slabs = Arrays.copyOf(slabs, slabIndex + 1);
slabs[slabIndex] = allocator.apply(slabPages * PAGE_BYTES);
pageCount += slabPages;
            for (int page = slabPages - 1; page >= 0; page--) {
                freeAddresses.addLong(((long) slabIndex << Integer.SIZE) + (long) page * PAGE_BYTES);
            }
        }
        return freeAddresses.popLong();
    }

    void freePage(long address) {
        freeAddresses.addLong(address);
    }

long getLong(long address) { return getSlab(address).get(JAVA_LONG_UNALIGNED, (int) address); }

void putLong(long address, long value) { getSlab(address).set(JAVA_LONG_UNALIGNED, (int) address, value); }

int getInt(long address) { return getSlab(address).get(JAVA_INT_UNALIGNED, (int) address); }

void putInt(long address, int value) { getSlab(address).set(JAVA_INT_UNALIGNED, (int) address, value); }

void clearPage(long address) { getSlab(address).asSlice((int) address, PAGE_BYTES).fill((byte) 0); }

private MemorySegment getSlab(long address) { return slabs[(int) (address >>> Integer.SIZE)]; }
}
