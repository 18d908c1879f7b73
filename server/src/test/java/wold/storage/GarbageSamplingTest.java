package wold.storage;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.storage.environment.StorageSettings;

class GarbageSamplingTest {
    private static final StorageSettings SETTINGS =
            new StorageSettings(256 << 20, 64 << 20, HOURS.toNanos(1), 1 << 16, 64, 1 << 20, false);

    /** Writes wait for the running checkpoint, which waits for each step on its executor. */
    @Test
    void samplesOnePartitionPerStepOnASlowDisk(@TempDir Path root) {
        try (var node = new StorageTestNode(root, SETTINGS, "cluster", 1, 1)) {
            node.disk.onRead = () -> node.advanceClock(MILLISECONDS.toNanos(1));
            long maxStepReadCount = 0;
            for (byte round = 0; round < 2; round++) {
                for (int index = 0; index < 4096; index++) {
                    node.getStore(index % 128).put(new byte[] {1, round, (byte) (index / 128)}, new byte[2048]);
                }
                node.makeCheckpointDue();
                for (int step = 0; step < 20_000; step++) {
                    long previousReadCount = node.disk.readCount;
                    node.runSteps(1);
                    maxStepReadCount = Math.max(maxStepReadCount, node.disk.readCount - previousReadCount);
                }
            }

            assertThat(node.disk.readCount).isGreaterThan(1000);
            assertThat(maxStepReadCount).isLessThan(2 * node.disk.readCount / SETTINGS.getPartitionCount());
        }
    }
}
