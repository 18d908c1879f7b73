package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.ShardStore;

class CachePreloaderTest {
    private static final int ROW_COUNT = 1_200;
    private static final int INSERT_ONLY_TABLE_ID = 1;
    private static final int UPDATED_TABLE_ID = 2;
    private static final byte[] OLD_VALUE = {1};

    @TempDir
    Path directory;

    @Test
    void cachesStoredRowsAfterARestartWithoutHidingLaterWrites() {
        storeRows();
        try (var node = new StorageTestNode(directory, 2)) {
            ShardStore store = node.getStore(0);
            assertThat(store.get(createKey(UPDATED_TABLE_ID, 0))).isSameAs(ShardStore.NOT_CACHED);
            // A deletion adds no row to the cache, so only the write buffer has it.
            for (int index = 0; index < ROW_COUNT / 5; index++) {
                store.put(createKey(UPDATED_TABLE_ID, 5 * index), null);
                node.runSteps(1);
            }
            node.runSteps(500);
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(store.get(createKey(UPDATED_TABLE_ID, index))).isEqualTo(index % 5 == 0 ? null : OLD_VALUE);
            }
        }
    }

    @Test
    void skipsATableWhoseRowsAreOnlyInserted() {
        storeRows();
        try (var node = new StorageTestNode(directory, 2)) {
            ShardStore store = node.getStore(0);
            for (int index = 0; index < ROW_COUNT; index++) {
                store.put(createKey(UPDATED_TABLE_ID, 0), OLD_VALUE);
                store.put(createKey(INSERT_ONLY_TABLE_ID, ROW_COUNT + index), OLD_VALUE);
            }
            node.runSteps(1_000);
            assertThat(store.get(createKey(UPDATED_TABLE_ID, ROW_COUNT - 1))).isEqualTo(OLD_VALUE);
            assertThat(store.get(createKey(INSERT_ONLY_TABLE_ID, 0))).isSameAs(ShardStore.NOT_CACHED);
        }
    }

    @Test
    void skipsATableThatIsFarLargerThanTheCache() {
        storeRows();
        try (var node = new StorageTestNode(directory, 2)) {
            for (int index = 0; index < ROW_COUNT; index++) {
                node.getStore(0).put(createKey(INSERT_ONLY_TABLE_ID, index), new byte[2500]);
            }
            node.completeCheckpoint();
        }
        try (var node = new StorageTestNode(directory, 3)) {
            ShardStore store = node.getStore(0);
            node.runSteps(1_000);

            assertThat(store.get(createKey(UPDATED_TABLE_ID, ROW_COUNT - 1))).isEqualTo(OLD_VALUE);
            assertThat(store.get(createKey(INSERT_ONLY_TABLE_ID, 0))).isSameAs(ShardStore.NOT_CACHED);
        }
    }

    private void storeRows() {
        try (var node = new StorageTestNode(directory, 1)) {
            for (int index = 0; index < ROW_COUNT; index++) {
                node.getStore(0).put(createKey(INSERT_ONLY_TABLE_ID, index), OLD_VALUE);
                node.getStore(0).put(createKey(UPDATED_TABLE_ID, index), OLD_VALUE);
            }
            node.completeCheckpoint();
        }
    }

    private static byte[] createKey(int tableId, int index) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(tableId)
                .putInt(index)
                .array();
    }
}
