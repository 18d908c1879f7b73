package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.CommitWitness.Conversion;
import wold.storage.environment.ConversionFile;
import wold.storage.file.FileDisk;

class ConversionFileTest {
    @ParameterizedTest
    @CsvSource({"2, 0, 10", "2, 11, 11", "3, 0, 0"})
    void keepsAMarkerIdentityOnlyForARepeatedConversion(
            long sequence, long markerIdentity, long expectedIdentity, @TempDir Path directory) {
        try (FileDisk disk = FileDisk.open(directory)) {
            assertThat(ConversionFile.readConversion(disk)).isEmpty();
            ConversionFile.writeConversion(disk, new Conversion(2, 10, new byte[64]));
            ConversionFile.writeConversion(disk, new Conversion(sequence, markerIdentity, new byte[] {7}));
        }
        try (FileDisk disk = FileDisk.open(directory)) {
            assertThat(ConversionFile.readConversion(disk).orElseThrow())
                    .usingRecursiveComparison()
                    .isEqualTo(new Conversion(sequence, expectedIdentity, new byte[] {7}));
        }
    }
}
