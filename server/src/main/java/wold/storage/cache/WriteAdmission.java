package wold.storage.cache;

/**
 * Decides for which tables a write adds its row to the cache. A table whose rows are inserted and not used again, while
 * other rows are in use, runs out of credit. A bulk load into an idle store does not, so it leaves the cache warm.
 */
final class WriteAdmission {
    static final int MAX_DEBT = 1 << 14;

    /** One use of a table's rows pays for this many of its inserts. */
    private static final int CREDIT_PER_USE = 8;

    /** Tables share an entry if their ids agree in the low bits. */
    private final int[] debts = new int[256];

    private boolean hasUseSinceInsert;

    /** Records a read of a row that may exist, or a write of a cached row. */
    void recordUse(int tableId) {
        int index = tableId & (debts.length - 1);
        debts[index] = Math.max(0, debts[index] - CREDIT_PER_USE);
        hasUseSinceInsert = true;
    }

    /** Answers long before {@link #admitInsert} refuses, so that a table is recognized soon after a start. */
    boolean isInsertOnly(int tableId) {
        return debts[tableId & (debts.length - 1)] >= MAX_DEBT / 16;
    }

    boolean hasCredit(int tableId) {
        return debts[tableId & (debts.length - 1)] < MAX_DEBT;
    }

    boolean admitInsert(int tableId) {
        if (!hasCredit(tableId)) {
            return false;
        }
        debts[tableId & (debts.length - 1)] += hasUseSinceInsert ? 1 : 0;
        hasUseSinceInsert = false;
        return true;
    }
}
