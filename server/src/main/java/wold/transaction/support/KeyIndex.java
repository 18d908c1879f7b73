package wold.transaction.support;

import java.util.function.IntUnaryOperator;
import org.agrona.BitUtil;

/**
 * A multimap from the hash of a key to an element's sequence number in a {@link SweepList} and a value. Keys lie in a ring
 * in the order of their addition, and each chain leads to older keys. So advancing the ring's head removes keys from their
 * chains without an access to either. The lookup of an absent key nearly always reads one word. The caller compares keys.
 *
 * <p>The {@code seek} methods select the <i>current key</i>, which stays valid until the next addition or sweep.
 */
public abstract class KeyIndex {
    static final int MIN_CAPACITY = 8;
    /** A ring is renumbered before its sequence numbers can overflow. */
    static final int MAX_SEQUENCE = 1 << 30;

    // The fields of a key in keys.
    private static final int HASH = 0;
    private static final int OLDER_KEY = 1;
    private static final int ELEMENT = 2;
    private static final int VALUE_HIGH = 3;
    private static final int VALUE_LOW = 4;
    private static final int KEY_INTS = 5;

    /** The high half is a Bloom filter of the chain's hashes, and the low half is the sequence number of its newest key. */
    private long[] buckets = new long[MIN_CAPACITY];

    private int[] keys = new int[MIN_CAPACITY * KEY_INTS];
    private int keyMask = MIN_CAPACITY - 1;
    private int firstKey = 1;
    private int endKey = 1;
    /** The offset of the key that precedes the current one in its chain, or -1. */
    private int previousOffset;

    private int currentOffset;

    abstract boolean containsSequence(int elementSequence);

    /** Selects the newest key with {@code hash}, and returns whether there is one. */
    public final boolean seekKey(int hash) {
        return mayContainKey(hash) && searchChain(hash, -1, (int) getBucket(hash));
    }

    public final boolean mayContainKey(int hash) {
        return (~getBucket(hash) & getFilterBits(hash)) == 0;
    }

    /** Selects the next older key with the current key's hash, and returns whether there is one. */
    public final boolean seekOlderKey() {
        return searchChain(keys[currentOffset + HASH], currentOffset, keys[currentOffset + OLDER_KEY]);
    }

    /** Like {@link #seekOlderKey}, and lets later lookups skip the current key. They may still find it. */
    public final boolean skipObsoleteKey() {
        int hash = keys[currentOffset + HASH];
        int olderKey = keys[currentOffset + OLDER_KEY];
        if (previousOffset < 0) {
            buckets[hash & keyMask] = (getBucket(hash) & (-1L << Integer.SIZE)) | olderKey;
        } else {
            keys[previousOffset + OLDER_KEY] = olderKey;
        }
        return searchChain(hash, previousOffset, olderKey);
    }

    /** Includes the keys of removed elements that follow a present one. */
    public final int getKeySlotCount() {
        return endKey - firstKey;
    }

    /** Selects a key by the order of addition, only to read its element and value. Returns false if it was removed. */
    public final boolean seekKeyAt(int slot) {
        currentOffset = getOffset(firstKey + slot);
        return containsSequence(getKeySequence());
    }

    public final long getKeyValue() {
        return getValue(keys, currentOffset);
    }

    /** Reads what {@link #appendKey} needs. */
    final int prefetchKeyArrays() {
        return keys.length + buckets.length;
    }

    public final long prefetchBucket(int hash) {
        return getBucket(hash);
    }

    /** Returns the sequence number of the current key's element. */
    final int getKeySequence() {
        return keys[currentOffset + ELEMENT];
    }

    final boolean hasKeyCapacity() {
        return getKeySlotCount() <= keyMask && endKey < MAX_SEQUENCE;
    }

    final void appendKey(int hash, int elementSequence, long value) {
        int offset = getOffset(endKey);
        long bucket = getBucket(hash);
        keys[offset + HASH] = hash;
        keys[offset + OLDER_KEY] = (int) bucket;
        keys[offset + ELEMENT] = elementSequence;
        keys[offset + VALUE_HIGH] = (int) (value >>> Integer.SIZE);
        keys[offset + VALUE_LOW] = (int) value;
        // Clears the filter of an empty chain. That holds for every second key, so a branch would be mispredicted.
        long filterMask = (long) ((firstKey - 1 - (int) bucket) >> 31) << Integer.SIZE;
        buckets[hash & keyMask] = (bucket & filterMask) | getFilterBits(hash) | endKey++;
    }

    final void removeKeysBefore(int elementSequence) {
        for (int high = endKey; firstKey < high; ) {
            int middle = (firstKey + high) >>> 1;
            if (keys[getOffset(middle) + ELEMENT] < elementSequence) {
                firstKey = middle + 1;
            } else {
                high = middle;
            }
        }
    }

    /** {@code renumber} returns an element's new sequence number, or -1 if it was removed. */
    final void rebuildKeys(IntUnaryOperator renumber) {
        int[] oldKeys = keys;
        int oldMask = keyMask;
        int oldFirstKey = firstKey;
        int oldEndKey = endKey;
        int keptCount = 0;
        for (int key = firstKey; key < endKey; key++) {
            int offset = getOffset(key) + ELEMENT;
            keys[offset] = renumber.applyAsInt(keys[offset]);
            keptCount += keys[offset] < 0 ? 0 : 1;
        }
        keyMask = computeCapacity(keptCount) - 1;
        keys = new int[(keyMask + 1) * KEY_INTS];
        buckets = new long[keyMask + 1];
        firstKey = 1;
        endKey = 1;
        for (int key = oldFirstKey; key < oldEndKey; key++) {
            int offset = (key & oldMask) * KEY_INTS;
            if (oldKeys[offset + ELEMENT] >= 0) {
                appendKey(oldKeys[offset + HASH], oldKeys[offset + ELEMENT], getValue(oldKeys, offset));
            }
        }
    }

    static int computeCapacity(int count) {
        return BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, count + count / 2));
    }

    private int getOffset(int key) {
        return (key & keyMask) * KEY_INTS;
    }

    private long getBucket(int hash) {
        return buckets[hash & keyMask];
    }

    private boolean searchChain(int hash, int precedingOffset, int newestKey) {
        previousOffset = precedingOffset;
        for (int key = newestKey; key >= firstKey; key = keys[currentOffset + OLDER_KEY]) {
            currentOffset = getOffset(key);
            if (keys[currentOffset + HASH] == hash && containsSequence(getKeySequence())) {
                return true;
            }
            previousOffset = currentOffset;
        }
        return false;
    }

    private static long getValue(int[] keys, int offset) {
        return (long) keys[offset + VALUE_HIGH] << Integer.SIZE | Integer.toUnsignedLong(keys[offset + VALUE_LOW]);
    }

    /** The top ten bits of {@code hash} select two bits of a word's high half. */
    private static long getFilterBits(int hash) {
        return (long) (1 << (hash >>> 27) | 1 << (hash >>> 22)) << Integer.SIZE;
    }
}
