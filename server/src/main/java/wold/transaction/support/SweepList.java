package wold.transaction.support;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's attempts or marks, oldest first. A sweep visits only the <i>aged</i> elements, which have been present at
 * two earlier sweeps, so that most elements are visited once. An element can have keys, which leave with it.
 */
@SuppressWarnings("unchecked")
public final class SweepList<T> extends KeyIndex {
    private static final int MIN_CAPACITY = 8;

    private @Nullable Object[] elements = new Object[MIN_CAPACITY];
    private int elementCount;
    private int agedCount;
    /** The elements that were present at the last sweep. */
    private int sweptCount;

    public int getElementCount() {
        return elementCount;
    }

    @SuppressWarnings("NullAway") // The first elementCount elements are set.
    public T getElement(int index) {
        return (T) elements[index];
    }

    /** Reads what {@link #addElement} and {@link #addKey} need. */
    public int prefetchEnd() {
        return prefetchLastKey() + (elements[Math.max(0, elementCount - 1)] == null ? 0 : 1);
    }

    /** Returns the element of the current key. */
    public T getKeyElement() {
        return getElement(getKeyElementIndex());
    }

    /** Adds a key to the newest element. */
    public void addKey(int hash, long value) {
        appendKey(hash, elementCount - 1, value);
    }

    public void addElement(T element) {
        if (elementCount == elements.length) {
            elements = Arrays.copyOf(elements, 2 * elementCount);
        }
        elements[elementCount++] = element;
    }

    public void markAllAged() {
        agedCount = elementCount;
        sweptCount = elementCount;
    }

    public int getAgedCount() {
        return agedCount;
    }

    /**
     * Visits the aged elements, and removes those for which {@code isFinished} returns true. It must add none, and it
     * sees the list as it was before the sweep.
     */
    public void sweepElements(Predicate<T> isFinished) {
        // A store into an array of the young generation takes the short path of the garbage collector's write barrier.
        @Nullable Object[] keptElements = new Object[MIN_CAPACITY + elementCount + elementCount / 8];
        int[] newIndexes = new int[agedCount];
        int keptCount = 0;
        for (int index = 0; index < agedCount; index++) {
            T element = getElement(index);
            if (isFinished.test(element)) {
                newIndexes[index] = -1;
            } else {
                newIndexes[index] = keptCount;
                keptElements[keptCount++] = element;
            }
        }
        int removedCount = agedCount - keptCount;
        System.arraycopy(elements, agedCount, keptElements, keptCount, elementCount - agedCount);
        elementCount -= removedCount;
        elements = elementCount == 0 ? new Object[MIN_CAPACITY] : keptElements;
        agedCount = sweptCount - removedCount;
        sweptCount = elementCount;
        if (removedCount > 0) {
            compactKeys(newIndexes, removedCount);
        }
    }
}
