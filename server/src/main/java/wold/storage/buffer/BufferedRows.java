package wold.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import wold.runtime.CacheLines;

/**
 * Reads the rows of a {@link WriteBuffer}. A row is its key length, its value length (-1 for a deletion), its engine key
 * and its value, and never changes, so any thread may read the rows that existed when it was handed this object. A
 * reference holds 24 bits of the key's hash, the page index and the offset.
 */
public record BufferedRows(MemorySegment[] pages) {
    static final int HEADER_BYTES = 8;
    static final int HASH_SHIFT = 40;

    private static final int OFFSET_BITS = Integer.numberOfTrailingZeros(PagePool.MAX_PAGE_BYTES);
    static final int MAX_PAGE_COUNT = 1 << (HASH_SHIFT - OFFSET_BITS);
    static final ValueLayout.OfLong BIG_ENDIAN_LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    static long createAddress(int pageIndex, int offset) {
        return (long) pageIndex << OFFSET_BITS | offset;
    }

    static int getPageIndex(long reference) {
        return (int) (reference >>> OFFSET_BITS) & (MAX_PAGE_COUNT - 1);
    }

    public static int getKeyOffset(long reference) {
        return ((int) reference & (PagePool.MAX_PAGE_BYTES - 1)) + HEADER_BYTES;
    }

    public int getKeyLength(long reference) {
        return getPage(reference).get(JAVA_INT_UNALIGNED, getKeyOffset(reference) - HEADER_BYTES);
    }

    public int getValueLength(long reference) {
        return getPage(reference).get(JAVA_INT_UNALIGNED, getKeyOffset(reference) - Integer.BYTES);
    }

    /** Returns the eight key bytes at {@code index}, padded with zeros, as a big-endian number. */
    long getKeyWord(long reference, int index) {
        MemorySegment page = getPage(reference);
        long offset = (long) getKeyOffset(reference) + index;
        int remaining = getKeyLength(reference) - index;
        if (remaining >= Long.BYTES) {
            return page.get(BIG_ENDIAN_LONG, offset);
        }
        long word = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            word = word << Byte.SIZE | (i < remaining ? page.get(JAVA_BYTE, offset + i) & 0xFF : 0);
        }
        return word;
    }

    /** Loads the first 64 bytes of each row. The caller stores the result; see {@link CacheLines}. */
    int prefetchKeys(long[] references, int fromIndex, int toIndex) {
        int sum = 0;
        for (int i = fromIndex; i < toIndex; i++) {
            MemorySegment page = getPage(references[i]);
            long offset = (long) getKeyOffset(references[i]) - HEADER_BYTES;
            sum += page.get(JAVA_BYTE, offset)
                    + page.get(JAVA_BYTE, Math.min(offset + CacheLines.BYTES, page.byteSize()) - 1);
        }
        return sum;
    }

    /** Like {@link #prefetchKeys}, with the values. */
    public int prefetchRows(long[] references, int fromIndex, int toIndex) {
        int sum = prefetchKeys(references, fromIndex, toIndex);
        for (int i = fromIndex; i < toIndex; i++) {
            long reference = references[i];
            sum += CacheLines.prefetchRow(
                    getPage(reference), getKeyOffset(reference), getKeyLength(reference) + getValueLength(reference));
        }
        return sum;
    }

    byte[] copyKey(long reference) {
        byte[] key = new byte[getKeyLength(reference)];
        MemorySegment.copy(getPage(reference), JAVA_BYTE, getKeyOffset(reference), key, 0, key.length);
        return key;
    }

    byte @Nullable [] copyValue(long reference) {
        int length = getValueLength(reference);
        if (length < 0) {
            return null;
        }
        byte[] value = new byte[length];
        long offset = (long) getKeyOffset(reference) + getKeyLength(reference);
        MemorySegment.copy(getPage(reference), JAVA_BYTE, offset, value, 0, length);
        return value;
    }

    int compareKeys(long left, long right) {
        return compareKey(left, getPage(right), getKeyOffset(right), getKeyLength(right));
    }

    int compareKey(long reference, MemorySegment other, long otherOffset, int otherLength) {
        MemorySegment page = getPage(reference);
        long offset = getKeyOffset(reference);
        int length = getKeyLength(reference);
        int commonLength = Math.min(length, otherLength);
        // MemorySegment.mismatch takes three times as long for a typical key.
        int index = 0;
        for (; index + Long.BYTES <= commonLength; index += Long.BYTES) {
            long word = page.get(BIG_ENDIAN_LONG, offset + index);
            long otherWord = other.get(BIG_ENDIAN_LONG, otherOffset + index);
            if (word != otherWord) {
                return Long.compareUnsigned(word, otherWord);
            }
        }
        for (; index < commonLength; index++) {
            int order = Byte.compareUnsigned(
                    page.get(JAVA_BYTE, offset + index), other.get(JAVA_BYTE, otherOffset + index));
            if (order != 0) {
                return order;
            }
        }
        return length - otherLength;
    }

    public MemorySegment getPage(long reference) {
        return pages[getPageIndex(reference)];
    }
}
