package wold.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import wold.runtime.Invariants;
import wold.runtime.KeyValueEngine;

/** What one loop wrote between two checkpoints. The loop appends to it until it hands it to the checkpoint. */
final class WriteBuffer {
    /** The heap that a row takes in its {@link ShardBuffer}, with room for growth. */
    private static final int INDEX_BYTES_PER_ROW = 24;

    private final PagePool pool;
    private final List<ShardBuffer> shardBuffers = new ArrayList<>();
    private final List<Consumer<KeyValueEngine>> deletions = new ArrayList<>();
    private BufferedRows rows = new BufferedRows(new MemorySegment[8]);
    private MemorySegment page = MemorySegment.NULL;
    private int pageCount;
    private int offset;
    private int unchargedRowCount;
    private long chargedBytes;

    WriteBuffer(PagePool pool) {
        this.pool = pool;
    }

    BufferedRows getRows() {
        return rows;
    }

    List<ShardBuffer> getShardBuffers() {
        return shardBuffers;
    }

    /** Returns the range deletions to run once this buffer is in the engine, when no earlier row can follow them. */
    List<Consumer<KeyValueEngine>> getDeletions() {
        return deletions;
    }

    boolean isEmpty() {
        return pageCount == 0 && deletions.isEmpty();
    }

    ShardBuffer addShardBuffer(byte[] prefix) {
        ShardBuffer shardBuffer = new ShardBuffer(this, prefix);
        shardBuffers.add(shardBuffer);
        return shardBuffer;
    }

    /** Copies a row in and returns its reference. */
    long appendRow(LookupKey key, byte[] valueSource, int valueOffset, int valueLength) {
        int keyLength = key.getLength();
        int rowBytes = BufferedRows.HEADER_BYTES + keyLength + Math.max(valueLength, 0);
        if (rowBytes > page.byteSize() - offset) {
            addPage(rowBytes);
        }
        long rowOffset = offset;
        long keyOffset = rowOffset + BufferedRows.HEADER_BYTES;
        page.set(JAVA_INT_UNALIGNED, rowOffset, keyLength);
        page.set(JAVA_INT_UNALIGNED, rowOffset + Integer.BYTES, valueLength);
        MemorySegment.copy(key.getArray(), 0, page, JAVA_BYTE, keyOffset, keyLength);
        if (valueLength > 0) {
            MemorySegment.copy(valueSource, valueOffset, page, JAVA_BYTE, keyOffset + keyLength, valueLength);
        }
        offset += rowBytes;
        unchargedRowCount++;
        return BufferedRows.createReference(key.getHash(), pageCount - 1, (int) rowOffset);
    }

    /** Returns the pages to the pool. No thread reads them any more. */
    void releasePages() {
        for (int i = 0; i < pageCount; i++) {
            pool.releasePage(rows.pages()[i]);
        }
        pool.addUsedBytes(-chargedBytes);
    }

    private void addPage(int minBytes) {
        if (pageCount == BufferedRows.MAX_PAGE_COUNT) {
            throw Invariants.createViolation("a write buffer exceeds pageCount=%d", pageCount);
        }
        if (pageCount == rows.pages().length) {
            rows = new BufferedRows(Arrays.copyOf(rows.pages(), pageCount * 2));
        }
        page = pool.acquirePage(minBytes);
        rows.pages()[pageCount++] = page;
        offset = 0;
        long byteCount = page.byteSize() + (long) unchargedRowCount * INDEX_BYTES_PER_ROW;
        unchargedRowCount = 0;
        chargedBytes += byteCount;
        pool.addUsedBytes(byteCount);
    }
}
