package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.storage.file.CompactionPolicy.READ_HEAVY;
import static wold.storage.file.CompactionPolicy.WRITE_HEAVY;

import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    private static final double BYTES_PER_SECOND = 100e6;

    @Test
    void speedsUpOnlyForRunsBeyondThoseThatArriveDuringOneMerge() {
        assertThat(WRITE_HEAVY.computeRateLimit(BYTES_PER_SECOND, 39)).isEqualTo(150_000_000);
        assertThat(WRITE_HEAVY.computeRateLimit(BYTES_PER_SECOND, 46)).isEqualTo(300_000_000);
    }

    @Test
    void keepsMergingAfterWritesStop() {
        assertThat(WRITE_HEAVY.computeRateLimit(0, 24)).isEqualTo(CompactionPolicy.MIN_BYTES_PER_SECOND);
    }

    @Test
    void changesWithTheShareOfReadsButNotBetweenItsThresholds() {
        assertThat(WRITE_HEAVY.adaptToLoad(BYTES_PER_SECOND, 30_000)).isEqualTo(READ_HEAVY);
        assertThat(WRITE_HEAVY.adaptToLoad(BYTES_PER_SECOND, 20_000)).isEqualTo(WRITE_HEAVY);
        assertThat(READ_HEAVY.adaptToLoad(BYTES_PER_SECOND, 20_000)).isEqualTo(READ_HEAVY);
        assertThat(READ_HEAVY.adaptToLoad(BYTES_PER_SECOND, 10_000)).isEqualTo(WRITE_HEAVY);
    }
}
