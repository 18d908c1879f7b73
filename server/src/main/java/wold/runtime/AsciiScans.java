package wold.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches text eight bytes at a time. */
public final class AsciiScans {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private AsciiScans() {}

    /** Returns the offset of the first quote, backslash or byte that is not printable ASCII, or at least {@code limit}. */
    public static int findSpecialByte(byte[] bytes, int start, int limit) {
        int offset = start;
        for (; offset + Long.BYTES <= limit; offset += Long.BYTES) {
            // An operation sets the high bit of each byte that it takes out of range. Its carry marks only later bytes.
            long word = (long) LONG_VIEW.get(bytes, offset);
            long marks = (word
                            | (word + ONES)
                            | (word - ONES * ' ')
                            | ((word ^ ONES * '"') - ONES)
                            | ((word ^ ONES * '\\') - ONES))
                    & HIGH_BITS;
            if (marks != 0) {
                return offset + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        while (offset < limit && isPlain(bytes[offset])) {
            offset++;
        }
        return offset;
    }

    private static boolean isPlain(byte character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }
}
