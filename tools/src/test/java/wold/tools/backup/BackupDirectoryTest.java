package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.SyncRecorder;
import wold.tools.location.FileLocation;

class BackupDirectoryTest {
    @Test
    void syncsTheParentOfEachCreatedDirectory(@TempDir Path root) throws IOException {
        var backup = new BackupDirectory(new FileLocation(root.resolve("backups/first")));

        assertThat(SyncRecorder.recordSyncs(() -> backup.createDirectories(List.of())))
                .contains(root, root.resolve("backups"), root.resolve("backups/first"));
    }

    /** A repeated command would accept an existing directory, although its parent was never synced. */
    @Test
    void createsNoDirectoryInAParentThatItCannotSync(@TempDir Path root) throws Exception {
        assumeTrue(
                new ProcessBuilder("unshare", "--user", "true").start().waitFor() == 0,
                "user namespaces are not permitted");
        Path parent = Files.createDirectory(
                root.resolve("parent"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("-wx------")));

        // In a new user namespace, root cannot override permissions.
        Process process = new ProcessBuilder(
                        "unshare",
                        "--user",
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DirectoryCreator.class.getName(),
                        parent.resolve("backup").toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).isOne();
        assertThat(parent.resolve("backup")).doesNotExist();
        assertThat(output).contains(parent + ": needs read and write permission");
    }

    static final class DirectoryCreator {
        public static void main(String[] arguments) {
            new BackupDirectory(new FileLocation(Path.of(arguments[0]))).createDirectories(List.of());
        }
    }
}
