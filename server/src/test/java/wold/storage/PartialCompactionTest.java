package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.storage.engine.RowCursor;
import wold.storage.format.EngineLayout;

/** Compares the store with a map while compactions run in parts, between crashes and under open cursors. */
class PartialCompactionTest {
    private static final int KEY_COUNT = 3000;

    private final NavigableMap<Integer, byte[]> expectedRows = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsEveryRowWhileInputsAreDeallocated(long seed, @TempDir Path root) {
        var random = new SplittableRandom(seed);
        long deallocatedBytes = 0;
        for (int startCount = 0; startCount < 12; startCount++) {
            long freeBytes = random.nextLong(60_000, 200_000);
            try (var node = new StorageTestNode(
                    root,
                    StorageTestNode.SETTINGS.withMemoryBytes(32 << 20),
                    "cluster",
                    1,
                    random.nextLong(),
                    disk -> disk.freeBytes = freeBytes)) {
                if (startCount % 3 != 2) {
                    writeRows(node, random);
                }
                for (int round = random.nextInt(2, 10); round > 0; round--) {
                    assertRows(node, random);
                }
                deallocatedBytes += node.disk.deallocatedBytes;
            }
        }
        assertThat(deallocatedBytes).isGreaterThan(500_000);
    }

    private void writeRows(StorageTestNode node, SplittableRandom random) {
        for (int index : random.ints(KEY_COUNT, 0, KEY_COUNT).toArray()) {
            byte[] value = new byte[random.nextInt(300)];
            random.nextBytes(value);
            node.getStore(0)
                    .put(
                            encodeKey(index),
                            expectedRows.compute(index, (_, _) -> random.nextInt(4) == 0 ? null : value));
        }
        node.completeCheckpoint();
    }

    private void assertRows(StorageTestNode node, SplittableRandom random) {
        try (RowCursor cursor = openCursor(node, 0, KEY_COUNT, true)) {
            node.runSteps(random.nextInt(300));
            assertCursor(cursor, expectedRows.descendingMap());
        }
        node.runSteps(random.nextInt(50));
        for (int index = random.nextInt(7); index < KEY_COUNT; index += 7) {
            assertThat(node.getEngine().readValue(encodeEngineKey(index))).isEqualTo(expectedRows.get(index));
            try (RowCursor cursor = openCursor(node, index, index + 7, false)) {
                assertCursor(cursor, expectedRows.subMap(index, true, index + 7, false));
            }
        }
    }

    private static void assertCursor(RowCursor cursor, NavigableMap<Integer, byte[]> rows) {
        rows.forEach((index, value) -> {
            Row row = cursor.readRow();
            assertThat(row.key()).isEqualTo(encodeEngineKey(index));
            assertThat(row.value()).isEqualTo(value);
        });
        assertThat(cursor.readRow()).isNull();
    }

    private static RowCursor openCursor(StorageTestNode node, int startIndex, int endIndex, boolean descending) {
        return node.getEngine()
                .openCursor(new KeyRange(encodeEngineKey(startIndex), encodeEngineKey(endIndex)), descending);
    }

    /** The keys share a long prefix, so that short ranges consult the Bloom filters. */
    private static byte[] encodeKey(int index) {
        return ByteBuffer.allocate(24).putInt(20, index).array();
    }

    private static byte[] encodeEngineKey(int index) {
        return EngineLayout.prependPrefix(EngineLayout.createPrefix(0, 0), encodeKey(index));
    }
}
