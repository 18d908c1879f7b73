package wold.transaction.support;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;

/**
 * A leader's attempts or marks in a ring, in log order and addressed by log index. A sweep visits only the <i>aged</i>
 * elements, which have been present at two earlier sweeps, so that most elements are visited once. A removed element leaves an
 * empty slot until all older ones are removed, or the ring is full. An element can have keys, which leave with it.
 */
@SuppressWarnings("unchecked")
public final class SweepList<T> extends KeyIndex {
    /** About every fourth entry of a log has an element, so a block of 16 indexes spans under one cache line of {@link #logIndexes}. */
    private static final int BLOCK_SHIFT = 4;

    private static final int NO_SLOT = -1;

    private @Nullable Object[] elements = new Object[MIN_CAPACITY];
    private long[] logIndexes = new long[MIN_CAPACITY];
    /** A direct-mapped cache of the first sequence number in each block of log indexes. */
    private int[] blockSequences = new int[MIN_CAPACITY];

    private int mask = MIN_CAPACITY - 1;
    private long lastLogIndex = -1;
    private int elementCount;
    // Ascending sequence numbers.
    private int head;
    private int agedEnd;
    private int sweptEnd;
    private int tail;

    public int getElementCount() {
        return elementCount;
    }

    public int getSlotCount() {
        return tail - head;
    }

    public int getAgedSlotCount() {
        return agedEnd - head;
    }

    /** Slot 0 is the oldest. */
    public @Nullable T getElement(int slot) {
        return (T) elements[(head + slot) & mask];
    }

    public long getLogIndex(int slot) {
        return logIndexes[(head + slot) & mask];
    }

    public Stream<T> streamElements() {
        return IntStream.range(0, getSlotCount())
                .filter(slot -> getElement(slot) != null)
                .mapToObj(slot -> Objects.requireNonNull(getElement(slot)));
    }

    /** Adds the slot's element, if any, to {@code target}. Unlike a caller's cast, that causes no cache miss on the element. */
    public void copyElement(int slot, List<T> target) {
        T element = slot == NO_SLOT ? null : getElement(slot);
        if (element != null) {
            target.add(element);
        }
    }

    public @Nullable T findElement(long logIndex) {
        int slot = findSlot(logIndex);
        return slot == NO_SLOT ? null : getElement(slot);
    }

    public int findSlot(long logIndex) {
        long block = logIndex >> BLOCK_SHIFT;
        int sequence = blockSequences[(int) block & mask];
        if (sequence < head || sequence >= tail || logIndexes[sequence & mask] >> BLOCK_SHIFT != block) {
            sequence = searchSequence(logIndex);
        }
        while (sequence < tail && logIndexes[sequence & mask] < logIndex) {
            sequence++;
        }
        return sequence < tail && logIndexes[sequence & mask] == logIndex ? sequence - head : NO_SLOT;
    }

    /** Returns the slot at which {@link #findSlot} probably starts. */
    public int estimateSlot(long logIndex) {
        return blockSequences[(int) (logIndex >> BLOCK_SHIFT) & mask] - head;
    }

    /** Accepts any {@code slot}. */
    public long prefetchSlot(int slot) {
        return getLogIndex(slot) + (getElement(slot) == null ? 0 : 1);
    }

    /** Reads the lengths that every access checks. */
    public int prefetchArrays() {
        return prefetchKeyArrays() + elements.length + logIndexes.length + blockSequences.length;
    }

    /** Returns the element of the current key. */
    public T getKeyElement() {
        return (T) Objects.requireNonNull(elements[getKeySequence() & mask]);
    }

    /** Adds a key to the newest element. */
    public void addKey(int hash, long value) {
        if (!hasKeyCapacity()) {
            rebuildKeys(sequence -> containsSequence(sequence) ? sequence : -1);
        }
        appendKey(hash, tail - 1, value);
    }

    public void addElement(long logIndex, T element) {
        if (logIndex <= lastLogIndex) {
            throw Invariants.createViolation("cannot add logIndex=%d after lastLogIndex=%d", logIndex, lastLogIndex);
        }
        if (getSlotCount() > mask || tail == MAX_SEQUENCE) {
            rebuildRing();
        }
        if (logIndex >> BLOCK_SHIFT != lastLogIndex >> BLOCK_SHIFT) {
            blockSequences[(int) (logIndex >> BLOCK_SHIFT) & mask] = tail;
        }
        lastLogIndex = logIndex;
        logIndexes[tail & mask] = logIndex;
        elements[tail++ & mask] = element;
        elementCount++;
    }

    public void markAllAged() {
        agedEnd = tail;
        sweptEnd = tail;
    }

    /** Visits the aged elements, and removes those for which {@code isFinished} returns true. It must add none. */
    public void sweepElements(Predicate<T> isFinished) {
        int previousCount = elementCount;
        // A store into an array of the young generation takes the short path of the garbage collector's write barrier.
        elements = elements.clone();
        for (int sequence = head; sequence < agedEnd; sequence++) {
            T element = (T) elements[sequence & mask];
            if (element != null && isFinished.test(element)) {
                elements[sequence & mask] = null;
                elementCount--;
            }
        }
        while (head < agedEnd && !containsSequence(head)) {
            head++;
        }
        removeKeysBefore(head);
        agedEnd = sweptEnd;
        sweptEnd = tail;
        if (elements.length > 4 * computeCapacity(elementCount == 0 ? 0 : previousCount)) {
            rebuildRing();
        }
    }

    @Override
    boolean containsSequence(int sequence) {
        return elements[sequence & mask] != null;
    }

    /** Returns the sequence number of the first slot whose log index is at least {@code logIndex}. */
    private int searchSequence(long logIndex) {
        int low = head;
        for (int high = tail; low < high; ) {
            int middle = (low + high) >>> 1;
            if (logIndexes[middle & mask] < logIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Removes the empty slots, and fits the capacity to the rest. */
    private void rebuildRing() {
        var target = new SweepList<T>();
        int capacity = computeCapacity(elementCount);
        target.mask = capacity - 1;
        target.elements = new Object[capacity];
        target.logIndexes = new long[capacity];
        target.blockSequences = new int[capacity];
        int[] newSequences = new int[getSlotCount() + 1];
        for (int slot = 0; slot < getSlotCount(); slot++) {
            T element = getElement(slot);
            if (element != null) {
                target.addElement(getLogIndex(slot), element);
            }
            newSequences[slot + 1] = target.tail;
        }
        rebuildKeys(sequence -> containsSequence(sequence) ? newSequences[sequence - head] : -1);
        agedEnd = newSequences[agedEnd - head];
        sweptEnd = newSequences[sweptEnd - head];
        head = 0;
        tail = target.tail;
        mask = target.mask;
        elements = target.elements;
        logIndexes = target.logIndexes;
        blockSequences = target.blockSequences;
        lastLogIndex = target.lastLogIndex;
    }
}
