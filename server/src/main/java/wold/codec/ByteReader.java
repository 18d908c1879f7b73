package wold.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote from a slice of an array. Throws {@link DecodingException} past its end. */
public final class ByteReader {
    private byte[] array;
    private int position;
    private int limit;

    public ByteReader(byte[] array) {
        this.array = array;
        this.limit = array.length;
    }

    /** Points this reader at another slice. */
    public ByteReader wrap(byte[] newArray, int offset, int length) {
        array = newArray;
        position = offset;
        limit = offset + length;
        return this;
    }

    public byte[] getArray() {
        return array;
    }

    public int getPosition() {
        return position;
    }

    public int getRemaining() {
        return limit - position;
    }

    public boolean hasRemaining() {
        return position < limit;
    }

    /** Advances by {@code count} bytes and returns the offset of the first one in {@link #getArray}. */
    public int skip(int count) {
        int offset = position;
        if (count < 0 || count > limit - offset) {
            throw new DecodingException("cannot read count=" + count + " bytes, remaining=" + getRemaining());
        }
        position = offset + count;
        return offset;
    }

    /** Returns an unsigned byte. */
    public int readByte() {
        return array[skip(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return (int) ByteWriter.INT_VIEW.get(array, skip(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG_VIEW.get(array, skip(Long.BYTES));
    }

    public long readVarlong() {
        long value = 0;
        for (int shift = 0, offset = position; shift < Long.SIZE && offset < limit; shift += 7) {
            byte next = array[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                position = offset;
                return value;
            }
        }
        throw new DecodingException("unterminated varint at position=" + position);
    }

    /** Returns a varint from 0 to {@link Integer#MAX_VALUE}. */
    public int readVarint() {
        long value = readVarlong();
        if (value < 0 || value > Integer.MAX_VALUE) {
            throw new DecodingException("varint value=" + value + " is outside the int range");
        }
        return (int) value;
    }

    /** Returns the size of a collection whose elements take at least one byte each, so that it is safe to allocate. */
    public int readCount() {
        int count = readVarint();
        if (count > getRemaining()) {
            throw new DecodingException("count=" + count + " exceeds remaining=" + getRemaining());
        }
        return count;
    }

    /** Returns the element of {@code constants} whose ordinal is the next byte. */
    public <E extends Enum<E>> E readEnum(E[] constants) {
        int ordinal = readByte();
        if (ordinal >= constants.length) {
            throw new DecodingException("ordinal=" + ordinal + " is not one of " + Arrays.toString(constants));
        }
        return constants[ordinal];
    }

    public byte[] readRaw(int count) {
        int offset = skip(count);
        return Arrays.copyOfRange(array, offset, offset + count);
    }

    public byte[] readBytes() {
        return readRaw(readVarint());
    }

    public byte @Nullable [] readNullableBytes() {
        int prefix = readVarint();
        return prefix == 0 ? null : readRaw(prefix - 1);
    }
}
