package wold.raft.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wold.codec.ByteReader;
import wold.runtime.OffHeapBlock;

/** The first bytes of a replayed {@link RaftLog}, by their offsets in it, outside the heap. */
final class EvictedEntries {
    private static final int WINDOW_BYTES = 16 << 10;
    private static final byte[] NO_BYTES = {};

    /** A block is valid up to the offset of the next one. */
    private final NavigableMap<Long, OffHeapBlock> blocksByOffset = new TreeMap<>();

    private long endOffset;

    /** Consecutive entries share this copy. It is replaced and never changed, because readers keep it. */
    private byte[] window = NO_BYTES;

    private long windowOffset;

    /** {@code offset} is where the stored bytes end. */
    void appendBytes(long offset, byte[] source, int length) {
        blocksByOffset.put(offset, new OffHeapBlock(source, 0, length));
        endOffset = offset + length;
    }

    /** Points {@code reader} at {@code length} bytes from {@code offset}. */
    ByteReader readBytes(long offset, int length, ByteReader reader) {
        if (offset < windowOffset || offset + length > windowOffset + window.length) {
            windowOffset = offset;
            window = new byte[Math.max(length, (int) Math.min(WINDOW_BYTES, endOffset - offset))];
            for (Map.Entry<Long, OffHeapBlock> entry : blocksByOffset
                    .subMap(blocksByOffset.floorKey(offset), offset + window.length)
                    .entrySet()) {
                long start = Math.max(offset, entry.getKey());
                long end = Math.min(
                        offset + window.length,
                        entry.getKey() + entry.getValue().getLength());
                entry.getValue()
                        .copyBytes((int) (start - entry.getKey()), window, (int) (start - offset), (int) (end - start));
            }
        }
        reader.wrap(window, (int) (offset - windowOffset), length);
        if (window.length > WINDOW_BYTES) {
            window = NO_BYTES;
        }
        return reader;
    }

    void discardBefore(long offset) {
        while (!blocksByOffset.isEmpty()
                && (offset >= endOffset
                        || blocksByOffset.firstKey()
                                        + blocksByOffset.firstEntry().getValue().getLength()
                                <= offset)) {
            blocksByOffset.pollFirstEntry().getValue().release();
            window = NO_BYTES;
        }
    }

    void discardFrom(long offset) {
        while (!blocksByOffset.isEmpty() && blocksByOffset.lastKey() >= offset) {
            blocksByOffset.pollLastEntry().getValue().release();
        }
        endOffset = offset;
        window = NO_BYTES;
    }
}
