package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.SeriesKeys;
import wold.runtime.ShardStore;
import wold.storage.environment.StorageSettings;

/** Shard 1 has 600 KB, and gets a snapshot of shard 0 while 300 KB are free. */
class SnapshotDeltaTest {
    private static final StorageSettings SETTINGS = StorageTestNode.SETTINGS.withMemoryBytes(32 << 20);
    private static final int TABLE_COUNT = 6;
    private static final int ROWS_PER_TABLE = 100;
    private static final long FREE_BYTES = 300_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @TempDir
    Path root;

    private StorageTestNode node;

    @BeforeEach
    void writeEqualShards() {
        node = new StorageTestNode(root, SETTINGS, "cluster", 1, 1);
        for (int tableId = 1; tableId <= TABLE_COUNT; tableId++) {
            for (int index = 0; index < ROWS_PER_TABLE; index++) {
                byte[] value = createValue(random);
                node.getStore(0).put(createKey(tableId, 2 * index), value);
                node.getStore(1).put(createKey(tableId, 2 * index), value);
            }
        }
        node.completeCheckpoint();
    }

    @AfterEach
    void closeNode() {
        node.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void installsInsertionsUpdatesAndDeletions(long seed) {
        changeRows(new SplittableRandom(seed));
        for (int index = 0; index < 2 * ROWS_PER_TABLE; index++) {
            node.getStore(0).put(createKey((int) seed, index), null);
        }
        List<String> expectedRows = readRows(0);

        installSnapshot();

        assertRows(expectedRows);
        // The key is in a deleted range of the older files.
        node.getStore(0).put(createKey((int) seed, 2), new byte[1]);
        node.getStore(1).put(createKey((int) seed, 2), new byte[1]);
        node.completeCheckpoint();
        node.runSteps(2000);
        assertRows(readRows(0));
        restartNode();
        assertRows(readRows(0));
    }

    @ParameterizedTest
    @CsvSource({"storage.chunkWritten,false", "storage.installWritten,false", "storage.installSynced,true"})
    void keepsTheOldOrTheNewRowsAtACrash(String crashPoint, boolean isInstalled) {
        changeRows(random);
        List<String> expectedRows = readRows(isInstalled ? 0 : 1);
        node.crashPoint = crashPoint;

        assertThatThrownBy(this::installSnapshot).isInstanceOf(StorageTestNode.Crash.class);

        restartNode();
        assertRows(expectedRows);
    }

    @Test
    void continuesAfterAFullDisk() {
        changeRows(random);
        limitFreeSpace(0);
        var transfer = new SnapshotTransfer(node, 0, 1);
        for (int count = 0; count < 30; count++) {
            node.runSteps(200);
            node.disk.capacityBytes += FREE_BYTES / 30;
        }

        assertThat(transfer.isInstalled).isTrue();
        assertRows(readRows(0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void installsNoDeltaOverRowsThatAreNotCheckpointed(boolean precedesTransfer) {
        limitFreeSpace(FREE_BYTES);
        Runnable writeRow = () -> node.getStore(1).put(createKey(1, 0), new byte[1]);
        if (precedesTransfer) {
            writeRow.run();
        }
        var transfer = new SnapshotTransfer(node, 0, 1);
        writeRow.run();
        node.runSteps(3000);
        assertThat(transfer.isInstalled).isFalse();
        transfer.writer.abort();

        installSnapshot();

        assertRows(readRows(0));
    }

    @Test
    void writesAWholeSnapshotAfterADeltaThatWasLarger() {
        // The deletions of these rows take 400 KB.
        for (int index = 0; index < 2000; index++) {
            byte[] key = new byte[200];
            random.nextBytes(key);
            node.getStore(1).put(ByteBuffer.wrap(key).putInt(1).putInt(-2).array(), new byte[0]);
        }
        for (Row row : node.readRows(0)) {
            node.getStore(0).put(row.key(), null);
        }
        node.getStore(0).put(createKey(1, -1), new byte[1]);
        limitFreeSpace(FREE_BYTES / 2);
        node.disk.freeBytes = FREE_BYTES / 2;
        var transfer = new SnapshotTransfer(node, 0, 1);
        node.runSteps(3000);
        assertThat(transfer.isInstalled).isFalse();
        transfer.writer.abort();

        installSnapshot();

        assertRows(readRows(0));
    }

    /** A second copy of the rows of shard 3 fits, but the snapshot of shard 2 also has series rows, or new rows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesADeltaAfterAWholeSnapshotLackedSpace(boolean hasSeries) {
        int storedRowCount = hasSeries ? 1 : 70;
        for (int index = 0; index < (hasSeries ? 2 : 140); index++) {
            byte[] value = createValue(random);
            node.getStore(2).put(createKey(1, index), value);
            if (index < storedRowCount) {
                node.getStore(3).put(createKey(1, index), value);
            }
        }
        for (int ordinal = 0; hasSeries && ordinal < 300; ordinal++) {
            byte[] value = createValue(random);
            node.getStore(2).appendSeriesRow(SeriesKeys.createKey(7, 5, ordinal), value, value.length);
            node.getStore(3).appendSeriesRow(SeriesKeys.createKey(7, 5, ordinal), value, value.length);
        }
        limitFreeSpace(360_000);
        var wholeTransfer = new SnapshotTransfer(node, 2, 3);
        node.runSteps(3000);
        assertThat(wholeTransfer.isInstalled).isFalse();
        wholeTransfer.writer.abort();

        var deltaTransfer = new SnapshotTransfer(node, 2, 3);
        node.runSteps(3000);

        assertThat(deltaTransfer.isInstalled).isTrue();
        assertThat(readRows(3)).isEqualTo(readRows(2));
    }

    @Test
    void appendsTheSeriesRowsThatEndAfterTheStoredOnes() {
        appendSeriesRows(0, 7, 2, 4, 6);
        appendSeriesRows(0, 8, 1);
        appendSeriesRows(0, 9, 3);
        appendSeriesRows(1, 7, 1, 3);
        appendSeriesRows(1, 9, 2, 3);

        installSnapshot();

        assertThat(readSeries(7)).containsExactly(1, 3, 4, 6);
        assertThat(readSeries(8)).containsExactly(1);
        assertThat(readSeries(9)).containsExactly(2, 3);
    }

    private void changeRows(SplittableRandom source) {
        for (int count = 0; count < 100; count++) {
            node.getStore(0)
                    .put(
                            createKey(source.nextInt(1, TABLE_COUNT + 2), source.nextInt(2 * ROWS_PER_TABLE)),
                            source.nextBoolean() ? null : createValue(source));
        }
    }

    private void installSnapshot() {
        limitFreeSpace(FREE_BYTES);
        var transfer = new SnapshotTransfer(node, 0, 1);
        node.runUntil(() -> transfer.isInstalled);
    }

    private void limitFreeSpace(long freeBytes) {
        node.disk.capacityBytes = Long.MAX_VALUE;
        node.makeCheckpointDue();
        node.runSteps(2000);
        node.disk.capacityBytes = node.disk.getAllocatedBytes() + freeBytes;
    }

    private void restartNode() {
        node.close();
        node = new StorageTestNode(root, SETTINGS, "cluster", 1, 2);
    }

    /** Checks a scan of shard 1, and the point reads that use the cache and the key filter. */
    private void assertRows(List<String> expectedRows) {
        ShardStore store = node.getStore(1);
        List<byte[]> keys = new ArrayList<>();
        for (int tableId = 1; tableId <= TABLE_COUNT + 1; tableId++) {
            for (int index = 0; index < 2 * ROWS_PER_TABLE; index++) {
                keys.add(createKey(tableId, index));
            }
            keys.add(createKey(tableId, -1));
        }
        List<List<String>> results = new ArrayList<>();
        store.load(
                keys,
                () -> results.add(keys.stream()
                        .filter(key -> store.get(key) != null)
                        .map(key -> formatRow(new Row(key, store.get(key))))
                        .toList()));
        node.runUntil(() -> !results.isEmpty());

        assertThat(results.getFirst()).isEqualTo(expectedRows);
        assertThat(readRows(1)).isEqualTo(expectedRows);
    }

    private void appendSeriesRows(int shard, int seriesId, int... ordinals) {
        for (int ordinal : ordinals) {
            node.getStore(shard)
                    .appendSeriesRow(SeriesKeys.createKey(seriesId, 5, ordinal), new byte[] {(byte) ordinal}, 1);
        }
    }

    private List<Integer> readSeries(int seriesId) {
        List<List<Row>> results = new ArrayList<>();
        var range = new KeyRange(SeriesKeys.createKey(seriesId, 0, 0), SeriesKeys.createKey(seriesId + 1, 0, 0));
        node.getStore(1).scan(range, false, Integer.MAX_VALUE, Integer.MAX_VALUE, results::add);
        node.runUntil(() -> !results.isEmpty());
        return results.getFirst().stream().map(row -> (int) row.value()[0]).toList();
    }

    private List<String> readRows(int shard) {
        return node.readRows(shard).stream().map(SnapshotDeltaTest::formatRow).toList();
    }

    private static String formatRow(Row row) {
        return HexFormat.of().formatHex(row.key()) + "="
                + ByteBuffer.wrap(row.value()).hashCode();
    }

    private static byte[] createKey(int tableId, int index) {
        return ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(tableId)
                .putInt(index)
                .array();
    }

    private static byte[] createValue(SplittableRandom source) {
        byte[] value = new byte[1000];
        source.nextBytes(value);
        return value;
    }
}
