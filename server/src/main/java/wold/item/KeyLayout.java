package wold.item;

import java.nio.ByteBuffer;

/**
 * The prefix of every item key: a four-byte table id, then a four-byte hash of the partition key's value, both
 * big-endian. A shard owns one range of that hash ({@link ShardRanges}), so its keys of a table are consecutive.
 */
public final class KeyLayout {
    public static final int PREFIX_BYTES = 8;

    /** The table whose items all belong to the metadata group. Table 0 holds internal rows. */
    public static final int METADATA_TABLE_ID = 1;

    public static final int FIRST_USER_TABLE_ID = 2;

    private KeyLayout() {}

    public static int getTableId(byte[] key) {
        return getTableId(key, 0);
    }

    public static int getTableId(byte[] source, int keyOffset) {
        return ByteBuffer.wrap(source).getInt(keyOffset);
    }

    /** Returns the table id and partition hash, which nearly always identify a partition. */
    public static long getPrefix(byte[] key) {
        return ByteBuffer.wrap(key).getLong(0);
    }

    /**
     * Returns the bound below every key of the table in part {@code partIndex} of {@code partCount} equal hash ranges.
     * For {@code partIndex == partCount} it is the bound above the table's last key.
     */
    public static byte[] createBound(int tableId, int partIndex, int partCount) {
        return createHashBound(tableId, getPartStart(partIndex, partCount));
    }

    /** Returns the bound below every key of the table whose hash is at least {@code firstHash}. */
    public static byte[] createHashBound(int tableId, long firstHash) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putLong(((long) tableId << Integer.SIZE) + firstHash)
                .array();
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
