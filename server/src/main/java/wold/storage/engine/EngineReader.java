package wold.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;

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

    void prefetchValue(Partition partition, byte[] key) {
        long hash = directory.format.hashKey(key, 0, key.length);
        try (Partition.Version version = partition.pinVersion()) {
            for (LiveFile live : version.files.reversed()) {
                int section = findCandidateSection(live, key, hash);
                if (section >= 0) {
                    BlockReader reader = acquireReader();
                    reader.prefetchBlock(live.file(), section, key);
                    releaseReader(reader);
                    return;
                }
            }
        }
    }

    RowCursor openCursor(Partition partition, KeyRange range, boolean descending) {
        Partition.Version version = partition.pinVersion();
        List<KeyRange> parts = version.excludeEmptyRanges(range);
        List<FileCursor> cursors = new ArrayList<>();
        for (LiveFile live : version.files) {
            List<KeyRange> visibleRanges = new ArrayList<>();
            for (KeyRange part : parts) {
                if (live.isMerged(part.start()) || mayOverlap(live.file(), part)) {
                    visibleRanges.addAll(live.listVisibleRanges(part));
                }
            }
            if (!visibleRanges.isEmpty()) {
                cursors.add(new FileCursor(live.file(), acquireReader(), visibleRanges, descending));
            }
        }
        return new DeletionSkippingCursor(
                version,
                new CursorMerger(cursors, descending),
                range,
                descending,
                () -> cursors.forEach(cursor -> releaseReader(cursor.reader)));
    }

    /** Hides those {@code ranges}, which are ordered by their starts, in which {@code live} has a visible row or deletion. */
    LiveFile deleteRanges(LiveFile live, List<KeyRange> ranges) {
        return deleteRanges(live, ranges, _ -> {});
    }

    /** Also passes those ranges to {@code onDeleted}. One read covers all ranges between two adjacent keys of the file. */
    LiveFile deleteRanges(LiveFile live, List<KeyRange> ranges, Consumer<KeyRange> onDeleted) {
        BlockReader reader = acquireReader();
        KeyRange fileRange = live.getKeyRange();
        LiveFile result = live;
        // The file has no visible key from the start of the current range up to this one.
        byte[] nextKey = fileRange.start();
        for (KeyRange range : ranges) {
            if (Arrays.compareUnsigned(range.end(), nextKey) <= 0) {
                continue;
            }
            List<KeyRange> remainder = result.listVisibleRanges(new KeyRange(range.start(), fileRange.end()));
            FileCursor cursor = new FileCursor(live.file(), reader, remainder, false);
            if (!cursor.moveToNextRow()) {
                break;
            }
            nextKey = cursor.copyKey();
            if (range.contains(nextKey)) {
                result = result.withDeletedRange(range);
                onDeleted.accept(range);
            }
        }
        releaseReader(reader);
        return result;
    }

    enum RowState {
        LIVE,
        OVERWRITTEN,
        DELETED
    }

    /** Returns what {@code newerFiles} have done to an arbitrary row in the block at {@code offset} of {@code file}. */
    RowState sampleRowState(SortedFile file, long offset, List<LiveFile> newerFiles) {
        BlockReader reader = acquireReader();
        reader.readBlockAt(file, offset);
        byte[] key = reader.block.copyKey((int) (offset % reader.block.getRowCount()));
        RowState state = RowState.LIVE;
        if (findNewestFile(newerFiles, reader, key) != null) {
            state = reader.block.getValueLength(reader.block.findLowerBound(key)) < 0
                    ? RowState.DELETED
                    : RowState.OVERWRITTEN;
        }
        releaseReader(reader);
        return state;
    }

    /** Returns the newest file with a row or a deletion of {@code key}, and leaves its block in {@code reader}. */
    @Nullable
    LiveFile findNewestFile(List<LiveFile> files, BlockReader reader, byte[] key) {
        long hash = directory.format.hashKey(key, 0, key.length);
        for (int i = files.size() - 1; i >= 0; i--) {
            int section = findCandidateSection(files.get(i), key, hash);
            if (section >= 0) {
                reader.seekBlock(files.get(i).file(), section, key);
                Block block = reader.block;
                int rowIndex = block.findLowerBound(key);
                if (rowIndex < block.getRowCount() && block.compareKey(rowIndex, key) == 0) {
                    return files.get(i);
                }
            }
        }
        return null;
    }

    /** Returns the section of {@code live} that may hold {@code key}, or -1. */
    private int findCandidateSection(LiveFile live, byte[] key, long hash) {
        SortedFile file = live.file();
        int section = file.findSection(key);
        return section >= 0
                        && section < file.getSectionCount()
                        && !live.isMerged(key)
                        && directory.indexCache.mayContain(file, section, hash)
                ? section
                : -1;
    }

    boolean mayOverlap(SortedFile file, KeyRange range) {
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

    /** The caller passes the cursor's reader to {@link #releaseReader}. */
    FileCursor openFileCursor(SortedFile file, KeyRange range) {
        return new FileCursor(file, acquireReader(), List.of(range), false);
    }

    private BlockReader acquireReader() {
        BlockReader reader = pooledReaders.poll();
        return reader == null ? new BlockReader(directory, null) : reader;
    }

    void releaseReader(BlockReader reader) {
        if (reader.getBufferBytes() <= MAX_POOLED_BUFFER_BYTES) {
            // A failed read may have left the buffers inconsistent with the position.
            reader.resetPosition();
            pooledReaders.offer(reader);
        }
    }
}
