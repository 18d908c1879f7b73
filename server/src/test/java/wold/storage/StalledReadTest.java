package wold.storage;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.LoopStorage;

class StalledReadTest {
    @Test
    void reportsTheStallAndRefusesEntriesOnceTheWriteBuffersAreFull(@TempDir Path root) {
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            LoopStorage storage = node.getLoop(0);
            node.getStore(0).put(new byte[] {1}, new byte[1]);
            node.completeCheckpoint();
            node.runSteps(2000);
            AtomicBoolean hasStalled = new AtomicBoolean();
            node.disk.onRead = () -> {
                if (!hasStalled.getAndSet(true)) {
                    node.runUntil(() -> storage.getStallNanos() > SECONDS.toNanos(3));
                    assertThat(node.storage.getStatistics().stallNanos()).isEqualTo(storage.getStallNanos());
                    assertThat(storage.canAcceptEntries()).isTrue();
                    node.getStore(0)
                            .put(new byte[] {2}, new byte[(int) StorageTestNode.SETTINGS.getWriteBufferBytes()]);
                    node.runSteps(500);
                    assertThat(storage.canAcceptEntries()).isFalse();
                }
            };

            assertThat(node.readRows(0)).hasSize(1);
            assertThat(hasStalled).isTrue();
            node.runUntil(() -> storage.getStallNanos() == 0 && storage.canAcceptEntries());
        }
    }
}
