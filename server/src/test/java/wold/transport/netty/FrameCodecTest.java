package wold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import wold.codec.DecodingException;
import wold.runtime.VersionRange;

class FrameCodecTest {
    private static final int MAX_LENGTH = 5000;

    @Property(seed = "1", tries = 300)
    void decodesFramesFromChunksOfAnySize(
            @ForAll @Size(max = 8) List<byte[]> payloads, @ForAll @IntRange(min = 1, max = 100) int chunkLength) {
        List<byte[]> decoded = new ArrayList<>();
        decodeStream(encodeStream(payloads), chunkLength, decoded);
        assertThat(decoded).containsExactlyElementsOf(payloads);
    }

    @Property(seed = "2", tries = 2000)
    void yieldsOnlyFramesBeforeFlippedBit(
            @ForAll @Size(min = 1, max = 5) List<byte[]> payloads, @ForAll @IntRange(max = 1 << 20) int bitIndex) {
        byte[] stream = encodeStream(payloads);
        stream[bitIndex / 8 % stream.length] ^= (byte) (1 << bitIndex % 8);
        List<byte[]> decoded = new ArrayList<>();
        try {
            decodeStream(stream, 64, decoded);
        } catch (DecodingException exception) {
            assertThat(exception).hasMessageContaining("length=");
        }
        assertThat(decoded)
                .hasSizeLessThan(payloads.size())
                .containsExactlyElementsOf(payloads.subList(0, decoded.size()));
    }

    @Test
    void refusesOversizedFrameFromItsHeader() {
        byte[] header = Arrays.copyOf(encodeStream(List.of(createRandomBytes(MAX_LENGTH + 1))), 16);
        assertThatThrownBy(() -> decodeStream(header, 16, new ArrayList<>())).hasMessageContaining("length=5001");
    }

    @Test
    void compressesOnlyLargeRepetitiveFrames() {
        byte[] repetitive = Arrays.copyOf(createRandomBytes(100), MAX_LENGTH);
        List<byte[]> payloads = List.of(repetitive, createRandomBytes(2000), new byte[1000]);
        List<byte[]> decoded = new ArrayList<>();
        byte[] stream = encodeStream(payloads);
        decodeStream(stream, 7, decoded);

        assertThat(stream).hasSizeBetween(3100, 3300);
        assertThat(decoded).containsExactlyElementsOf(payloads);
    }

    @Test
    void refusesFrameThatWouldDecompressAboveTheLimit() {
        byte[] stream = encodeStream(List.of(new byte[MAX_LENGTH + 1]));
        assertThatThrownBy(() -> decodeStream(stream, 64, new ArrayList<>())).hasMessageContaining("length=5001");
    }

    @Test
    void yieldsNoAlteredPayloadFromADamagedCompressedFrame() {
        byte[] payload = Arrays.copyOf(createRandomBytes(100), 2000);
        int rejectedCount = 0;
        for (int bitIndex = 0; bitIndex < 1000; bitIndex++) {
            byte[] stream = encodeStream(List.of(payload));
            stream[bitIndex / 8] ^= (byte) (1 << bitIndex % 8);
            List<byte[]> decoded = new ArrayList<>();
            try {
                decodeStream(stream, 64, decoded);
            } catch (DecodingException exception) {
                rejectedCount++;
            }
            assertThat(decoded).allMatch(frame -> Arrays.equals(frame, payload));
        }
        assertThat(rejectedCount).isGreaterThan(900);
    }

    @Test
    void handshakeMutationsDecodeDifferentlyOrFailCleanly() {
        Handshake handshake = new Handshake(
                new PeerVersions.Offer("0.5.0", new VersionRange(4, 5), 5),
                "cluster",
                new PeerIdentity(7, "a0", "a", "127.0.0.1:1"),
                300,
                "refusal",
                5,
                6);
        assertThat(Handshake.decode(handshake.encode())).isEqualTo(handshake);
        Random random = new Random(3);
        for (int i = 0; i < 5000; i++) {
            byte[] bytes = handshake.encode();
            bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
            try {
                assertThat(Handshake.decode(bytes)).isNotEqualTo(handshake);
            } catch (DecodingException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            }
        }
    }

    private static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    private static byte[] encodeStream(List<byte[]> payloads) {
        var stream = new ByteArrayOutputStream();
        for (byte[] payload : payloads) {
            ByteBuf frame =
                    new FrameCodec().encodeFrame(UnpooledByteBufAllocator.DEFAULT, payload, payload.length, 5, true);
            stream.writeBytes(ByteBufUtil.getBytes(frame));
            frame.release();
        }
        return stream.toByteArray();
    }

    private static void decodeStream(byte[] stream, int chunkLength, List<byte[]> decoded) {
        FrameCodec codec = new FrameCodec();
        for (int offset = 0; offset < stream.length; offset += chunkLength) {
            ByteBuf chunk = Unpooled.wrappedBuffer(stream, offset, Math.min(chunkLength, stream.length - offset));
            while (chunk.isReadable()) {
                byte[] frame = codec.decodeFrame(chunk, MAX_LENGTH);
                if (frame != null) {
                    decoded.add(frame);
                }
            }
        }
    }
}
