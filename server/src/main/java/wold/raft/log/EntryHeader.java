package wold.raft.log;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import wold.codec.ByteReader;

/**
 * The header of a log entry: four bytes with the body's length above two bits of kind. From cluster version 6, a short
 * {@link RaftLog#COMMAND} can instead have the bits 10 and its length in one byte, or 11 and its length in two.
 */
final class EntryHeader {
    static final int MAX_BYTES = Integer.BYTES;

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int KIND_BITS = 2;
    private static final int KIND_MASK = (1 << KIND_BITS) - 1;
    private static final int SHORT_FLAG = 0x80;
    private static final int TWO_BYTES_FLAG = 0x40;
    private static final int LENGTH_MASK = 0x3F;

    private EntryHeader() {}

    /** Returns the size of the header. */
    static int writeHeader(byte[] target, int offset, int kind, int bodyLength, boolean allowsShortHeader) {
        if (!allowsShortHeader || kind != RaftLog.COMMAND || bodyLength >>> Byte.SIZE > LENGTH_MASK) {
            INT_VIEW.set(target, offset, bodyLength << KIND_BITS | kind);
            return MAX_BYTES;
        }
        if (bodyLength <= LENGTH_MASK) {
            target[offset] = (byte) (SHORT_FLAG | bodyLength);
            return 1;
        }
        target[offset] = (byte) (SHORT_FLAG | TWO_BYTES_FLAG | bodyLength >>> Byte.SIZE);
        target[offset + 1] = (byte) bodyLength;
        return 2;
    }

    static int getHeaderBytes(byte[] array, int offset) {
        return array[offset] >= 0 ? MAX_BYTES : (array[offset] & TWO_BYTES_FLAG) == 0 ? 1 : 2;
    }

    static int getBodyLength(byte[] array, int offset) {
        return switch (getHeaderBytes(array, offset)) {
            case 1 -> array[offset] & LENGTH_MASK;
            case 2 -> (array[offset] & LENGTH_MASK) << Byte.SIZE | (array[offset + 1] & 0xFF);
            default -> (int) INT_VIEW.get(array, offset) >>> KIND_BITS;
        };
    }

    static int getKind(byte[] array, int offset) {
        return array[offset] < 0 ? RaftLog.COMMAND : array[offset + MAX_BYTES - 1] & KIND_MASK;
    }

    /** Points {@code reader} at the body of the entry at {@code offset}, and returns its kind. */
    static int openBody(byte[] array, int offset, ByteReader reader) {
        reader.wrap(array, offset + getHeaderBytes(array, offset), getBodyLength(array, offset));
        return getKind(array, offset);
    }
}
