package wold.storage.buffer;

import java.util.Arrays;
import wold.storage.format.EngineLayout;

/**
 * Sorts buffered rows by key, one word of eight key bytes at a time. The first word orders most rows, and the caller
 * supplies it, so only rows with equal first words are read. The sort is stable: equal keys stay in the order of their writes.
 */
final class RowSorter {
    private static final int MAX_INSERTION_SORT_COUNT = 8;
    private static final int PREFETCH_ROW_COUNT = 128;
    private static final int DIGIT_MASK = 0xFF;

    private final BufferedRows rows;
    /** The result replaces the elements that have been consumed. */
    private final long[] references;

    private final long[] words;
    private final long[] scratchReferences;
    private final long[] scratchWords;
    private int resultCount;

    /** Never read; see {@link BufferedRows#prefetchKeys}. */
    int prefetchSum;

    /** Overwrites both arrays. {@code firstWords} holds {@link LookupKey#getFirstWord} for each of {@code references}. */
    RowSorter(BufferedRows rows, long[] references, long[] firstWords) {
        this.rows = rows;
        this.references = references;
        this.words = firstWords;
        scratchReferences = new long[references.length];
        scratchWords = new long[references.length];
    }

    /** Returns the last reference of each key, in key order. */
    long[] sortRows() {
        sortGroup(0, references.length, EngineLayout.PREFIX_BYTES);
        return Arrays.copyOf(references, resultCount);
    }

    /** Emits the rows from {@code start} to {@code end}, whose keys agree before {@code depth}. */
    private void sortGroup(int start, int end, int depth) {
        boolean isFirstWord = depth == EngineLayout.PREFIX_BYTES;
        if (end - start <= MAX_INSERTION_SORT_COUNT || !(isFirstWord || loadWords(start, end, depth))) {
            insertGroup(start, end);
            return;
        }
        sortByWord(start, end);
        for (int groupStart = start, i = start + 1; i <= end; i++) {
            if (isFirstWord && i % PREFETCH_ROW_COUNT == 1) {
                prefetchTiedRows(i - 1, Math.min(i + PREFETCH_ROW_COUNT, end));
            }
            if (i == end || words[i] != words[groupStart]) {
                sortGroup(groupStart, i, depth + Long.BYTES);
                groupStart = i;
            }
        }
    }

    /** Loads the key bytes at {@code depth}. Returns false if every key ends before them. */
    private boolean loadWords(int start, int end, int depth) {
        boolean hasBytes = false;
        for (int i = start; i < end; i++) {
            hasBytes |= depth < rows.getKeyLength(references[i]);
            words[i] = rows.getKeyWord(references[i], depth);
        }
        return hasBytes;
    }

    /** A least-significant-digit radix sort that skips the bytes in which all words agree. */
    private void sortByWord(int start, int end) {
        long differingBits = 0;
        for (int i = start; i < end; i++) {
            differingBits |= words[i] ^ words[start];
        }
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            if ((differingBits >>> shift & DIGIT_MASK) != 0) {
                sortByDigit(start, end, shift);
            }
        }
    }

    private void sortByDigit(int start, int end, int shift) {
        int[] nextIndexes = new int[DIGIT_MASK + 2];
        nextIndexes[0] = start;
        for (int i = start; i < end; i++) {
            nextIndexes[((int) (words[i] >>> shift) & DIGIT_MASK) + 1]++;
        }
        for (int digit = 0; digit < DIGIT_MASK; digit++) {
            nextIndexes[digit + 1] += nextIndexes[digit];
        }
        for (int i = start; i < end; i++) {
            int index = nextIndexes[(int) (words[i] >>> shift) & DIGIT_MASK]++;
            scratchWords[index] = words[i];
            scratchReferences[index] = references[i];
        }
        System.arraycopy(scratchWords, start, words, start, end - start);
        System.arraycopy(scratchReferences, start, references, start, end - start);
    }

    /** Collects the rows first, because an unpredictable branch would keep their loads from overlapping. */
    private void prefetchTiedRows(int start, int end) {
        int tiedCount = 0;
        for (int i = start; i < end; i++) {
            if ((i > start && words[i - 1] == words[i]) || (i + 1 < end && words[i] == words[i + 1])) {
                scratchReferences[tiedCount++] = references[i];
            }
        }
        prefetchSum += rows.prefetchKeys(scratchReferences, 0, tiedCount);
    }

    /** Insertion sort that replaces equal keys. A large group has at most a few distinct keys here. */
    private void insertGroup(int start, int end) {
        int firstIndex = resultCount;
        for (int i = start; i < end; i++) {
            long reference = references[i];
            int index = resultCount;
            int order = -1;
            while (index > firstIndex && (order = rows.compareKeys(references[index - 1], reference)) > 0) {
                index--;
            }
            if (order == 0) {
                references[index - 1] = reference;
                continue;
            }
            for (int target = resultCount++; target > index; target--) {
                references[target] = references[target - 1];
            }
            references[index] = reference;
        }
    }
}
