package wold.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.gateway.header.HeaderName;

class HpackDecoderTest {
    private static final List<String> NAMES =
            List.of("authorization", "content-type", "www-authenticate", "x-a", "x-b", "x-" + "n".repeat(200));

    private final HpackDecoder decoder = new HpackDecoder();
    private final HeaderList decoded = new HeaderList();

    @ParameterizedTest
    @ValueSource(ints = {0, 50, Integer.MAX_VALUE})
    void decodesWhatNettyEncodesWithEvictionsAndTableSizeUpdates(int minHuffmanLength) throws Http2Exception {
        var random = new SplittableRandom(minHuffmanLength);
        var encoder = new DefaultHttp2HeadersEncoder((_, _) -> random.nextInt(4) == 0, true, 16, minHuffmanLength);
        for (int round = 0; round < 3_000; round++) {
            if (random.nextInt(200) == 0) {
                encoder.maxHeaderTableSize(random.nextBoolean() ? 4_096 : random.nextInt(300));
            }
            Http2Headers headers = new DefaultHttp2Headers().method("POST").path("/" + random.nextInt(3));
            for (int count = random.nextInt(12); count > 0; count--) {
                int length = random.nextInt(200) == 0 ? 4_100 : random.nextInt(5) * 40;
                headers.add(NAMES.get(random.nextInt(NAMES.size())), "v".repeat(length) + random.nextInt(4));
            }
            ByteBuf block = Unpooled.buffer();
            encoder.encodeHeaders(1, headers, block);
            decodeBlock(block);
            for (CharSequence name : headers.names()) {
                assertThat(String.valueOf(decoded.findValue(HeaderName.resolveName(AsciiString.of(name)))))
                        .isEqualTo(String.join(",", headers.getAll(name)));
            }
        }
    }

    @Test
    void decodesOrRefusesRandomHuffmanCodesLikeNetty() throws Http2Exception {
        var random = new SplittableRandom(1);
        var nettyDecoder = new DefaultHttp2HeadersDecoder(false);
        int validCount = 0;
        for (int round = 0; round < 50_000; round++) {
            byte[] block = new byte[2 + random.nextInt(24)];
            random.nextBytes(block);
            block[0] = 0x04;
            block[1] = (byte) (0x80 + block.length - 2);
            CharSequence expected;
            try {
                expected = nettyDecoder
                        .decodeHeaders(1, Unpooled.wrappedBuffer(block))
                        .path();
            } catch (Http2Exception _) {
                assertThatThrownBy(() -> decodeBlock(Unpooled.wrappedBuffer(block)))
                        .isInstanceOf(Http2Exception.class);
                continue;
            }
            decodeBlock(Unpooled.wrappedBuffer(block));
            assertThat(String.valueOf(decoded.findValue(HeaderName.PATH))).isEqualTo(expected.toString());
            validCount++;
        }
        assertThat(validCount).isGreaterThan(5_000);
    }

    /** Indexes 0 and 62, a truncated string, a late and a large table size, a large integer, and invalid padding. */
    @ParameterizedTest
    @ValueSource(strings = {"80", "be", "040561", "8220", "3fe21f", "ffffffffff0f", "048100"})
    void endsTheConnectionAfterAnInvalidBlock(String hex) {
        assertThatThrownBy(() -> decodeHex(hex)).isInstanceOfSatisfying(Http2Exception.class, error -> {
            assertThat(error.error()).isEqualTo(Http2Error.COMPRESSION_ERROR);
            assertThat(Http2Exception.isStreamError(error)).isFalse();
        });
    }

    /** The names {@code A}, {@code transfer-encoding}, {@code :status}, and {@code :method} after a regular one. */
    @ParameterizedTest
    @ValueSource(strings = {"00014100", "b9", "88", "9082"})
    void refusesOnlyTheRequestAfterAnInvalidName(String hex) throws Http2Exception {
        assertThatThrownBy(() -> decodeHex(hex + "4001610162")).isInstanceOf(Http2Exception.StreamException.class);
        decodeHex("be");
        assertThat(String.valueOf(decoded.findValue(HeaderName.resolveName(AsciiString.of("a")))))
                .isEqualTo("b");
    }

    @Test
    void refusesASmallBlockThatExpandsPastTheLimit() {
        assertThatThrownBy(() -> decodeHex("90".repeat(300)))
                .isInstanceOf(Http2Exception.StreamException.class)
                .hasMessageContaining("16384");
    }

    private void decodeHex(String hex) throws Http2Exception {
        decodeBlock(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
    }

    private void decodeBlock(ByteBuf block) throws Http2Exception {
        decoded.clear();
        decoder.decodeBlock(1, block, decoded);
    }
}
