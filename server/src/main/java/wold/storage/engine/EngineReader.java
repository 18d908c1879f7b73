package wold.storage.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** Serves the point reads and range reads of an {@link Engine}. Any thread but a loop may call it. */
final class EngineReader {
    private static final int MAX_POOLED_READER_COUNT = 128;
    private static final int MAX_POOLED_BUFFER_BYTES = 48 << 10;

    private final FileDirectory directory;
    private final Queue<BlockReader> pooledReaders = new ArrayBlockingQueue<>(MAX_POOLED_READER_COUNT);

    EngineReader(FileDirectory directory) {
        this.directory = directory;
    }

    byte @Nullable [] readValue(Partition partition, byte[] key) {
        BlockReader reader = acquireReader();
        byte[] value;
        try (Partition.Version version = partition.pinVersion()) {
            LiveFile live = findNewestFile(version.files, reader, key);
            // A range that is deleted from one file is also deleted from all older files.
            value = live == null || live.isDeleted(key)
                    ? null
                    : reader.block.copyValue(reader.block.findLowerBound(key));
        }
        releaseReader(reader);
        return value;
    }

    RowCursor openCursor(Partition partition, KeyRange range, boolean descending) {
        Partition.Version version = partition.pinVersion();
        List<FileCursor> cursors = new ArrayList<>();
        for (LiveFile live : version.files) {
            if (mayOverlap(live.file(), range)) {
                cursors.add(new FileCursor(live.file(), acquireReader(), live.listVisibleRanges(range), descending));
            }
        }
        CursorMerger merger = new CursorMerger(cursors, descending);
        return new RowCursor() {
            private boolean isClosed;

            @Override
            public @Nullable Row readRow() {
                for (FileCursor cursor = merger.moveToNextKey(); cursor != null; cursor = merger.moveToNextKey()) {
                    Row row = cursor.copyRow();
                    if (row != null) {
                        return row;
                    }
                }
                return null;
            }

            @Override
            public void close() {
                if (!isClosed) {
                    isClosed = true;
                    cursors.forEach(cursor -> releaseReader(cursor.reader));
                    version.close();
                }
            }
        };
    }

    /** Returns whether {@code live} has a visible row or deletion in {@code range}. */
    boolean hasRows(LiveFile live, KeyRange range) {
        if (!mayOverlap(live.file(), range)) {
            return false;
        }
        BlockReader reader = acquireReader();
        boolean hasRows = new FileCursor(live.file(), reader, live.listVisibleRanges(range), false).moveToNextRow();
        releaseReader(reader);
        return hasRows;
    }

    /** Returns whether {@code newerFiles} hold the key of an arbitrary row in the block at {@code offset} of {@code file}. */
    boolean isRowSuperseded(SortedFile file, long offset, List<LiveFile> newerFiles) {
        BlockReader reader = acquireReader();
        reader.readBlockAt(file, offset);
        byte[] key = reader.block.copyKey((int) (offset % reader.block.getRowCount()));
        boolean isSuperseded = findNewestFile(newerFiles, reader, key) != null;
        releaseReader(reader);
        return isSuperseded;
    }

    /** Returns the newest file with a row or a deletion of {@code key}, and leaves its block in {@code reader}. */
    private @Nullable LiveFile findNewestFile(List<LiveFile> files, BlockReader reader, byte[] key) {
        long hash = directory.format.hashKey(key, 0, key.length);
        for (int i = files.size() - 1; i >= 0; i--) {
            SortedFile file = files.get(i).file();
            int section = file.findSection(key);
            if (section >= 0
                    && section < file.getSectionCount()
                    && directory.indexCache.mayContain(file, section, hash)) {
                reader.seekBlock(file, section, key);
                Block block = reader.block;
                int rowIndex = block.findLowerBound(key);
                if (rowIndex < block.getRowCount() && block.compareKey(rowIndex, key) == 0) {
                    return files.get(i);
                }
            }
        }
        return null;
    }

    private boolean mayOverlap(SortedFile file, KeyRange range) {
        int startSection = file.findSection(range.start());
        if (startSection != file.findSection(range.end())) {
            return true;
        }
        if (startSection < 0 || startSection == file.getSectionCount()) {
            return false;
        }
        int prefixBytes = FileFormat.COLLECTION_PREFIX_BYTES;
        return BlockReader.countSharedBytes(range.start(), range.end()) < prefixBytes
                || directory.indexCache.mayContain(
                        file, startSection, directory.format.hashKey(range.start(), 0, prefixBytes));
    }

    private BlockReader acquireReader() {
        BlockReader reader = pooledReaders.poll();
        return reader == null ? new BlockReader(directory, null) : reader;
    }

    private void releaseReader(BlockReader reader) {
        if (reader.getBufferBytes() <= MAX_POOLED_BUFFER_BYTES) {
            // A failed read may have left the buffers inconsistent with the position.
            reader.resetPosition();
            pooledReaders.offer(reader);
        }
    }
}
