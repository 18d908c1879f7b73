package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.LoopStorage.Pressure;

final class CheckpointPaceTest {
    private static final int SHARD_COUNT = 200;

    @TempDir
    Path root;

    private int rowCount;

    @Test
    void admitsWritesThroughoutCheckpointsThatCannotKeepUp() {
        try (var node =
                new StorageTestNode(root, StorageTestNode.SETTINGS.withMemoryBytes(32 << 20), "cluster", 1, 1)) {
            int blockedStepCount = 0;
            int gapStepCount = 0;
            int longestGapStepCount = 0;
            while (node.storage.getStatistics().checkpointCount() < 3) {
                node.runSteps(1);
                if (node.getLoop(0).getPressure() == Pressure.NONE) {
                    writeRows(node);
                    gapStepCount = 0;
                } else {
                    blockedStepCount++;
                    longestGapStepCount = Math.max(longestGapStepCount, ++gapStepCount);
                }
            }
            assertThat(blockedStepCount).isGreaterThan(3 * SHARD_COUNT);
            assertThat(longestGapStepCount).isLessThan(blockedStepCount / 10);
        }
    }

    private void writeRows(StorageTestNode node) {
        for (int index = 0; index < 40; index++, rowCount++) {
            node.getStore(rowCount % SHARD_COUNT)
                    .put(ByteBuffer.allocate(Integer.BYTES).putInt(rowCount).array(), new byte[1000]);
        }
    }
}
