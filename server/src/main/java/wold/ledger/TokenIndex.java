package wold.ledger;

import static wold.ledger.FingerprintTable.NOT_FOUND;
import static wold.ledger.FingerprintTable.PAGE_SLOTS;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the segments that may have a token. It batches insertions, and resizes its {@link FingerprintTable} in steps. */
final class TokenIndex {
    private static final double INITIAL_LOAD = 0.58;
    /** While all records are in memory, the ledger is below its final size, so a sparser table saves resizes at no higher peak. */
    private static final double FILLING_INITIAL_LOAD = 0.42;

    private static final double RESIZE_LOAD = 0.78;
    private static final double MAX_LOAD = 0.9;

    /** Under a millisecond of work. A whole table would stall the loop for tens of them (journal/token-ledger.md). */
    private static final int RESIZE_STEP_PAGES = 4;

    private static final int MAX_PENDING_COUNT = 64;

    /** Each flush makes one step, so the insertions during a resize take at most about a tenth of the new table. */
    private static final int MAX_SHRINK_FACTOR = 8;

    private final LedgerPagePool pool;
    private final SegmentQueue segments;
    /** Of records in the last segment. */
    private final int[] pendingFingerprints = new int[MAX_PENDING_COUNT];

    private int pendingCount;
    private long recordCount;
    private @Nullable FingerprintTable table;
    /** Answers lookups until all its pages are copied to {@link #table}. */
    private @Nullable FingerprintTable previousTable;

    private int copiedPageCount;
    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    TokenIndex(LedgerPagePool pool, SegmentQueue segments) {
        this.pool = pool;
        this.segments = segments;
    }

    long getRecordCount() {
        return recordCount;
    }

    /** Must precede the addition of a segment. */
    void prepareSegment() {
        flushTokens();
        if (table != null) {
            table.sweepBuckets();
        }
        if (previousTable != null) {
            previousTable.sweepBuckets();
        }
    }

    /** Adds a record of the last segment. */
    void addToken(long tokenLow) {
        recordCount++;
        pendingFingerprints[pendingCount++] = computeFingerprint(tokenLow);
        if (pendingCount == MAX_PENDING_COUNT) {
            flushTokens();
        }
    }

    void removeRecords(int count) {
        recordCount -= count;
        if (recordCount == 0) {
            clearTables();
        }
    }

    /** Inserts the added tokens, whose cache misses then overlap, and continues a resize. */
    void flushTokens() {
        if (recordCount == 0) {
            return;
        }
        resizeIfDue();
        FingerprintTable target = Objects.requireNonNull(table);
        for (int index = 0; index < pendingCount; index++) {
            prefetchSum += target.prefetchBuckets(pendingFingerprints[index]);
        }
        for (int index = 0; index < pendingCount; index++) {
            target.addEntry(pendingFingerprints[index], (int) (segments.getEndNumber() - 1));
        }
        pendingCount = 0;
    }

    /** See {@link FingerprintTable#findSegment}. */
    long findSegment(long tokenLow, long endNumber) {
        if (pendingCount > 0) {
            flushTokens();
        }
        int fingerprint = computeFingerprint(tokenLow);
        return Math.max(
                table == null ? NOT_FOUND : table.findSegment(fingerprint, endNumber),
                previousTable == null ? NOT_FOUND : previousTable.findSegment(fingerprint, endNumber));
    }

    int getPageCount() {
        return table == null ? 0 : table.getPageCount();
    }

    int prefetchBuckets(long tokenLow) {
        int fingerprint = computeFingerprint(tokenLow);
        return (table == null ? 0 : table.prefetchBuckets(fingerprint))
                + (previousTable == null ? 0 : previousTable.prefetchBuckets(fingerprint));
    }

    void clearTables() {
        closePreviousTable();
        if (table != null) {
            table.close();
            table = null;
        }
        recordCount = 0;
        pendingCount = 0;
    }

    private void resizeIfDue() {
        double initialLoad =
                segments.firstResidentNumber == segments.getFirstNumber() ? FILLING_INITIAL_LOAD : INITIAL_LOAD;
        int pageCount = (int) (recordCount / (initialLoad * PAGE_SLOTS)) + 1;
        if (table == null) {
            table = new FingerprintTable(pool, segments, pageCount);
        }
        double slotCount = (double) table.getPageCount() * PAGE_SLOTS;
        boolean isDue = recordCount > RESIZE_LOAD * slotCount || table.getPageCount() >= 2 * pageCount + 1;
        // A loop's tables fill at the same time. They take turns, so that few hold the memory for two.
        if (previousTable == null
                && isDue
                && (pool.resizeCount == 0
                        || table.getPageCount() <= RESIZE_STEP_PAGES
                        || recordCount > MAX_LOAD * slotCount)) {
            previousTable = table;
            table = new FingerprintTable(pool, segments, Math.max(pageCount, table.getPageCount() / MAX_SHRINK_FACTOR));
            copiedPageCount = 0;
            pool.resizeCount++;
        }
        for (int step = 0; step < RESIZE_STEP_PAGES && previousTable != null; step++) {
            previousTable.copyPage(copiedPageCount++, table);
            if (copiedPageCount == previousTable.getPageCount()) {
                closePreviousTable();
            }
        }
    }

    private void closePreviousTable() {
        if (previousTable != null) {
            previousTable.close();
            previousTable = null;
            pool.resizeCount--;
        }
    }

    private static int computeFingerprint(long tokenLow) {
        int hash = Long.hashCode(tokenLow);
        return hash == 0 ? 1 : hash;
    }
}
