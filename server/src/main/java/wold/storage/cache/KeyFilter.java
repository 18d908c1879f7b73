package wold.storage.cache;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;
import wold.storage.environment.StorageContext;
import wold.storage.format.EngineLayout;

/**
 * One Bloom filter over all keys that were written, which proves a key absent with one memory access where the engine needs
 * several per sorted run. It is not stored: a background scan fills it after a start. Until then, and once it is
 * saturated, the engine's own filters decide. Any thread may call it.
 */
public final class KeyFilter {
    private static final int BITS_PER_KEY = 4;
    private static final int BIT_INDEX_BITS = 6;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;
    private static final int SCAN_STEP_ROW_COUNT = 4096;
    private static final long SCAN_STEP_BYTES = 4 << 20;
    private static final byte[] END_KEY = {-1, -1, -1, -1, -1, -1};

    private final StorageContext context;
    private final KeyValueEngine engine;
    private final Hasher64 hasher;
    private final MemorySegment words;
    private final long wordCount;
    private long setBitCount;
    private volatile boolean isComplete;
    private volatile boolean isSaturated;

    /** {@code hashSeed} is random, so that clients cannot choose keys that collide. */
    public KeyFilter(StorageContext context, KeyValueEngine engine, long hashSeed) {
        this.context = context;
        this.engine = engine;
        this.hasher = Hashing.komihash5_0(hashSeed);
        this.wordCount = context.settings().getKeyFilterBytes() / Long.BYTES;
        // The first few writes would otherwise fault in every page, on a loop.
        this.words =
                context.environment().allocator().apply(wordCount * Long.BYTES).fill((byte) 0);
    }

    public long hashKey(byte[] engineKey) {
        return hashKey(
                EngineLayout.packPrefix(engineKey),
                engineKey,
                EngineLayout.PREFIX_BYTES,
                engineKey.length - EngineLayout.PREFIX_BYTES);
    }

    /** Reads the key where it is, since loading bytes that were just copied stalls the processor. */
    public long hashKey(long packedPrefix, byte[] source, int offset, int length) {
        return hasher.hashBytesToLong(source, offset, length) + packedPrefix * GOLDEN_RATIO;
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

    /** Returns whether a key that is not excluded usually exists, so that asking the engine's filters is wasted. */
    public boolean isSelective() {
        return isComplete && !isSaturated;
    }

    /**
     * Called before a loop can look for the keys. Adding many at once overlaps their cache misses. For a {@code count}
     * of up to 64, bit i of the result is set if key i had not been added before.
     */
    public synchronized long addKeys(long[] hashes, int count) {
        long newBitCount = 0;
        long newKeyBits = 0;
        for (int i = 0; i < count; i++) {
            long index = getWordIndex(hashes[i]);
            long word = words.getAtIndex(JAVA_LONG_UNALIGNED, index);
            long mask = createMask(hashes[i]);
            words.setAtIndex(JAVA_LONG_UNALIGNED, index, word | mask);
            newBitCount += Long.bitCount(mask & ~word);
            newKeyBits |= (mask & ~word) == 0 ? 0 : 1L << i;
        }
        setBitCount += newBitCount;
        // With 13/16 of the bits set, almost every second absent key would cost a load.
        if (setBitCount > wordCount * Long.SIZE * 13 / 16) {
            isSaturated = true;
        }
        return newKeyBits;
    }

    /** Adds the engine's keys from {@code startKey} on, in steps between which other maintenance runs. */
    public void scheduleScan(byte[] startKey) {
        context.monitor().submitTask(context.environment().maintenanceExecutor(), () -> scanKeys(startKey));
    }

    private void scanKeys(byte[] startKey) {
        long[] hashes = new long[(int) Math.min(SCAN_STEP_ROW_COUNT, wordCount)];
        int count = 0;
        Row row;
        try (KeyValueEngine.Cursor cursor = engine.openCursor(new KeyRange(startKey, END_KEY), false)) {
            long byteCount = 0;
            for (row = cursor.readRow();
                    row != null && count < hashes.length && byteCount < SCAN_STEP_BYTES;
                    row = cursor.readRow()) {
                hashes[count++] = hashKey(row.key());
                byteCount += row.value().length;
            }
        }
        addKeys(hashes, count);
        if (row == null) {
            isComplete = true;
        } else if (!isSaturated) {
            scheduleScan(row.key());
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
