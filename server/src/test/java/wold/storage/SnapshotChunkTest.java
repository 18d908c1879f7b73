package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.Row;

class SnapshotChunkTest {
    @Test
    void installsASmallSnapshotBelowHalfOfTheReserve(@TempDir Path root) {
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            node.getStore(0).put(new byte[] {1}, new byte[100]);
            node.disk.freeBytes = StorageTestNode.SETTINGS.reserveBytes() / 3;
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(2000);

            assertThat(transfer.isInstalled).isTrue();
            assertThat(node.readRows(1)).hasSize(1);
        }
    }

    /** A shard's pending votes are one row, which can exceed a peer frame. */
    @Test
    void splitsALargeRowIntoBoundedChunks(@TempDir Path root) {
        byte[][] values = {new byte[10], new byte[5 << 20], new byte[3 << 20], new byte[0], new byte[400_000]};
        SplittableRandom random = new SplittableRandom(1);
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            for (int index = 0; index < values.length; index++) {
                random.nextBytes(values[index]);
                node.getStore(0).put(new byte[] {(byte) index}, values[index]);
            }
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runUntil(() -> transfer.isInstalled);

            assertThat(transfer.maxChunkBytes).isLessThan(2 << 20);
            assertThat(node.readRows(1).stream().map(Row::value).toArray(byte[][]::new))
                    .isEqualTo(values);
        }
    }
}
