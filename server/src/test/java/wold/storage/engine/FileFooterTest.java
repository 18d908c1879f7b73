package wold.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileFooterTest {
    /** Keys "a" and "b", at offsets 0 and 100; 2 rows, 1 deletion and 50 bytes; the hash sum. */
    private static final String REQUIRED_FIELDS = "02" + "016100" + "016264" + "020132" + "0707070707070707";

    @ParameterizedTest
    @CsvSource({"'', false", "00, false", "01, true"})
    void decodesFooterWithOptionalCompressionFlag(String encodedFlag, boolean isCompressed) {
        var expected = new FileFooter(
                new byte[][] {{'a'}, {'b'}}, new long[] {0, 100}, 2, 1, 50, 0x0707070707070707L, isCompressed);

        assertThat(FileFooter.decodeFooter(HexFormat.of().parseHex(REQUIRED_FIELDS + encodedFlag)))
                .usingRecursiveComparison()
                .isEqualTo(expected);
    }
}
