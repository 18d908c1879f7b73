package wold.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import wold.runtime.ShardStore;
import wold.storage.buffer.LookupKey;

/**
 * One loop's current values of recently used rows, absent ones included. Entries lie in a ring and are evicted in order,
 * except that one used since the last lap gets a second chance. A linear-probing table, whose slots hold a hash above an
 * entry's position, finds them. The ring can {@link #shrinkTo shrink}, so that other users get its memory.
 */
public final class RowCache {
    private static final int ALIGNMENT_BYTES = 16;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int HASH_OFFSET = 0;
    private static final int SIZE_OFFSET = 4;
    private static final int VALUE_LENGTH_OFFSET = 8;

    /** The key length and the flag; 0 in an entry that was replaced. */
    private static final int STATE_OFFSET = 12;

    private static final int HEADER_BYTES = 16;
    private static final int USED_FLAG = Integer.MIN_VALUE;
    private static final int BYTES_PER_SLOT = 160;
    private static final int MIN_SLOT_COUNT = 8;
    private static final long MAX_RING_BYTES = (long) Integer.MAX_VALUE * ALIGNMENT_BYTES;

    /** Bounds the work of one insertion when nearly every entry was used. */
    private static final int MAX_SECOND_CHANCE_COUNT = 32;

    /** Bounds the work of one call of {@link #shrinkTo}. */
    private static final int MAX_SHRINK_BYTES = 256 << 10;

    private final WriteAdmission admission = new WriteAdmission();
    private final MemorySegment slots;
    private final long slotCount;
    private final long maxEntryCount;
    private final MemorySegment ring;
    private long entryCount;

    /** The size of the ring's part that may hold entries. */
    private long ringBytes;

    /** The bytes from here to {@link #evictionOffset} are free; the previous lap's entries follow up to lapEnd. */
    private long writeOffset;

    private long evictionOffset;
    private long lapEnd;
    private boolean hasWrapped;

    /** Never read; it keeps the compiler from removing the prefetching loads. */
    int prefetchSum;

    public RowCache(LongFunction<MemorySegment> allocator, long maxBytes) {
        long totalBytes = Math.min(maxBytes, MAX_RING_BYTES);
        slotCount = Math.max(MIN_SLOT_COUNT, totalBytes / BYTES_PER_SLOT);
        maxEntryCount = slotCount * 3 / 4;
        slots = allocator.apply(slotCount * Long.BYTES);
        ring = allocator.apply(Math.max(ALIGNMENT_BYTES, totalBytes - slots.byteSize()));
        ringBytes = ring.byteSize();
        // The first few writes would otherwise fault in every page of slots, on a loop.
        clearEntries();
    }

    void clearEntries() {
        slots.fill((byte) 0);
        entryCount = 0;
        writeOffset = 0;
        evictionOffset = ringBytes;
        lapEnd = ringBytes;
        hasWrapped = false;
    }

    public MemorySegment getRing() {
        return ring;
    }

    /** No entry is, or will be, beyond this offset of the ring. */
    public long getRingBytes() {
        return ringBytes;
    }

    /** Returns the offset of the ring up to which entries have been written. */
    public long getFilledBytes() {
        return hasWrapped ? ringBytes : writeOffset;
    }

    /** Takes one step toward a size of {@code maxBytes}, slots included, and evicts the entries at the ring's end. */
    public void shrinkTo(long maxBytes) {
        boolean hasPreviousLap = evictionOffset < lapEnd;
        long newRingBytes = Math.max(
                Math.max(ALIGNMENT_BYTES, maxBytes - slots.byteSize()),
                (hasPreviousLap ? lapEnd : writeOffset) - MAX_SHRINK_BYTES);
        if (newRingBytes >= ringBytes) {
            return;
        }
        ringBytes = newRingBytes;
        while (evictionOffset < lapEnd && lapEnd > ringBytes) {
            lapEnd = removeLastEntry(evictionOffset, lapEnd);
        }
        if (evictionOffset == lapEnd) {
            while (writeOffset > ringBytes) {
                writeOffset = removeLastEntry(0, writeOffset);
            }
            evictionOffset = ringBytes;
            lapEnd = ringBytes;
        }
    }

    /** Returns the offset of the removed entry, or {@code startOffset} without one. An offset is an entry's if a slot has it. */
    private long removeLastEntry(long startOffset, long endOffset) {
        for (long entry = endOffset - ALIGNMENT_BYTES; entry >= startOffset; entry -= ALIGNMENT_BYTES) {
            int size = ring.get(JAVA_INT_UNALIGNED, entry + SIZE_OFFSET);
            int hash = ring.get(JAVA_INT_UNALIGNED, entry + HASH_OFFSET);
            if (size > 0 && size <= endOffset - entry && hasSlot(hash, createSlot(hash, entry))) {
                removeEntry(entry);
                return entry;
            }
        }
        return startOffset;
    }

    private boolean hasSlot(int hash, long expected) {
        long index = getHomeIndex(hash);
        while (getSlot(index) != 0 && getSlot(index) != expected) {
            index = getNextIndex(index);
        }
        return getSlot(index) != 0;
    }

    /** Returns the value, null if the row is known to be absent, or {@link ShardStore#NOT_CACHED}. */
    byte @Nullable [] findValue(LookupKey key) {
        long entry = findEntry(key);
        if (entry < 0) {
            return ShardStore.NOT_CACHED;
        }
        ring.set(JAVA_INT_UNALIGNED, entry + STATE_OFFSET, key.getLength() | USED_FLAG);
        int valueLength = ring.get(JAVA_INT_UNALIGNED, entry + VALUE_LENGTH_OFFSET);
        if (valueLength < 0) {
            return null;
        }
        byte[] value = new byte[valueLength];
        MemorySegment.copy(ring, JAVA_BYTE, entry + HEADER_BYTES + key.getLength(), value, 0, valueLength);
        return value;
    }

    /** Records a read of a row that may exist. */
    void recordUse(int tableId) {
        admission.recordUse(tableId);
    }

    /** Returns false if {@link #writeValue} would ignore an uncached row of the table. */
    boolean mayAdmitInsert(int tableId) {
        return admission.admitsInserts(tableId);
    }

    /** Returns whether each further entry evicts another. */
    boolean isFull() {
        return hasWrapped;
    }

    /** Applies a write, and admits an uncached row if {@link WriteAdmission} does. Returns whether the row was cached. */
    boolean writeValue(LookupKey key, MemorySegment source, long valueOffset, int valueLength) {
        long entry = findEntry(key);

        if (entry < 0) {
            if (valueLength >= 0 && admission.admitInsert(key.getTableId(), hasWrapped)) {
                insertEntry(key, source, valueOffset, valueLength);
            }
            return false;
        }
        admission.recordUse(key.getTableId());
        if (getEntryBytes(key, valueLength) <= ring.get(JAVA_INT_UNALIGNED, entry + SIZE_OFFSET)) {
            ring.set(JAVA_INT_UNALIGNED, entry + STATE_OFFSET, key.getLength() | USED_FLAG);
            copyValue(entry, key, source, valueOffset, valueLength);
        } else {
            removeEntry(entry);
            insertEntry(key, source, valueOffset, valueLength);
        }
        return true;
    }

    /** Unlike {@link #findValue}, this does not count as a use. */
    boolean containsKey(LookupKey key) {
        return findEntry(key) >= 0;
    }

    /** Returns whether a quarter of the cache has never been filled, which is left for rows that are in use. */
    boolean hasSpareCapacity() {
        return !hasWrapped && writeOffset < ringBytes / 4 * 3 && entryCount < maxEntryCount / 4 * 3;
    }

    boolean isInsertOnly(int tableId) {
        return admission.isInsertOnly(tableId);
    }

    /** Admits the current value of a row that is not cached. */
    void admitValue(LookupKey key, byte @Nullable [] value) {
        insertEntry(
                key,
                MemorySegment.ofArray(value == null ? key.getArray() : value),
                0,
                value == null ? -1 : value.length);
    }

    /**
     * Pulls the slots and then the entries of some keys into the processor's cache. Java has no prefetch instruction,
     * but the loads of a short loop overlap. Returns how many hashes have no entry, and copies those to {@code uncachedHashes}.
     */
    int prefetchEntries(long[] hashes, int count, long[] uncachedHashes) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += (int) getSlot(getHomeIndex((int) hashes[i]));
        }
        // The unpredictable branches of this loop would keep the loads of the next one from overlapping.
        int uncachedCount = 0;
        int firstEntryIndex = count;
        for (int i = 0; i < count; i++) {
            long slot = findSlotOfHash((int) hashes[i]);
            if (slot == 0) {
                uncachedHashes[uncachedCount++] = hashes[i];
            } else {
                uncachedHashes[--firstEntryIndex] = getEntry(slot);
            }
        }
        long lastOffset = ringBytes - 1;
        for (int i = firstEntryIndex; i < count; i++) {
            long entry = uncachedHashes[i];
            sum += ring.get(JAVA_BYTE, entry)
                    + ring.get(JAVA_BYTE, Math.min(entry + CACHE_LINE_BYTES, lastOffset))
                    + ring.get(JAVA_BYTE, Math.min(entry + 2 * CACHE_LINE_BYTES, lastOffset));
        }
        prefetchSum = sum;
        return uncachedCount;
    }

    /** Returns false only if no key with {@code hash} is cached. */
    boolean containsHash(long hash) {
        return findSlotOfHash((int) hash) != 0;
    }

    /** Returns the content of the first slot with {@code hash}, or 0. */
    private long findSlotOfHash(int hash) {
        for (long index = getHomeIndex(hash); ; index = getNextIndex(index)) {
            long slot = getSlot(index);
            if (slot == 0 || (int) (slot >>> Integer.SIZE) == hash) {
                return slot;
            }
        }
    }

    private static long getEntry(long slot) {
        return ((int) slot - 1L) * ALIGNMENT_BYTES;
    }

    private static int getEntryBytes(LookupKey key, int valueLength) {
        return (HEADER_BYTES + key.getLength() + Math.max(valueLength, 0) + ALIGNMENT_BYTES - 1) & -ALIGNMENT_BYTES;
    }

    private long findEntry(LookupKey key) {
        int hash = key.getHash();
        for (long index = getHomeIndex(hash); ; index = getNextIndex(index)) {
            long slot = getSlot(index);
            if (slot == 0) {
                return -1;
            }
            if ((int) (slot >>> Integer.SIZE) == hash) {
                long entry = getEntry(slot);
                int keyLength = ring.get(JAVA_INT_UNALIGNED, entry + STATE_OFFSET) & ~USED_FLAG;
                if (key.matches(ring, entry + HEADER_BYTES, keyLength)) {
                    return entry;
                }
            }
        }
    }

    private void insertEntry(LookupKey key, MemorySegment source, long valueOffset, int valueLength) {
        int entryBytes = getEntryBytes(key, valueLength);
        if (entryBytes > ringBytes / 4) {
            return;
        }
        if (!hasRoom(entryBytes)) {
            evictEntries(entryBytes);
        }
        long entry = writeOffset;
        writeOffset += entryBytes;
        ring.set(JAVA_INT_UNALIGNED, entry + HASH_OFFSET, key.getHash());
        ring.set(JAVA_INT_UNALIGNED, entry + SIZE_OFFSET, entryBytes);
        ring.set(JAVA_INT_UNALIGNED, entry + STATE_OFFSET, key.getLength());
        MemorySegment.copy(key.getArray(), 0, ring, JAVA_BYTE, entry + HEADER_BYTES, key.getLength());
        copyValue(entry, key, source, valueOffset, valueLength);
        setSlot(findSlot(key.getHash(), 0), createSlot(key.getHash(), entry));
        entryCount++;
    }

    private void copyValue(long entry, LookupKey key, MemorySegment source, long valueOffset, int valueLength) {
        ring.set(JAVA_INT_UNALIGNED, entry + VALUE_LENGTH_OFFSET, valueLength);
        if (valueLength > 0) {
            MemorySegment.copy(source, valueOffset, ring, entry + HEADER_BYTES + key.getLength(), valueLength);
        }
    }

    private boolean hasRoom(int entryBytes) {
        return evictionOffset - writeOffset >= entryBytes && entryCount < maxEntryCount;
    }

    private void evictEntries(int entryBytes) {
        for (int secondChanceCount = 0; !hasRoom(entryBytes); ) {
            if (evictionOffset == ringBytes && evictionOffset == lapEnd) {
                lapEnd = writeOffset;
                writeOffset = 0;
                evictionOffset = 0;
                hasWrapped = true;
            } else if (evictionOffset == lapEnd) {
                evictionOffset = ringBytes;
                lapEnd = ringBytes;
            } else {
                long entry = evictionOffset;
                int size = ring.get(JAVA_INT_UNALIGNED, entry + SIZE_OFFSET);
                int state = ring.get(JAVA_INT_UNALIGNED, entry + STATE_OFFSET);
                evictionOffset += size;
                if (state < 0 && secondChanceCount++ < MAX_SECOND_CHANCE_COUNT) {
                    moveEntry(entry, size, state & ~USED_FLAG);
                } else if (state != 0) {
                    removeEntry(entry);
                }
            }
        }
    }

    private void moveEntry(long entry, int size, int state) {
        int hash = ring.get(JAVA_INT_UNALIGNED, entry + HASH_OFFSET);
        setSlot(findSlot(hash, createSlot(hash, entry)), createSlot(hash, writeOffset));
        MemorySegment.copy(ring, entry, ring, writeOffset, size);
        ring.set(JAVA_INT_UNALIGNED, writeOffset + STATE_OFFSET, state);
        writeOffset += size;
    }

    private void removeEntry(long entry) {
        int hash = ring.get(JAVA_INT_UNALIGNED, entry + HASH_OFFSET);
        ring.set(JAVA_INT_UNALIGNED, entry + STATE_OFFSET, 0);
        entryCount--;
        // Backward-shift deletion: a later slot moves into the gap unless its home lies after the gap.
        long gap = findSlot(hash, createSlot(hash, entry));
        for (long index = getNextIndex(gap); getSlot(index) != 0; index = getNextIndex(index)) {
            long slot = getSlot(index);
            long home = getHomeIndex((int) (slot >>> Integer.SIZE));
            if (gap < index ? home <= gap || home > index : home <= gap && home > index) {
                setSlot(gap, slot);
                gap = index;
            }
        }
        setSlot(gap, 0);
    }

    /** Returns the index of the first slot that equals {@code expected} in the probe sequence of {@code hash}. */
    private long findSlot(int hash, long expected) {
        long index = getHomeIndex(hash);
        while (getSlot(index) != expected) {
            index = getNextIndex(index);
        }
        return index;
    }

    private static long createSlot(int hash, long entry) {
        return (long) hash << Integer.SIZE | (entry / ALIGNMENT_BYTES + 1);
    }

    private long getHomeIndex(int hash) {
        return (Integer.toUnsignedLong(hash) * slotCount) >>> Integer.SIZE;
    }

    private long getNextIndex(long index) {
        return index + 1 == slotCount ? 0 : index + 1;
    }

    private long getSlot(long index) {
        return slots.getAtIndex(JAVA_LONG_UNALIGNED, index);
    }

    private void setSlot(long index, long slot) {
        slots.setAtIndex(JAVA_LONG_UNALIGNED, index, slot);
    }
}
