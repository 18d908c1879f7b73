package wold.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;

/**
 * The first frame in each direction of a connection. Every protocol version has the fields through {@code receiverId}.
 *
 * @param refusal why the sender refuses the receiver, or empty
 * @param linkId names this connection at the sender; the lowest byte is its pool
 * @param primaryLinkId for a stripe, the receiver's {@code linkId} of the primary connection; otherwise 0
 */
record Handshake(
        int protocolVersion,
        String clusterId,
        PeerIdentity sender,
        int receiverId,
        String refusal,
        long linkId,
        long primaryLinkId) {
    static final int MAX_BYTES = 4096;
    private static final int MAGIC = 0x574F4C44;

    byte[] encode() {
        return new ByteWriter(128)
                .writeInt(MAGIC)
                .writeVarint(protocolVersion)
                .writeBytes(clusterId.getBytes(UTF_8))
                .writeVarint(sender.nodeId())
                .writeBytes(sender.name().getBytes(UTF_8))
                .writeBytes(sender.site().getBytes(UTF_8))
                .writeBytes(sender.address().getBytes(UTF_8))
                .writeVarint(receiverId)
                .writeBytes(refusal.getBytes(UTF_8))
                .writeLong(linkId)
                .writeLong(primaryLinkId)
                .toByteArray();
    }

    static Handshake decode(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        if (reader.readInt() != MAGIC) {
            throw new DecodingException("the first frame is not a handshake");
        }
        return new Handshake(
                reader.readVarint(),
                readText(reader),
                new PeerIdentity(reader.readVarint(), readText(reader), readText(reader), readText(reader)),
                reader.readVarint(),
                reader.hasRemaining() ? readText(reader) : "",
                reader.hasRemaining() ? reader.readLong() : 0,
                reader.hasRemaining() ? reader.readLong() : 0);
    }

    private static String readText(ByteReader reader) {
        String text = new String(reader.readBytes(), UTF_8);
        if (text.chars().anyMatch(Character::isISOControl)) {
            throw new DecodingException("a handshake field contains a control character");
        }
        return text;
    }
}
