package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wold.codec.ByteReader;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.ShardStore;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;
import wold.storage.environment.StorageSettings;
import wold.time.Clock;

/** Runs the production environment, with its threads and native memory; the test's thread is the loop. */
class FileStorageTest implements Clock, LoopStorage.Listener {
    private static final int ROW_COUNT = 40_000;
    private static final int SHARD_COUNT = 4;
    private static final StorageSettings SETTINGS =
            new StorageSettings(4 << 20, 1 << 20, TimeUnit.HOURS.toNanos(1), 1 << 20, 4096, 0, false);

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<Integer> replayedRows = new ArrayList<>();
    private long syncedBatch;

    @Test
    @Timeout(120)
    void keepsMoreRowsThanFitInMemoryAcrossRestart(@TempDir Path root) throws InterruptedException {
        try (NodeStorage storage = startStorage(root)) {
            LoopStorage loop = storage.getLoopStorage(0);
            long lastBatch = 0;
            for (int row = 0; row < ROW_COUNT; row++) {
                loop.beginRecord(row % SHARD_COUNT).writeInt(row);
                lastBatch = loop.endRecord();
                putRow(loop, row);
                while (row % 1000 == 0 && syncedBatch < lastBatch) {
                    runIteration(storage);
                }
            }
            while (syncedBatch < lastBatch || storage.getStatistics().checkpointCount() == 0) {
                runIteration(storage);
            }
        }
        tasks.clear();
        try (NodeStorage storage = startStorage(root)) {
            LoopStorage loop = storage.getLoopStorage(0);
            assertThat(replayedRows).hasSizeLessThan(ROW_COUNT).isSorted();
            replayedRows.forEach(row -> putRow(loop, row));
            AtomicInteger checkedRowCount = new AtomicInteger();
            for (int row = 0; row < ROW_COUNT; row++) {
                ShardStore store = loop.getStore(row % SHARD_COUNT);
                byte[] key = createKey(row);
                byte[] expected = createValue(row);
                store.load(List.of(key), () -> {
                    assertThat(store.get(key)).isEqualTo(expected);
                    checkedRowCount.incrementAndGet();
                });
            }
            while (checkedRowCount.get() < ROW_COUNT) {
                runIteration(storage);
            }
            assertThat(storage.getStatistics().diskReadCount()).isPositive();
            // The key filter answers nothing until another thread has loaded it.
            while (IntStream.range(ROW_COUNT, ROW_COUNT + 100)
                    .allMatch(row -> loop.getStore(0).get(createKey(row)) != null)) {
                runIteration(storage);
            }
            int absentCount = 0;
            for (int row = ROW_COUNT; row < 2 * ROW_COUNT; row++) {
                absentCount += loop.getStore(0).get(createKey(row)) == null ? 1 : 0;
            }
            assertThat(absentCount).as("new keys need no disk read").isGreaterThan(ROW_COUNT * 95 / 100);
        }
    }

    private NodeStorage startStorage(Path root) {
        StorageEnvironment environment = FileStorage.createEnvironment(
                root,
                root.resolve("marker"),
                EncryptionSettings.PLAINTEXT,
                executor -> executor,
                (_, failure) -> tasks.add(() -> {
                    throw new AssertionError(failure);
                }));
        LoopContext loop = new LoopContext(1, 0, 1, this, new SplittableRandom(1), tasks::add, FaultInjector.NONE);
        NodeStorage storage = NodeStorage.open(environment, SETTINGS, "cluster", List.of(loop));
        storage.getLoopStorage(0).start(this);
        return storage;
    }

    private void runIteration(NodeStorage storage) throws InterruptedException {
        storage.tick(0);
        storage.getLoopStorage(0).flush();
        Runnable task = tasks.poll(5, TimeUnit.MILLISECONDS);
        if (task != null) {
            task.run();
        }
    }

    private static void putRow(LoopStorage loop, int row) {
        loop.getStore(row % SHARD_COUNT).put(createKey(row), createValue(row));
    }

    private static byte[] createKey(int row) {
        return ByteBuffer.allocate(8).putInt(2).putInt(Integer.reverse(row)).array();
    }

    /** A few values are larger than a write buffer's page. */
    private static byte[] createValue(int row) {
        byte[] value = new byte[row % 10_000 == 0 ? 400_000 : row % 300];
        new SplittableRandom(row).nextBytes(value);
        return value;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public void replayRecord(int shard, ByteReader body) {
        replayedRows.add(body.readInt());
    }

    @Override
    public void onSynced(long batch) {
        syncedBatch = batch;
    }

    @Override
    public void prepareCheckpoint() {}
}
