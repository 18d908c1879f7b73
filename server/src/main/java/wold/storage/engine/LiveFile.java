package wold.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import wold.runtime.KeyRange;

/**
 * A file that is part of the store.
 *
 * @param deletedRanges hide rows of this file; they are ordered by their starts, and may overlap
 * @param deletedBytes an estimate of the uncompressed size of the hidden rows
 */
record LiveFile(SortedFile file, List<KeyRange> deletedRanges, long deletedBytes) {
    private static final byte[] EMPTY_KEY = {};

    LiveFile(SortedFile file) {
        this(file, List.of(), 0);
    }

    KeyRange getKeyRange() {
        return new KeyRange(file.getFirstKey(), KeyRange.getSuccessor(file.getLastKey()));
    }

    boolean isDeleted(byte[] key) {
        for (KeyRange range : deletedRanges) {
            if (range.contains(key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the parts of {@code range} that are not deleted, in ascending order. */
    List<KeyRange> listVisibleRanges(KeyRange range) {
        return subtractRanges(range, deletedRanges);
    }

    /** Returns the parts of {@code range} outside {@code deletedRanges}, which are ordered by their starts. */
    static List<KeyRange> subtractRanges(KeyRange range, List<KeyRange> deletedRanges) {
        List<KeyRange> ranges = new ArrayList<>(1);
        byte[] start = range.start();
        for (KeyRange deleted : deletedRanges) {
            if (Arrays.compareUnsigned(deleted.start(), range.end()) >= 0) {
                break;
            }
            if (Arrays.compareUnsigned(start, deleted.start()) < 0) {
                ranges.add(new KeyRange(start, deleted.start()));
            }
            if (Arrays.compareUnsigned(start, deleted.end()) < 0) {
                start = deleted.end();
            }
        }
        if (Arrays.compareUnsigned(start, range.end()) < 0) {
            ranges.add(new KeyRange(start, range.end()));
        }
        return ranges;
    }

    /** {@code range} holds at least one visible row. */
    LiveFile withDeletedRange(KeyRange range) {
        List<KeyRange> ranges = new ArrayList<>(deletedRanges);
        ranges.add(range);
        ranges.sort(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));

        return new LiveFile(
                file, List.copyOf(ranges), Math.min(file.getRowBytes(), deletedBytes + file.estimateRowBytes(range)));
    }

    /** Returns the key below which a partial compaction has moved all rows to newer files. It is empty if none has. */
    byte[] getMergedEnd() {
        return deletedRanges.isEmpty() || deletedRanges.getFirst().start().length > 0
                ? EMPTY_KEY
                : deletedRanges.getFirst().end();
    }

    /** If true, the section of {@code key} may be deallocated, and must not be read. */
    boolean isMerged(byte[] key) {
        return Arrays.compareUnsigned(key, getMergedEnd()) < 0;
    }

    /** Returns the length of the file's start that no reader needs. A descending cursor reads one block past its range. */
    long getUnusedBytes() {
        return file.footer.sectionOffsets()[Math.max(0, file.findSection(getMergedEnd()) - 1)];
    }

    /** Hides the rows below {@code endKey}. */
    LiveFile withMergedEnd(byte[] endKey) {
        if (isMerged(endKey)) {
            return this;
        }
        KeyRange mergedRange = new KeyRange(EMPTY_KEY, endKey);
        long mergedBytes = listVisibleRanges(mergedRange).stream()
                .mapToLong(file::estimateRowBytes)
                .sum();
        List<KeyRange> ranges = new ArrayList<>(deletedRanges);
        ranges.removeIf(range -> Arrays.compareUnsigned(range.end(), endKey) <= 0);
        ranges.addFirst(mergedRange);
        return new LiveFile(file, List.copyOf(ranges), Math.min(file.getRowBytes(), deletedBytes + mergedBytes));
    }
}
