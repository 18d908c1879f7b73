package wold.transaction.support;

import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A leader's attempts or marks, oldest first. A sweep visits only the <i>aged</i> elements, which have been present at
 * two earlier sweeps, so that most elements are visited once.
 */
@SuppressWarnings("unchecked")
public final class SweepList<T> {
    private static final int MIN_CAPACITY = 8;

    private @Nullable Object[] elements = new Object[MIN_CAPACITY];
    private int elementCount;
    private int agedCount;
    /** The elements that were present at the last sweep. */
    private int sweptCount;

    public int getElementCount() {
        return elementCount;
    }

    @SuppressWarnings("NullAway")
    public // The first elementCount elements are set.
    T getElement(int index) {
        return (T) elements[index];
    }

    /** Reads what {@link #addElement} needs. */
    public int prefetchEnd() {
        return elementCount > 0 && elements[elementCount - 1] != null ? 1 : 0;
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

    /** Visits the aged elements, and removes those for which {@code isFinished} returns true. It must add none. */
    public void sweepElements(Predicate<T> isFinished) {
        int keptCount = 0;
        for (int index = 0; index < agedCount; index++) {
            T element = getElement(index);
            if (!isFinished.test(element)) {
                elements[keptCount++] = element;
            }
        }
        int removedCount = agedCount - keptCount;
        System.arraycopy(elements, agedCount, elements, keptCount, elementCount - agedCount);
        Arrays.fill(elements, elementCount - removedCount, elementCount, null);
        elementCount -= removedCount;
        agedCount = sweptCount - removedCount;
        sweptCount = elementCount;
        if (elements.length > MIN_CAPACITY && elements.length / 8 > elementCount) {
            elements = Arrays.copyOf(elements, elements.length / 2);
        }
    }
}
