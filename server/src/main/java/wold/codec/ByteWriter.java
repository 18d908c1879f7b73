package wold.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A growing byte array. Fixed-width integers are big-endian; variable-width ones are unsigned LEB128. */
public final class ByteWriter {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] array;
    private int length;

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    /** Returns the backing array, which the next write may replace. */
    public byte[] getArray() {
        return array;
    }

    public int getLength() {
        return length;
    }

    /** Discards the bytes from {@code newLength} on. */
    public ByteWriter truncate(int newLength) {
        length = newLength;
        return this;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, length);
    }

    public ByteWriter writeByte(int value) {
        ensureCapacity(1);
        array[length++] = (byte) value;
        return this;
    }

    public ByteWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    public ByteWriter writeInt(int value) {
        ensureCapacity(Integer.BYTES);
        INT_VIEW.set(array, length, value);
        length += Integer.BYTES;
        return this;
    }

    public void overwriteInt(int offset, int value) {
        INT_VIEW.set(array, offset, value);
    }

    public ByteWriter writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(array, length, value);
        length += Long.BYTES;
        return this;
    }

    public ByteWriter writeVarint(long value) {
        ensureCapacity(MAX_VARINT_BYTES);
        byte[] target = array;
        int offset = length;
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            target[offset++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        target[offset++] = (byte) remainder;
        length = offset;
        return this;
    }

    /** Writes bytes without a length prefix. */
    public ByteWriter writeRaw(byte[] source, int offset, int count) {
        ensureCapacity(count);
        System.arraycopy(source, offset, array, length, count);
        length += count;
        return this;
    }

    /** Writes the low byte of each character, without a length prefix. */
    @SuppressWarnings("deprecation") // The only method of String that copies into an existing byte array.
    public ByteWriter writeAscii(String text) {
        ensureCapacity(text.length());
        text.getBytes(0, text.length(), array, length);
        length += text.length();
        return this;
    }

    /** Writes bytes after their length. */
    public ByteWriter writeBytes(byte[] value) {
        return writeVarint(value.length).writeRaw(value, 0, value.length);
    }

    /** Writes 0 for null, and otherwise the bytes after their length plus one. */
    public ByteWriter writeNullableBytes(byte @Nullable [] value) {
        return value == null ? writeByte(0) : writeVarint(value.length + 1L).writeRaw(value, 0, value.length);
    }

    /** Changes the varint that ends at {@code endOffset}, and returns by how much the bytes after it have moved. */
    public int replaceVarint(int endOffset, int oldValue, int newValue) {
        if (newValue == oldValue) {
            return 0;
        }
        int offset = endOffset - getVarintLength(oldValue);
        int newEndOffset = offset + getVarintLength(newValue);
        resizeRange(offset, endOffset - offset, newEndOffset - offset);
        int remainder = newValue;
        for (; offset < newEndOffset - 1; remainder >>>= 7) {
            array[offset++] = (byte) (remainder | 0x80);
        }
        array[offset] = (byte) remainder;
        return newEndOffset - endOffset;
    }

    private static int getVarintLength(int value) {
        return (Integer.SIZE - Integer.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    /** Changes the size of the range at {@code offset}, whose content is then undefined, and moves the bytes after it. */
    public void resizeRange(int offset, int oldCount, int newCount) {
        if (newCount != oldCount) {
            ensureCapacity(newCount - oldCount);
            System.arraycopy(array, offset + oldCount, array, offset + newCount, length - offset - oldCount);
            length += newCount - oldCount;
        }
    }

    /** Discards all bytes, and the backing array if it exceeds {@code maxCapacity}. */
    public void clear(int maxCapacity) {
        length = 0;
        if (array.length > maxCapacity) {
            array = new byte[0];
        }
    }

    /** Makes room for {@code count} further bytes in the backing array. */
    public void ensureCapacity(int count) {
        if (array.length - length < count) {
            array = Arrays.copyOf(array, Math.max(array.length * 2, length + count));
        }
    }
}
