package wold.transport.stripe;

import java.nio.ByteBuffer;
import wold.codec.DecodingException;

/**
 * The start of a piece of a {@link Block}.
 *
 * @param sequence counts the link's blocks and direct frames
 * @param blockLength 0 if the piece only announces the {@code sequence} of the next direct frame
 * @param index that of a parity piece is at least {@code dataCount}
 */
record PieceHeader(long sequence, int blockLength, int dataCount, int index) {
    static final int BYTES = Long.BYTES + Integer.BYTES + 2;

    static PieceHeader decodeHeader(byte[] piece) {
        if (piece.length < BYTES) {
            throw new DecodingException("piece length=" + piece.length + " is below " + BYTES);
        }
        ByteBuffer buffer = ByteBuffer.wrap(piece);
        var header = new PieceHeader(buffer.getLong(), buffer.getInt(), buffer.get() & 0xFF, buffer.get() & 0xFF);
        if (header.blockLength < 0
                || header.dataCount < 1
                || header.dataCount > ErasureCode.MAX_DATA_PIECES
                || header.index >= header.dataCount + ErasureCode.MAX_PARITY_PIECES
                || header.getBodyLength() != piece.length - BYTES) {
            throw new DecodingException("invalid " + header + " in a piece of length=" + piece.length);
        }
        return header;
    }

    /** Returns a piece with this header and a body of zeros. */
    byte[] allocatePiece() {
        return ByteBuffer.allocate(BYTES + getBodyLength())
                .putLong(sequence)
                .putInt(blockLength)
                .put((byte) dataCount)
                .put((byte) index)
                .array();
    }

    int getBodyLength() {
        return Math.ceilDiv(blockLength, dataCount);
    }

    int getBlockOffset(int dataIndex) {
        return Math.min(blockLength, dataIndex * getBodyLength());
    }

    PieceHeader withIndex(int newIndex) {
        return new PieceHeader(sequence, blockLength, dataCount, newIndex);
    }
}
