package wold.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import wold.codec.ByteReader;
import wold.crypto.MasterKey;
import wold.runtime.KeyRange;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.storage.engine.Engine;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;
import wold.storage.environment.StorageSettings;
import wold.storage.file.FileDisk;
import wold.storage.file.MappedMarker;
import wold.time.Clock;

/** Storage on real files, whose tasks run on the test's thread in a seeded order. Closing it is a crash. */
public final class StorageTestNode implements AutoCloseable, Clock {
    static final StorageSettings SETTINGS =
            new StorageSettings(1 << 20, 1 << 20, TimeUnit.HOURS.toNanos(1), 1 << 16, 64, 1 << 20, false);
    static final KeyRange ALL_KEYS = new KeyRange(new byte[0], new byte[] {-1});
    private static final int MAX_STEP_COUNT = 100_000;

    final FaultyDisk disk;
    final NodeStorage storage;
    final List<Row> replayedRecords = new ArrayList<>();
    String crashPoint = "";
    long wallMillis;
    Runnable onCheckpoint = () -> {};

    private final SplittableRandom random;
    private final List<List<Runnable>> queues = new ArrayList<>();
    private final List<Runnable> unorderedQueue = new ArrayList<>();
    private final long[] writtenBatches;
    private final long[] syncedBatches;
    private long nanos;

    static final class Crash extends Error {}

    public StorageTestNode(Path root, long seed) {
        this(root, SETTINGS, "cluster", 1, seed);
    }

    StorageTestNode(Path root, StorageSettings settings, String clusterId, int loopCount, long seed) {
        this(root, settings, clusterId, loopCount, seed, _ -> {});
    }

    StorageTestNode(
            Path root,
            StorageSettings settings,
            String clusterId,
            int loopCount,
            long seed,
            Consumer<FaultyDisk> prepareDisk) {
        this(root, settings, clusterId, loopCount, seed, prepareDisk, List.of());
    }

    StorageTestNode(Path root, long seed, List<MasterKey> masterKeys) {
        this(root, SETTINGS, "cluster", 1, seed, _ -> {}, masterKeys);
    }

    private StorageTestNode(
            Path root,
            StorageSettings settings,
            String clusterId,
            int loopCount,
            long seed,
            Consumer<FaultyDisk> prepareDisk,
            List<MasterKey> masterKeys) {
        random = new SplittableRandom(seed);
        writtenBatches = new long[loopCount];
        syncedBatches = new long[loopCount];
        queues.add(unorderedQueue);
        disk = new FaultyDisk(FileDisk.open(root.resolve("data")));
        prepareDisk.accept(disk);
        List<LoopContext> loops = new ArrayList<>();
        for (int i = 0; i < loopCount; i++) {
            loops.add(new LoopContext(1, i, loopCount, this, random.split(), createExecutor(), this::reachPoint));
        }
        StorageEnvironment environment = new StorageEnvironment(
                disk,
                MappedMarker.open(root.resolve("marker"), Arena.ofAuto()),
                new EncryptionSettings(
                        masterKeys, new SplittableRandom(seed), EncryptionSettings.DEFAULT_ROTATION_INTERVAL_MILLIS),
                byteCount -> MemorySegment.ofArray(new byte[(int) byteCount]),
                _ -> {},
                memory -> memory.fill((byte) -1),
                createExecutor(),
                createExecutor(),
                createExecutor(),
                unorderedQueue::add,
                () -> {});
        storage = NodeStorage.open(environment, settings, clusterId, loops);
        for (int i = 0; i < loopCount; i++) {
            storage.getLoopStorage(i).start(new RecordingListener(i));
        }
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    public LoopStorage getLoop(int shard) {
        return storage.getLoopStorage(shard % syncedBatches.length);
    }

    public ShardStore getStore(int shard) {
        return getLoop(shard).getStore(shard);
    }

    long getDiskIdentity() {
        return getLoop(0).getDiskIdentity();
    }

    /** Replay returns the record as a row whose key is the shard. */
    void writeRecord(int shard, byte[] body) {
        getLoop(shard).beginRecord(shard).writeRaw(body, 0, body.length);
        writtenBatches[shard % syncedBatches.length] = getLoop(shard).endRecord();
    }

    void commitRecords(String... texts) {
        for (String text : texts) {
            writeRecord(0, text.getBytes(UTF_8));
            runUntil(this::isSynced);
        }
    }

    List<String> getReplayedTexts() {
        return replayedRecords.stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }

    boolean isSynced() {
        return Arrays.equals(writtenBatches, syncedBatches);
    }

    public Engine getEngine() {
        return ((StorageLoop) getLoop(0)).getRows().engine;
    }

    void advanceClock(long durationNanos) {
        nanos += durationNanos;
    }

    void makeCheckpointDue() {
        advanceClock(SETTINGS.checkpointIntervalNanos());
    }

    public void completeCheckpoint() {
        long checkpointCount = storage.getStatistics().checkpointCount();
        makeCheckpointDue();
        runUntil(() -> storage.getStatistics().checkpointCount() > checkpointCount);
        runSteps(200);
    }

    List<Row> readRows(int shard) {
        List<List<Row>> results = new ArrayList<>();
        getStore(shard).scan(ALL_KEYS, false, Integer.MAX_VALUE, Integer.MAX_VALUE, results::add);
        runUntil(() -> !results.isEmpty());
        return results.getFirst();
    }

    void runUntil(BooleanSupplier condition) {
        for (int stepCount = 0; !condition.getAsBoolean(); stepCount++) {
            if (stepCount == MAX_STEP_COUNT) {
                throw new AssertionError("the condition is still false after stepCount=" + stepCount);
            }
            runSteps(1);
        }
    }

    public void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            nanos += TimeUnit.MILLISECONDS.toNanos(5);
            for (int i = 0; i < syncedBatches.length; i++) {
                storage.tick(i);
                storage.getLoopStorage(i).flush();
            }
            List<Runnable> queue = queues.get(random.nextInt(queues.size()));
            if (!queue.isEmpty()) {
                queue.remove(queue.equals(unorderedQueue) ? random.nextInt(queue.size()) : 0)
                        .run();
            }
        }
    }

    @Override
    public void close() {
        storage.close();
    }

    private Executor createExecutor() {
        List<Runnable> queue = new ArrayList<>();
        queues.add(queue);
        return queue::add;
    }

    private void reachPoint(String faultPoint) {
        if (faultPoint.equals(crashPoint)) {
            throw new Crash();
        }
    }

    private final class RecordingListener implements LoopStorage.Listener {
        private final int loopIndex;

        RecordingListener(int loopIndex) {
            this.loopIndex = loopIndex;
        }

        @Override
        public void replayRecord(int shard, ByteReader body) {
            replayedRecords.add(new Row(new byte[] {(byte) shard}, body.readRaw(body.getRemaining())));
        }

        @Override
        public void onSynced(long batch) {
            syncedBatches[loopIndex] = batch;
        }

        @Override
        public void prepareCheckpoint() {
            onCheckpoint.run();
        }
    }
}
