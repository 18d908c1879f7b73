package wold.raft.log;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import wold.runtime.ByteReader;
import wold.runtime.OffHeapBlock;

/** The first bytes of a replayed {@link RaftLog}, by their offsets in it, outside the heap. */
final class EvictedEntries {
    private static final int WINDOW_BYTES = 16 << 10;
    private static final byte[] NO_BYTES = {};

    /** A block is valid up to the offset of the next one. */
    private final NavigableMap<Integer, OffHeapBlock> blocksByOffset = new TreeMap<>();

    private int endOffset;

    /** Consecutive entries share this copy. It is replaced and never changed, because readers keep it. */
    private byte[] window = NO_BYTES;

    private int windowOffset;

    /** {@code offset} is where the stored bytes end. */
    void appendBytes(int offset, byte[] source, int length) {
        blocksByOffset.put(offset, new OffHeapBlock(source, 0, length));
        endOffset = offset + length;
    }

    /** Points {@code reader} at {@code length} bytes from {@code offset}. */
    ByteReader readBytes(int offset, int length, ByteReader reader) {
        if (offset < windowOffset || offset + length > windowOffset + window.length) {
            windowOffset = offset;
            window = new byte[Math.max(length, Math.min(WINDOW_BYTES, endOffset - offset))];
            for (Map.Entry<Integer, OffHeapBlock> entry : blocksByOffset
                    .subMap(blocksByOffset.floorKey(offset), offset + window.length)
                    .entrySet()) {
                int start = Math.max(offset, entry.getKey());
                int end = Math.min(
                        offset + window.length,
                        entry.getKey() + entry.getValue().getLength());
                entry.getValue().copyBytes(start - entry.getKey(), window, start - offset, end - start);
            }
        }
        reader.wrap(window, offset - windowOffset, length);
        if (window.length > WINDOW_BYTES) {
            window = NO_BYTES;
        }
        return reader;
    }

    void discardBefore(int offset) {
        while (!blocksByOffset.isEmpty()
                && (offset >= endOffset
                        || blocksByOffset.firstKey()
                                        + blocksByOffset.firstEntry().getValue().getLength()
                                <= offset)) {
            blocksByOffset.pollFirstEntry().getValue().release();
            window = NO_BYTES;
        }
    }

    void discardFrom(int offset) {
        while (!blocksByOffset.isEmpty() && blocksByOffset.lastKey() >= offset) {
            blocksByOffset.pollLastEntry().getValue().release();
        }
        endOffset = offset;
        window = NO_BYTES;
    }
}
