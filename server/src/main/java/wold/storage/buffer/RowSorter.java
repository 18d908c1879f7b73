package wold.storage.buffer;

import java.util.Arrays;
import wold.storage.format.EngineLayout;

/**
 * Sorts buffered rows by key, four key bytes at a time. Each pass sorts primitive longs that hold those bytes above the
 * row's index, so comparisons touch no row, and equal keys stay in the order of their writes.
 */
final class RowSorter {
    private static final int MAX_INSERTION_SORT_COUNT = 8;

    private final BufferedRows rows;
    private final long[] writes;
    private long[] result = new long[0];
    private int resultCount;

    RowSorter(BufferedRows rows, long[] writes) {
        this.rows = rows;
        this.writes = writes;
    }

    /** Returns the newest reference of each key among the writes from {@code fromIndex} to {@code toIndex}. */
    long[] sortRows(int fromIndex, int toIndex) {
        long[] items = new long[toIndex - fromIndex];
        Arrays.setAll(items, i -> (long) fromIndex + i);
        result = new long[items.length];

        sortGroup(items, 0, items.length, EngineLayout.PREFIX_BYTES);
        return Arrays.copyOf(result, resultCount);
    }

    /** Emits the items from {@code start} to {@code end}, whose keys agree before {@code depth}. */
    private void sortGroup(long[] items, int start, int end, int depth) {
        if (end - start > MAX_INSERTION_SORT_COUNT) {
            int maxKeyLength = 0;
            for (int i = start; i < end; i++) {
                long reference = getReference(items[i]);
                maxKeyLength = Math.max(maxKeyLength, rows.getKeyLength(reference));
                int word = rows.getKeyWord(reference, depth) ^ Integer.MIN_VALUE;
                items[i] = (long) word << Integer.SIZE | (int) items[i];
            }
            if (depth < maxKeyLength) {
                Arrays.sort(items, start, end);
                for (int groupStart = start, i = start + 1; i <= end; i++) {
                    if (i == end || (items[i] ^ items[groupStart]) >>> Integer.SIZE != 0) {
                        sortGroup(items, groupStart, i, depth + Integer.BYTES);
                        groupStart = i;
                    }
                }
                return;
            }
        }
        insertGroup(items, start, end);
    }

    /** Insertion sort that replaces equal keys. A large group has at most a few distinct keys here. */
    private void insertGroup(long[] items, int start, int end) {
        int firstIndex = resultCount;
        for (int i = start; i < end; i++) {
            long reference = getReference(items[i]);
            int index = resultCount;
            int order = -1;
            while (index > firstIndex && (order = rows.compareKeys(result[index - 1], reference)) > 0) {
                index--;
            }
            if (order == 0) {
                result[index - 1] = reference;
            } else {
                System.arraycopy(result, index, result, index + 1, resultCount++ - index);
                result[index] = reference;
            }
        }
    }

    private long getReference(long item) {
        return writes[(int) item];
    }
}
