package wold.ledger;

import java.lang.foreign.MemorySegment;
import java.util.function.IntFunction;

/** Off-heap pages for the ledgers of one loop, which are taken from and returned to the node's {@link LedgerMemory}. */
public final class LedgerPagePool {
    static final int PAGE_BYTES = 8192;

    /** The number of ledgers that hold a second index while they fill it. */
    int resizeCount;

    final LoadedEntries loadedEntries = new LoadedEntries();

    private final LedgerMemory nodeMemory;
    private final IntFunction<MemorySegment> allocator;
    private long usedBytes;

    /** {@code allocator} must return native memory that is valid until every loop has stopped. */
    public LedgerPagePool(LedgerMemory nodeMemory, IntFunction<MemorySegment> allocator) {
        this.nodeMemory = nodeMemory;
        this.allocator = allocator;
    }

    /** Returns the size of the outcomes that the node's ledgers keep on disk instead of in pages. */
    public long getSpilledBytes() {
        return nodeMemory.spilledBytes.get();
    }

    void addSpilledBytes(long byteCount) {
        if (byteCount != 0) {
            nodeMemory.spilledBytes.addAndGet(byteCount);
        }
    }

    /** Returns the size of this loop's pages. */
    public long getUsedBytes() {
        return usedBytes;
    }

    public long getNodeUsedBytes() {
        return nodeMemory.usedBytes.get();
    }

    /** Returns the address of a page with arbitrary content. */
    long allocatePage() {
        usedBytes += PAGE_BYTES;
        return nodeMemory.allocatePage(allocator);
    }

    void freePage(long address) {
        usedBytes -= PAGE_BYTES;
        nodeMemory.freePage(address);
    }
}
