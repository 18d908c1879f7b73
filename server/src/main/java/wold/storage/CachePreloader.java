package wold.storage;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/**
 * Fills one loop's row cache from the engine after a start or a snapshot, before the replicas lead. A follower reads no
 * rows, and a scanned row costs a small part of a cache miss (journal/failover.md).
 */
final class CachePreloader {
    private static final int PAGE_ROW_COUNT = 1024;
    private static final int PAGE_BYTES = 256 << 10;

    /** A table of this multiple of the cache's size is skipped: few reads would hit, and it would displace smaller tables. */
    private static final int MAX_TABLE_FACTOR = 4;

    /** Table 0 has the internal rows, which are not cached. */
    private static final byte[] FIRST_KEY = createTableKey(1);

    private static final byte[] END_KEY = createTableKey(Integer.MAX_VALUE);

    private final LoopRows rows;
    private final Set<CachedShardStore> allStores = new HashSet<>();
    private final long maxTableBytes;
    private final ArrayDeque<CachedShardStore> pendingStores = new ArrayDeque<>();

    /** The next key of the first pending store. */
    private byte[] startKey = FIRST_KEY;

    private boolean isScanning;

    CachePreloader(LoopRows rows, long cacheBytes) {
        this.rows = rows;
        this.maxTableBytes = MAX_TABLE_FACTOR * cacheBytes;
    }

    /** Called for a new store, and after each change of its store version. */
    void addStore(CachedShardStore store) {
        allStores.add(store);
        if (store.equals(pendingStores.peek())) {
            // A scan of the previous store version never calls back.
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
        int previousTableId = 0;
        for (Row row : page) {
            int tableId =
                    ByteBuffer.wrap(Arrays.copyOf(row.key(), Integer.BYTES)).getInt();
            if (tableId != previousTableId && skipsTable(tableId)) {
                startKey = createTableKey(tableId + 1);
                return;
            }
            previousTableId = tableId;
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

    /** Keys are hashed, so the other shards hold about as much of the table as the current one. */
    private boolean skipsTable(int tableId) {
        var range = new KeyRange(createTableKey(tableId), createTableKey(tableId + 1));
        return rows.cache.isInsertOnly(tableId)
                || pendingStores.element().estimateStoredBytes(range) * allStores.size() > maxTableBytes;
    }

    private static byte[] createTableKey(int tableId) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(tableId).array();
    }
}
