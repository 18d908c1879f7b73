package wold.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.SeriesKeys;
import wold.storage.format.EngineLayout;

/**
 * Compares a snapshot's rows, in key order, with the engine's rows of the same store version, which must not change meanwhile. It writes
 * deletions for the rows that the snapshot lacks. A call that finds the disk full can be repeated.
 */
public final class SnapshotDelta {
    private static final int KEY_SPACE_END = EngineLayout.PREFIX_BYTES + Integer.BYTES;

    private final Engine engine;
    private final SnapshotFileWriter writer;
    private final LongConsumer reserveBytes;
    private final byte[] prefix;

    /** The append-only rows start here. */
    private final byte[] endKey;

    private final List<KeyRange> deletedRanges = new ArrayList<>();

    /** The stored rows below it are accounted for. */
    private byte[] nextKey;

    private @Nullable RowCursor cursor;

    /** The row at {@link #cursor}; null at its end. */
    private @Nullable Row storedRow;

    /** The series that {@link #cursor} reads, or null for the other rows. */
    private @Nullable Integer seriesId;

    /** {@code reserveBytes} gets the size of each deletion before it is written, and may throw. */
    public SnapshotDelta(Engine engine, byte[] prefix, SnapshotFileWriter writer, LongConsumer reserveBytes) {
        this.engine = engine;
        this.prefix = prefix;
        this.writer = writer;
        this.reserveBytes = reserveBytes;
        nextKey = prefix;
        endKey = Arrays.copyOf(EngineLayout.prependPrefix(prefix, SeriesKeys.createKey(0, 0, 0)), KEY_SPACE_END);
    }

    /** Returns whether the store has the content of {@code row}, which is a key and a value. Otherwise the caller writes that row. */
    public boolean containsRow(byte[] row, int keyLength, int valueLength) {
        byte[] key = Arrays.copyOf(row, keyLength);
        if (SeriesFiles.isSeriesKey(key)) {
            return containsRecords(key);
        }
        if (cursor == null) {
            openCursor(new KeyRange(nextKey, endKey));
        }
        byte[] keySpaceStart = Arrays.copyOf(key, Math.min(keyLength, KEY_SPACE_END));
        if (isStoredRowBefore(keySpaceStart)) {
            // A dropped table and the end of a split's parent need neither reads nor space.
            deletedRanges.add(new KeyRange(nextKey, keySpaceStart));
            nextKey = keySpaceStart;
            openCursor(new KeyRange(nextKey, endKey));
        }
        for (Row stored = storedRow; stored != null && isStoredRowBefore(key); stored = advanceCursor()) {
            reserveBytes.accept(stored.key().length);
            writer.addRow(stored.key(), stored.key().length, -1);
            nextKey = KeyRange.getSuccessor(stored.key());
        }

        nextKey = KeyRange.getSuccessor(key);
        Row stored = storedRow;
        if (stored == null || !Arrays.equals(stored.key(), key)) {
            return false;
        }
        advanceCursor();
        return Arrays.equals(stored.value(), 0, stored.value().length, row, keyLength, keyLength + valueLength);
    }

    /**
     * Replicas divide a series into different rows, whose keys name their last records. So the first row that is written can repeat
     * stored records, which readers skip.
     */
    private boolean containsRecords(byte[] key) {
        int keySeriesId = SeriesKeys.getSeriesId(key, EngineLayout.PREFIX_BYTES);
        if (cursor == null || seriesId == null || seriesId != keySeriesId) {
            seriesId = keySeriesId;
            openCursor(
                    new KeyRange(key, EngineLayout.prependPrefix(prefix, SeriesKeys.createKey(keySeriesId + 1, 0, 0))));
        }
        while (isStoredRowBefore(key)) {
            advanceCursor();
        }
        return storedRow != null;
    }

    /** Call it after the last row. */
    public List<KeyRange> listDeletedRanges() {
        List<KeyRange> ranges = new ArrayList<>(deletedRanges);
        ranges.add(new KeyRange(nextKey, endKey));
        return ranges;
    }

    /** An open cursor keeps compaction from freeing files. The next row opens another. */
    public void closeCursor() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    private boolean isStoredRowBefore(byte[] key) {
        return storedRow != null && Arrays.compareUnsigned(storedRow.key(), key) < 0;
    }

    private void openCursor(KeyRange range) {
        closeCursor();
        cursor = engine.openCursor(range, false);
        advanceCursor();
    }

    private @Nullable Row advanceCursor() {
        storedRow = cursor == null ? null : cursor.readRow();
        return storedRow;
    }
}
