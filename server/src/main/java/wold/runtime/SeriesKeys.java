package wold.runtime;

import java.nio.ByteBuffer;

/**
 * The keys of a {@link ShardStore}'s append-only rows: a reserved key space, a series id, a timestamp and an ordinal. The
 * keys of one series are written in ascending order. A row is never overwritten, and expires by its timestamp.
 */
public final class SeriesKeys {
    /** Sorts after every other key space. */
    private static final int KEY_SPACE_ID = -1;

    private static final int TIMESTAMP_OFFSET = 2 * Integer.BYTES;
    private static final int KEY_BYTES = TIMESTAMP_OFFSET + 2 * Long.BYTES;

    private SeriesKeys() {}

    public static byte[] createKey(int seriesId, long timestamp, long ordinal) {
        return ByteBuffer.allocate(KEY_BYTES)
                .putInt(KEY_SPACE_ID)
                .putInt(seriesId)
                .putLong(timestamp)
                .putLong(ordinal)
                .array();
    }

    public static boolean isSeriesKey(byte[] source, int keyOffset, int keyLength) {
        return keyLength == KEY_BYTES && ByteBuffer.wrap(source).getInt(keyOffset) == KEY_SPACE_ID;
    }

    public static int getSeriesId(byte[] source, int keyOffset) {
        return ByteBuffer.wrap(source).getInt(keyOffset + Integer.BYTES);
    }

    public static long getTimestamp(byte[] source, int keyOffset) {
        return ByteBuffer.wrap(source).getLong(keyOffset + TIMESTAMP_OFFSET);
    }
}
