package wold.storage.engine;

import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;
import wold.crypto.RecordCipher;

/**
 * The rows of one block of a sorted file. Its payload is the uncompressed length of its rows
 * or 0 if they are not compressed, and the rows. A row is its key length (two bytes), its value length (four bytes, -1
 * for a deletion), its key and its value.
 */
final class Block {
    static final int HEADER_BYTES = RecordCipher.HEADER_BYTES + Integer.BYTES;
    static final int ROW_HEADER_BYTES = Short.BYTES + Integer.BYTES;
    static final int MAX_KEY_BYTES = 0xFFFF;
    static final LZ4Factory LZ4 = LZ4Factory.nativeInstance();

    private byte[] array = {};
    private byte[] decompressedRows = {};
    private int[] keyOffsets = new int[32];
    private int rowCount;
    private long decodedBytes;

    /** The rows may stay in {@code source}. */
    void decodeRows(byte[] source, int payloadOffset, int payloadEnd) {
        int uncompressedBytes = FileFormat.readInt(source, payloadOffset);
        int rowOffset = payloadOffset + Integer.BYTES;
        if (uncompressedBytes == 0) {
            indexRows(source, rowOffset, payloadEnd);
            return;
        }
        if (decompressedRows.length < uncompressedBytes) {
            decompressedRows = new byte[uncompressedBytes + uncompressedBytes / 4];
        }
        LZ4.safeDecompressor().decompress(source, rowOffset, payloadEnd - rowOffset, decompressedRows, 0);
        indexRows(decompressedRows, 0, uncompressedBytes);
    }

    byte[] getArray() {
        return array;
    }

    int getBufferBytes() {
        return decompressedRows.length;
    }

    /** Returns the uncompressed size of all blocks that this object has decoded. */
    long getDecodedBytes() {
        return decodedBytes;
    }

    int getRowCount() {
        return rowCount;
    }

    int getKeyOffset(int rowIndex) {
        return keyOffsets[rowIndex];
    }

    int getKeyLength(int rowIndex) {
        return FileFormat.readInt(array, keyOffsets[rowIndex] - ROW_HEADER_BYTES) >>> Short.SIZE;
    }

    int getValueLength(int rowIndex) {
        return FileFormat.readInt(array, keyOffsets[rowIndex] - Integer.BYTES);
    }

    byte[] copyKey(int rowIndex) {
        return Arrays.copyOfRange(array, keyOffsets[rowIndex], keyOffsets[rowIndex] + getKeyLength(rowIndex));
    }

    /** Returns null for a deletion. */
    byte @Nullable [] copyValue(int rowIndex) {
        int offset = keyOffsets[rowIndex] + getKeyLength(rowIndex);
        int length = getValueLength(rowIndex);
        return length < 0 ? null : Arrays.copyOfRange(array, offset, offset + length);
    }

    int compareKey(int rowIndex, byte[] key) {
        int offset = keyOffsets[rowIndex];
        return Arrays.compareUnsigned(array, offset, offset + getKeyLength(rowIndex), key, 0, key.length);
    }

    /** Returns the index of the first row whose key is not below {@code key}, or the row count. */
    int findLowerBound(byte[] key) {
        if (compareKey(0, key) >= 0) {
            return 0;
        }
        if (compareKey(rowCount - 1, key) < 0) {
            return rowCount;
        }
        int low = 1;
        for (int high = rowCount - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (compareKey(middle, key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void indexRows(byte[] rows, int start, int end) {
        array = rows;
        int count = 0;
        for (int offset = start; offset < end; count++) {
            if (count == keyOffsets.length) {
                keyOffsets = Arrays.copyOf(keyOffsets, count * 2);
            }
            offset += ROW_HEADER_BYTES;
            keyOffsets[count] = offset;
            offset += getKeyLength(count) + Math.max(0, getValueLength(count));
        }
        rowCount = count;
        decodedBytes += end - start;
    }
}
