import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import wold.runtime.*;
import wold.storage.*;
import wold.storage.environment.StorageSettings;

/**
 * Drives one loop's production storage with the rows of the purchase workload, without the log, and prints the CPU of
 * each thread. Usage: ./wold java StoreBenchmark.java DIRECTORY MEMORY_MIB ACCOUNT_COUNT TRANSACTION_COUNT READ_COUNT
 */
public class StoreBenchmark implements Clock, LoopStorage.Listener {
    int shardCount = 1024;
    final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    final SplittableRandom random = new SplittableRandom(1);
    final ByteBuffer row = ByteBuffer.allocate(1 << 16);
    NodeStorage storage;
    LoopStorage loop;
    int accountCount;
    int pendingLoadCount;

    public static void main(String[] arguments) throws Exception {
        new StoreBenchmark().run(arguments);
        System.exit(0);
    }

    void run(String[] arguments) throws Exception {
        openStorage(arguments);
        measure("load", accountCount, this::putAccount);
        for (int i = 0; i < 2; i++) {
            measure("write", Integer.parseInt(arguments[3]), this::writeTransaction);
            measure("read", Integer.parseInt(arguments[4]), _ -> loadAccount(), () -> storage.getStatistics().diskReadCount());
        }
    }

    void openStorage(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        StorageSettings settings = new StorageSettings(Long.parseLong(arguments[1]) << 20, 768L << 20, TimeUnit.SECONDS.toNanos(60), 64 << 20, 4096,
                Long.getLong("reserveMib", 512) << 20, false);
        accountCount = Integer.parseInt(arguments[2]);
        var environment = FileStorage.createEnvironment(
                directory, directory.resolve("marker"), settings, () -> 0, (_, failure) -> failure.printStackTrace());
        storage = NodeStorage.open(environment, settings, "benchmark",
                List.of(new LoopContext(1, 0, 1, this, random.split(), tasks::add, FaultInjector.NONE)));
        loop = storage.getLoopStorage(0);
        loop.start(this);
    }

    void measure(String name, int count, java.util.function.IntConsumer operation, LongSupplier... unit) throws Exception {
        Map<String, Double> before = readCounters();
        long unitCount = unit.length == 0 ? 0 : unit[0].getAsLong();
        long startNanos = getNanos();
        for (int i = 0; i < count; i++) {
            operation.accept(i);
            if (i % 64 == 0) {
                runTasks(0);
                while (loop.getPressure() != LoopStorage.Pressure.NONE || pendingLoadCount > 256) {
                    runTasks(5);
                }
            }
        }
        double seconds = (getNanos() - startNanos) / 1e9;
        for (double cpu = -1; cpu != (cpu = Math.floor(readCounters().getOrDefault("rocksdb:low", 0.0) / 1e5) + Math.floor(readCounters().get("wold-checkpoint") / 1e4)); ) {
            for (int i = 0; i < 200; i++) {
                runTasks(5);
            }
        }
        double divisor = unit.length == 0 ? count : unit[0].getAsLong() - unitCount;
        StringBuilder line = new StringBuilder("%s count=%.0f seconds=%.1f checkpoints=%d".formatted(name, divisor, seconds, storage.getStatistics().checkpointCount()));
        readCounters().forEach((key, value) -> {
            double perUnit = (value - before.getOrDefault(key, 0.0)) / divisor;
            line.append(count > 0 && perUnit >= 0.05 && key.matches("wold.*|rocks.*|java|.*_bytes") ? " %s=%.2f".formatted(key, perUnit) : "");
        });
        System.out.println(line);
    }

    void runTasks(int timeoutMillis) throws InterruptedException {
        storage.tick(0);
        loop.flush();
        for (Runnable task = tasks.poll(timeoutMillis, TimeUnit.MILLISECONDS); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    /** Returns the CPU microseconds by thread name, and the bytes read from and written to the disk. */
    static Map<String, Double> readCounters() throws Exception {
        Map<String, Double> counters = new TreeMap<>();
        try (var threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    counters.merge(Files.readString(thread.resolve("comm")).strip().replaceAll("-?[0-9]+$", ""),
                            Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ")[0]) / 1e3, Double::sum);
                } catch (java.io.IOException _) {
                    // The thread has ended.
                }
            }
        }
        Files.readAllLines(Path.of("/proc/self/io")).forEach(line -> counters.put(line.split(": ")[0], Double.valueOf(line.split(": ")[1])));
        return counters;
    }

    int chooseAccount() {
        return random.nextInt(5) > 0 ? random.nextInt(accountCount / 5) * 5 : random.nextInt(accountCount);
    }

    void writeTransaction(int index) {
        int account = chooseAccount();
        for (int i = index % 3 == 0 ? 2 : 1; i > 0; i--, account = chooseAccount()) {
            putAccount(account);
            putEvent(account);
        }
        ShardStore store = beginRow(5, random.nextInt(accountCount / 6));
        int keyLength = row.position();
        row.put("merchant_id".getBytes()).put(row.array(), 8, 10);
        putField("points_total", 4);
        putField("purchase_count", 2);
        store.put(row.array(), 0, keyLength, keyLength, row.position() - keyLength);
        if (index % 700 == 0) {
            byte[] chunk = new byte[32 << 10];
            random.nextBytes(chunk);
            loop.getStore(index / 700 % shardCount).put(ByteBuffer.allocate(13).putInt(0).put((byte) 2).putLong(index).array(), chunk);
        }
    }

    void putEvent(int account) {
        byte[] eventId = new UUID(random.nextLong(), random.nextLong()).toString().getBytes();
        ShardStore store = beginRow(3, account);
        int keyLength = row.put(eventId).position();
        putField("amount", 3);
        putField("created_at", 4);
        putField("detail", 40);
        row.put("event_id".getBytes()).put(eventId).put("member_id".getBytes()).put(row.array(), 8, 10);
        putField("merchant_id", 5);
        store.put(row.array(), 0, keyLength, keyLength, row.position() - keyLength);
    }

    void putAccount(int account) {
        ShardStore store = beginRow(2, account);
        int keyLength = row.position();
        putField("balance", 4);
        row.put("member_id".getBytes()).put(row.array(), 8, 10);
        putField("profile", 60);
        putField("tier\5silver", 0);
        putField("updated_at", 4);
        store.put(row.array(), 0, keyLength, keyLength, row.position() - keyLength);
    }

    void loadAccount() {
        ShardStore store = beginRow(2, random.nextInt(accountCount));
        byte[] key = java.util.Arrays.copyOf(row.array(), row.position());
        pendingLoadCount++;
        store.load(List.of(key), () -> pendingLoadCount -= store.get(key) == null ? 0 : 1);
    }

    ShardStore beginRow(int tableId, int id) {
        int hash = Integer.rotateLeft(id * 0x9E3779B9, 13) * 0x85EBCA6B;
        row.clear().putInt(tableId).putInt(hash).put((byte) 9).put(Integer.toString(100_000_000 + id).getBytes());
        return loop.getStore((int) (Integer.toUnsignedLong(hash) * shardCount >>> 32));
    }

    void putField(String name, int randomByteCount) {
        row.put((byte) name.length()).put(name.getBytes()).put((byte) 1).put((byte) randomByteCount);
        for (int i = 0; i < randomByteCount; i += Long.BYTES) {
            row.putLong(row.position() + i, random.nextLong());
        }
        row.position(row.position() + randomByteCount);
    }

    @Override public long getNanos() { return System.nanoTime(); }
    @Override public long getWallMillis() { return System.currentTimeMillis(); }
    @Override public void replayRecord(int shard, ByteReader body) {}
    @Override public void onSynced(long batch) {}
    @Override public void prepareCheckpoint() {}
}
