package wold.transaction.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransactionSettingsTest {
    @Test
    void doublesTheResendIntervalUpToALimit() {
        LongStream sendMillis = LongStream.iterate(
                0, ageMillis -> ageMillis + TransactionSettings.DEFAULT.getResendIntervalMillis(ageMillis));
        assertThat(sendMillis.limit(7)).containsExactly(0L, 400L, 800L, 1600L, 3200L, 6400L, 9600L);
    }
}
