package wold.transaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A map from log indexes, which are added in increasing order and mostly removed in it. Entries that are applied
 * together share cache lines here, where a hash map would scatter them.
 */
@SuppressWarnings("unchecked")
final class IndexedQueue<T> {
    private static final int MIN_CAPACITY = 16;

    private long[] indexes = new long[MIN_CAPACITY];
    /** Null where a value was removed. */
    private @Nullable Object[] values = new Object[MIN_CAPACITY];

    private int endSlot;
    private int valueCount;
    private int lastFoundSlot;

    int getValueCount() {
        return valueCount;
    }

    /** {@code index} must exceed every index that was added before. */
    void addValue(long index, T value) {
        if (endSlot == indexes.length) {
            compactSlots();
        }
        indexes[endSlot] = index;
        values[endSlot++] = value;
        valueCount++;
    }

    @Nullable
    T findValue(long index) {
        int slot = findSlot(index);
        return slot < 0 ? null : (T) values[slot];
    }

    /** Returns whether {@code index} had a value. */
    boolean removeValue(long index) {
        int slot = findSlot(index);
        if (slot < 0 || values[slot] == null) {
            return false;
        }
        values[slot] = null;
        valueCount--;
        return true;
    }

    /** Returns the lowest index from {@code minIndex} on whose value matches, or {@code defaultIndex}. */
    long findFirstIndex(long minIndex, Predicate<T> predicate, long defaultIndex) {
        for (int slot = findSlotFrom(minIndex); slot < endSlot; slot++) {
            T value = (T) values[slot];
            if (value != null && predicate.test(value)) {
                return indexes[slot];
            }
        }
        return defaultIndex;
    }

    /** Returns the values in index order. */
    List<T> listValues() {
        List<T> list = new ArrayList<>(valueCount);
        for (int slot = 0; slot < endSlot; slot++) {
            if (values[slot] != null) {
                list.add((T) values[slot]);
            }
        }
        return list;
    }

    private int findSlotFrom(long minIndex) {
        int slot = Arrays.binarySearch(indexes, 0, endSlot, minIndex);
        return slot < 0 ? -slot - 1 : slot;
    }

    private int findSlot(long index) {
        // Lookups come in nearly ascending order, so the next slot usually matches and saves the search's
        // mispredictions.
        int nextSlot = lastFoundSlot + 1;
        int slot = nextSlot < endSlot && indexes[nextSlot] == index
                ? nextSlot
                : Arrays.binarySearch(indexes, 0, endSlot, index);
        lastFoundSlot = slot < 0 ? lastFoundSlot : slot;
        return slot;
    }

    private void compactSlots() {
        int capacity = Math.max(MIN_CAPACITY, 2 * valueCount);
        long[] newIndexes = new long[capacity];
        @Nullable Object[] newValues = new Object[capacity];
        int newSlot = 0;
        for (int slot = 0; slot < endSlot; slot++) {
            if (values[slot] != null) {
                newIndexes[newSlot] = indexes[slot];
                newValues[newSlot++] = values[slot];
            }
        }
        indexes = newIndexes;
        values = newValues;
        endSlot = newSlot;
    }
}
