package wold.transport.netty;

import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import wold.codec.DecodingException;

/**
 * The compressed form of a payload: its length and one LZ4 block. Items repeat their attribute names and keys, so this
 * about halves a busy leader's traffic; see journal/commit-path-cpu.md.
 */
final class FrameCompressor {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.nativeInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.nativeInstance().safeDecompressor();

    private FrameCompressor() {}

    static int getMaxLength(int payloadLength) {
        return Integer.BYTES + COMPRESSOR.maxCompressedLength(payloadLength);
    }

    /** Writes from offset 0 of {@code target}, which has {@link #getMaxLength} bytes, and returns the length. */
    static int compressPayload(byte[] payload, int length, ByteBuffer target) {
        target.putInt(0, length);
        return Integer.BYTES
                + COMPRESSOR.compress(
                        ByteBuffer.wrap(payload), 0, length, target, Integer.BYTES, target.capacity() - Integer.BYTES);
    }

    static byte[] decompressPayload(byte[] compressed, int maxLength) {
        int length = compressed.length < Integer.BYTES
                ? -1
                : ByteBuffer.wrap(compressed).getInt(0);
        if (length < 0 || length > maxLength) {
            throw new DecodingException("decompressed frame length=" + length + " is outside 0.." + maxLength);
        }
        byte[] payload = new byte[length];
        try {
            int actualLength =
                    DECOMPRESSOR.decompress(compressed, Integer.BYTES, compressed.length - Integer.BYTES, payload, 0);
            if (actualLength != length) {
                throw new DecodingException("frame decompressed to length=" + actualLength + ", expected " + length);
            }
        } catch (LZ4Exception exception) {
            throw new DecodingException(
                    "cannot decompress a frame of length=" + length + ": " + exception.getMessage());
        }
        return payload;
    }
}
