package wold.transport.stripe;

import java.util.stream.IntStream;
import wold.codec.DecodingException;

/** A section of a link's byte stream, sent as pieces of one length. Any {@code dataCount} of them restore it. */
final class Block {
    private final PieceHeader header;
    private final byte[][] pieces;
    private int pieceCount;

    Block(PieceHeader header) {
        this.header = header;
        pieces = new byte[header.dataCount() + ErasureCode.MAX_PARITY_PIECES][];
    }

    static byte[][] encodePieces(long sequence, byte[] content, int dataCount, int parityCount) {
        var header = new PieceHeader(sequence, content.length, dataCount, 0);
        byte[][] pieces = new byte[dataCount + parityCount][];
        for (int index = 0; index < pieces.length; index++) {
            pieces[index] = header.withIndex(index).allocatePiece();
        }
        for (int index = 0; index < dataCount; index++) {
            int offset = header.getBlockOffset(index);
            System.arraycopy(
                    content, offset, pieces[index], PieceHeader.BYTES, header.getBlockOffset(index + 1) - offset);
            for (int parityIndex = 0; parityIndex < parityCount; parityIndex++) {
                ErasureCode.addToParity(
                        pieces[dataCount + parityIndex], parityIndex, pieces[index], index, PieceHeader.BYTES);
            }
        }
        return pieces;
    }

    void addPiece(PieceHeader pieceHeader, byte[] piece) {
        if (!header.withIndex(pieceHeader.index()).equals(pieceHeader)) {
            throw new DecodingException(pieceHeader + " contradicts a piece of " + header);
        }
        if (pieces[pieceHeader.index()] == null) {
            pieces[pieceHeader.index()] = piece;
            pieceCount++;
        }
    }

    boolean isComplete() {
        return pieceCount >= header.dataCount();
    }

    /** Requires {@link #isComplete}, and may be called once. */
    byte[] decodeContent() {
        byte[] content = new byte[header.blockLength()];
        for (int index = 0; index < header.dataCount(); index++) {
            if (pieces[index] == null) {
                restoreMissingPieces();
            }
            int offset = header.getBlockOffset(index);
            System.arraycopy(
                    pieces[index], PieceHeader.BYTES, content, offset, header.getBlockOffset(index + 1) - offset);
        }
        return content;
    }

    private void restoreMissingPieces() {
        int dataCount = header.dataCount();
        int[] missingIndexes = IntStream.range(0, dataCount)
                .filter(index -> pieces[index] == null)
                .toArray();
        int[] parityIndexes = IntStream.range(0, ErasureCode.MAX_PARITY_PIECES)
                .filter(index -> pieces[dataCount + index] != null)
                .limit(missingIndexes.length)
                .toArray();
        byte[][] parities = new byte[missingIndexes.length][];
        for (int row = 0; row < parities.length; row++) {
            parities[row] = pieces[dataCount + parityIndexes[row]];
            for (int index = 0; index < dataCount; index++) {
                if (pieces[index] != null) {
                    ErasureCode.addToParity(parities[row], parityIndexes[row], pieces[index], index, PieceHeader.BYTES);
                }
            }
        }
        ErasureCode.solveParities(parities, parityIndexes, missingIndexes, PieceHeader.BYTES);
        for (int row = 0; row < parities.length; row++) {
            pieces[missingIndexes[row]] = parities[row];
        }
    }
}
