package wold.storage.engine;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.SeriesKeys;
import wold.storage.format.EngineLayout;

/** Reads {@link SeriesFiles} in key order with one open file: the rows of a series ascend from each file to the next. */
final class SeriesCursor implements RowCursor {
    /** The rest of a file from {@code startKey} on, which has no series below {@code seriesId}. */
    private record FilePart(int seriesId, int fileIndex, byte[] startKey) {}

    private final EngineReader reader;
    private final Partition.Version version;
    private final List<SortedFile> files;
    private final byte[] endKey;
    private final long minTimestamp;
    private final PriorityQueue<FilePart> parts =
            new PriorityQueue<>(Comparator.comparingInt(FilePart::seriesId).thenComparingInt(FilePart::fileIndex));
    private @Nullable RowCursor lowerRows;

    /** Reads the first of {@link #parts}. */
    private @Nullable FileCursor cursor;

    SeriesCursor(
            EngineReader reader,
            Partition.Version version,
            List<SortedFile> files,
            KeyRange range,
            long minTimestamp,
            @Nullable RowCursor lowerRows) {
        this.reader = reader;
        this.version = version;
        this.files = files;
        this.minTimestamp = minTimestamp;
        this.lowerRows = lowerRows;
        endKey = range.end();
        for (int index = 0; index < files.size(); index++) {
            parts.add(new FilePart(
                    SeriesFiles.isSeriesKey(range.start()) ? getSeriesId(range.start()) : 0, index, range.start()));
        }
    }

    @Override
    public @Nullable Row readRow() {
        Row lowerRow = lowerRows == null ? null : lowerRows.readRow();
        if (lowerRow != null) {
            return lowerRow;
        }
        closeLowerRows();
        while (!parts.isEmpty()) {
            FilePart part = parts.element();
            if (cursor == null) {
                cursor = reader.openFileCursor(files.get(part.fileIndex), new KeyRange(part.startKey, endKey));
            }
            byte[] key = cursor.moveToNextRow() ? cursor.copyKey() : null;
            if (key == null || getSeriesId(key) != part.seriesId) {
                closeFile();
                parts.remove();
                if (key != null) {
                    parts.add(new FilePart(getSeriesId(key), part.fileIndex, key));
                }
            } else if (SeriesKeys.getTimestamp(key, EngineLayout.PREFIX_BYTES) >= minTimestamp) {
                return cursor.copyRow();
            }
        }
        return null;
    }

    @Override
    public void close() {
        closeLowerRows();
        closeFile();
        version.close();
    }

    private void closeLowerRows() {
        if (lowerRows != null) {
            lowerRows.close();
            lowerRows = null;
        }
    }

    private void closeFile() {
        if (cursor != null) {
            reader.releaseReader(cursor.reader);
            cursor = null;
        }
    }

    private static int getSeriesId(byte[] engineKey) {
        return SeriesKeys.getSeriesId(engineKey, EngineLayout.PREFIX_BYTES);
    }
}
