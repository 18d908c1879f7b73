package wold.storage;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.KeyRange;
import wold.runtime.SizeEstimate;
import wold.storage.environment.StorageSettings;

class SizeEstimateTest {
    private static final int TABLE_ID = 2;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsEachLiveRowOfTheRangeOnce(boolean areChangesInFiles) {
        try (StorageTestNode node =
                new StorageTestNode(root, StorageTestNode.SETTINGS.withMemoryBytes(256 << 20), "cluster", 1, 1)) {
            var random = new SplittableRandom(1);
            for (int index = 0; index < 36_000; index++) {
                byte[] value = new byte[50];
                random.nextBytes(value);
                node.getStore(0).put(createKey(1 + index % 3, index / 3), value);
            }
            node.completeCheckpoint();
            for (int index = 0; index < 12_000; index += 3) {
                node.getStore(0).put(createKey(TABLE_ID, index), null);
                node.getStore(0).put(createKey(TABLE_ID, index + 1), new byte[100]);
            }
            if (areChangesInFiles) {
                node.completeCheckpoint();
            }

            for (int seed = 0; seed < 10; seed++) {
                SizeEstimate estimate = estimateSize(node, 1024, seed);

                assertThat(estimate.getRowCount()).isCloseTo(8_000, withinPercentage(10));
                assertThat(estimate.getByteCount()).isCloseTo(600_000, withinPercentage(15));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100, 1_000})
    void countsSmallRowsAmongLargeOnes(int largeRowInterval) {
        // The pages have the default size, which determines the number of blocks in a section.
        var settings = new StorageSettings(1 << 20, 1 << 20, HOURS.toNanos(1), 1 << 16, 4096, 1 << 20, false);
        try (StorageTestNode node = new StorageTestNode(root, settings.withMemoryBytes(256 << 20), "cluster", 1, 1)) {
            var random = new SplittableRandom(1);
            long byteCount = 0;
            for (int index = 0; index < 20_000; index++) {
                byte[] value = new byte[random.nextInt(largeRowInterval) == 0 ? 100_000 : 30];
                random.nextBytes(value);
                node.getStore(0).put(createKey(TABLE_ID, index), value);
                byteCount += value.length;
            }
            node.completeCheckpoint();

            for (int seed = 0; seed < 20; seed++) {
                SizeEstimate estimate = estimateSize(node, 256, seed);
                assertThat(estimate.getRowCount()).isCloseTo(20_000, withinPercentage(20));
                assertThat(estimate.getByteCount()).isCloseTo(byteCount, withinPercentage(10));
            }
        }
    }

    private static SizeEstimate estimateSize(StorageTestNode node, int sampleCount, int seed) {
        var estimate = new SizeEstimate(sampleCount, seed, value -> value.length);
        var isEstimated = new AtomicBoolean();
        node.getStore(0)
                .estimateSize(
                        new KeyRange(createKey(TABLE_ID, 0), createKey(TABLE_ID + 1, 0)),
                        estimate,
                        () -> isEstimated.set(true));
        node.runUntil(isEstimated::get);
        return estimate;
    }

    private static byte[] createKey(int tableId, int index) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(tableId)
                .putInt(index)
                .array();
    }
}
