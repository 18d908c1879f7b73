package wold.storage;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.storage.environment.ClusterIdFile;

class ClusterIdFileTest {
    @TempDir
    Path root;

    @Test
    @ExpectedToFail(
            value = "H39: the check throws before the recovery can handle damage",
            withExceptions = AssertionError.class)
    void continuesStartWithUnreadableFile() {
        try (var node = new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 1, 1)) {
            ClusterIdFile.writeClusterId(node.disk, "cluster");
            node.disk.unreadablePrefix = "cluster-id";

            assertThatCode(() -> ClusterIdFile.checkClusterId(node.disk, "cluster"))
                    .doesNotThrowAnyException();
        }
    }
}
