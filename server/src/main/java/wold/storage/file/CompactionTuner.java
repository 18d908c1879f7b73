package wold.storage.file;

import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Adapts compaction to the load. It runs at a small multiple of the rate of writes, so that it takes a steady share of
 * the disk and the cores, and it starts earlier while many reads pay for each sorted run. Any thread may call it.
 */
final class CompactionTuner {
    static final long MIN_BYTES_PER_SECOND = 32 << 20;
    static final int WRITE_HEAVY_RUN_COUNT = 24;
    private static final int READ_HEAVY_RUN_COUNT = 8;

    /** A read costs about as much per sorted run as compaction does for this many bytes. */
    private static final int BYTES_PER_READ = 4000;

    private static final int WRITE_RATE_FACTOR = 3;
    private static final double RUNS_PER_RATE_DOUBLING = 6;
    private static final long UPDATE_INTERVAL_BYTES = 8 << 20;

    /** The time constant of the moving averages. */
    private static final double WINDOW_SECONDS = 30;

    private final RocksDB database;
    private final RateLimiter limiter;
    private final LongAdder readCount = new LongAdder();
    private long unreportedBytes;
    private long updateNanos = System.nanoTime();
    private double bytesPerSecond;
    private double readsPerSecond;
    private int triggerRunCount = WRITE_HEAVY_RUN_COUNT;

    CompactionTuner(RocksDB database, RateLimiter limiter) {
        this.database = database;
        this.limiter = limiter;
    }

    void recordRead() {
        readCount.increment();
    }

    synchronized void recordPut(int byteCount) throws RocksDBException {
        unreportedBytes += byteCount;
        if (unreportedBytes >= UPDATE_INTERVAL_BYTES) {
            recordFile(0);
        }
    }

    synchronized void recordFile(long byteCount) throws RocksDBException {
        long nowNanos = System.nanoTime();
        double decay = Math.exp((updateNanos - nowNanos) / 1e9 / WINDOW_SECONDS);
        bytesPerSecond = bytesPerSecond * decay + (byteCount + unreportedBytes) / WINDOW_SECONDS;
        readsPerSecond = readsPerSecond * decay + readCount.sumThenReset() / WINDOW_SECONDS;
        unreportedBytes = 0;
        updateNanos = nowNanos;
        // The two thresholds differ, because each change of the options writes a file.
        double readShare = readsPerSecond * BYTES_PER_READ / bytesPerSecond;
        int runCount = readShare > 1 ? READ_HEAVY_RUN_COUNT : readShare < 0.5 ? WRITE_HEAVY_RUN_COUNT : triggerRunCount;
        int excessRunCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0")) - runCount;
        limiter.setBytesPerSecond((long) (Math.max(MIN_BYTES_PER_SECOND, WRITE_RATE_FACTOR * bytesPerSecond)
                * Math.pow(2, Math.clamp(excessRunCount / RUNS_PER_RATE_DOUBLING, 0, 10))));
        if (runCount != triggerRunCount) {
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setLevel0FileNumCompactionTrigger(runCount)
                    .build());
            triggerRunCount = runCount;
        }
    }
}
