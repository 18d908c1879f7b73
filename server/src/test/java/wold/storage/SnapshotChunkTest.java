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

    @Test
    void limitsTheCopiesOfWriteBuffersAcrossLoops(@TempDir Path root) {
        var settings = StorageTestNode.SETTINGS.withMemoryBytes(64 << 20);
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 2, 1)) {
            for (int index = 0; index < 60; index++) {
                node.getStore(index % 2).put(new byte[] {(byte) index}, new byte[100_000]);
            }
            node.getStore(2).put(new byte[] {1}, new byte[100]);
            var abandonedReader = node.getStore(0).openSnapshot();
            var transfer = new SnapshotTransfer(node, 0, 4);
            assertThat(node.getStore(1).canOpenSnapshot()).isFalse();
            assertThat(node.getStore(2).canOpenSnapshot()).isTrue();

            node.runUntil(() -> transfer.isInstalled);
            // The installation's checkpoint has emptied the buffers.
            for (int index = 0; index < 30; index++) {
                node.getStore(1).put(new byte[] {(byte) index}, new byte[100_000]);
            }
            assertThat(node.getStore(1).canOpenSnapshot()).isTrue();
            node.getStore(1).openSnapshot();
            assertThat(node.getStore(1).canOpenSnapshot()).isFalse();

            abandonedReader.close();
            node.runSteps(100);
            assertThat(node.getStore(1).canOpenSnapshot()).isTrue();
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
