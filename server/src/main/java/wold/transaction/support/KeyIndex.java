package wold.transaction.support;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * A multimap from the hash of a key to an element's index in a {@link SweepList} and a value. It holds no references, so
 * the garbage collector never visits it, and it is rebuilt after a sweep, so no removal costs a cache miss. The lookup
 * of an absent key nearly always reads one word. The caller compares keys.
 *
 * <p>The {@code seek} methods select the <i>current key</i>, which stays valid until the next addition or sweep.
 */
public abstract class KeyIndex {
    private static final int MIN_CAPACITY = 8;
    // The fields of a key in keys. An offset of 0 denotes no key.
    private static final int HASH = 0;
    private static final int NEXT_OFFSET = 1;
    private static final int ELEMENT_INDEX = 2;
    private static final int VALUE_HIGH = 3;
    private static final int VALUE_LOW = 4;
    private static final int KEY_INTS = 5;

    /** The high half is a Bloom filter of the chain's hashes, and the low half is the offset of its newest key. */
    private long[] buckets = new long[MIN_CAPACITY];
    /** In the order of their addition, from offset {@code KEY_INTS} on. */
    private int[] keys = new int[MIN_CAPACITY * KEY_INTS];

    private int keyCount;
    private int previousOffset;
    private int currentOffset;

    /** Selects the newest key with {@code hash}, and returns whether there is one. */
    public final boolean seekKey(int hash) {
        return mayContainKey(hash) && searchChain(hash, 0, (int) getBucket(hash));
    }

    public final boolean mayContainKey(int hash) {
        return (~getBucket(hash) & getFilterBits(hash)) == 0;
    }

    /** Selects the next older key with the current key's hash, and returns whether there is one. */
    public final boolean seekOlderKey() {
        return searchChain(keys[currentOffset + HASH], currentOffset, keys[currentOffset + NEXT_OFFSET]);
    }

    /** Like {@link #seekOlderKey}, and lets later lookups skip the current key. They may still find it. */
    public final boolean skipObsoleteKey() {
        int hash = keys[currentOffset + HASH];
        int nextOffset = keys[currentOffset + NEXT_OFFSET];
        if (previousOffset == 0) {
            buckets[hash & (buckets.length - 1)] += nextOffset - currentOffset;
        } else {
            keys[previousOffset + NEXT_OFFSET] = nextOffset;
        }
        return searchChain(hash, previousOffset, nextOffset);
    }

    public final int getKeyCount() {
        return keyCount;
    }

    /** Selects a key by the order of addition, only to read its element and value. */
    public final void seekKeyAt(int keyIndex) {
        currentOffset = (keyIndex + 1) * KEY_INTS;
    }

    public final long getKeyValue() {
        return (long) keys[currentOffset + VALUE_HIGH] << Integer.SIZE
                | Integer.toUnsignedLong(keys[currentOffset + VALUE_LOW]);
    }

    /** Reads what {@link #appendKey} needs. */
    final int prefetchLastKey() {
        return keys[keyCount * KEY_INTS] + buckets.length;
    }

    public final long prefetchBucket(int hash) {
        return getBucket(hash);
    }

    public final int prefetchNewestKey(int hash) {
        int offset = (int) getBucket(hash);
        return keys[offset + HASH] + keys[offset + VALUE_LOW];
    }

    public final int getKeyElementIndex() {
        return keys[currentOffset + ELEMENT_INDEX];
    }

    final void appendKey(int hash, int elementIndex, long value) {
        int offset = ++keyCount * KEY_INTS;
        if (offset == keys.length) {
            keys = Arrays.copyOf(keys, 2 * offset);
        }
        keys[offset + HASH] = hash;
        keys[offset + ELEMENT_INDEX] = elementIndex;
        keys[offset + VALUE_HIGH] = (int) (value >>> Integer.SIZE);
        keys[offset + VALUE_LOW] = (int) value;
        if (keyCount > buckets.length) {
            rebuildBuckets(2 * buckets.length);
        } else {
            linkKey(offset, hash);
        }
    }

    /**
     * Follows the removal of {@code removedCount} elements.
     *
     * @param newIndexes for a prefix of the list that includes them, each element's new index, or -1 if it was removed
     */
    final void compactKeys(int[] newIndexes, int removedCount) {
        int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, keyCount + 1));
        int endOffset = (keyCount + 1) * KEY_INTS;
        int targetOffset = KEY_INTS;
        int offset = KEY_INTS;
        for (; offset < endOffset && keys[offset + ELEMENT_INDEX] < newIndexes.length; offset += KEY_INTS) {
            int newIndex = newIndexes[keys[offset + ELEMENT_INDEX]];
            if (newIndex >= 0) {
                keys[offset + ELEMENT_INDEX] = newIndex;
                System.arraycopy(keys, offset, keys, targetOffset, KEY_INTS);
                targetOffset += KEY_INTS;
            }
        }
        System.arraycopy(keys, offset, keys, targetOffset, endOffset - offset);
        keyCount -= (offset - targetOffset) / KEY_INTS;
        for (; targetOffset <= keyCount * KEY_INTS; targetOffset += KEY_INTS) {
            keys[targetOffset + ELEMENT_INDEX] -= removedCount;
        }
        // The arrays keep room for as many keys as before the sweep, unless the shard has become idle.
        capacity = keyCount == 0 ? MIN_CAPACITY : capacity;
        if (keys.length > 2 * capacity * KEY_INTS) {
            keys = Arrays.copyOf(keys, 2 * capacity * KEY_INTS);
        }
        rebuildBuckets(Math.min(buckets.length, capacity));
    }

    private long getBucket(int hash) {
        return buckets[hash & (buckets.length - 1)];
    }

    private boolean searchChain(int hash, int precedingOffset, int firstOffset) {
        previousOffset = precedingOffset;
        currentOffset = firstOffset;
        while (currentOffset != 0 && keys[currentOffset + HASH] != hash) {
            previousOffset = currentOffset;
            currentOffset = keys[currentOffset + NEXT_OFFSET];
        }
        return currentOffset != 0;
    }

    private void rebuildBuckets(int bucketCount) {
        if (bucketCount == buckets.length) {
            Arrays.fill(buckets, 0);
        } else {
            buckets = new long[bucketCount];
        }
        for (int offset = KEY_INTS; offset <= keyCount * KEY_INTS; offset += KEY_INTS) {
            linkKey(offset, keys[offset + HASH]);
        }
    }

    private void linkKey(int offset, int hash) {
        int bucketIndex = hash & (buckets.length - 1);
        long bucket = buckets[bucketIndex];
        keys[offset + NEXT_OFFSET] = (int) bucket;
        buckets[bucketIndex] = (bucket & (-1L << Integer.SIZE)) | getFilterBits(hash) | offset;
    }

    /** The top ten bits of {@code hash} select two bits of a word's high half. */
    private static long getFilterBits(int hash) {
        return (long) (1 << (hash >>> 27) | 1 << (hash >>> 22)) << Integer.SIZE;
    }
}
