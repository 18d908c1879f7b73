package wold.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** The engine key of a loop's current get or put, and its hash. */
final class LookupKey {
    private static final int TABLE_ID_END = EngineLayout.PREFIX_BYTES + Integer.BYTES;

    private final Hasher64 hasher;
    private byte[] array = new byte[0];
    private byte[] comparisonArray = new byte[0];
    private int length;
    private int hash;

    /** {@code hashSeed} is random, so that clients cannot choose keys that collide. */
    LookupKey(long hashSeed) {
        this.hasher = Hashing.komihash5_0(hashSeed);
    }

    LookupKey assign(byte[] prefix, byte[] source, int offset, int keyLength) {
        length = EngineLayout.PREFIX_BYTES + keyLength;
        if (array.length < length) {
            array = new byte[length * 2];
            comparisonArray = new byte[length * 2];
        }
        System.arraycopy(prefix, 0, array, 0, EngineLayout.PREFIX_BYTES);
        System.arraycopy(source, offset, array, EngineLayout.PREFIX_BYTES, keyLength);
        hash = (int) hasher.hashBytesToLong(array, 0, length);
        return this;
    }

    byte[] getArray() {
        return array;
    }

    int getLength() {
        return length;
    }

    int getHash() {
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
