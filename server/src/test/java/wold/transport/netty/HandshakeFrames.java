package wold.transport.netty;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import wold.runtime.VersionRange;

/** Encodes the handshake of a peer that runs another release. */
public final class HandshakeFrames {
    private HandshakeFrames() {}

    public static byte[] encodeFrame(int protocolVersion, int receiverId) {
        byte[] payload = new Handshake(
                        new PeerVersions.Offer("9.9.9", new VersionRange(protocolVersion, protocolVersion), 0),
                        "cluster",
                        new PeerIdentity(1, "a0", "a", "127.0.0.1:1"),
                        receiverId,
                        "",
                        1,
                        0)
                .encode();
        return ByteBufUtil.getBytes(
                new FrameCodec().encodeFrame(UnpooledByteBufAllocator.DEFAULT, payload, payload.length, 0, false));
    }
}
