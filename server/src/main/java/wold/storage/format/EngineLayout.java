package wold.storage.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;
import wold.storage.wal.RecoveredLog;

/**
 * The engine's keys. A row's key follows a prefix of {@code shard + 1} (two bytes) and the shard's generation (four).
 * Installing a snapshot fills a new generation and then switches to it. Keys that start with two zero bytes describe
 * the store itself.
 */
public final class EngineLayout {
    public static final int PREFIX_BYTES = 6;
    public static final int MAX_SHARD = 0xFFFE;
    private static final int VERSION = 1;
    private static final int SHARD_OFFSET = 3;

    private enum Attribute {
        LINEAGE,
        CHECKPOINT,
        INSTALL_COUNT,
        LIVE_GENERATION,
        /** Marks a generation that may hold rows, so that startup can delete those that are not live. */
        ALLOCATED_GENERATION,
        /** The {@link StorageSettings#maxReplayBytes} of the last start. */
        REPLAY_LIMIT
    }

    /**
     * The log frames that the store depends on.
     *
     * @param replaySequence the first frame to replay
     * @param requiredSequence the last frame that was synced before the checkpoint was written
     */
    public record Checkpoint(long replaySequence, long requiredSequence) {}

    private EngineLayout() {}

    public static byte[] createPrefix(int shard, int generation) {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .putShort((short) (shard + 1))
                .putInt(generation)
                .array();
    }

    /** Returns the first {@link #PREFIX_BYTES} of {@code engineKey} as a big-endian number. */
    public static long packPrefix(byte[] engineKey) {
        ByteBuffer buffer = ByteBuffer.wrap(engineKey);
        return (long) buffer.getChar(0) << Integer.SIZE | Integer.toUnsignedLong(buffer.getInt(Short.BYTES));
    }

    public static byte[] prependPrefix(byte[] prefix, byte[] key) {
        byte[] engineKey = Arrays.copyOf(prefix, prefix.length + key.length);
        System.arraycopy(key, 0, engineKey, prefix.length, key.length);
        return engineKey;
    }

    /** Returns the range of the keys that start with {@code prefix}, which does not consist of 0xFF bytes alone. */
    public static KeyRange createPrefixRange(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return new KeyRange(prefix, end);
    }

    public static void formatStore(KeyValueEngine engine, long lineage, Checkpoint checkpoint) {
        engine.put(createKey(Attribute.LINEAGE), encodeNumbers(lineage));
        Row row = createCheckpointRow(checkpoint);
        engine.put(row.key(), row.value());
        writeInstallCount(engine, 0);
        engine.sync();
    }

    public static long readLineage(KeyValueEngine engine) {
        return readAttribute(engine, Attribute.LINEAGE).readLong();
    }

    /** Returns a row that sorts before those of every shard. */
    public static Row createCheckpointRow(Checkpoint checkpoint) {
        return new Row(
                createKey(Attribute.CHECKPOINT),
                encodeNumbers(checkpoint.replaySequence(), checkpoint.requiredSequence()));
    }

    public static Checkpoint readCheckpoint(KeyValueEngine engine) {
        ByteReader value = readAttribute(engine, Attribute.CHECKPOINT);
        return new Checkpoint(value.readLong(), value.readLong());
    }

    public static void writeInstallCount(KeyValueEngine engine, long installCount) {
        engine.put(createKey(Attribute.INSTALL_COUNT), encodeNumbers(installCount));
    }

    public static long readInstallCount(KeyValueEngine engine) {
        return readAttribute(engine, Attribute.INSTALL_COUNT).readLong();
    }

    public static void writeReplayLimit(KeyValueEngine engine, long maxReplayBytes) {
        engine.put(createKey(Attribute.REPLAY_LIMIT), encodeNumbers(maxReplayBytes));
    }

    /** Returns 0 at the first start. */
    public static long readReplayLimit(KeyValueEngine engine) {
        byte[] value = engine.get(createKey(Attribute.REPLAY_LIMIT));
        return value == null ? 0 : decodeNumbers(value).readLong();
    }

    public static void allocateGeneration(KeyValueEngine engine, int shard, int generation) {
        engine.put(createAllocationKey(shard, generation), encodeNumbers());
    }

    public static void activateGeneration(KeyValueEngine engine, int shard, int generation) {
        engine.put(
                prependPrefix(createKey(Attribute.LIVE_GENERATION), createPrefix(shard, 0)), encodeNumbers(generation));
    }

    public static void deleteGeneration(KeyValueEngine engine, int shard, int generation) {
        engine.deleteRange(createPrefixRange(createPrefix(shard, generation)));
        engine.deleteRange(createPrefixRange(createAllocationKey(shard, generation)));
    }

    /** Deletes the generations that a crash left behind, and returns the live one of each shard where it is not 0. */
    public static Map<Integer, Integer> recoverGenerations(KeyValueEngine engine) {
        Map<Integer, Integer> liveGenerations = new HashMap<>();
        try (KeyValueEngine.Cursor cursor = openAttributes(engine, Attribute.LIVE_GENERATION)) {
            for (Row row = cursor.readRow(); row != null; row = cursor.readRow()) {
                liveGenerations.put(
                        getShard(row), (int) decodeNumbers(row.value()).readLong());
            }
        }
        try (KeyValueEngine.Cursor cursor = openAttributes(engine, Attribute.ALLOCATED_GENERATION)) {
            for (Row row = cursor.readRow(); row != null; row = cursor.readRow()) {
                int generation = ByteBuffer.wrap(row.key()).getInt(SHARD_OFFSET + Short.BYTES);
                if (generation != liveGenerations.getOrDefault(getShard(row), 0)) {
                    deleteGeneration(engine, getShard(row), generation);
                }
            }
        }
        engine.sync();
        return liveGenerations;
    }

    private static KeyValueEngine.Cursor openAttributes(KeyValueEngine engine, Attribute attribute) {
        return engine.openCursor(createPrefixRange(createKey(attribute)), false);
    }

    private static int getShard(Row attributeRow) {
        return ByteBuffer.wrap(attributeRow.key()).getChar(SHARD_OFFSET) - 1;
    }

    private static byte[] createAllocationKey(int shard, int generation) {
        return prependPrefix(createKey(Attribute.ALLOCATED_GENERATION), createPrefix(shard, generation));
    }

    private static byte[] createKey(Attribute attribute) {
        return new byte[] {0, 0, (byte) attribute.ordinal()};
    }

    private static ByteReader readAttribute(KeyValueEngine engine, Attribute attribute) {
        byte[] value = engine.get(createKey(attribute));
        if (value == null) {
            throw RecoveredLog.createDamage("the store lacks attribute=" + attribute);
        }
        return decodeNumbers(value);
    }

    private static byte[] encodeNumbers(long... numbers) {
        ByteWriter writer = Envelope.begin(VERSION);
        for (long number : numbers) {
            writer.writeLong(number);
        }
        return Envelope.appendChecksum(writer);
    }

    private static ByteReader decodeNumbers(byte[] value) {
        ByteReader body = Envelope.open(value, "store", VERSION);
        if (body == null) {
            throw RecoveredLog.createDamage("an attribute of the store fails its checksum");
        }
        return body;
    }
}
