package wold.storage.engine;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import wold.crypto.RecordCipher;

/**
 * The geometry and the hash function of one store's sorted files.
 *
 * <p>A file is a sequence of sections and a footer. A section is up to {@link #maxBlockCount} {@link Block}s, padding,
 * and an index page. That page holds a Bloom filter, an entry for each block and the block count. An entry
 * is 16 bytes of the block's first key, after the prefix that the whole section shares, and the block's end offset.
 * Each block, index page and footer is a sealed record. Before data format 4, each had a CRC32C instead.
 */
final class FileFormat {
    /** The shard, store version, table and partition key hash. The filter also holds this prefix of each key. */
    static final int COLLECTION_PREFIX_BYTES = 14;

    static final int ENTRY_KEY_BYTES = 2 * Long.BYTES;
    static final int ENTRY_BYTES = ENTRY_KEY_BYTES + Integer.BYTES;

    private static final int FILTER_BITS_PER_HASH = 10;
    private static final int OFFSET_BITS = 38;
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final ValueLayout.OfLong FILTER_WORD =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

    /** The size of an index page, the alignment of sections, and the target size of a block. */
    final int pageBytes;

    final long hashSeed;
    final int maxBlockCount;
    final int maxHashCount;
    final boolean isSealed;

    private final int filterOffset;
    private final int filterBytes;
    private final Hasher64 hasher;

    FileFormat(int pageBytes, long hashSeed, boolean isSealed) {
        this.isSealed = isSealed;
        this.pageBytes = pageBytes;
        this.hashSeed = hashSeed;
        this.hasher = Hashing.komihash5_0(hashSeed);
        this.maxBlockCount = pageBytes / 64;
        this.filterOffset = isSealed ? RecordCipher.HEADER_BYTES : 0;
        this.filterBytes = getBlockCountOffset() - maxBlockCount * ENTRY_BYTES - filterOffset;
        this.maxHashCount = filterBytes * Byte.SIZE / FILTER_BITS_PER_HASH;
    }

    /** Returns the size of its uncompressed blocks at which a section ends. */
    int getSectionBytes() {
        return maxBlockCount * pageBytes;
    }

    int getEntryOffset(int blockIndex) {
        return filterOffset + filterBytes + blockIndex * ENTRY_BYTES;
    }

    int getBlockCountOffset() {
        return pageBytes - Integer.BYTES - (isSealed ? RecordCipher.TAG_BYTES : Integer.BYTES);
    }

    /** Returns the context of the record at {@code offset} of a file. */
    static long computeContext(long fileNumber, long offset) {
        return (fileNumber << OFFSET_BITS) ^ offset;
    }

    /** Applies to an index page that is not sealed. */
    boolean hasValidChecksum(byte[] page) {
        int offset = pageBytes - Integer.BYTES;
        return readInt(page, offset) == computeChecksum(page, 0, offset);
    }

    long hashKey(byte[] source, int offset, int length) {
        return hasher.hashBytesToLong(source, offset, length);
    }

    /** Each half of {@code hash} sets three bits in one word. */
    void addToFilter(byte[] page, long hash) {
        for (int shift = 0; shift < Long.SIZE; shift += Integer.SIZE) {
            int half = (int) (hash >>> shift);
            int offset = getWordOffset(half);
            writeLong(page, offset, readLong(page, offset) | createMask(half));
        }
    }

    boolean matchesFilter(MemorySegment pages, long pageOffset, long hash) {
        for (int shift = 0; shift < Long.SIZE; shift += Integer.SIZE) {
            int half = (int) (hash >>> shift);
            if ((~pages.get(FILTER_WORD, pageOffset + getWordOffset(half)) & createMask(half)) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Returns the eight bytes at {@code offset} as a big-endian number, with zeros for those from {@code end} on. */
    static long readKeyWord(byte[] source, int offset, int end) {
        if (end - offset >= Long.BYTES) {
            return readLong(source, offset);
        }
        long word = 0;
        for (int i = offset; i < end; i++) {
            word |= (source[i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i - offset + 1));
        }
        return word;
    }

    static int computeChecksum(byte[] source, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(source, offset, length);
        return (int) checksum.getValue();
    }

    static int readInt(byte[] source, int offset) {
        return (int) INT_VIEW.get(source, offset);
    }

    static long readLong(byte[] source, int offset) {
        return (long) LONG_VIEW.get(source, offset);
    }

    static void writeInt(byte[] target, int offset, int value) {
        INT_VIEW.set(target, offset, value);
    }

    static void writeLong(byte[] target, int offset, long value) {
        LONG_VIEW.set(target, offset, value);
    }

    private int getWordOffset(int hash) {
        return filterOffset
                + (int) ((Integer.toUnsignedLong(hash) * (filterBytes / Long.BYTES)) >>> Integer.SIZE) * Long.BYTES;
    }

    private static long createMask(int hash) {
        return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
    }
}
