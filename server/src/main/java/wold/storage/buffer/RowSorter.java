package wold.storage.buffer;

import java.util.Arrays;
import wold.storage.format.EngineLayout;

/**
 * Sorts buffered rows by key, four key bytes at a time. Each pass sorts primitive longs that hold those bytes above the
 * row's index, so comparisons touch no row, and equal keys stay in the order of their writes.
 */
final class RowSorter {
    private static final int MAX_INSERTION_SORT_COUNT = 8;

    /** The table id and the partition key hash order most rows, and one sequential pass reads both. */
    private static final int CACHED_DEPTH = EngineLayout.PREFIX_BYTES + 2 * Integer.BYTES;

    private static final int PREFETCH_ITEM_COUNT = 128;

    private final BufferedRows rows;
    private final long[] writes;
    private long[] result = new long[0];
    private int resultCount;
    private int[] cachedWords = new int[0];
    private int firstWriteIndex;

    /** Never read; see {@link BufferedRows#prefetchKeys}. */
    int prefetchSum;

    RowSorter(BufferedRows rows, long[] writes) {
        this.rows = rows;
        this.writes = writes;
    }

    /** Returns the newest reference of each key among the writes from {@code fromIndex} to {@code toIndex}. */
    long[] sortRows(int fromIndex, int toIndex) {
        long[] items = new long[toIndex - fromIndex];
        Arrays.setAll(items, i -> (long) fromIndex + i);
        result = new long[items.length];
        firstWriteIndex = fromIndex;
        cachedWords = new int[2 * items.length];
        for (int i = 0; i < items.length; i++) {
            if (i % PREFETCH_ITEM_COUNT == 0) {
                prefetchSum += rows.prefetchKeys(
                        writes, fromIndex + i, Math.min(fromIndex + i + PREFETCH_ITEM_COUNT, toIndex));
            }
            cachedWords[2 * i] = rows.getKeyWord(writes[fromIndex + i], EngineLayout.PREFIX_BYTES);
            cachedWords[2 * i + 1] = rows.getKeyWord(writes[fromIndex + i], EngineLayout.PREFIX_BYTES + Integer.BYTES);
        }

        sortGroup(items, 0, items.length, EngineLayout.PREFIX_BYTES);
        return Arrays.copyOf(result, resultCount);
    }

    /** Emits the items from {@code start} to {@code end}, whose keys agree before {@code depth}. */
    private void sortGroup(long[] items, int start, int end, int depth) {
        if (end - start > MAX_INSERTION_SORT_COUNT) {
            if (loadWords(items, start, end, depth)) {
                Arrays.sort(items, start, end);
                for (int groupStart = start, i = start + 1; i <= end; i++) {
                    if (depth + Integer.BYTES == CACHED_DEPTH && (i - start) % PREFETCH_ITEM_COUNT == 1) {
                        prefetchTiedRows(items, i, Math.min(i + PREFETCH_ITEM_COUNT, end));
                    }
                    if (i == end || !hasSameWord(items[i], items[groupStart])) {
                        sortGroup(items, groupStart, i, depth + Integer.BYTES);
                        groupStart = i;
                    }
                }
                return;
            }
        }
        insertGroup(items, start, end);
    }

    /** Puts the key bytes at {@code depth} into the items. Returns false only if every key ends before them. */
    private boolean loadWords(long[] items, int start, int end, int depth) {
        boolean hasBytes = depth < CACHED_DEPTH;
        int wordIndex = (depth - EngineLayout.PREFIX_BYTES) / Integer.BYTES;
        for (int i = start; i < end; i++) {
            int word;
            if (depth < CACHED_DEPTH) {
                word = cachedWords[2 * ((int) items[i] - firstWriteIndex) + wordIndex];
            } else {
                long reference = getReference(items[i]);
                hasBytes |= depth < rows.getKeyLength(reference);
                word = rows.getKeyWord(reference, depth);
            }
            items[i] = (long) (word ^ Integer.MIN_VALUE) << Integer.SIZE | (int) items[i];
        }
        return hasBytes;
    }

    /** Collects the rows first, because an unpredictable branch would keep their loads from overlapping. */
    private void prefetchTiedRows(long[] items, int start, int end) {
        long[] tiedReferences = new long[end - start + 1];
        int tiedCount = 0;
        for (int i = start - 1; i < end; i++) {
            if ((i >= start && hasSameWord(items[i - 1], items[i]))
                    || (i + 1 < end && hasSameWord(items[i], items[i + 1]))) {
                tiedReferences[tiedCount++] = items[i];
            }
        }
        for (int i = 0; i < tiedCount; i++) {
            tiedReferences[i] = getReference(tiedReferences[i]);
        }
        prefetchSum += rows.prefetchKeys(tiedReferences, 0, tiedCount);
    }

    private static boolean hasSameWord(long left, long right) {
        return (left ^ right) >>> Integer.SIZE == 0;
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
