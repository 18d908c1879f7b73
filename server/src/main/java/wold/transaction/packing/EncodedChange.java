package wold.transaction.packing;

import wold.codec.ByteReader;
import wold.item.DeltaWriter;
import wold.transaction.protocol.ItemChange;

/**
 * The parts of an encoded {@link ItemChange}, as offsets in {@code array}.
 *
 * @param captureOffset the end of the value, and also of the change unless it has a capture
 */
record EncodedChange(
        byte[] array,
        int offset,
        int keyOffset,
        int keyLength,
        int flags,
        int valueOffset,
        int captureOffset,
        int endOffset) {
    static EncodedChange readFrom(ByteReader reader) {
        int offset = reader.getPosition();
        int keyLength = reader.readVarint();
        int keyOffset = reader.skip(keyLength);
        int flags = reader.readVarint();
        int valueOffset = reader.skip(Math.max(0, reader.readVarint() - 1));
        int captureOffset = reader.getPosition();
        ItemChange.skipCapture(reader, flags);
        return new EncodedChange(
                reader.getArray(),
                offset,
                keyOffset,
                keyLength,
                flags,
                valueOffset,
                captureOffset,
                reader.getPosition());
    }

    int getLength() {
        return endOffset - offset;
    }

    boolean isOfItem() {
        return DeltaWriter.isItemKey(array, keyOffset, keyLength);
    }

    /** An item has at least its header. */
    boolean hasValue() {
        return captureOffset > valueOffset;
    }
}
