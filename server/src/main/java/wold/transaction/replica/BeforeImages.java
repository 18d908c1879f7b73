package wold.transaction.replica;

import java.nio.ByteBuffer;
import wold.codec.ByteWriter;
import wold.runtime.KeyRange;

/**
 * The internal rows that hold the values of items before their writes. A key is a prefix, the epoch, the item's key and
 * a version. The item's key is escaped and terminated, so that rows sort by item and then by version.
 */
public final class BeforeImages {
    /** A row without a value: the write after {@link #PRE_CUT_VERSION} is outside the snapshot. */
    public static final long EXCLUSION_VERSION = 0;

    /** The value before the last write that was evaluated before the cut. A higher version is a later log index. */
    public static final long PRE_CUT_VERSION = 1;

    /** The value of a row for an absent item. No encoded item is empty. */
    public static final byte[] ABSENT = new byte[0];

    private static final int ROW_TYPE = 4;
    private static final int ESCAPE = 0xFF;
    private static final int SUFFIX_BYTES = 2 + Long.BYTES;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES + 1;

    private BeforeImages() {}

    public static byte[] createKey(int epoch, byte[] itemKey, long version) {
        ByteWriter writer = writePrefix(new ByteWriter(PREFIX_BYTES + 2 * itemKey.length + SUFFIX_BYTES), epoch);
        for (byte value : itemKey) {
            writer.writeByte(value);
            if (value == 0) {
                writer.writeByte(ESCAPE);
            }
        }
        return writer.writeByte(0).writeByte(0).writeLong(version).toByteArray();
    }

    public static byte[] getItemKey(byte[] key) {
        var writer = new ByteWriter(key.length);
        for (int offset = PREFIX_BYTES; offset < key.length - SUFFIX_BYTES; offset += key[offset] == 0 ? 2 : 1) {
            writer.writeByte(key[offset]);
        }
        return writer.toByteArray();
    }

    public static long getVersion(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    /** Returns the range of the rows of all epochs below {@code epoch}. */
    public static KeyRange createRangeBelow(int epoch) {
        return new KeyRange(
                writePrefix(new ByteWriter(PREFIX_BYTES), 0).toByteArray(),
                writePrefix(new ByteWriter(PREFIX_BYTES), epoch).toByteArray());
    }

    private static ByteWriter writePrefix(ByteWriter writer, int epoch) {
        return writer.writeInt(0).writeByte(ROW_TYPE).writeInt(epoch);
    }
}
