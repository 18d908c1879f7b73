package wold.transaction.stream;

import java.util.List;
import java.util.function.Consumer;
import wold.transaction.changelog.AppliedStreams;
import wold.transaction.changelog.ChangeRecord;
import wold.transaction.changelog.RecordPosition;
import wold.transaction.changelog.WallTimeIndex;

/** Finds the row with the first record that has at least {@code wallMillis}, among one replica's records through {@code lastPosition}. */
record WallTimeSearch(long wallMillis, RecordPosition lastPosition, WallTimeIndex index, RowScanner scanner) {
    private static final int SCAN_BYTES = 256 << 10;

    /** Lets a read end within its timeout. The gateway continues the search. */
    private static final int MAX_SCAN_COUNT = 32;

    interface RowScanner {
        /** Passes the values of the retained rows that end after {@code position}, until they have {@code maxBytes}. */
        void scanRows(RecordPosition position, int maxBytes, Consumer<List<byte[]>> onRows);
    }

    /** Passes {@code start}, or a later position through which all records are too old. */
    void findStart(RecordPosition start, Consumer<RecordPosition> onFound) {
        scanRecords(start, MAX_SCAN_COUNT, onFound);
    }

    private void scanRecords(RecordPosition position, int remainingScanCount, Consumer<RecordPosition> onFound) {
        RecordPosition start = index.skipEarlierRecords(position, wallMillis).min(lastPosition);
        if (remainingScanCount == 0 || start.equals(lastPosition)) {
            onFound.accept(start);
            return;
        }
        scanner.scanRows(start, SCAN_BYTES, rows -> {
            RecordPosition skipped = start;
            for (byte[] row : rows) {
                List<ChangeRecord> records = AppliedStreams.readRecords(row);
                if (records.stream()
                        .anyMatch(record -> record.position().isAfter(start)
                                && record.origin().wallMillis() >= wallMillis)) {
                    onFound.accept(skipped.min(lastPosition));
                    return;
                }
                skipped = records.getLast().position();
            }
            scanRecords(rows.isEmpty() ? lastPosition : skipped, remainingScanCount - 1, onFound);
        });
    }
}
