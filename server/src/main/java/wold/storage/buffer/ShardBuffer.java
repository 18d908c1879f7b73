package wold.storage.buffer;

import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.runtime.ShardStore;

/** One shard's rows in a {@link WriteBuffer}, in the order of their writes. Only the loop calls it until it is frozen. */
public final class ShardBuffer {
    private static final int INITIAL_CAPACITY = 8;

    /** The headers and references of a copied row's three objects. */
    private static final int COPY_OVERHEAD_BYTES = 56;

    /** Few reads get past the cache and the key filter, so rows are indexed on demand; this bounds the work that one read can inherit. */
    private static final int MAX_UNINDEXED_ROW_COUNT = 1 << 14;

    private final WriteBuffer writeBuffer;
    private final byte[] prefix;
    private final boolean hasSeriesRows;
    private long[] references = new long[INITIAL_CAPACITY];
    /** Spares a sort the cache miss on each row. */
    private long[] firstWords = new long[INITIAL_CAPACITY];

    private int rowCount;

    /** Rows lie in extents of this shard alone, so that a checkpoint reads memory in runs instead of row by row. */
    private long extentAddress;

    private int extentBytesLeft;
    private long allocatedBytes;

    /** Hash chains from the newest row to the oldest. Both arrays hold a row's index plus one, or 0 at the end. */
    private int[] chainHeads = new int[0];

    private int[] chainLinks = new int[0];
    private int indexedRowCount;

    /** The result of the latest sort, which the next one extends. */
    private volatile SortedRun sortedRun = SortedRun.EMPTY;

    ShardBuffer(WriteBuffer writeBuffer, byte[] prefix, boolean hasSeriesRows) {
        this.hasSeriesRows = hasSeriesRows;
        this.writeBuffer = writeBuffer;
        this.prefix = prefix;
    }

    public byte[] getPrefix() {
        return prefix;
    }

    /** A shard has a separate buffer for its append-only rows. */
    public boolean hasSeriesRows() {
        return hasSeriesRows;
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns an upper estimate of the heap that {@link MergingCursor#detachFromBuffer} takes for these rows. */
    public long estimateCopyBytes() {
        return allocatedBytes + (long) rowCount * COPY_OVERHEAD_BYTES;
    }

    public long appendRow(LookupKey key, byte[] valueSource, int valueOffset, int valueLength) {
        if (rowCount == references.length) {
            references = Arrays.copyOf(references, rowCount * 2);
            firstWords = Arrays.copyOf(firstWords, rowCount * 2);
        }
        int rowBytes = BufferedRows.HEADER_BYTES + key.getLength() + Math.max(valueLength, 0);
        if (rowBytes > extentBytesLeft) {
            extentBytesLeft = Math.max(rowBytes, writeBuffer.limitExtent(rowCount));
            extentAddress = writeBuffer.allocateExtent(extentBytesLeft);
            allocatedBytes += extentBytesLeft;
        }
        long reference = (long) key.getHash() << BufferedRows.HASH_SHIFT | extentAddress;
        writeBuffer.writeRow(reference, key, valueSource, valueOffset, valueLength);
        extentAddress += rowBytes;
        extentBytesLeft -= rowBytes;
        firstWords[rowCount] = key.getFirstWord();
        references[rowCount++] = reference;
        if (rowCount - indexedRowCount > MAX_UNINDEXED_ROW_COUNT) {
            updateIndex();
        }
        return reference;
    }

    /** Returns the newest value, null for a deletion, or {@link ShardStore#NOT_CACHED} if the key was not written. */
    public byte @Nullable [] findValue(LookupKey key) {
        updateIndex();
        BufferedRows rows = writeBuffer.getRows();
        long hashBits = (long) key.getHash() << BufferedRows.HASH_SHIFT;
        for (int link = chainHeads[getChain(hashBits)]; link != 0; link = chainLinks[link - 1]) {
            long reference = references[link - 1];
            if ((reference ^ hashBits) >>> BufferedRows.HASH_SHIFT == 0
                    && key.matches(
                            rows.getPage(reference),
                            BufferedRows.getKeyOffset(reference),
                            rows.getKeyLength(reference))) {
                return rows.copyValue(reference);
            }
        }
        return ShardStore.NOT_CACHED;
    }

    /** Returns a task for any thread that sorts the rows as they are now. */
    public Supplier<SortedRun> captureRows() {
        BufferedRows rows = writeBuffer.getRows();
        long[] capturedReferences = references;
        long[] capturedWords = firstWords;
        int capturedRowCount = rowCount;
        SortedRun capturedRun = sortedRun;
        return () -> {
            SortedRun run = capturedRun.addWrites(rows, capturedReferences, capturedWords, capturedRowCount);
            // A race can keep a shorter run, which is as valid.
            if (run.writeCount() > sortedRun.writeCount()) {
                sortedRun = run;
            }
            return run;
        };
    }

    private void updateIndex() {
        if (chainHeads.length != references.length) {
            chainHeads = new int[references.length];
            chainLinks = new int[references.length];
            indexedRowCount = 0;
        }
        for (; indexedRowCount < rowCount; indexedRowCount++) {
            int chain = getChain(references[indexedRowCount]);
            chainLinks[indexedRowCount] = chainHeads[chain];
            chainHeads[chain] = indexedRowCount + 1;
        }
    }

    private int getChain(long reference) {
        return (int) (reference >>> BufferedRows.HASH_SHIFT) & (chainHeads.length - 1);
    }
}
