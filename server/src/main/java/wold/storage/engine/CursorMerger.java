package wold.storage.engine;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges file cursors with a tree of losers. Of the rows with one key, it yields the one from the newest file. */
final class CursorMerger {
    private final FileCursor[] cursors;
    private final boolean[] isExhausted;

    /** The first 16 bytes of each cursor's key, transformed so that signed order is the order of the merge. */
    private final long[] firstWords;

    private final long[] secondWords;
    private final boolean descending;

    /** Node 0 is the winner. Cursor {@code i} is the leaf {@code cursors.length + i}. */
    private final int[] tree;

    private byte[] previousKey = new byte[64];
    private boolean isStarted;

    /** {@code cursors} are ordered from the oldest file to the newest. */
    CursorMerger(List<FileCursor> cursors, boolean descending) {
        this.cursors = cursors.toArray(FileCursor[]::new);
        this.descending = descending;
        this.isExhausted = new boolean[cursors.size()];
        this.firstWords = new long[cursors.size()];
        this.secondWords = new long[cursors.size()];
        this.tree = new int[cursors.size()];
    }

    /** Returns the cursor that is positioned at the next key, or null after the last. */
    @Nullable
    FileCursor moveToNextKey() {
        if (cursors.length == 0) {
            return null;
        }
        if (!isStarted) {
            isStarted = true;
            tree[0] = buildTree(1);
        } else if (!isExhausted[tree[0]]) {
            skipCurrentKey();
        }
        return isExhausted[tree[0]] ? null : cursors[tree[0]];
    }

    /** Returns the uncompressed size of the blocks that the cursors have visited. */
    long getVisitedBytes() {
        long byteCount = 0;
        for (FileCursor cursor : cursors) {
            byteCount += cursor.reader.block.getDecodedBytes();
        }
        return byteCount;
    }

    private void skipCurrentKey() {
        int winner = tree[0];
        long firstWord = firstWords[winner];
        long secondWord = secondWords[winner];
        int keyLength = cursors[winner].getKeyLength();
        if (previousKey.length < keyLength) {
            previousKey = new byte[2 * keyLength];
        }
        System.arraycopy(cursors[winner].getArray(), cursors[winner].getKeyOffset(), previousKey, 0, keyLength);
        do {
            advanceCursor(winner);
            for (int node = (cursors.length + winner) >> 1; node > 0; node >>= 1) {
                int other = tree[node];
                // The outcome is unpredictable, so the swap uses a mask instead of a branch.
                int difference = (other ^ winner) & (compareCursors(other, winner) >> (Integer.SIZE - 1));
                tree[node] = other ^ difference;
                winner ^= difference;
            }
        } while (secondWords[winner] == secondWord
                && firstWords[winner] == firstWord
                && !isExhausted[winner]
                && compareKey(cursors[winner], previousKey, 0, keyLength) == 0);
        tree[0] = winner;
    }

    /** Returns the winner of the subtree at {@code node}. */
    private int buildTree(int node) {
        if (node >= cursors.length) {
            advanceCursor(node - cursors.length);
            return node - cursors.length;
        }
        int left = buildTree(2 * node);
        int right = buildTree(2 * node + 1);
        boolean isLeftFirst = compareCursors(left, right) < 0;
        tree[node] = isLeftFirst ? right : left;
        return isLeftFirst ? left : right;
    }

    private void advanceCursor(int index) {
        FileCursor cursor = cursors[index];
        if (cursor.moveToNextRow()) {
            int offset = cursor.getKeyOffset();
            int end = offset + cursor.getKeyLength();
            long orderMask = descending ? Long.MAX_VALUE : Long.MIN_VALUE;
            firstWords[index] = FileFormat.readKeyWord(cursor.getArray(), offset, end) ^ orderMask;
            secondWords[index] = FileFormat.readKeyWord(cursor.getArray(), offset + Long.BYTES, end) ^ orderMask;
        } else {
            isExhausted[index] = true;
            firstWords[index] = Long.MAX_VALUE;
            secondWords[index] = Long.MAX_VALUE;
        }
    }

    private int compareCursors(int left, int right) {
        if (firstWords[left] != firstWords[right]) {
            return Long.compare(firstWords[left], firstWords[right]);
        }
        long leftWord = secondWords[left];
        long rightWord = secondWords[right];
        // Halving prevents an overflow, and leaves a difference in the last bit to the comparison of whole keys.
        long difference = (leftWord >> 1) - (rightWord >> 1);
        return difference != 0 ? Long.signum(difference) : compareWholeKeys(left, right);
    }

    private int compareWholeKeys(int left, int right) {
        if (isExhausted[left] || isExhausted[right]) {
            return Boolean.compare(isExhausted[left], isExhausted[right]);
        }
        FileCursor other = cursors[right];
        int order = compareKey(cursors[left], other.getArray(), other.getKeyOffset(), other.getKeyLength());
        return order == 0 ? right - left : descending ? -order : order;
    }

    private static int compareKey(FileCursor cursor, byte[] source, int offset, int length) {
        int keyOffset = cursor.getKeyOffset();
        return Arrays.compareUnsigned(
                cursor.getArray(), keyOffset, keyOffset + cursor.getKeyLength(), source, offset, offset + length);
    }
}
