package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.runtime.Row;
import wold.runtime.StorageException;
import wold.runtime.Versions;
import wold.storage.environment.StorageContext;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

/**
 * Copies the RocksDB store of data format 1 into a new {@link Engine}. Row keys are the same in both. In format 1, the
 * metadata precedes the rows, under keys of two zero bytes and an attribute number.
 */
public final class Format1Converter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Format1Converter.class);
    private static final int LINEAGE = 0;
    private static final int CHECKPOINT = 1;
    private static final int INSTALL_COUNT = 2;
    private static final int LIVE_STORE_VERSION = 3;
    private static final int REPLAY_LIMIT = 5;
    private static final int ATTRIBUTE_KEY_BYTES = 3;

    private final StorageContext context;
    private final Map<Integer, ByteReader> attributes = new HashMap<>();
    private final SortedMap<Integer, Integer> liveStoreVersions = new TreeMap<>();
    private final Map<Integer, SortedFileWriter> writersByPartition = new TreeMap<>();
    private @Nullable Engine engine;

    private Format1Converter(StorageContext context) {
        this.context = context;
    }

    /** Leaves the old store unchanged, so that a conversion which was interrupted can be repeated. */
    public static void convertStore(StorageContext context) {
        LOGGER.info("Converting the store from data format=1 to {}", Versions.DATA_FORMAT);
        Format1Converter converter = new Format1Converter(context);
        try {
            context.environment().disk().readFormat1Store(converter::convertRow);
            List<SortedFile> files = converter.writersByPartition.values().stream()
                    .map(writer -> Objects.requireNonNull(writer.finishFile()))
                    .toList();
            converter
                    .openEngine()
                    .commitChanges(files, List.of(), converter.openEngine().getMetadata());
        } finally {
            if (converter.engine != null) {
                converter.engine.close();
            }
        }
    }

    private void convertRow(Row row) {
        byte[] key = row.key();
        int shard = EngineLayout.getShard(key);
        if (shard < 0) {
            readAttribute(row);
        } else if (ByteBuffer.wrap(key).getInt(Short.BYTES) == liveStoreVersions.getOrDefault(shard, 0)) {
            writersByPartition
                    .computeIfAbsent(
                            openEngine().getPartitionIndex(key),
                            _ -> openEngine().createWriter(true))
                    .addRow(EngineLayout.prependPrefix(key, row.value()), 0, key.length, row.value().length);
        }
    }

    private void readAttribute(Row row) {
        ByteReader value = Envelope.open(row.value(), "store", 1);
        int attribute = row.key()[ATTRIBUTE_KEY_BYTES - 1];
        if (value == null) {
            throw StorageException.createDamage("attribute=" + attribute + " of the store fails its checksum");
        }
        if (attribute == LIVE_STORE_VERSION) {
            liveStoreVersions.put(ByteBuffer.wrap(row.key()).getChar(ATTRIBUTE_KEY_BYTES) - 1, (int) value.readLong());
        } else {
            attributes.put(attribute, value);
        }
    }

    private Engine openEngine() {
        if (engine == null) {
            StoreMetadata metadata = new StoreMetadata(
                    readNumber(LINEAGE),
                    new StoreMetadata.Checkpoint(readNumber(CHECKPOINT), readNumber(CHECKPOINT)),
                    readNumber(INSTALL_COUNT),
                    attributes.containsKey(REPLAY_LIMIT) ? readNumber(REPLAY_LIMIT) : 0,
                    liveStoreVersions,
                    List.of());
            engine = Engine.createStore(context, metadata);
            engine.completeRecovery(metadata);
        }
        return engine;
    }

    private long readNumber(int attribute) {
        ByteReader value = attributes.get(attribute);
        if (value == null) {
            throw StorageException.createDamage("the store lacks attribute=" + attribute);
        }
        return value.readLong();
    }
}
