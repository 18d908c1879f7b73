package wold.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches and writes text eight bytes at a time. */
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

    /** Returns the offset of the first space or tab, or {@code limit}. */
    public static int findBlank(byte[] bytes, int start, int limit) {
        int offset = start;
        for (; offset + Long.BYTES <= limit; offset += Long.BYTES) {
            long word = (long) LONG_VIEW.get(bytes, offset);
            if (((word - ONES * '!') & ~word & HIGH_BITS) != 0) {
                // Some byte is below '!'.
                break;
            }
        }
        while (offset < limit && bytes[offset] != ' ' && bytes[offset] != '\t') {
            offset++;
        }
        return offset;
    }

    /** Writes two lowercase digits for each byte of {@code source}, whose length is a multiple of four. */
    public static void encodeHex(byte[] source, byte[] target) {
        for (int offset = 0; offset < source.length; offset += Integer.BYTES) {
            long value = Integer.toUnsignedLong((int) ByteWriter.INT_VIEW.get(source, offset));
            long digits = Long.expand(value, ONES * 0x0F);
            long letterFlags = ((digits + ONES * 6) >>> 4) & ONES;
            ByteWriter.LONG_VIEW.set(target, 2 * offset, digits + ONES * '0' + letterFlags * ('a' - '0' - 10));
        }
    }

    /** Returns a hash of the first and the last eight bytes of a range, whose high bits are the best. */
    public static int hashEnds(byte[] bytes, int start, int end) {
        long firstWord = (long) LONG_VIEW.get(bytes, start);
        long lastWord = (long) LONG_VIEW.get(bytes, end - Long.BYTES);
        return (int) (((firstWord + Long.rotateLeft(lastWord, 29)) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    /** Compares {@code expected}, whose length is a multiple of eight, in a time that does not depend on the content. */
    public static boolean equalsInConstantTime(byte[] expected, byte[] actual, int actualOffset) {
        long differences = 0;
        for (int offset = 0; offset < expected.length; offset += Long.BYTES) {
            differences |= (long) LONG_VIEW.get(expected, offset) ^ (long) LONG_VIEW.get(actual, actualOffset + offset);
        }
        return differences == 0;
    }

    private static boolean isPlain(byte character) {
        return character >= ' ' && character <= '~' && character != '"' && character != '\\';
    }
}
