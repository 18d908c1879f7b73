package wold.item;

import java.util.stream.IntStream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/** Converts between a UUID's lowercase text, the commonest form of a generated key, and its 16 bytes. */
final class UuidText {
    static final int LENGTH = 36;
    static final int PACKED_BYTES = 16;

    private static final String DIGITS = "0123456789abcdef";
    private static final int[] DASH_OFFSETS = {8, 13, 18, 23};
    private static final int[] DIGIT_PAIR_OFFSETS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    /** -1 for a byte that is no digit. */
    private static final int[] DIGIT_VALUES =
            IntStream.range(0, 256).map(DIGITS::indexOf).toArray();

    private UuidText() {}

    /** Appends {@code code} and the packed form, or returns false if the {@link #LENGTH} bytes at {@code offset} are no UUID. */
    static boolean tryPack(int code, byte[] source, int offset, ByteWriter target) {
        for (int dashOffset : DASH_OFFSETS) {
            if (source[offset + dashOffset] != '-') {
                return false;
            }
        }
        int packedOffset = target.writeByte(code).getLength();
        target.resizeRange(packedOffset, 0, PACKED_BYTES);
        byte[] packed = target.getArray();
        int combinedValues = 0;
        for (int index = 0; index < PACKED_BYTES; index++) {
            int pairOffset = offset + DIGIT_PAIR_OFFSETS[index];
            int value = DIGIT_VALUES[source[pairOffset] & 0xFF] << 4 | DIGIT_VALUES[source[pairOffset + 1] & 0xFF];
            packed[packedOffset + index] = (byte) value;
            combinedValues |= value;
        }
        if (combinedValues < 0) {
            target.truncate(packedOffset - 1);
        }
        return combinedValues >= 0;
    }

    /** Overwrites the {@link #LENGTH} bytes at {@code offset} of {@code text}. */
    static void unpack(ByteReader source, byte[] text, int offset) {
        int packedOffset = source.skip(PACKED_BYTES);
        for (int dashOffset : DASH_OFFSETS) {
            text[offset + dashOffset] = '-';
        }
        for (int index = 0; index < PACKED_BYTES; index++) {
            int value = source.getArray()[packedOffset + index];
            text[offset + DIGIT_PAIR_OFFSETS[index]] = (byte) DIGITS.charAt(value >> 4 & 0xF);
            text[offset + DIGIT_PAIR_OFFSETS[index] + 1] = (byte) DIGITS.charAt(value & 0xF);
        }
    }
}
