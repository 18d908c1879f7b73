package wold.storage.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The engine's keys. A row's key follows a prefix of {@code shard + 1} (two bytes) and the shard's store version (four).
 * Installing a snapshot fills a new store version and then switches to it.
 */
public final class EngineLayout {
    public static final int PREFIX_BYTES = 6;
    public static final int MAX_SHARD = 0xFFFE;

    private EngineLayout() {}

    public static byte[] createPrefix(int shard, int storeVersion) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putShort((short) (shard + 1))
                .putInt(storeVersion)
                .array();
    }

    /** Returns the {@link #PREFIX_BYTES} at {@code offset} as a big-endian number. */
    public static long packPrefix(byte[] source, int offset) {
        ByteBuffer buffer = ByteBuffer.wrap(source);
        return (long) buffer.getChar(offset) << Integer.SIZE
                | Integer.toUnsignedLong(buffer.getInt(offset + Short.BYTES));
    }

    public static byte[] prependPrefix(byte[] prefix, byte[] key) {
        byte[] engineKey = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, engineKey, prefix.length, key.length);
        return engineKey;
    }

    public static int getShard(byte[] engineKey) {
        return ByteBuffer.wrap(engineKey).getChar(0) - 1;
    }
}
