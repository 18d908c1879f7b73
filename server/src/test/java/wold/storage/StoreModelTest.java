package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.storage.environment.StorageSettings;

/** Compares the stores with sorted maps under random operations, task orders, memory sizes and crashes. */
@SuppressWarnings("ReferenceEquality")
class StoreModelTest {
    private static final int SHARD_COUNT = 3;
    private static final int OPERATION_COUNT = 4000;
    private static final byte[] KEY_ALPHABET = {0, 1, (byte) 0xFF};

    private final List<NavigableMap<byte[], byte[]>> models = new ArrayList<>();
    private final Set<Integer> committingShards = new HashSet<>();

    /** A record applies only to the install that it followed. */
    private final int[] installCounts = new int[SHARD_COUNT];

    private final boolean[] isInstalling = new boolean[SHARD_COUNT];
    private final List<byte[]> keys = new ArrayList<>();
    private SplittableRandom random;
    private StorageTestNode node;
    private int checkedCallbackCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wold.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void behavesLikeSortedMap(long seed, @TempDir Path root) {
        random = new SplittableRandom(seed);
        for (int i = 0; i < SHARD_COUNT; i++) {
            models.add(new TreeMap<>(Arrays::compareUnsigned));
        }
        for (int i = 20 << random.nextInt(4); i > 0; i--) {
            keys.add(createKey());
        }
        startNode(root);
        try {
            for (int i = 0; i < OPERATION_COUNT; i++) {
                runOperation();
                node.runSteps(random.nextInt(3));
                if (random.nextInt(1000) == 0) {
                    restartNode(root);
                }
            }
            restartNode(root);
        } finally {
            node.close();
        }
        assertThat(checkedCallbackCount).isGreaterThan(100);
    }

    private void startNode(Path root) {
        StorageSettings settings = new StorageSettings(
                4096L << random.nextInt(7),
                8192L << random.nextInt(4),
                TimeUnit.SECONDS.toNanos(5),
                8192,
                8 << random.nextInt(5),
                0,
                false);
        node = new StorageTestNode(root, settings, "cluster", random.nextInt(1, 4), random.nextLong());
    }

    private void restartNode(Path root) {
        node.runUntil(() -> node.isSynced() && committingShards.isEmpty());
        long diskIdentity = node.getDiskIdentity();
        node.close();
        startNode(root);
        assertThat(node.getDiskIdentity()).isEqualTo(diskIdentity);
        Arrays.fill(isInstalling, false);
        for (Row record : node.replayedRecords) {
            ByteReader body = new ByteReader(record.value());
            int shard = record.key()[0];
            if (body.readInt() == installCounts[shard]) {
                node.getStore(shard).put(body.readBytes(), body.readNullableBytes());
            }
        }
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(formatRows(node.readRows(shard))).isEqualTo(formatModel(models.get(shard)));
        }
    }

    private void runOperation() {
        int shard = random.nextInt(SHARD_COUNT);
        int choice = random.nextInt(200);
        if (committingShards.contains(shard)) {
            return;
        }
        if (choice < 100) {
            putRow(shard);
        } else if (choice < 160) {
            byte[] key = chooseKey();
            byte[] value = node.getStore(shard).get(key);
            if (value != ShardStore.NOT_CACHED) {
                assertThat(value).isEqualTo(models.get(shard).get(key));
            }
        } else if (choice < 185) {
            loadRows(shard);
        } else if (choice < 199) {
            scanRows(shard);
        } else {
            int targetShard = random.nextInt(SHARD_COUNT);
            if (!isInstalling[targetShard]) {
                isInstalling[targetShard] = true;
                copyChunk(
                        node.getStore(shard).openSnapshot(),
                        node.getStore(targetShard).beginInstall(),
                        targetShard,
                        new TreeMap<>(models.get(shard)));
            }
        }
    }

    private void putRow(int shard) {
        byte[] key = chooseKey();
        byte[] value = random.nextInt(5) == 0 ? null : new byte[random.nextInt(random.nextInt(50) == 0 ? 3000 : 40)];
        if (value == null) {
            models.get(shard).remove(key);
        } else {
            random.nextBytes(value);
            models.get(shard).put(key, value);
        }
        ByteWriter record = new ByteWriter(64).writeInt(installCounts[shard]).writeBytes(key);
        int keyOffset = record.getLength() - key.length;
        record.writeNullableBytes(value);
        node.writeRecord(shard, record.toByteArray());
        int valueLength = value == null ? -1 : value.length;
        node.getStore(shard)
                .put(record.getArray(), keyOffset, key.length, record.getLength() - valueLength, valueLength);
    }

    private void loadRows(int shard) {
        List<byte[]> loadedKeys = List.of(chooseKey(), chooseKey(), chooseKey());
        node.getStore(shard).load(loadedKeys, () -> {
            for (byte[] key : loadedKeys) {
                assertThat(node.getStore(shard).get(key))
                        .isNotSameAs(ShardStore.NOT_CACHED)
                        .isEqualTo(models.get(shard).get(key));
            }
            checkedCallbackCount++;
        });
    }

    private void scanRows(int shard) {
        byte[][] bounds = {chooseKey(), createKey()};
        Arrays.sort(bounds, Arrays::compareUnsigned);
        boolean descending = random.nextBoolean();
        int maxRows = random.nextInt(1, 30);
        int maxBytes = random.nextInt(1, 1000);
        NavigableMap<byte[], byte[]> range = models.get(shard).subMap(bounds[0], true, bounds[1], false);
        List<Row> expected = new ArrayList<>();
        int valueBytes = 0;
        for (Map.Entry<byte[], byte[]> entry : (descending ? range.descendingMap() : range).entrySet()) {
            if (expected.size() < maxRows && valueBytes < maxBytes) {
                expected.add(new Row(entry.getKey(), entry.getValue()));
                valueBytes += entry.getValue().length;
            }
        }
        node.getStore(shard).scan(new KeyRange(bounds[0], bounds[1]), descending, maxRows, maxBytes, rows -> {
            assertThat(formatRows(rows)).isEqualTo(formatRows(expected));
            checkedCallbackCount++;
        });
    }

    private void copyChunk(
            ShardStore.SnapshotReader reader,
            ShardStore.SnapshotWriter writer,
            int shard,
            NavigableMap<byte[], byte[]> snapshot) {
        reader.readChunk(500, chunk -> {
            if (random.nextInt(20) == 0) {
                reader.close();
                writer.abort();
                isInstalling[shard] = false;
            } else if (chunk.length > 0) {
                writer.writeChunk(chunk, () -> copyChunk(reader, writer, shard, snapshot));
            } else {
                reader.close();
                committingShards.add(shard);
                writer.commit(() -> {
                    models.set(shard, snapshot);
                    installCounts[shard]++;
                    committingShards.remove(shard);
                    isInstalling[shard] = false;
                });
            }
        });
    }

    private byte[] chooseKey() {
        return keys.get(random.nextInt(keys.size()));
    }

    /** Few distinct bytes, so that keys share prefixes, are prefixes of each other and end in zeros. */
    private byte[] createKey() {
        byte[] key = new byte[random.nextInt(4, 16)];
        key[3] = (byte) random.nextInt(3);
        for (int i = 4; i < key.length; i++) {
            key[i] = KEY_ALPHABET[random.nextInt(3) == 0 ? random.nextInt(KEY_ALPHABET.length) : 0];
        }
        return key;
    }

    private static List<String> formatModel(NavigableMap<byte[], byte[]> model) {
        return formatRows(model.entrySet().stream()
                .map(entry -> new Row(entry.getKey(), entry.getValue()))
                .toList());
    }

    private static List<String> formatRows(List<Row> rows) {
        HexFormat hex = HexFormat.of();
        return rows.stream()
                .map(row -> hex.formatHex(row.key()) + "=" + hex.formatHex(row.value()))
                .toList();
    }
}
