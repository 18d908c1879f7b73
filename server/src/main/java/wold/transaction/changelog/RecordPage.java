package wold.transaction.changelog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.time.TimestampClock;

/**
 * Consecutive records of one shard.
 *
 * @param resolvedTimestamp every record after {@code nextCursor} has a higher commit timestamp
 * @param isLast whether no record will follow
 */
public record RecordPage(
        List<ChangeRecord> records, StreamCursor nextCursor, long resolvedTimestamp, boolean hasMore, boolean isLast) {
    /** Omits the records after the split at {@code splitTimestamp}. The resolved timestamp must also hold for the split's child. */
    public RecordPage endBefore(long splitTimestamp, StreamCursor cursor) {
        List<ChangeRecord> earlier = records.stream()
                .filter(record -> record.position().timestamp() < splitTimestamp)
                .toList();
        if (hasMore && nextCursor.position().timestamp() < splitTimestamp) {
            return new RecordPage(records, nextCursor, Math.min(resolvedTimestamp, splitTimestamp - 1), true, false);
        }
        return new RecordPage(
                earlier,
                earlier.isEmpty() ? cursor : new StreamCursor(earlier.getLast().position()),
                TimestampClock.NO_TIMESTAMP,
                false,
                true);
    }

    /** Returns null if the record that follows {@code cursor} has expired, unless the cursor allows that. */
    public static @Nullable RecordPage decodeRows(StreamResult.Rows rows, StreamCursor cursor, int maxRecordCount) {
        List<ChangeRecord> records = new ArrayList<>();
        RecordPosition position = cursor.position();
        long minWallMillis = cursor.minWallMillis();
        long resolvedTimestamp = TimestampClock.NO_TIMESTAMP;
        for (int index = 0; index < rows.values().size() && records.size() < maxRecordCount; index++) {
            var row = new ByteReader(rows.values().get(index));
            long rowResolvedTimestamp = row.readLong();
            RecordPosition previous = RecordPosition.readFrom(row);
            if (previous.isAfter(position) && (index > 0 || !cursor.skipsExpired())) {
                return null;
            }
            while (row.hasRemaining() && records.size() < maxRecordCount) {
                ChangeRecord record = ChangeRecord.readFrom(row, previous);
                previous = record.position();
                if (previous.isAfter(position)) {
                    position = previous;
                    if (minWallMillis == 0 || record.origin().wallMillis() >= minWallMillis) {
                        minWallMillis = 0;
                        records.add(record);
                    }
                }
            }
            resolvedTimestamp =
                    row.hasRemaining() ? resolvedTimestamp : Math.min(rowResolvedTimestamp, rows.resolvedTimestamp());
        }
        if (rows.values().isEmpty() && rows.lastPosition().isAfter(position)) {
            if (!cursor.skipsExpired()) {
                return null;
            }
            position = rows.lastPosition();
        }
        boolean isAtEnd = !rows.lastPosition().isAfter(position);
        return new RecordPage(
                records,
                new StreamCursor(position, false, minWallMillis),
                isAtEnd ? rows.resolvedTimestamp() : resolvedTimestamp,
                !isAtEnd,
                isAtEnd && rows.isClosed());
    }
}
