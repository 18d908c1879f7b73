package wold.storage.engine;

import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** Returns the rows of a merger without its deletions, and records their long runs so that later cursors skip them. */
final class DeletionSkippingCursor implements RowCursor {
    private static final int MIN_RUN_LENGTH = 1024;

    private final Partition.Version version;
    private final CursorMerger merger;
    private final KeyRange range;
    private final boolean descending;
    private final Runnable onClose;
    private boolean isClosed;

    DeletionSkippingCursor(
            Partition.Version version, CursorMerger merger, KeyRange range, boolean descending, Runnable onClose) {
        this.version = version;
        this.merger = merger;
        this.range = range;
        this.descending = descending;
        this.onClose = onClose;
    }

    @Override
    public @Nullable Row readRow() {
        FileCursor cursor = merger.moveToNextKey();
        if (cursor != null && cursor.getValueLength() < 0) {
            cursor = skipDeletions(cursor.copyKey());
        }
        return cursor == null ? null : cursor.copyRow();
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            onClose.run();
            version.close();
        }
    }

    /** Returns the cursor at the next row that has a value, or null at the end of the range. */
    private @Nullable FileCursor skipDeletions(byte[] firstKey) {
        long runLength = 0;
        FileCursor cursor;
        do {
            runLength++;
            cursor = merger.moveToNextKey();
        } while (cursor != null && cursor.getValueLength() < 0);
        if (runLength >= MIN_RUN_LENGTH) {
            version.addEmptyRange(
                    descending
                            ? new KeyRange(
                                    cursor == null ? range.start() : KeyRange.getSuccessor(cursor.copyKey()),
                                    KeyRange.getSuccessor(firstKey))
                            : new KeyRange(firstKey, cursor == null ? range.end() : cursor.copyKey()));
        }
        return cursor;
    }
}
