package wold.item;

import java.nio.ByteBuffer;
import java.util.Arrays;
import wold.codec.ByteWriter;

/**
 * Encodes keys and values as their differences from a <em>reference</em> of the same shape, which {@link DeltaReader} has too.
 * The key space and the attribute names are the reference's. Each part of a key, and each value, is a field: one of the codes
 * below, and the bytes that it lacks. journal/packed-entries.md has the measurements.
 */
public final class DeltaWriter {
    /** A lower code is the length of the prefix shared with the reference's field, which has the same length. */
    static final int FIRST_LITERAL = 128;

    /** From {@link #FIRST_LITERAL} to here, a code has the length of the field, all of which follows. */
    static final int LONG_LITERAL = 250;

    /** The field is the reference's, up to a {@link UuidText} at its end. */
    static final int UUID_SUFFIX = 251;

    static final int SAME = 252;

    /** The value has the reference's type, and this part of the key as its payload. */
    static final int PARTITION_KEY = 253;

    static final int SORT_KEY = 254;

    /** The hash and the partition key are those of the preceding key. */
    static final int PREVIOUS_PARTITION = 255;

    private static final byte[] NO_KEY = {};

    private final ByteWriter target;

    // The array and the parts of the last key.
    private byte[] key = NO_KEY;
    private int hashOffset;
    private int partitionOffset;
    private int sortOffset;
    private int keyEnd;

    public DeltaWriter(ByteWriter target) {
        this.target = target;
    }

    /** Returns whether the key is that of an item of a user's table, which alone has the layout of {@link KeySchema}. */
    public static boolean isItemKey(byte[] array, int offset, int length) {
        if (length <= KeyLayout.PREFIX_BYTES + 1) {
            return false;
        }
        int keySpaceId = ByteBuffer.wrap(array).getInt(offset);
        return keySpaceId >= KeyLayout.FIRST_USER_TABLE_ID
                && keySpaceId <= KeyLayout.MAX_TABLE_ID
                && getPartitionOffset(array, offset) + Integer.toUnsignedLong(getPartitionLength(array, offset))
                        <= offset + length;
    }

    /** Returns whether two keys are of one table. */
    public static boolean hasSameKeySpace(byte[] reference, int referenceOffset, byte[] source, int offset) {
        return Arrays.equals(
                reference, referenceOffset, referenceOffset + Integer.BYTES, source, offset, offset + Integer.BYTES);
    }

    /** Returns whether two maps have the same names, as {@link #writeMap} requires. */
    public static boolean hasSameNames(byte[] reference, int referenceOffset, byte[] source, int offset) {
        int referenceEnd = Encoding.getEnd(reference, referenceOffset);
        int end = Encoding.getEnd(source, offset);
        int referenceName = Encoding.getPayloadOffset(reference, referenceOffset);
        int name = Encoding.getPayloadOffset(source, offset);
        while (referenceName < referenceEnd && name < end) {
            int referenceValue = Encoding.getEnd(reference, referenceName);
            int value = Encoding.getEnd(source, name);
            if (!Arrays.equals(reference, referenceName, referenceValue, source, name, value)) {
                return false;
            }
            referenceName = Encoding.getEnd(reference, referenceValue);
            name = Encoding.getEnd(source, value);
        }
        return referenceName == referenceEnd && name == end;
    }

    /** Writes a key that {@link #isItemKey}. Values refer to it until the next one. */
    public void writeKey(
            byte[] reference, int referenceOffset, int referenceLength, byte[] source, int offset, int length) {
        int referencePartition = getPartitionOffset(reference, referenceOffset);
        int referenceSort = referencePartition + getPartitionLength(reference, referenceOffset);
        int newHashOffset = offset + Integer.BYTES;
        partitionOffset = getPartitionOffset(source, offset);
        int newSortOffset = partitionOffset + getPartitionLength(source, offset);
        if (Arrays.equals(key, hashOffset, sortOffset, source, newHashOffset, newSortOffset)) {
            target.writeByte(PREVIOUS_PARTITION);
        } else {
            writeField(reference, referencePartition, referenceSort, source, partitionOffset, newSortOffset);
            target.writeRaw(source, newHashOffset, Integer.BYTES);
        }
        key = source;
        hashOffset = newHashOffset;
        sortOffset = newSortOffset;
        keyEnd = offset + length;
        writeField(reference, referenceSort, referenceOffset + referenceLength, source, sortOffset, keyEnd);
    }

    public void writeMap(byte[] reference, int referenceOffset, byte[] source, int offset) {
        int end = Encoding.getEnd(source, offset);
        int referenceName = Encoding.getPayloadOffset(reference, referenceOffset);
        for (int name = Encoding.getPayloadOffset(source, offset); name < end; ) {
            int value = Encoding.getEnd(source, name);
            int referenceValue = referenceName + value - name;
            name = writeValue(reference, referenceValue, source, value);
            referenceName = Encoding.getEnd(reference, referenceValue);
        }
    }

    /** Returns the offset after the value. */
    public int writeValue(byte[] reference, int referenceOffset, byte[] source, int offset) {
        int end = Encoding.getEnd(source, offset);
        int payloadOffset = Encoding.getPayloadOffset(source, offset);
        boolean hasSameType = Encoding.getType(source, offset) == Encoding.getType(reference, referenceOffset);
        if (hasSameType && Arrays.equals(source, payloadOffset, end, key, partitionOffset, sortOffset)) {
            target.writeByte(PARTITION_KEY);
        } else if (hasSameType && Arrays.equals(source, payloadOffset, end, key, sortOffset, keyEnd)) {
            target.writeByte(SORT_KEY);
        } else {
            writeField(reference, referenceOffset, Encoding.getEnd(reference, referenceOffset), source, offset, end);
        }
        return end;
    }

    private void writeField(
            byte[] reference, int referenceOffset, int referenceEnd, byte[] source, int offset, int end) {
        int length = end - offset;
        if (length != referenceEnd - referenceOffset) {
            target.writeByte(Math.min(FIRST_LITERAL + length, LONG_LITERAL));
            if (FIRST_LITERAL + length >= LONG_LITERAL) {
                target.writeVarint(length);
            }
            target.writeRaw(source, offset, length);
            return;
        }
        int mismatch = Arrays.mismatch(reference, referenceOffset, referenceEnd, source, offset, end);
        if (mismatch < 0) {
            target.writeByte(SAME);
        } else if (mismatch < length - UuidText.LENGTH
                || length - mismatch <= UuidText.PACKED_BYTES
                || length < UuidText.LENGTH
                || !UuidText.tryPack(UUID_SUFFIX, source, end - UuidText.LENGTH, target)) {
            int prefixLength = Math.min(mismatch, FIRST_LITERAL - 1);
            target.writeByte(prefixLength).writeRaw(source, offset + prefixLength, length - prefixLength);
        }
    }

    /** A partition key's length is a varint of at most two bytes. */
    static int getPartitionOffset(byte[] array, int keyOffset) {
        int lengthOffset = keyOffset + KeyLayout.PREFIX_BYTES;
        return lengthOffset + (array[lengthOffset] < 0 ? 2 : 1);
    }

    static int getPartitionLength(byte[] array, int keyOffset) {
        int lengthOffset = keyOffset + KeyLayout.PREFIX_BYTES;
        return array[lengthOffset] < 0
                ? (array[lengthOffset] & 0x7F) | array[lengthOffset + 1] << 7
                : array[lengthOffset];
    }
}
