package wold.codec;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AsciiScansTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void findsTheFirstBlankAmongArbitraryBytes() {
        byte[] bytes = new byte[100];
        for (int round = 0; round < 5_000; round++) {
            random.nextBytes(bytes);
            int start = random.nextInt(20);
            int limit = random.nextInt(start, bytes.length + 1);
            int expectedOffset = IntStream.range(start, limit)
                    .filter(offset -> bytes[offset] == ' ' || bytes[offset] == '\t')
                    .findFirst()
                    .orElse(limit);
            assertThat(AsciiScans.findBlank(bytes, start, limit)).isEqualTo(expectedOffset);
        }
    }

    @Test
    void encodesHexAsTheJdkDoes() {
        byte[] source = new byte[4_096];
        random.nextBytes(source);
        byte[] target = new byte[2 * source.length];
        AsciiScans.encodeHex(source, target);
        assertThat(new String(target, US_ASCII)).isEqualTo(HexFormat.of().formatHex(source));
    }
}
