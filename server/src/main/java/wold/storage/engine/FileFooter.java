package wold.storage.engine;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The end of a sorted file.
 *
 * @param boundaryKeys the lower bound of each section, the first of which is the file's first key; then its last key
 * @param sectionOffsets the start of each section, and then the start of this footer
 * @param rowBytes the size of all rows before compression
 * @param keyHashSum identifies the set of keys
 * @param isCompressed whether every block is compressed that compression shrinks enough; false if the footer ends before it
 */
@SuppressWarnings("ArrayRecordComponent")
record FileFooter(
        byte[][] boundaryKeys,
        long[] sectionOffsets,
        long rowCount,
        long deletionCount,
        long rowBytes,
        long keyHashSum,
        boolean isCompressed) {
    byte[] encodeFooter() {
        ByteWriter writer = new ByteWriter(256).writeVarint(boundaryKeys.length);
        for (int i = 0; i < boundaryKeys.length; i++) {
            writer.writeBytes(boundaryKeys[i]).writeVarint(sectionOffsets[i]);
        }
        return writer.writeVarint(rowCount)
                .writeVarint(deletionCount)
                .writeVarint(rowBytes)
                .writeLong(keyHashSum)
                .writeVarint(isCompressed ? 1 : 0)
                .toByteArray();
    }

    static FileFooter decodeFooter(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        byte[][] boundaryKeys = new byte[reader.readVarint()][];
        long[] sectionOffsets = new long[boundaryKeys.length];
        for (int i = 0; i < boundaryKeys.length; i++) {
            boundaryKeys[i] = reader.readBytes();
            sectionOffsets[i] = reader.readVarlong();
        }
        return new FileFooter(
                boundaryKeys,
                sectionOffsets,
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readLong(),
                reader.hasRemaining() && reader.readVarint() != 0);
    }
}
