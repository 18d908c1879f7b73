package wold.item;

import static wold.item.DeltaWriter.FIRST_LITERAL;
import static wold.item.DeltaWriter.LONG_LITERAL;
import static wold.item.DeltaWriter.PARTITION_KEY;
import static wold.item.DeltaWriter.PREVIOUS_PARTITION;
import static wold.item.DeltaWriter.SAME;
import static wold.item.DeltaWriter.SORT_KEY;
import static wold.item.DeltaWriter.UUID_SUFFIX;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;

/**
 * Applies what a {@link DeltaWriter} has written to a copy of the reference at the end of {@code target}. Most fields keep their
 * length, so that moves fewer bytes than a merge. Each method takes an offset in {@code target}, and returns the new end of what it has patched.
 */
public final class DeltaReader {
    private final ByteReader source;
    private final ByteWriter target;

    // The parts of the last key.
    private int hashOffset;
    private int partitionOffset;
    private int sortOffset;
    private int keyEnd;

    public DeltaReader(ByteReader source, ByteWriter target) {
        this.source = source;
        this.target = target;
    }

    /** Patches the key of {@code length} at {@code offset}, and its length before it. */
    public int patchKey(int offset, int length) {
        int oldSortOffset = getSortOffset(offset);
        int newHashOffset = offset + Integer.BYTES;
        int newSortOffset;
        int code = source.readByte();
        if (code == PREVIOUS_PARTITION) {
            newSortOffset = copyRange(hashOffset, sortOffset, newHashOffset, oldSortOffset);
        } else {
            int start = DeltaWriter.getPartitionOffset(target.getArray(), offset);
            int end = patchField(code, start, oldSortOffset);
            newSortOffset = end + target.replaceVarint(start, oldSortOffset - start, end - start);
            target.overwriteInt(newHashOffset, source.readInt());
        }
        int end = patchField(source.readByte(), newSortOffset, newSortOffset + offset + length - oldSortOffset);
        int shift = target.replaceVarint(offset, length, end - offset);
        hashOffset = newHashOffset + shift;
        partitionOffset = DeltaWriter.getPartitionOffset(target.getArray(), offset + shift);
        sortOffset = newSortOffset + shift;
        keyEnd = end + shift;
        return keyEnd;
    }

    public int patchMap(int offset) {
        int payloadOffset = Encoding.getPayloadOffset(target.getArray(), offset);
        int oldEnd = Encoding.getEnd(target.getArray(), offset);
        int followingLength = target.getLength() - oldEnd;
        int end = payloadOffset;
        while (end < target.getLength() - followingLength) {
            end = patchValue(Encoding.getEnd(target.getArray(), end));
        }
        return end == oldEnd ? end : replaceHeader(offset, payloadOffset, end - payloadOffset) + end - payloadOffset;
    }

    public int patchValue(int offset) {
        int end = Encoding.getEnd(target.getArray(), offset);
        int code = source.readByte();
        if (code != PARTITION_KEY && code != SORT_KEY) {
            return patchField(code, offset, end);
        }
        int keyOffset = code == PARTITION_KEY ? partitionOffset : sortOffset;
        int length = (code == PARTITION_KEY ? sortOffset : keyEnd) - keyOffset;
        int payloadOffset = Encoding.getPayloadOffset(target.getArray(), offset);
        int newEnd = copyRange(keyOffset, keyOffset + length, payloadOffset, end);
        return newEnd == end ? end : replaceHeader(offset, payloadOffset, length) + length;
    }

    private int patchField(int code, int offset, int end) {
        if (code == SAME) {
            return end;
        }
        int keptLength = code == UUID_SUFFIX ? end - offset - UuidText.LENGTH : code < FIRST_LITERAL ? code : 0;
        if (code > SAME || keptLength < 0 || keptLength > end - offset) {
            throw new DecodingException("code=" + code + " does not fit a field of length=" + (end - offset));
        }
        if (code == UUID_SUFFIX) {
            UuidText.unpack(source, target.getArray(), offset + keptLength);
            return end;
        }
        int length =
                code < FIRST_LITERAL ? end - offset : code == LONG_LITERAL ? source.readVarint() : code - FIRST_LITERAL;
        int literalOffset = source.skip(length - keptLength);
        target.resizeRange(offset, end - offset, length);
        System.arraycopy(source.getArray(), literalOffset, target.getArray(), offset + keptLength, length - keptLength);
        return offset + length;
    }

    /** Replaces a range by an earlier one. */
    private int copyRange(int sourceOffset, int sourceEnd, int offset, int end) {
        target.resizeRange(offset, end - offset, sourceEnd - sourceOffset);
        System.arraycopy(target.getArray(), sourceOffset, target.getArray(), offset, sourceEnd - sourceOffset);
        return offset + sourceEnd - sourceOffset;
    }

    private int replaceHeader(int offset, int payloadOffset, int payloadLength) {
        ValueType type = Encoding.getType(target.getArray(), offset);
        target.resizeRange(offset, payloadOffset - offset, Encoding.getHeaderLength(payloadLength));
        return Encoding.writeHeader(target.getArray(), offset, type, payloadLength);
    }

    private int getSortOffset(int keyOffset) {
        return DeltaWriter.getPartitionOffset(target.getArray(), keyOffset)
                + DeltaWriter.getPartitionLength(target.getArray(), keyOffset);
    }
}
