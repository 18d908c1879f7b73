package wold.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** The engine key of a loop's current get or put, and its hash. */
final class LookupKey {
    private static final int TABLE_ID_END = EngineLayout.PREFIX_BYTES + Integer.BYTES;

    private final KeyFilter filter;
    private byte[] array = new byte[0];
    private byte[] comparisonArray = new byte[0];
    private int length;
    private long hash;

    LookupKey(KeyFilter filter) {
        this.filter = filter;
    }

    LookupKey setKey(byte[] prefix, byte[] source, int offset, int keyLength) {
        setLength(EngineLayout.PREFIX_BYTES + keyLength);
        System.arraycopy(prefix, 0, array, 0, EngineLayout.PREFIX_BYTES);
        System.arraycopy(source, offset, array, EngineLayout.PREFIX_BYTES, keyLength);
        hash = filter.hashKey(prefix, source, offset, keyLength);
        return this;
    }

    LookupKey setKey(BufferedRows rows, long reference, long rowHash) {
        setLength(rows.getKeyLength(reference));
        MemorySegment.copy(rows.getPage(reference), JAVA_BYTE, BufferedRows.getKeyOffset(reference), array, 0, length);
        hash = rowHash;
        return this;
    }

    private void setLength(int newLength) {
        length = newLength;
        if (array.length < length) {
            array = new byte[length * 2];
            comparisonArray = new byte[length * 2];
        }
    }

    byte[] getArray() {
        return array;
    }

    int getLength() {
        return length;
    }

    int getHash() {
        return (int) hash;
    }

    long getLongHash() {
        return hash;
    }

    /** Returns whether the key belongs to table 0. */
    boolean isInternal() {
        return length < TABLE_ID_END
                || (array[TABLE_ID_END - 1]
                                | array[TABLE_ID_END - 2]
                                | array[TABLE_ID_END - 3]
                                | array[TABLE_ID_END - 4])
                        == 0;
    }

    boolean matches(MemorySegment segment, long offset, int otherLength) {
        if (otherLength != length) {
            return false;
        }
        MemorySegment.copy(segment, JAVA_BYTE, offset, comparisonArray, 0, length);
        return Arrays.equals(array, 0, length, comparisonArray, 0, length);
    }
}
