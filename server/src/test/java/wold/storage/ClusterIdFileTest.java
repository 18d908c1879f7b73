package wold.storage;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.storage.environment.ClusterIdFile;

class ClusterIdFileTest {
    @TempDir
    Path root;

    @Test
    void continuesStartWithUnreadableFile() {
        try (var node = new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 1, 1)) {
            ClusterIdFile.writeClusterId(node.disk, "cluster");
            node.disk.unreadablePrefix = "cluster-id";

            assertThatCode(() -> ClusterIdFile.checkClusterId(node.disk, "cluster"))
                    .doesNotThrowAnyException();
            ClusterIdFile.writeClusterId(node.disk, "cluster");

            node.disk.unreadablePrefix = "none";
            assertThatCode(() -> ClusterIdFile.checkClusterId(node.disk, "other"))
                    .hasMessageContaining("belongs to cluster_id=cluster");
        }
    }
}
