package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.StorageException;

class FileDiskTest {
    /** A device error that outlasts one start quarantines the newly formatted state too. */
    @Test
    void replacesQuarantinedStateOnlyByOneWithRows(@TempDir Path root) {
        try (FileDisk disk = FileDisk.open(root)) {
            for (String name : List.of("rows-1", "rows-2", "manifest-1")) {
                disk.openFile(name).close();
                disk.quarantineContents();
            }

            assertThat(disk.listFiles()).isEmpty();
            assertThat(root.resolve("damaged").toFile().list()).containsExactly("rows-2");
        }
    }

    @ParameterizedTest
    @CsvSource({"28,FULL", "122,FULL", "5,DEVICE_ERROR", "13,FAILED"})
    void classifiesFailureByErrorNumber(int errorNumber, StorageException.Kind expectedKind) {
        String reason = Libc.describeError(errorNumber);
        assertThat(FileDisk.classifyFailure(new IOException(reason))).isEqualTo(expectedKind);
        assertThat(FileDisk.classifyFailure(new java.nio.file.FileSystemException("path", null, reason)))
                .isEqualTo(expectedKind);
    }

    @Test
    void recognizesTheMessageOfARealFullDevice() {
        Path device = Path.of("/dev/full");
        assertThatThrownBy(() -> FileDisk.performOperation(
                        "write", device, () -> Files.write(device, new byte[1], StandardOpenOption.WRITE)))
                .isInstanceOfSatisfying(
                        StorageException.class, e -> assertThat(e.getKind()).isEqualTo(StorageException.Kind.FULL));
    }
}
