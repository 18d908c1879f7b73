package wold.storage.file;

import java.util.concurrent.atomic.LongAdder;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Measures the load and applies the {@link CompactionPolicy} that suits it. Any thread may call it. */
final class CompactionTuner {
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
    private CompactionPolicy policy = CompactionPolicy.WRITE_HEAVY;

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
        CompactionPolicy newPolicy = policy.adaptToLoad(bytesPerSecond, readsPerSecond);
        int runCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
        limiter.setBytesPerSecond(newPolicy.computeRateLimit(bytesPerSecond, runCount));
        if (newPolicy != policy) {
            database.setOptions(MutableColumnFamilyOptions.builder()
                    .setLevel0FileNumCompactionTrigger(newPolicy.triggerRunCount)
                    .build());
            policy = newPolicy;
        }
    }
}
