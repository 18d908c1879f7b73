package wold.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.VersionRange;

/**
 * The first frame in each direction of a connection. Every release writes its lowest cluster version and the fields through
 * {@code receiverId}. A later release may only append fields.
 *
 * @param refusal why the sender refuses the receiver, or empty
 * @param linkId names this connection at the sender; the lowest byte is its pool
 * @param primaryLinkId for a stripe, the receiver's {@code linkId} of the primary connection; otherwise 0
 */
record Handshake(
        PeerVersions.Offer versions,
        String clusterId,
        PeerIdentity sender,
        int receiverId,
        String refusal,
        long linkId,
        long primaryLinkId) {
    static final int MAX_BYTES = 4096;
    private static final int MAGIC = 0x574F4C44;
    private static final int FIRST_VERSION_WITH_RANGES = 4;

    byte[] encode() {
        return new ByteWriter(128)
                .writeInt(MAGIC)
                .writeVarint(versions.supported().min())
                .writeBytes(clusterId.getBytes(UTF_8))
                .writeVarint(sender.nodeId())
                .writeBytes(sender.name().getBytes(UTF_8))
                .writeBytes(sender.site().getBytes(UTF_8))
                .writeBytes(sender.address().getBytes(UTF_8))
                .writeVarint(receiverId)
                .writeBytes(refusal.getBytes(UTF_8))
                .writeLong(linkId)
                .writeLong(primaryLinkId)
                .writeBytes(versions.release().getBytes(UTF_8))
                .writeVarint(versions.supported().max())
                .writeVarint(versions.finalizedVersion())
                .toByteArray();
    }

    static Handshake decode(byte[] frame) {
        ByteReader reader = new ByteReader(frame);
        if (reader.readInt() != MAGIC) {
            throw new DecodingException("the first frame is not a handshake");
        }
        int minVersion = reader.readVarint();
        String clusterId = readText(reader);
        var sender = new PeerIdentity(reader.readVarint(), readText(reader), readText(reader), readText(reader));
        int receiverId = reader.readVarint();
        String refusal = reader.hasRemaining() ? readText(reader) : "";
        long linkId = reader.hasRemaining() ? reader.readLong() : 0;
        long primaryLinkId = reader.hasRemaining() ? reader.readLong() : 0;
        var versions = minVersion < FIRST_VERSION_WITH_RANGES
                ? new PeerVersions.Offer("before 0.4.0", new VersionRange(minVersion, minVersion), 0)
                : new PeerVersions.Offer(
                        readText(reader), new VersionRange(minVersion, reader.readVarint()), reader.readVarint());
        return new Handshake(versions, clusterId, sender, receiverId, refusal, linkId, primaryLinkId);
    }

    private static String readText(ByteReader reader) {
        String text = new String(reader.readBytes(), UTF_8);
        if (text.chars().anyMatch(Character::isISOControl)) {
            throw new DecodingException("a handshake field contains a control character");
        }
        return text;
    }
}
