package wold.runtime;

import java.util.Arrays;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive, in unsigned byte order. */
public record KeyRange(byte[] start, byte[] end) {
    public boolean contains(byte[] key) {
        return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
    }

    /** Returns the range of the keys that start with {@code prefix}, which does not consist of 0xFF bytes alone. */
    public static KeyRange createForPrefix(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return new KeyRange(prefix, end);
    }

    /** Returns the smallest key that is greater than {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
