package wold.storage.file;

/**
 * The compaction settings that suit one load.
 *
 * @param triggerRunCount compaction starts at this many sorted runs
 * @param maxAmplificationPercent all runs are merged once the newer ones reach this share of the oldest
 */
record CompactionPolicy(int triggerRunCount, int maxAmplificationPercent) {
    static final long MIN_BYTES_PER_SECOND = 32 << 20;
    static final int WRITE_HEAVY_RUN_COUNT = 20;
    static final int READ_HEAVY_RUN_COUNT = 8;
    static final int TIGHT_AMPLIFICATION_PERCENT = 200;
    static final int LOOSE_AMPLIFICATION_PERCENT = 600;
    static final CompactionPolicy INITIAL = new CompactionPolicy(WRITE_HEAVY_RUN_COUNT, TIGHT_AMPLIFICATION_PERCENT);

    /** A read costs about as much per sorted run as compaction does for this many bytes. */
    private static final int BYTES_PER_READ = 4000;
    /** Compaction reads about 1.2 bytes per byte written, so at this rate it runs most of the time and never bursts. */
    private static final double WRITE_HEAVY_RATE_FACTOR = 1.5;

    private static final double READ_HEAVY_RATE_FACTOR = 3;
    private static final double RUNS_PER_RATE_DOUBLING = 6;
    private static final int MAX_RATE_DOUBLING_COUNT = 10;

    /** Each setting has two thresholds, because each change of RocksDB's options writes a file. */
    CompactionPolicy adaptToLoad(double bytesPerSecond, double readsPerSecond, long storeBytes, long freeBytes) {
        double readShare = readsPerSecond * BYTES_PER_READ / bytesPerSecond;
        int runCount = readShare > 1 ? READ_HEAVY_RUN_COUNT : readShare < 0.5 ? WRITE_HEAVY_RUN_COUNT : triggerRunCount;
        // A full compaction only reclaims space, and needs up to storeBytes for its output.
        int percent = freeBytes > 3 * storeBytes
                ? LOOSE_AMPLIFICATION_PERCENT
                : freeBytes < 2 * storeBytes ? TIGHT_AMPLIFICATION_PERCENT : maxAmplificationPercent;
        return new CompactionPolicy(runCount, percent);
    }

    /** Returns how fast compaction may read while the store has {@code runCount} runs in level 0. */
    long computeRateLimit(double bytesPerSecond, int runCount) {
        double factor = triggerRunCount == READ_HEAVY_RUN_COUNT ? READ_HEAVY_RATE_FACTOR : WRITE_HEAVY_RATE_FACTOR;
        // The runs that arrive during one merge are no backlog.
        double excessRunCount = runCount - triggerRunCount * (1 + 1 / factor);
        return (long) (Math.max(MIN_BYTES_PER_SECOND, factor * bytesPerSecond)
                * Math.pow(2, Math.clamp(excessRunCount / RUNS_PER_RATE_DOUBLING, 0, MAX_RATE_DOUBLING_COUNT)));
    }
}
