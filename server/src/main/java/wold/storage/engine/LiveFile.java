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
}
