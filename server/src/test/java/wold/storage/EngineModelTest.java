package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.KeyRange;
import wold.storage.engine.Engine;
import wold.storage.engine.RowCursor;
import wold.storage.engine.SortedFile;
import wold.storage.engine.SortedFileWriter;
import wold.storage.format.EngineLayout;

/** Compares the engine with a sorted map, while compactions run, the disk fills up and the process crashes. */
class EngineModelTest {
    private static final int SHARD_COUNT = 3;
    private static final int TABLE_COUNT = 2;

    private final NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(Arrays::compareUnsigned);
    private SplittableRandom random;
    private boolean compressesAllFiles;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("wold.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesSortedMap(int seed, @TempDir Path root) {
        random = new SplittableRandom(seed);
        for (int start = 0; start < 5; start++) {
            try (StorageTestNode node = new StorageTestNode(root, random.nextLong())) {
                assertReads(node.getEngine());
                KeyRange pinnedRange = KeyRange.createForPrefix(EngineLayout.createPrefix(0, 0));
                List<String> pinnedRows = formatExpectedRows(pinnedRange, false);
                RowCursor pinnedCursor = node.getEngine().openCursor(pinnedRange, false);
                for (int round = 0; round < 10; round++) {
                    commitRandomChanges(node.getEngine());
                    node.disk.isEngineFull = random.nextInt(8) == 0;
                    node.runSteps(random.nextInt(150));
                    node.disk.isEngineFull = false;
                    assertReads(node.getEngine());
                }
                assertThat(formatRows(pinnedCursor)).isEqualTo(pinnedRows);
                String crashPoint = random.nextBoolean() ? "storage.compactionWritten" : "storage.manifestWritten";
                assertThatThrownBy(() -> {
                            for (int round = 0; round < 20; round++) {
                                node.crashPoint = "";
                                commitRandomChanges(node.getEngine());
                                node.crashPoint = crashPoint;
                                node.runSteps(200);
                            }
                        })
                        .isInstanceOf(StorageTestNode.Crash.class);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"overwrite", "deleteRows", "deleteRange"})
    void reclaimsDiskSpace(String operation, @TempDir Path root) {
        random = new SplittableRandom(1);
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            Engine engine = node.getEngine();
            NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
            for (int i = 0; i < 2000; i++) {
                rows.put(createKey(0, 0, i, new byte[0]), createRandomBytes(200));
            }
            commitRows(engine, rows, List.of());
            long initialBytes = measureRowFiles(root);
            switch (operation) {
                case "overwrite" -> {
                    for (int i = 0; i < 20; i++) {
                        commitRows(engine, rows, List.of());
                        node.runSteps(500);
                    }
                }
                case "deleteRows" -> {
                    rows.replaceAll((_, _) -> null);
                    commitRows(engine, rows, List.of());
                }
                default ->
                    commitRows(engine, Map.of(), List.of(KeyRange.createForPrefix(EngineLayout.createPrefix(0, 0))));
            }
            node.runSteps(10_000);
            assertThat(measureRowFiles(root)).isLessThanOrEqualTo(operation.equals("overwrite") ? 3 * initialBytes : 0);
        }
    }

    @Test
    void leavesAFileWithoutGarbageAloneWhileSpaceIsLow(@TempDir Path root) {
        compressesAllFiles = true;
        random = new SplittableRandom(1);
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            node.disk.freeBytes = StorageTestNode.SETTINGS.reserveBytes();
            List<SortedFile> files = List.of();
            for (int round = 0; round < 2; round++) {
                NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
                for (int i = 0; i < 500; i++) {
                    rows.put(createKey(0, 0, 2 * i + round, new byte[0]), createRandomBytes(100));
                }
                commitRows(node.getEngine(), rows, List.of());
                files = node.getEngine().listFiles();
                node.runSteps(3000);
            }
            assertThat(node.getEngine().listFiles()).isEqualTo(files);
            commitRows(
                    node.getEngine(),
                    new TreeMap<>(expectedRows.headMap(createKey(0, 0, 400, new byte[0]))),
                    List.of());
            node.runUntil(() -> node.getEngine().listFiles().size() == 1);
        }
    }

    @Test
    void compressesOldFilesOnceWhenSpaceBecomesLow(@TempDir Path root) {
        List<Long> byteCounts = new ArrayList<>();
        for (int start = 0; start < 2; start++) {
            try (StorageTestNode node = new StorageTestNode(root, 1)) {
                Engine engine = node.getEngine();
                if (start == 0) {
                    SortedFileWriter writer = engine.createWriter(false);
                    for (int i = 0; i < 2000; i++) {
                        writer.addRow(createKey(0, 0, i, new byte[100]), 0, 14, 100);
                    }
                    engine.commitChanges(List.of(writer.finishFile()), List.of(), engine.getMetadata());
                    node.runSteps(3000);
                    byteCounts.add(measureRowFiles(root));
                } else {
                    node.crashPoint = "storage.compactionWritten";
                }
                node.disk.freeBytes = StorageTestNode.SETTINGS.reserveBytes();
                node.runSteps(1000);
                engine.commitChanges(List.of(), List.of(), engine.getMetadata());
                node.runSteps(3000);
                byteCounts.add(measureRowFiles(root));
            }
        }
        assertThat(byteCounts.get(0)).isGreaterThan(2000 * 114);
        assertThat(byteCounts.get(1)).isLessThan(byteCounts.get(0) * 3 / 4).isEqualTo(byteCounts.get(2));
    }

    private static long measureRowFiles(Path root) {
        return Arrays.stream(root.resolve("data/state").toFile().listFiles())
                .mapToLong(file -> file.getName().startsWith("rows-") ? file.length() : 0)
                .sum();
    }

    private void commitRandomChanges(Engine engine) {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
        for (int i = random.nextInt(1 << random.nextInt(11)); i >= 0; i--) {
            int length = random.nextInt(random.nextInt(50) == 0 ? 3000 : 40);
            rows.put(drawKey(random.nextInt(SHARD_COUNT)), random.nextInt(5) == 0 ? null : createRandomBytes(length));
        }
        commitRows(engine, rows, random.nextInt(3) == 0 ? List.of(drawRange(), drawRange()) : List.of());
    }

    private void commitRows(Engine engine, Map<byte[], byte[]> rows, List<KeyRange> deletedRanges) {
        Map<Integer, SortedFileWriter> writers = new TreeMap<>();
        rows.forEach((key, value) -> writers.computeIfAbsent(
                        engine.getPartitionIndex(key),
                        _ -> engine.createWriter(random.nextBoolean() || compressesAllFiles))
                .addRow(
                        value == null ? key : EngineLayout.prependPrefix(key, value),
                        0,
                        key.length,
                        value == null ? -1 : value.length));
        engine.commitChanges(
                writers.values().stream().map(SortedFileWriter::finishFile).toList(),
                deletedRanges,
                engine.getMetadata());
        expectedRows.putAll(rows);
        expectedRows.values().removeIf(Objects::isNull);
        deletedRanges.forEach(
                range -> expectedRows.subMap(range.start(), range.end()).clear());
    }

    private void assertReads(Engine engine) {
        for (int i = 0; i < 300; i++) {
            byte[] key = drawKey(random.nextInt(SHARD_COUNT));
            assertThat(engine.readValue(key)).isEqualTo(expectedRows.get(key));
        }
        for (int i = 0; i < 20; i++) {
            KeyRange range = drawRange();
            boolean descending = random.nextBoolean();
            assertThat(formatRows(engine.openCursor(range, descending)))
                    .isEqualTo(formatExpectedRows(range, descending));
        }
    }

    private List<String> formatExpectedRows(KeyRange range, boolean descending) {
        List<String> rows = expectedRows.subMap(range.start(), range.end()).entrySet().stream()
                .map(entry -> formatRow(entry.getKey(), entry.getValue()))
                .toList();
        return descending ? rows.reversed() : rows;
    }

    private static List<String> formatRows(RowCursor cursor) {
        try (cursor) {
            return Stream.generate(cursor::readRow)
                    .takeWhile(Objects::nonNull)
                    .map(row -> formatRow(row.key(), row.value()))
                    .toList();
        }
    }

    private static String formatRow(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }

    private KeyRange drawRange() {
        int shard = random.nextInt(SHARD_COUNT);
        byte[] first = drawKey(shard);
        byte[] second = random.nextBoolean()
                ? drawKey(shard)
                : EngineLayout.prependPrefix(Arrays.copyOf(first, 14), new byte[] {2});
        return Arrays.compareUnsigned(first, second) < 0 ? new KeyRange(first, second) : new KeyRange(second, first);
    }

    /** Some keys are prefixes of others, differ only in trailing zeros, or share more bytes than an index entry holds. */
    private byte[] drawKey(int shard) {
        int collection = random.nextBoolean() ? 0 : random.nextInt(100);
        byte[] suffix = new byte[(random.nextBoolean() ? 30 : 0) + random.nextInt(collection == 0 ? 6 : 2)];
        for (int i = Math.max(0, suffix.length - 4); i < suffix.length; i++) {
            suffix[i] = (byte) random.nextInt(-1, 2);
        }
        byte[] key = createKey(shard, random.nextInt(TABLE_COUNT), collection * 0x9E3779B9, suffix);
        return random.nextInt(20) == 0 ? Arrays.copyOf(key, random.nextInt(EngineLayout.PREFIX_BYTES, 14)) : key;
    }

    private static byte[] createKey(int shard, int tableId, int hash, byte[] suffix) {
        return ByteBuffer.allocate(14 + suffix.length)
                .put(EngineLayout.createPrefix(shard, 0))
                .putInt(tableId)
                .putInt(hash)
                .put(suffix)
                .array();
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
