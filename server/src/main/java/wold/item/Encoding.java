package wold.item;

import java.util.Arrays;

/**
 * The binary form of a value: a header, then a payload.
 *
 * <p>The header's first byte has the {@link ValueType} ordinal in its high four bits and the payload length in its low
 * four. A length of 15 or more is written as 15, followed by the excess as an unsigned LEB128 varint.
 *
 * <ul>
 *   <li>S: UTF-8. B: the bytes. N: see {@link Decimals}. BOOL: 0 or 1. NULL: empty.
 *   <li>L: the elements. SS, NS, BS: the elements, sorted by payload.
 *   <li>M: for each member, its name as an S value and then its value, sorted by name.
 * </ul>
 *
 * <p>Equal values have equal bytes, and the payloads of S, N and B sort as unsigned bytes in the values' order. An item
 * is one M value.
 */
public final class Encoding {
    public static final int MAX_HEADER_BYTES = 6;
    private static final int LENGTH_BITS = 4;
    private static final int EXTENDED_LENGTH = 15;

    private Encoding() {}

    public static ValueType getType(byte[] array, int offset) {
        return ValueType.getByOrdinal((array[offset] & 0xFF) >>> LENGTH_BITS);
    }

    public static int getPayloadOffset(byte[] array, int offset) {
        int position = offset + 1;
        if ((array[offset] & EXTENDED_LENGTH) == EXTENDED_LENGTH) {
            while (array[position] < 0) {
                position++;
            }
            position++;
        }
        return position;
    }

    /** Returns the offset after the value at {@code offset}. */
    public static int getEnd(byte[] array, int offset) {
        int length = array[offset] & EXTENDED_LENGTH;
        int position = offset + 1;
        if (length == EXTENDED_LENGTH) {
            byte next;
            int shift = 0;
            do {
                next = array[position++];
                length += (next & 0x7F) << shift;
                shift += 7;
            } while (next < 0);
        }
        return position + length;
    }

    /** Returns the offset after the member or element at {@code offset} in a container of {@code containerType}. */
    public static int getEntryEnd(ValueType containerType, byte[] array, int offset) {
        int end = getEnd(array, offset);
        return containerType == ValueType.M ? getEnd(array, end) : end;
    }

    /** Compares the payloads of two values as unsigned bytes. */
    public static int comparePayloads(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        return Arrays.compareUnsigned(
                left,
                getPayloadOffset(left, leftOffset),
                getEnd(left, leftOffset),
                right,
                getPayloadOffset(right, rightOffset),
                getEnd(right, rightOffset));
    }

    static int getHeaderLength(int payloadLength) {
        if (payloadLength < EXTENDED_LENGTH) {
            return 1;
        }
        int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros((payloadLength - EXTENDED_LENGTH) | 1);
        return 1 + (bitCount + 6) / 7;
    }

    /** Writes a header that ends at {@code payloadOffset}, and returns its offset. */
    public static int prependHeader(byte[] target, int payloadOffset, ValueType type, int payloadLength) {
        int offset = payloadOffset - getHeaderLength(payloadLength);
        writeHeader(target, offset, type, payloadLength);
        return offset;
    }

    /** Writes a header and returns the offset of the payload. */
    static int writeHeader(byte[] target, int offset, ValueType type, int payloadLength) {
        target[offset] = (byte) (type.ordinal() << LENGTH_BITS | Math.min(payloadLength, EXTENDED_LENGTH));
        int position = offset + 1;
        if (payloadLength >= EXTENDED_LENGTH) {
            int remainder = payloadLength - EXTENDED_LENGTH;
            for (; remainder >= 0x80; remainder >>>= 7) {
                target[position++] = (byte) (remainder | 0x80);
            }
            target[position++] = (byte) remainder;
        }
        return position;
    }
}
