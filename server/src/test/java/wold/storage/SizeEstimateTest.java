package wold.storage;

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
                var estimate = new SizeEstimate(1024, seed, value -> value.length);
                var isEstimated = new AtomicBoolean();
                node.getStore(0)
                        .estimateSize(
                                new KeyRange(createKey(TABLE_ID, 0), createKey(TABLE_ID + 1, 0)),
                                estimate,
                                () -> isEstimated.set(true));
                node.runUntil(isEstimated::get);

                assertThat(estimate.getRowCount()).isCloseTo(8_000, withinPercentage(10));
                assertThat(estimate.getByteCount()).isCloseTo(600_000, withinPercentage(15));
            }
        }
    }

    private static byte[] createKey(int tableId, int index) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(tableId)
                .putInt(index)
                .array();
    }
}
