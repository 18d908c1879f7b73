package wold.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/**
 * Fills one loop's row cache from the engine after a start or a snapshot, before the replicas lead. A follower reads no
 * rows, and a scanned row costs a small part of a cache miss (journal/failover.md).
 */
final class CachePreloader {
    private static final int PAGE_ROW_COUNT = 1024;
    private static final int PAGE_BYTES = 256 << 10;

    /** Table 0 has the internal rows, which are not cached. */
    private static final byte[] FIRST_KEY = createTableKey(1);

    private static final byte[] END_KEY = createTableKey(Integer.MAX_VALUE);

    private final LoopRows rows;
    private final ArrayDeque<CachedShardStore> pendingStores = new ArrayDeque<>();

    /** The next key of the first pending store. */
    private byte[] startKey = FIRST_KEY;

    private boolean isScanning;

    CachePreloader(LoopRows rows) {
        this.rows = rows;
    }

    /** Called for a new store, and after each change of its generation. */
    void addStore(CachedShardStore store) {
        if (store.equals(pendingStores.peek())) {
            // A scan of the previous generation never calls back.
            isScanning = false;
            startKey = FIRST_KEY;
        } else if (!pendingStores.contains(store)) {
            pendingStores.add(store);
        }
    }

    /** Reads at most one page. A saturated key filter means that the data is far larger than the cache. */
    void tick() {
        if (!isScanning && !pendingStores.isEmpty() && rows.filter.isSelective() && rows.cache.hasSpareCapacity()) {
            isScanning = true;
            pendingStores
                    .element()
                    .scan(new KeyRange(startKey, END_KEY), false, PAGE_ROW_COUNT, PAGE_BYTES, this::admitPage);
        }
    }

    private void admitPage(List<Row> page) {
        isScanning = false;
        int valueBytes = 0;
        for (Row row : page) {
            int tableId =
                    ByteBuffer.wrap(Arrays.copyOf(row.key(), Integer.BYTES)).getInt();
            if (rows.cache.isInsertOnly(tableId)) {
                startKey = createTableKey(tableId + 1);
                return;
            }
            pendingStores.element().preloadRow(row);
            valueBytes += row.value().length;
        }
        if (page.size() < PAGE_ROW_COUNT && valueBytes < PAGE_BYTES) {
            pendingStores.remove();
            startKey = FIRST_KEY;
        } else {
            byte[] lastKey = page.getLast().key();
            startKey = Arrays.copyOf(lastKey, lastKey.length + 1);
        }
    }

    private static byte[] createTableKey(int tableId) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(tableId).array();
    }
}
