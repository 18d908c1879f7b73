package wold.item;

import java.nio.ByteBuffer;
import wold.runtime.KeyRange;

/**
 * The prefix of every item key: a four-byte table id, then a four-byte hash of the partition key's value, both
 * big-endian. A shard owns one range of that hash ({@link ShardRanges}), so its keys of a table are consecutive.
 *
 * <p>The entries of a local index have their item's prefix, with the index's number in the high four bits of the table id.
 * A global index has an id of its own from the sequence of table ids, under {@link #GLOBAL_INDEX_NUMBER} or {@link #UNIQUE_INDEX_NUMBER}, and hashes its own partition key.
 * These first four bytes identify a <em>key space</em>: the items of a table, or the entries of one index.
 */
public final class KeyLayout {
    public static final int PREFIX_BYTES = 8;

    /** The table whose items all belong to the metadata group. Table 0 holds internal rows. */
    public static final int METADATA_TABLE_ID = 1;

    public static final int FIRST_USER_TABLE_ID = 2;

    public static final int MAX_INDEX_NUMBER = 5;
    public static final int GLOBAL_INDEX_NUMBER = 6;
    public static final int UNIQUE_INDEX_NUMBER = 7;

    private static final int TABLE_ID_BITS = 28;

    public static final int MAX_TABLE_ID = (1 << TABLE_ID_BITS) - 1;

    private KeyLayout() {}

    /** Returns the table of an item or of a local entry, or the index of a global entry. */
    public static int getTableId(byte[] key) {
        return getTableId(key, 0);
    }

    public static int getTableId(byte[] source, int keyOffset) {
        return ByteBuffer.wrap(source).getInt(keyOffset) & MAX_TABLE_ID;
    }

    public static int getKeySpaceId(byte[] key) {
        return ByteBuffer.wrap(key).getInt(0);
    }

    /** The items of a table have {@code indexNumber} 0. */
    public static int getKeySpaceId(int tableId, int indexNumber) {
        return indexNumber << TABLE_ID_BITS | tableId;
    }

    public static boolean isIndexEntry(byte[] key) {
        return getKeySpaceId(key) > MAX_TABLE_ID;
    }

    public static boolean isGlobalEntry(byte[] key) {
        return key[0] >> (TABLE_ID_BITS % Byte.SIZE) >= GLOBAL_INDEX_NUMBER;
    }

    public static boolean isUniqueEntry(byte[] key) {
        return key[0] >> (TABLE_ID_BITS % Byte.SIZE) == UNIQUE_INDEX_NUMBER;
    }

    /** Returns the table id and partition hash, which nearly always identify a partition. */
    public static long getPrefix(byte[] key) {
        return ByteBuffer.wrap(key).getLong(0);
    }

    /**
     * Returns the bound below every key of the key space in part {@code partIndex} of {@code partCount} equal hash ranges.
     * For {@code partIndex == partCount} it is the bound above its last key.
     */
    public static byte[] createBound(int keySpaceId, int partIndex, int partCount) {
        return createHashBound(keySpaceId, getPartStart(partIndex, partCount));
    }

    /** Returns the bound below every key of the key space whose hash is at least {@code firstHash}. */
    public static byte[] createHashBound(int keySpaceId, long firstHash) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putLong(((long) keySpaceId << Integer.SIZE) + firstHash)
                .array();
    }

    /** Returns a range that includes the items of all {@code entryKeys}, which are of one local index. */
    public static KeyRange getItemKeys(KeyRange entryKeys) {
        int tableId = getTableId(entryKeys.start());
        long firstPrefix = (long) getKeySpaceId(entryKeys.start()) << Integer.SIZE;
        long endHash = Math.min(getPrefix(entryKeys.end()) - firstPrefix + 1, 1L << Integer.SIZE);
        return new KeyRange(
                createHashBound(tableId, getPrefix(entryKeys.start()) - firstPrefix),
                createHashBound(tableId, endHash));
    }

    public static boolean isMetadataPrefix(long prefix) {
        return prefix >>> Integer.SIZE == METADATA_TABLE_ID;
    }

    /** Tokens share the hash space of partition keys. */
    public static int getTokenHash(Digest token) {
        return (int) (token.high() >>> Integer.SIZE);
    }

    /** Returns which of {@code partCount} equal hash ranges contains {@code hash}. */
    public static int getPartIndex(int hash, int partCount) {
        return (int) ((Integer.toUnsignedLong(hash) * partCount) >>> Integer.SIZE);
    }

    /** Returns the lowest unsigned hash for which {@link #getPartIndex} returns {@code partIndex}. */
    public static long getPartStart(int partIndex, int partCount) {
        return Math.ceilDiv((long) partIndex << Integer.SIZE, partCount);
    }
}
