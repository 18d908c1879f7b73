package wold.storage.buffer;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.SizeEstimate;

/** The newest row of each key among the first {@code writeCount} rows of a {@link ShardBuffer}, in key order. */
public record SortedRun(BufferedRows rows, long[] references, int writeCount) {
    public static final SortedRun EMPTY = new SortedRun(new BufferedRows(new MemorySegment[0]), new long[0], 0);

    /** Returns the run of the first {@code newWriteCount} of {@code writes}, sorting only those that this one lacks. */
    SortedRun addWrites(BufferedRows newRows, long[] writes, long[] firstWords, int newWriteCount) {
        if (newWriteCount == writeCount) {
            return this;
        }
        long[] additions = new RowSorter(
                        newRows,
                        Arrays.copyOfRange(writes, writeCount, newWriteCount),
                        Arrays.copyOfRange(firstWords, writeCount, newWriteCount))
                .sortRows();
        if (references.length == 0) {
            return new SortedRun(newRows, additions, newWriteCount);
        }
        long[] merged = new long[references.length + additions.length];
        int mergedCount = 0;
        int copiedCount = 0;
        for (long addition : additions) {
            int index = findLowerBound(newRows.copyKey(addition), copiedCount);
            System.arraycopy(references, copiedCount, merged, mergedCount, index - copiedCount);
            mergedCount += index - copiedCount;
            merged[mergedCount++] = addition;
            boolean isOverwrite = index < references.length && newRows.compareKeys(references[index], addition) == 0;
            copiedCount = isOverwrite ? index + 1 : index;
        }
        int remainingCount = references.length - copiedCount;
        System.arraycopy(references, copiedCount, merged, mergedCount, remainingCount);
        return new SortedRun(newRows, Arrays.copyOf(merged, mergedCount + remainingCount), newWriteCount);
    }

    public boolean containsKey(byte[] engineKey) {
        int index = findLowerBound(engineKey, 0);
        return index < references.length && Arrays.equals(rows.copyKey(references[index]), engineKey);
    }

    /** Returns the value of a key that this run contains, or null for a deletion. */
    public byte @Nullable [] copyValue(byte[] engineKey) {
        return rows.copyValue(references[findLowerBound(engineKey, 0)]);
    }

    public void sampleRows(KeyRange range, Predicate<byte[]> isSuperseded, SizeEstimate estimate) {
        int startIndex = findLowerBound(range.start(), 0);
        int endIndex = findLowerBound(range.end(), startIndex);
        long stride = estimate.computeStride(endIndex - startIndex);
        for (long index = startIndex; index < endIndex; index += stride) {
            long rowCount = Math.min(stride, endIndex - index);
            long reference = references[(int) (index + estimate.drawOffset(rowCount))];
            estimate.addSample(
                    (double) rowCount, isSuperseded.test(rows.copyKey(reference)) ? null : rows.copyValue(reference));
        }
    }

    /** Returns the first index from {@code fromIndex} on whose key is not below {@code engineKey}. */
    int findLowerBound(byte[] engineKey, int fromIndex) {
        MemorySegment key = MemorySegment.ofArray(engineKey);
        int low = fromIndex;
        for (int high = references.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (rows.compareKey(references[middle], key, 0, engineKey.length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
