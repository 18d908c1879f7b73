package wold.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.ShardStore;
import wold.storage.CachedShardStore;
import wold.storage.LoopRows;
import wold.storage.StorageLoop;
import wold.storage.StorageTestNode;

class FilteredCacheTest {
    private static final byte[] VALUE = new byte[200];

    @Test
    void updatesRowThatWasCachedAsAbsentBeforeTheFilterWasComplete(@TempDir Path root) {
        try (StorageTestNode node = new StorageTestNode(root, 0)) {
            ShardStore store = node.getStore(0);
            // The cache evicts this row when it first fills.
            store.put(createKey(1, -2), VALUE);
            byte[] key = createKey(1, -1);
            assertThat(((CachedShardStore) store).findInMemory(key)).isSameAs(ShardStore.NOT_CACHED);
            LoopRows rows = ((StorageLoop) node.getLoop(0)).getRows();
            rows.cache.admitValue(rows.lookupKey, null);
            // Inserts fill the cache, so that it admits no further insert.
            for (int row = 0; row < 4000; row++) {
                store.put(createKey(1, row), VALUE);
            }
            store.put(key, VALUE);
            assertThat(store.get(key)).isEqualTo(VALUE);
        }
    }

    private static byte[] createKey(int tableId, int row) {
        return ByteBuffer.allocate(8).putInt(tableId).putInt(row).array();
    }
}
