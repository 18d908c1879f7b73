package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.storage.FileStorage;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;

class StartupReserveTest {
    @Test
    void holdsSpaceUntilAStartFindsTheDiskFull(@TempDir Path root) {
        StorageEnvironment environment = FileStorage.createEnvironment(
                root, root.resolve("marker"), EncryptionSettings.PLAINTEXT, executor -> executor, (_, _) -> {});
        environment.shutdown().run();
        environment.disk().close();

        StartupReserve.updateFile(root, StartupReserve.FILE_BYTES);
        assertThat(root.resolve("startup-reserve")).hasSize(StartupReserve.FILE_BYTES);

        StartupReserve.updateFile(root, 0);
        StartupReserve.updateFile(root, StartupReserve.FILE_BYTES);
        assertThat(root.resolve("startup-reserve")).doesNotExist();
    }
}
