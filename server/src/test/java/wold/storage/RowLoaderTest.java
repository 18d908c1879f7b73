package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowLoaderTest {
    @Test
    void reportsTheDelayOfALoadUntilItFinishes(@TempDir Path directory) {
        try (var node = new TestNode(directory, 1)) {
            var loaded = new AtomicBoolean();
            node.getStore(0).load(List.of(new byte[] {0, 0, 0, 2, 1}), () -> loaded.set(true));
            node.runUntil(() -> node.getLoop(0).getLoadDelayNanos() > 0);
            assertThat(loaded).isFalse();
            node.runUntil(loaded::get);
            assertThat(node.getLoop(0).getLoadDelayNanos()).isZero();
        }
    }
}
