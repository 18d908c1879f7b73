import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;

/**
 * One node's share of a large cluster, in 30 shards. A first run loads it; a second run on the same directory measures
 * the start, cache misses, a member's statement and a snapshot.
 * The property reserveMib withholds free space, to model a smaller disk.
 * Usage: ./wold java LargeStoreBenchmark.java DIRECTORY MEMORY_MIB ACCOUNT_COUNT EVENT_COUNT
 */
public class LargeStoreBenchmark extends StoreBenchmark {
    private long snapshotBytes;
    private long statementRowCount;
    private boolean isInstalled;

    public static void main(String[] arguments) throws Exception {
        new LargeStoreBenchmark().run(arguments);
        Files.readAllLines(Path.of("/proc/self/status")).stream().filter(line -> line.startsWith("VmHWM")).forEach(System.out::println);
        System.exit(0);
    }

    @Override
    void run(String[] arguments) throws Exception {
        shardCount = 30;
        boolean isLoaded = Files.exists(Path.of(arguments[0], "state"));
        long startNanos = getNanos();
        openStorage(arguments);
        if (!isLoaded) {
            measure("accounts", accountCount, this::putAccount);
            measure("events", Integer.parseInt(arguments[3]), _ -> putEvent(random.nextInt(accountCount)));
            return;
        }
        waitUntil("open", startNanos, () -> true);
        waitUntil("key_filter", startNanos, () -> beginRow(9, random.nextInt(1000)).get(Arrays.copyOf(row.array(), row.position())) == null);
        for (int i = 0; i < 3; i++) {
            measure("read", 200_000, _ -> loadAccount(), () -> storage.getStatistics().diskReadCount());
        }
        measure("statement", 5000, _ -> scanEvents());
        System.out.println("statement_rows=" + statementRowCount / 5000);
        startNanos = getNanos();
        copyChunks(loop.getStore(0).openSnapshot(), loop.getStore(shardCount).beginInstall());
        waitUntil("snapshot", startNanos, () -> isInstalled);
        System.out.println("snapshot_bytes=" + snapshotBytes);
    }

    private void scanEvents() {
        ShardStore store = beginRow(3, random.nextInt(accountCount));
        byte[] start = Arrays.copyOf(row.array(), row.position());
        byte[] end = Arrays.copyOf(row.put((byte) -1).array(), row.position());
        pendingLoadCount++;
        store.scan(new KeyRange(start, end), false, 1000, 1 << 20, rows -> {
            statementRowCount += rows.size();
            pendingLoadCount--;
        });
    }

    private void copyChunks(ShardStore.SnapshotReader reader, ShardStore.SnapshotWriter writer) {
        reader.readChunk(256 << 10, chunk -> {
            snapshotBytes += chunk.length;
            if (chunk.length == 0) {
                reader.close();
                writer.commit(() -> isInstalled = true);
            } else {
                writer.writeChunk(chunk, () -> copyChunks(reader, writer));
            }
        });
    }

    private void waitUntil(String name, long startNanos, BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            runTasks(5);
        }
        System.out.printf("%s seconds=%.1f%n", name, (getNanos() - startNanos) / 1e9);
    }
}
