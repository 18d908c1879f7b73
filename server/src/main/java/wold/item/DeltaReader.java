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

/** Appends the keys and values that a {@link DeltaWriter} has encoded, given the same references. */
public final class DeltaReader {
    private final ByteReader source;
    private final ByteWriter target;

    // The parts of the last key, as offsets in the target.
    private int hashOffset;
    private int partitionOffset;
    private int sortOffset;
    private int keyEnd;

    public DeltaReader(ByteReader source, ByteWriter target) {
        this.source = source;
        this.target = target;
    }

    /** Appends a key after its length. */
    public void readKey(byte[] reference, int referenceOffset, int referenceLength) {
        int referencePartition = DeltaWriter.getPartitionOffset(reference, referenceOffset);
        int referenceSort = referencePartition + DeltaWriter.getPartitionLength(reference, referenceOffset);
        int lengthOffset = target.getLength();
        target.writeByte(0).writeRaw(reference, referenceOffset, Integer.BYTES);
        int code = source.readByte();
        if (code == PREVIOUS_PARTITION) {
            target.writeRaw(target.getArray(), hashOffset, sortOffset - hashOffset);
        } else {
            int newHashOffset = target.getLength();
            int partitionLengthOffset = target.writeInt(0).getLength();
            target.writeByte(0);
            readField(code, reference, referencePartition, referencePartition, referenceSort);
            target.overwriteLength(partitionLengthOffset, 0);
            target.overwriteInt(newHashOffset, source.readInt());
        }
        readField(source.readByte(), reference, referenceSort, referenceSort, referenceOffset + referenceLength);
        int keyOffset = target.overwriteLength(lengthOffset, 0);
        hashOffset = keyOffset + Integer.BYTES;
        partitionOffset = DeltaWriter.getPartitionOffset(target.getArray(), keyOffset);
        sortOffset = partitionOffset + DeltaWriter.getPartitionLength(target.getArray(), keyOffset);
        keyEnd = target.getLength();
    }

    public void readMap(byte[] reference, int referenceOffset) {
        int headerOffset = target.getLength();
        int name = Encoding.getPayloadOffset(reference, referenceOffset);
        int headerLength = name - referenceOffset;
        target.resizeRange(headerOffset, 0, headerLength);
        for (int end = Encoding.getEnd(reference, referenceOffset); name < end; ) {
            name = readValue(reference, name, Encoding.getEnd(reference, name));
        }
        int payloadLength = target.getLength() - headerOffset - headerLength;
        target.resizeRange(headerOffset, headerLength, Encoding.getHeaderLength(payloadLength));
        Encoding.writeHeader(target.getArray(), headerOffset, ValueType.M, payloadLength);
    }

    /** Copies the reference from {@code copyOffset} to its value at {@code offset}, appends a value, and returns the reference's end. */
    public int readValue(byte[] reference, int copyOffset, int offset) {
        int end = Encoding.getEnd(reference, offset);
        int code = source.readByte();
        if (code != PARTITION_KEY && code != SORT_KEY) {
            readField(code, reference, copyOffset, offset, end);
            return end;
        }
        int payloadOffset = code == PARTITION_KEY ? partitionOffset : sortOffset;
        int payloadLength = (code == PARTITION_KEY ? sortOffset : keyEnd) - payloadOffset;
        int headerOffset =
                target.writeRaw(reference, copyOffset, offset - copyOffset).getLength();
        target.resizeRange(headerOffset, 0, Encoding.getHeaderLength(payloadLength));
        Encoding.writeHeader(target.getArray(), headerOffset, Encoding.getType(reference, offset), payloadLength);
        target.writeRaw(target.getArray(), payloadOffset, payloadLength);
        return end;
    }

    private void readField(int code, byte[] reference, int copyOffset, int offset, int end) {
        int prefixLength = switch (code) {
            case SAME -> end - offset;
            case UUID_SUFFIX -> end - offset - UuidText.LENGTH;
            default -> code < FIRST_LITERAL ? code : 0;
        };
        if (code > SAME || prefixLength < 0 || prefixLength > end - offset) {
            throw new DecodingException("code=" + code + " does not fit a field of length=" + (end - offset));
        }
        target.writeRaw(reference, copyOffset, offset + prefixLength - copyOffset);
        if (code == UUID_SUFFIX) {
            UuidText.unpack(source, target);
        } else if (code != SAME) {
            int literalLength = code < FIRST_LITERAL
                    ? end - offset - prefixLength
                    : code == LONG_LITERAL ? source.readVarint() : code - FIRST_LITERAL;
            target.writeRaw(source.getArray(), source.skip(literalLength), literalLength);
        }
    }
}
