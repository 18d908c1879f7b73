package wold.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wold.codec.DecodingException;

/**
 * The frames of one connection. Each is a length, a CRC32C of what follows, the send time in wall-clock microseconds (0
 * unless delay is injected) and the payload. If the length's sign bit is set, the payload is compressed; the
 * checksum covers it before compression. The next bit marks a piece of a {@link StripedLink}.
 */
final class FrameCodec {
    private static final int CHECKSUM_OFFSET = 4;
    private static final int SEND_TIME_OFFSET = 8;
    private static final int HEADER_BYTES = 16;
    private static final int COMPRESSED_FLAG = Integer.MIN_VALUE;
    private static final int PIECE_FLAG = 1 << 30;
    /** A smaller frame fits one packet, and has little repetition. */
    private static final int MIN_COMPRESSED_BYTES = 1024;

    private final CRC32C checksum = new CRC32C();
    private final ByteBuffer outboundHeader = ByteBuffer.allocate(HEADER_BYTES);
    private final ByteBuffer inboundHeader = ByteBuffer.allocate(HEADER_BYTES);
    private int headerLength;
    private byte @Nullable [] payload;
    private int payloadLength;

    ByteBuf encodeFrame(ByteBufAllocator allocator, byte[] array, int length, long sendMicros, boolean mayCompress) {
        return encodeWithFlags(allocator, array, length, sendMicros, mayCompress, 0);
    }

    ByteBuf encodePiece(ByteBufAllocator allocator, byte[] piece) {
        return encodeWithFlags(allocator, piece, piece.length, 0, false, PIECE_FLAG);
    }

    private ByteBuf encodeWithFlags(
            ByteBufAllocator allocator, byte[] array, int length, long sendMicros, boolean mayCompress, int flags) {
        outboundHeader.putInt(0, length | flags).putLong(SEND_TIME_OFFSET, sendMicros);
        outboundHeader.putInt(CHECKSUM_OFFSET, computeChecksum(outboundHeader, array, length));
        boolean compresses = mayCompress && length >= MIN_COMPRESSED_BYTES;
        int capacity = compresses ? FrameCompressor.getMaxLength(length) : length;
        ByteBuf frame = allocator.directBuffer(HEADER_BYTES + capacity).writeBytes(outboundHeader.array());
        int compressedLength = compresses
                ? FrameCompressor.compressPayload(
                        array, length, frame.nioBuffer(HEADER_BYTES, capacity).slice())
                : length;
        return compressedLength < length
                ? frame.setInt(0, compressedLength | COMPRESSED_FLAG).writerIndex(HEADER_BYTES + compressedLength)
                : frame.writeBytes(array, 0, length);
    }

    /** Consumes {@code input} up to the end of the next frame and returns its payload, or null if it is incomplete. */
    byte @Nullable [] decodeFrame(ByteBuf input, int maxLength) {
        byte[] target = payload;
        if (target == null) {
            headerLength += copyAvailable(input, inboundHeader.array(), headerLength);
            if (headerLength < HEADER_BYTES) {
                return null;
            }
            int length = inboundHeader.getInt(0) & ~(COMPRESSED_FLAG | PIECE_FLAG);
            if (length > maxLength) {
                throw new DecodingException("frame length=" + length + " is outside 0.." + maxLength);
            }
            target = new byte[length];
            payload = target;
        }
        payloadLength += copyAvailable(input, target, payloadLength);
        if (payloadLength < target.length) {
            return null;
        }
        if ((inboundHeader.getInt(0) & COMPRESSED_FLAG) != 0) {
            target = FrameCompressor.decompressPayload(target, maxLength);
        }
        if (computeChecksum(inboundHeader, target, target.length) != inboundHeader.getInt(CHECKSUM_OFFSET)) {
            throw new DecodingException("checksum mismatch in a frame of length=" + target.length);
        }
        headerLength = 0;
        payloadLength = 0;
        payload = null;
        return target;
    }

    /** Returns the send time of the frame that was decoded last. */
    long getSendMicros() {
        return inboundHeader.getLong(SEND_TIME_OFFSET);
    }

    /** Returns whether the frame that was decoded last is a piece. */
    boolean isPiece() {
        return (inboundHeader.getInt(0) & PIECE_FLAG) != 0;
    }

    private static int copyAvailable(ByteBuf input, byte[] target, int offset) {
        int count = Math.min(input.readableBytes(), target.length - offset);
        input.readBytes(target, offset, count);
        return count;
    }

    private int computeChecksum(ByteBuffer header, byte[] array, int length) {
        checksum.reset();
        checksum.update(header.array(), header.arrayOffset() + SEND_TIME_OFFSET, Long.BYTES);
        checksum.update(array, 0, length);
        return (int) checksum.getValue() ^ (header.getInt(0) & PIECE_FLAG);
    }
}
