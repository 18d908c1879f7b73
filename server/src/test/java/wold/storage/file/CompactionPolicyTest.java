package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import wold.runtime.StorageException;

class CompactionPolicyTest {
    private static final double BYTES_PER_SECOND = 100e6;

    @Test
    void spendsDiskSpaceOnlyWhileItIsPlentiful() {
        CompactionPolicy policy = CompactionPolicy.INITIAL.adaptToLoad(BYTES_PER_SECOND, 0, 100, 301);
        assertThat(policy.maxAmplificationPercent()).isEqualTo(600);
        assertThat(policy.adaptToLoad(BYTES_PER_SECOND, 0, 100, 200)).isEqualTo(policy);
        assertThat(policy.adaptToLoad(BYTES_PER_SECOND, 0, 100, 199).maxAmplificationPercent())
                .isEqualTo(200);
    }

    @Test
    void speedsUpOnlyForRunsBeyondThoseThatArriveDuringOneMerge() {
        assertThat(CompactionPolicy.INITIAL.computeRateLimit(BYTES_PER_SECOND, 33))
                .isEqualTo(150_000_000);
        assertThat(CompactionPolicy.INITIAL.computeRateLimit(BYTES_PER_SECOND, 40))
                .isGreaterThan(300_000_000);
    }

    @Test
    void mergesEarlierAndFasterWhileReadsAreFrequent() {
        CompactionPolicy policy = CompactionPolicy.INITIAL.adaptToLoad(BYTES_PER_SECOND, 30_000, 100, 0);
        assertThat(policy.triggerRunCount()).isEqualTo(8);
        assertThat(policy.computeRateLimit(BYTES_PER_SECOND, 8)).isEqualTo(300_000_000);
    }

    @Test
    void reachesTheOptionsOfTheDatabase(@TempDir Path directory) throws Exception {
        RocksDB.loadLibrary();
        try (RocksOptions options = new RocksOptions(1 << 20, false);
                RocksDB database = RocksDB.open(options.getOptions(), directory.toString())) {
            new CompactionTuner(database, options.getRateLimiter(), directory).recordFile(1 << 20);
            try (var files = Files.list(directory)) {
                Path newestOptions = files.filter(
                                file -> file.getFileName().toString().startsWith("OPTIONS"))
                        .max(Path::compareTo)
                        .orElseThrow();
                assertThat(Files.readString(newestOptions))
                        .contains("max_size_amplification_percent=600", "min_merge_width=4", "size_ratio=100");
            }
            assertThatThrownBy(() -> RocksCApi.setOption(database, "unknown_option", "1"))
                    .isInstanceOf(StorageException.class)
                    .hasStackTraceContaining("unknown_option");
        }
    }
}
