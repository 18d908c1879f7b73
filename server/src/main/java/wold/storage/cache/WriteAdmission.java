package wold.storage.cache;

/**
 * Decides for which tables a write adds its row to the cache. A table whose rows are inserted and not used again, while
 * other rows are in use, is no longer admitted. A bulk load into an idle store is admitted until the cache is full.
 */
final class WriteAdmission {
    static final int MAX_UNUSED_INSERT_COUNT = 1 << 14;

    /** Each use of a table's rows lowers its count of unused inserts by this number. */
    private static final int INSERTS_PER_USE = 8;

    /** Tables share an entry if their ids agree in the low bits. */
    private final int[] unusedInsertCounts = new int[256];

    private boolean hasUseSinceInsert;

    /** Records a read of a row that may exist, or a write of a cached row. */
    void recordUse(int tableId) {
        int index = tableId & (unusedInsertCounts.length - 1);
        unusedInsertCounts[index] = Math.max(0, unusedInsertCounts[index] - INSERTS_PER_USE);
        hasUseSinceInsert = true;
    }

    /** Answers long before {@link #admitInsert} refuses, so that a table is recognized soon after a start. */
    boolean isInsertOnly(int tableId) {
        return unusedInsertCounts[tableId & (unusedInsertCounts.length - 1)] >= MAX_UNUSED_INSERT_COUNT / 16;
    }

    boolean admitsInserts(int tableId) {
        return unusedInsertCounts[tableId & (unusedInsertCounts.length - 1)] < MAX_UNUSED_INSERT_COUNT;
    }

    boolean admitInsert(int tableId, boolean isCacheFull) {
        if (!admitsInserts(tableId)) {
            return false;
        }
        unusedInsertCounts[tableId & (unusedInsertCounts.length - 1)] += hasUseSinceInsert || isCacheFull ? 1 : 0;
        hasUseSinceInsert = false;
        return true;
    }
}
