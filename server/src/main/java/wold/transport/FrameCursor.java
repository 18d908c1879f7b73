package wold.transport;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Iterates over the messages of a frame, and defines their header: a type byte, a two-byte address and a two-byte body
 * length. The length {@code 0xFFFF} means that the actual length follows in four bytes.
 */
public final class FrameCursor {
    static final int HEADER_BYTES = 5;
    static final int MAX_ADDRESS = 0xFFFF;
    private static final int EXTENDED_LENGTH = 0xFFFF;

    private final ByteReader reader;
    private int type;
    private int address;
    private int messageOffset;
    private int bodyOffset;
    private int bodyLength;

    public FrameCursor(byte[] frame) {
        reader = new ByteReader(frame);
    }

    static void beginMessage(ByteWriter frame, int address, int type) {
        frame.writeByte(type).writeInt(address << 16);
    }

    /** Completes the header of the last message of {@code frame}, which starts at {@code messageOffset}. */
    static void endMessage(ByteWriter frame, int messageOffset, int address) {
        int bodyOffset = messageOffset + HEADER_BYTES;
        int bodyLength = frame.getLength() - bodyOffset;
        frame.overwriteInt(messageOffset + 1, address << 16 | Math.min(bodyLength, EXTENDED_LENGTH));
        if (bodyLength >= EXTENDED_LENGTH) {
            byte[] array = frame.writeInt(0).getArray();
            System.arraycopy(array, bodyOffset, array, bodyOffset + Integer.BYTES, bodyLength);
            frame.overwriteInt(bodyOffset, bodyLength);
        }
    }

    /** Returns false at the end of the frame. Throws {@code DecodingException} if the next message is truncated. */
    public boolean advanceMessage() {
        if (!reader.hasRemaining()) {
            return false;
        }
        messageOffset = reader.getPosition();
        type = reader.readByte();
        int addressAndLength = reader.readInt();
        address = addressAndLength >>> 16;
        bodyLength = addressAndLength & EXTENDED_LENGTH;
        if (bodyLength == EXTENDED_LENGTH) {
            bodyLength = reader.readInt();
        }
        bodyOffset = reader.skip(bodyLength);
        return true;
    }

    public int getType() {
        return type;
    }

    public int getAddress() {
        return address;
    }

    public int getMessageOffset() {
        return messageOffset;
    }

    /** Returns the length of the current message with its header. */
    public int getMessageLength() {
        return bodyOffset + bodyLength - messageOffset;
    }

    public ByteReader wrapBody(ByteReader body) {
        return body.wrap(reader.getArray(), bodyOffset, bodyLength);
    }
}
