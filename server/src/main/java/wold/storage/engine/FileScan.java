package wold.storage.engine;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Visits the rows of some files, file by file, past the page cache. It also yields overwritten rows and deletions. */
public final class FileScan {
    private final ReadAheadBuffer readAhead;
    private final BlockReader reader;
    private final ArrayDeque<Partition.Version> versions = new ArrayDeque<>();
    private final Predicate<SortedFile> isSelected;
    private int nextFileIndex;
    private @Nullable FileCursor cursor;

    FileScan(FileDirectory directory, List<Partition> partitions, Predicate<SortedFile> isSelected) {
        this.readAhead = new ReadAheadBuffer(directory);
        this.reader = new BlockReader(directory, readAhead);
        this.isSelected = isSelected;
        partitions.forEach(partition -> versions.add(partition.pinVersion()));
    }

    /** Returns a cursor that is positioned at the next row, or null, which ends the scan and unpins its files. */
    public @Nullable FileCursor moveToNextRow() {
        while (cursor == null || !cursor.moveToNextRow()) {
            cursor = null;
            if (versions.isEmpty()) {
                readAhead.releaseBuffer();
                return null;
            }
            if (nextFileIndex == versions.element().files.size()) {
                versions.remove().close();
                nextFileIndex = 0;
                continue;
            }
            LiveFile live = versions.element().files.get(nextFileIndex++);
            if (isSelected.test(live.file())) {
                cursor = new FileCursor(live.file(), reader, live.listVisibleRanges(live.getKeyRange()), false);
            }
        }
        return cursor;
    }
}
