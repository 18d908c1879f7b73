package wold.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import wold.storage.environment.StorageContext;
import wold.storage.format.KeyHasher;

/**
 * One Bloom filter over all keys that were written, which proves a key absent with one memory access where the engine needs
 * several per sorted run. {@link KeyFilterStore} fills it after a start. Until then,
 * each read of an uncached key goes to the engine. Any thread may call it.
 */
public final class KeyFilter {
    private static final int BITS_PER_KEY = 4;
    private static final int BIT_INDEX_BITS = 6;

    private final KeyHasher hasher;
    private final MemorySegment words;
    private final long wordCount;
    private long setBitCount;
    private volatile boolean isComplete;
    private volatile boolean isSaturated;

    /** {@code hashSeed} is random, so that clients cannot choose keys that collide. */
    public KeyFilter(StorageContext context, long hashSeed) {
        this.hasher = new KeyHasher(hashSeed);
        this.wordCount = context.settings().getKeyFilterBytes() / Long.BYTES;
        // The first few writes would otherwise fault in every page, on a loop.
        this.words =
                context.environment().allocator().apply(wordCount * Long.BYTES).fill((byte) 0);
    }

    public KeyHasher getHasher() {
        return hasher;
    }

    /** Returns true only if no layer holds the key. */
    boolean excludesKey(long hash) {
        return isComplete && lacksKey(hash);
    }

    /** Adds one key, without the lock if the filter has it already. */
    void includeKey(long hash) {
        if (lacksKey(hash)) {
            addKeys(new long[] {hash}, 1);
        }
    }

    private boolean lacksKey(long hash) {
        long mask = createMask(hash);
        return (words.getAtIndex(JAVA_LONG_UNALIGNED, getWordIndex(hash)) & mask) != mask;
    }

    /** Like {@link RowCache#prefetchEntries}, for the filter's words. */
    int prefetchWords(long[] hashes, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += (int) words.getAtIndex(JAVA_LONG_UNALIGNED, getWordIndex(hashes[i]));
        }
        return sum;
    }

    /** Returns whether a key that is not excluded usually exists. */
    public boolean isSelective() {
        return isComplete && !isSaturated;
    }

    /** Called before a loop can look for the keys. Adding many at once overlaps their cache misses. */
    public synchronized void addKeys(long[] hashes, int count) {
        long newBitCount = 0;

        for (int i = 0; i < count; i++) {
            long index = getWordIndex(hashes[i]);
            long word = words.getAtIndex(JAVA_LONG_UNALIGNED, index);
            long mask = createMask(hashes[i]);
            words.setAtIndex(JAVA_LONG_UNALIGNED, index, word | mask);
            newBitCount += Long.bitCount(mask & ~word);
        }
        countNewBits(newBitCount);
    }

    long getByteCount() {
        return words.byteSize();
    }

    boolean isSaturated() {
        return isSaturated;
    }

    /** Called once every stored key has been added. */
    void markComplete() {
        isComplete = true;
    }

    /** Needs no lock: bits are never cleared, so the copy has all keys that were added before the call. */
    void copyBits(long offset, byte[] target, int targetOffset, int length) {
        MemorySegment.copy(words, JAVA_BYTE, offset, target, targetOffset, length);
    }

    /** Sets the bits that {@link #copyBits} copied from a filter with the same size and seed. */
    synchronized void mergeBits(long offset, byte[] source, int sourceOffset, int length) {
        ByteBuffer sourceWords =
                ByteBuffer.wrap(source).slice(sourceOffset, length).order(ByteOrder.nativeOrder());
        long newBitCount = 0;
        for (int i = 0; i < length; i += Long.BYTES) {
            long word = words.get(JAVA_LONG_UNALIGNED, offset + i);
            words.set(JAVA_LONG_UNALIGNED, offset + i, word | sourceWords.getLong(i));
            newBitCount += Long.bitCount(sourceWords.getLong(i) & ~word);
        }
        countNewBits(newBitCount);
    }

    private void countNewBits(long newBitCount) {
        setBitCount += newBitCount;
        // With 13/16 of the bits set, almost every second absent key would cost a load.
        if (setBitCount > wordCount * Long.SIZE * 13 / 16) {
            isSaturated = true;
        }
    }

    private long getWordIndex(long hash) {
        return Math.unsignedMultiplyHigh(hash, wordCount);
    }

    private static long createMask(long hash) {
        long mask = 0;
        for (int i = 0; i < BITS_PER_KEY; i++) {
            mask |= 1L << (hash >>> (i * BIT_INDEX_BITS));
        }
        return mask;
    }
}
