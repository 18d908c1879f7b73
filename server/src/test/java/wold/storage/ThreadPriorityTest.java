package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;

class ThreadPriorityTest {
    /** A Linux thread inherits the niceness of its creator. */
    @Test
    void keepsNicenessOfTasksThatTheCheckpointThreadSubmits(@TempDir Path root) throws Exception {
        Callable<String> readNiceness = () -> {
            String status = Files.readString(Path.of("/proc/thread-self/stat"));
            return status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16];
        };
        StorageEnvironment environment = FileStorage.createEnvironment(
                root.resolve("data"),
                root.resolve("marker"),
                EncryptionSettings.PLAINTEXT,
                executor -> executor,
                (_, _) -> {});
        try {
            for (Executor executor :
                    List.of(environment.logExecutor(), environment.maintenanceExecutor(), environment.readExecutor())) {
                var task = new FutureTask<>(readNiceness);
                environment.checkpointExecutor().execute(() -> executor.execute(task));
                assertThat(task.get()).isEqualTo(readNiceness.call());
            }
        } finally {
            environment.shutdown().run();
            environment.disk().close();
        }
    }
}
