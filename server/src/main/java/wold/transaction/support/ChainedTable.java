package wold.transaction.support;

import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * A hash table whose entries are their own chain nodes, shared by all shards of a loop. A lookup reads one slot and the
 * entry, where a {@code HashMap} per shard would read five cache lines. The caller compares keys.
 */
public final class ChainedTable<T extends ChainedTable.Entry<T>> {
    /** An element of at most one table. */
    public abstract static class Entry<T extends Entry<T>> {
        public final int hash;

        public @Nullable T next;

        public Entry(int hash) {
            this.hash = hash;
        }
    }

    private static final int INITIAL_SLOT_COUNT = 16;

    /** Every other entry in a chain is a cache miss, so most slots stay empty. */
    private static final int SLOTS_PER_ENTRY = 16;

    private static final int MIN_ADDITIONS_PER_SHRINK_CHECK = 1024;

    private @Nullable Object[] slots = new Object[INITIAL_SLOT_COUNT];
    private int entryCount;
    private int peakEntryCount;
    private int additionCount;

    /** Returns the first entry of the chain that holds every entry with {@code hash}. */
    @SuppressWarnings("unchecked")
    public @Nullable T getChain(int hash) {
        return (T) slots[hash & (slots.length - 1)];
    }

    public int prefetchSlot(int hash) {
        return slots[hash & (slots.length - 1)] == null ? 0 : 1;
    }

    public void addEntry(T entry) {
        if (++entryCount * SLOTS_PER_ENTRY > slots.length) {
            resizeTable(2 * slots.length);
        }
        peakEntryCount = Math.max(peakEntryCount, entryCount);
        // Checks the capacity after about two lifetimes of an entry.
        if (++additionCount >= Math.max(MIN_ADDITIONS_PER_SHRINK_CHECK, 2 * entryCount)) {
            shrinkToRecentPeak();
        }
        linkEntry(entry);
    }

    int getSlotCount() {
        return slots.length;
    }

    /**
     * Every young collection scans each card of the slots that was written, so a table that kept the size of a burst would
     * lengthen all later pauses (journal/overload.md). The margin of a quarter avoids growing again at once.
     */
    private void shrinkToRecentPeak() {
        int slotCount = BitUtil.findNextPositivePowerOfTwo(peakEntryCount * SLOTS_PER_ENTRY / 4 * 5);
        if (slotCount < slots.length) {
            resizeTable(slotCount);
        }
        peakEntryCount = 0;
        additionCount = 0;
    }

    /** Does nothing if {@code entry} is not in the table. */
    @SuppressWarnings("ReferenceEquality")
    public void removeEntry(T entry) {
        T previous = null;
        for (T current = getChain(entry.hash); current != null; current = current.next) {
            if (current == entry) {
                if (previous == null) {
                    slots[entry.hash & (slots.length - 1)] = entry.next;
                } else {
                    previous.next = entry.next;
                }
                entry.next = null;
                entryCount--;
                return;
            }
            previous = current;
        }
    }

    /** Spreads the bits of {@code value} over a hash. */
    public static int mixBits(long value) {
        return (int) ((value * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    }

    private void linkEntry(T entry) {
        entry.next = getChain(entry.hash);
        slots[entry.hash & (slots.length - 1)] = entry;
    }

    @SuppressWarnings("unchecked")
    private void resizeTable(int slotCount) {
        @Nullable Object[] oldSlots = slots;
        slots = new Object[slotCount];
        for (Object first : oldSlots) {
            for (T entry = (T) first; entry != null; ) {
                T following = entry.next;
                linkEntry(entry);
                entry = following;
            }
        }
    }
}
