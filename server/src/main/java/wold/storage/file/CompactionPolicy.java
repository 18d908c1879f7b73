package wold.storage.file;

/** When compaction starts and how fast it runs. journal/item-store.md has the measurements. */
enum CompactionPolicy {
    /** Compaction reads about 1.3 bytes per byte written, so at this rate it runs most of the time, without bursts. */
    WRITE_HEAVY(24, 1.5),
    /** Many reads pay for each sorted run. */
    READ_HEAVY(8, 3);

    static final long MIN_BYTES_PER_SECOND = 32 << 20;

    /** A read costs about as much per sorted run as compaction does for this many bytes. */
    private static final int BYTES_PER_READ = 4000;

    private static final double RUNS_PER_RATE_DOUBLING = 6;
    private static final int MAX_RATE_DOUBLING_COUNT = 10;

    final int triggerRunCount;
    private final double writeRateFactor;

    CompactionPolicy(int triggerRunCount, double writeRateFactor) {
        this.triggerRunCount = triggerRunCount;
        this.writeRateFactor = writeRateFactor;
    }

    /** The two thresholds differ, because each change of RocksDB's options writes a file. */
    CompactionPolicy adaptToLoad(double bytesPerSecond, double readsPerSecond) {
        double readShare = readsPerSecond * BYTES_PER_READ / bytesPerSecond;
        return readShare > 1 ? READ_HEAVY : readShare < 0.5 ? WRITE_HEAVY : this;
    }

    /** Returns how fast compaction may read while the store has {@code runCount} runs in level 0. */
    long computeRateLimit(double bytesPerSecond, int runCount) {
        // The runs that arrive during one merge are no backlog.
        double excessRunCount = runCount - triggerRunCount * (1 + 1 / writeRateFactor);
        return (long) (Math.max(MIN_BYTES_PER_SECOND, writeRateFactor * bytesPerSecond)
                * Math.pow(2, Math.clamp(excessRunCount / RUNS_PER_RATE_DOUBLING, 0, MAX_RATE_DOUBLING_COUNT)));
    }
}
