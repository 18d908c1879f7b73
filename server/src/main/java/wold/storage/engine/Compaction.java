package wold.storage.engine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;

/**
 * One merge of adjacent files of a partition into a single file. A partial compaction, which includes the oldest file,
 * ends at {@code maxOutputBytes}, and its inputs keep the higher keys.
 */
final class Compaction {
    final int partitionIndex;
    final CompactionPolicy.Selection selection;
    final SortedFileWriter writer;

    /** The ranges that were deleted since this merge started, which its output may therefore still hold. */
    final List<KeyRange> laterDeletions = new ArrayList<>();

    private final CursorMerger merger;
    private final int stepBytes;
    private final long maxOutputBytes;
    private final List<ReadAheadBuffer> buffers = new ArrayList<>();
    private byte @Nullable [] endKey;

    Compaction(
            FileDirectory directory,
            int partitionIndex,
            List<LiveFile> files,
            CompactionPolicy.Selection selection,
            boolean compressesBlocks,
            long maxOutputBytes) {
        this.maxOutputBytes = maxOutputBytes;
        this.partitionIndex = partitionIndex;
        this.selection = selection;
        this.writer =
                new SortedFileWriter(directory, compressesBlocks, computeMaxKeyVersion(directory, files, selection));
        this.stepBytes = directory.format.getSectionBytes();
        List<FileCursor> cursors = new ArrayList<>();
        for (LiveFile live : files.subList(selection.startIndex(), selection.endIndex())) {
            buffers.add(new ReadAheadBuffer(directory));
            BlockReader reader = new BlockReader(directory, buffers.getLast());
            cursors.add(new FileCursor(live.file(), reader, live.listVisibleRanges(live.getKeyRange()), false));
        }
        this.merger = new CursorMerger(cursors, false);
    }

    /** The output lacks a deleted row only if the inputs include its deletion and the oldest file. */
    private static int computeMaxKeyVersion(
            FileDirectory directory, List<LiveFile> files, CompactionPolicy.Selection selection) {
        return files
                .subList(selection.startIndex() == 0 ? selection.endIndex() : selection.startIndex(), files.size())
                .stream()
                .map(live -> live.file().descriptor.keyVersion())
                .reduce(directory.cipher.getKeyVersion(), Math::min);
    }

    void releaseBuffers() {
        buffers.forEach(ReadAheadBuffer::releaseBuffer);
    }

    /** Returns the first key that was not merged, or null unless the output reached {@code maxOutputBytes}. */
    byte @Nullable [] getEndKey() {
        return endKey;
    }

    long getInputBytes() {
        return merger.getVisitedBytes();
    }

    /** Merges about one section of output, and returns whether rows may be left. */
    boolean mergeRows() {
        // A deletion must stay for as long as an older file may hold its key.
        boolean keepsDeletions = selection.startIndex() > 0;
        for (int byteCount = 0; byteCount < stepBytes; ) {
            FileCursor cursor = merger.moveToNextKey();
            if (cursor == null) {
                return false;
            }
            if (writer.getOutputBytes() > maxOutputBytes) {
                endKey = cursor.copyKey();
                return false;
            }
            int keyLength = cursor.getKeyLength();
            int valueLength = cursor.getValueLength();
            if (valueLength >= 0 || keepsDeletions) {
                writer.addRow(cursor.getArray(), cursor.getKeyOffset(), keyLength, valueLength);
            }
            byteCount += Block.ROW_HEADER_BYTES + keyLength + valueLength;
        }
        return true;
    }
}
