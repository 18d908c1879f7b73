package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.runtime.LoopStorage.Pressure;
import wold.runtime.Row;
import wold.runtime.StorageException;
import wold.storage.engine.SortedFile;
import wold.storage.environment.StorageSettings;

/** What a node does while its free space is below the reserve of 1 MiB. */
class LowSpaceTest {
    private static final StorageSettings SETTINGS = StorageTestNode.SETTINGS.withMemoryBytes(32 << 20);
    private static final int ROW_COUNT = 600;
    private static final int VALUE_BYTES = 1000;
    private static final long SHARD_BYTES = ROW_COUNT * VALUE_BYTES;

    @TempDir
    Path root;

    @Test
    void delaysASnapshotButNoCheckpointWhileTheReserveIsHalfUsed() {
        try (StorageTestNode node = startNode()) {
            writeRows(node, 0);
            setFreeBytes(node, SETTINGS.reserveBytes() / 3);
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(2000);
            assertThat(transfer.isInstalled).isFalse();

            writeRows(node, 2);
            node.disk.freeBytes = Long.MAX_VALUE;
            node.runUntil(() -> transfer.isInstalled);
            assertThat(node.readRows(1)).hasSize(ROW_COUNT);
        }
    }

    @Test
    void installsASnapshotThatFitsWhileTheReserveIsHalfUsed() {
        try (StorageTestNode node = startNode()) {
            node.getStore(0).put(new byte[Integer.BYTES], new byte[10 * VALUE_BYTES]);
            node.completeCheckpoint();
            setFreeBytes(node, SETTINGS.reserveBytes() / 3);
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(2000);
            assertThat(transfer.isInstalled).isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "H23: the changed rows of a snapshot need space beside those that they replace",
            withExceptions = AssertionError.class)
    void replacesAShardWhoseChangedRowsExceedTheFreeSpace() {
        try (StorageTestNode node = startNode()) {
            writeRows(node, 1);
            var random = new SplittableRandom(2);
            for (Row row : node.readRows(1)) {
                random.nextBytes(row.value());
                node.getStore(0).put(row.key(), row.value());
            }
            node.completeCheckpoint();
            node.disk.capacityBytes = node.disk.getAllocatedBytes() + SHARD_BYTES / 2;
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(5000);

            assertThat(transfer.isInstalled).isTrue();
        }
    }

    @Test
    void replacesAShardThatIsLargerThanTheFreeSpace() {
        try (StorageTestNode node = startNode()) {
            writeRows(node, 0);
            writeRows(node, 1);
            node.disk.capacityBytes = node.disk.getAllocatedBytes() + SHARD_BYTES / 2;
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(5000);

            assertThat(transfer.isInstalled).isTrue();
        }
    }

    @Test
    void installsASmallSnapshotBelowTheMinimumReserve() {
        try (StorageTestNode node = startNode()) {
            node.getStore(0).put(new byte[Integer.BYTES], new byte[100]);
            setFreeBytes(node, SETTINGS.reserveBytes() / 10);
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runSteps(2000);
            assertThat(transfer.isInstalled).isFalse();

            transfer.writer.markRequired();
            node.runSteps(2000);
            assertThat(transfer.isInstalled).isTrue();
        }
    }

    @Test
    void freesReplacedRowsBeforeTheCheckpointInterval() {
        try (StorageTestNode node = startNode()) {
            writeRows(node, 1);
            setFreeBytes(node, SETTINGS.reserveBytes() - 1);
            var transfer = new SnapshotTransfer(node, 0, 1);
            node.runUntil(() -> transfer.isInstalled);
            node.runSteps(2000);

            assertThat(countStoredBytes(node)).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"true,true", "false,true", "true,false"})
    void freesLargeRowsBesideManySmallOnes(boolean isFull, boolean isDeletion) {
        assertLargeRowsAreFreed(isFull, isDeletion, 40);
    }

    @Test
    void freesTwoFifthsOfTheLargeRowsBesideManySmallOnes() {
        assertLargeRowsAreFreed(false, true, 16);
    }

    private void assertLargeRowsAreFreed(boolean isFull, boolean isDeletion, int rowCount) {
        try (StorageTestNode node = startNode()) {
            var random = new SplittableRandom(1);
            for (int index = 0; index < 2_000; index++) {
                byte[] value = new byte[index < 40 ? 50_000 : 1];
                random.nextBytes(value);
                node.getStore(0)
                        .put(ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), value);
            }
            node.completeCheckpoint();
            // The first sample needs two files.
            node.getStore(0).put(new byte[] {1}, new byte[1]);
            if (isFull) {
                setFreeBytes(node, SETTINGS.reserveBytes() - 1);
            }
            node.completeCheckpoint();
            node.runSteps(2000);
            assertThat(countStoredBytes(node)).isGreaterThan(2_000_000);

            for (int index = 0; index < rowCount; index++) {
                node.getStore(0)
                        .put(ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), isDeletion ? null : new byte[1]);
            }
            node.completeCheckpoint();
            node.runSteps(2000);

            assertThat(countStoredBytes(node)).isLessThan(200_000 + (40L - rowCount) * 50_000);
        }
    }

    @Test
    void compactsAPartitionWhoseLiveRowsFitIntoTheFreeSpace() {
        assertOverwrittenRowsAreFreed(SETTINGS.reserveBytes() - 1);
    }

    @Test
    void compactsAPartitionWhoseLiveRowsExceedTheFreeSpace() {
        assertOverwrittenRowsAreFreed(SHARD_BYTES * 3 / 4);
    }

    @Test
    void freesDeletedRowsWithFreeSpaceOfAFifthOfTheLiveRows() {
        try (StorageTestNode node = startNode()) {
            writeRows(node, 0);
            long initialBytes = node.disk.getAllocatedBytes();
            node.disk.capacityBytes = initialBytes + SHARD_BYTES / 10;
            for (int index = 0; index < ROW_COUNT; index += 2) {
                node.getStore(0)
                        .put(ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), null);
            }
            node.completeCheckpoint();
            node.runSteps(20_000);

            assertThat(node.disk.getAllocatedBytes()).isLessThan(initialBytes * 6 / 10);
            assertThat(node.readRows(0)).hasSize(ROW_COUNT / 2);
        }
    }

    @Test
    void completesCheckpointsWithFreeSpaceJustAboveTheReserve() {
        try (StorageTestNode node = startNode()) {
            node.disk.freeBytes = SETTINGS.reserveBytes() + SETTINGS.getWriteBufferBytes() + 1;
            for (int index = 0; index < 60; index++) {
                node.getStore(0).put(new byte[] {0, 0, 0, (byte) index}, new byte[VALUE_BYTES]);
                node.completeCheckpoint();
            }
            assertThat(node.readRows(0)).hasSize(60);
        }
    }

    @Test
    void leavesAPartOfTheReserveAfterManySmallSnapshots() {
        try (StorageTestNode node = startNode()) {
            byte[] value = new byte[250];
            node.disk.capacityBytes = SETTINGS.reserveBytes() / 7;
            for (int shard = 1; shard <= 200; shard++) {
                new SplittableRandom(shard).nextBytes(value);
                node.getStore(0).put(new byte[Integer.BYTES], value);
                var transfer = new SnapshotTransfer(node, 0, shard);
                node.runSteps(100);
                assertThat(transfer.isInstalled || shard > 1).isTrue();
            }
            assertThat(node.disk.getFreeBytes()).isGreaterThan(SETTINGS.reserveBytes() / 10);
        }
    }

    @Test
    void deletesSpareLogSegmentsWhileTheReserveIsHalfUsed() {
        try (StorageTestNode node = startNode()) {
            for (int count = 0; count < 100; count++) {
                node.commitRecords("x".repeat(4000));
            }
            node.completeCheckpoint();
            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.matches("log-[0-9]+"))
                    .hasSizeGreaterThan(4);

            setFreeBytes(node, SETTINGS.reserveBytes() / 3);
            node.runSteps(500);
            node.commitRecords("last");

            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.matches("log-[0-9]+"))
                    .hasSizeLessThan(4);
        }
        try (StorageTestNode node = startNode()) {
            assertThat(node.getReplayedTexts()).endsWith("last");
        }
    }

    @Test
    void deletesOrphanFilesBeforeAStartNeedsSpace() throws IOException {
        startNode().close();
        Path orphan = Files.write(root.resolve("data/state/rows-99"), new byte[VALUE_BYTES]);

        assertThatThrownBy(() -> new StorageTestNode(root, SETTINGS, "cluster", 1, 2, disk -> disk.isEngineFull = true))
                .isInstanceOf(StorageException.class);
        assertThat(orphan).doesNotExist();
    }

    private void assertOverwrittenRowsAreFreed(long freeBytes) {
        try (StorageTestNode node = startNode()) {
            setFreeBytes(node, freeBytes);
            writeRows(node, 0);
            writeRows(node, 0);
            node.runSteps(20_000);

            assertThat(countStoredBytes(node)).isBetween(SHARD_BYTES, SHARD_BYTES * 5 / 4);
        }
    }

    private StorageTestNode startNode() {
        return new StorageTestNode(root, SETTINGS, "cluster", 1, 1);
    }

    private static void setFreeBytes(StorageTestNode node, long freeBytes) {
        node.disk.freeBytes = freeBytes;
        node.runUntil(() -> node.getLoop(0).getPressure() == Pressure.DISK_FULL);
    }

    private static long countStoredBytes(StorageTestNode node) {
        return node.getEngine().listFiles().stream()
                .mapToLong(SortedFile::getRowBytes)
                .sum();
    }

    private static void writeRows(StorageTestNode node, int shard) {
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < ROW_COUNT; index++) {
            byte[] value = new byte[VALUE_BYTES];
            random.nextBytes(value);
            node.getStore(shard)
                    .put(ByteBuffer.allocate(Integer.BYTES).putInt(index).array(), value);
        }
        node.completeCheckpoint();
    }
}
