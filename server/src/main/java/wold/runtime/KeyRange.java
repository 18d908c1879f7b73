package wold.runtime;

import java.util.Arrays;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
    public boolean contains(byte[] key) {
        return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }

    /** Returns the smallest key that is greater than {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
