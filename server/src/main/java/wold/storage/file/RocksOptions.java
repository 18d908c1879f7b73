package wold.storage.file;

import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStopStyle;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileWriter;

/** RocksDB's configuration; journal/item-store.md has the measurement behind each value. */
final class RocksOptions implements AutoCloseable {
    private static final int SYNC_STEP_BYTES = 1 << 20;
    private static final long TARGET_FILE_BYTES = 256 << 20;
    private static final int BLOCK_BYTES = 8192;
    private static final int FILTER_BITS_PER_KEY = 12;
    /** Checkpoints wait at this many runs, where the rate limit is 60 times the rate of writes. */
    private static final int MAX_RUN_COUNT = 72;

    private static final long RATE_REFILL_MICROS = 10_000;
    private static final long MIN_MEMTABLE_BYTES = 1 << 20;
    private static final long MAX_MEMTABLE_BYTES = 64 << 20;

    private static final long COMPACTION_READ_BYTES = 512 << 10;
    private static final long DELETED_BYTES_PER_SECOND = 256 << 20;
    private static final long DELETION_STEP_BYTES = 4 << 20;

    /** Files that wait for deletion may take this multiple of the store's size before the rate limit is dropped. */
    private static final double MAX_TRASH_RATIO = 10;

    private final Cache cache;
    private final SstFileManager fileManager = createFileManager();
    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal();
    private final Options options;

    private final Options checkpointOptions;
    private final EnvOptions checkpointFileOptions = new EnvOptions();

    /** Only compaction reads are charged, so that flushes never wait. */
    private final RateLimiter rateLimiter = new RateLimiter(
            CompactionPolicy.MIN_BYTES_PER_SECOND,
            RATE_REFILL_MICROS,
            RateLimiter.DEFAULT_FAIRNESS,
            RateLimiterMode.READS_ONLY);

    RocksOptions(long memoryBytes, boolean hasDirectIo) {
        options = createOptions(hasDirectIo);
        // Only snapshot installs fill memtables; two can exist at a time.
        long memtableBytes = Math.clamp(memoryBytes / 8, MIN_MEMTABLE_BYTES, MAX_MEMTABLE_BYTES);
        cache = new HyperClockCache(Math.max(MIN_MEMTABLE_BYTES, memoryBytes - 2 * memtableBytes), 0, -1, false);
        // Partitioned and cached, filters and indexes stay inside the memory budget at any data size.
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(BLOCK_BYTES)
                .setFilterPolicy(filter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinTopLevelIndexAndFilter(true);
        compaction
                .setMaxSizeAmplificationPercent(200)
                .setStopStyle(CompactionStopStyle.CompactionStopStyleSimilarSize)
                .setMinMergeWidth(4)
                .setSizeRatio(100);
        options.setCreateIfMissing(true)
                .setTableFormatConfig(table)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(compaction)
                .setLevel0FileNumCompactionTrigger(CompactionPolicy.WRITE_HEAVY.triggerRunCount)
                .setLevel0SlowdownWritesTrigger(MAX_RUN_COUNT)
                .setLevel0StopWritesTrigger(MAX_RUN_COUNT)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0)
                .setTargetFileSizeBase(TARGET_FILE_BYTES)
                .setWriteBufferSize(memtableBytes)
                .setMaxBackgroundJobs(3)
                .setMaxFileOpeningThreads(4)
                .setBytesPerSync(SYNC_STEP_BYTES)
                .setStrictBytesPerSync(true)
                .setAllowFAllocate(false)
                .setRateLimiter(rateLimiter)
                .setCompactionReadaheadSize(COMPACTION_READ_BYTES)
                .setSstFileManager(fileManager)
                // Otherwise a loop's filter lookup can be the one that deletes obsolete files.
                .setAvoidUnnecessaryBlockingIO(true)
                .setAvoidFlushDuringShutdown(true)
                .setStatsDumpPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(2);
        // Compression would add half to the CPU of a checkpoint, whose file lives only until the next compaction.
        checkpointOptions = new Options(options).setCompressionType(CompressionType.NO_COMPRESSION);
        checkpointFileOptions
                .setUseDirectWrites(hasDirectIo)
                .setBytesPerSync(SYNC_STEP_BYTES)
                .setAllowFallocate(false)
                .setWritableFileMaxBufferSize(SYNC_STEP_BYTES);
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW).lowerThreadPoolIOPriority(Priority.LOW);
    }

    /**
     * Compaction reads past the page cache, because a log sync waits behind the kernel's read-ahead, which can be many
     * megabytes. The Java API has no setters for these options.
     */
    private static Options createOptions(boolean hasDirectIo) {
        Properties properties = new Properties();
        properties.setProperty("use_direct_io_for_compaction_reads", Boolean.toString(hasDirectIo));
        Properties familyProperties = new Properties();
        // Otherwise the filter and index blocks of compacted files stay until the cache is full.
        familyProperties.setProperty("uncache_aggressiveness", "300");
        try (DBOptions databaseOptions = Objects.requireNonNull(DBOptions.getDBOptionsFromProps(properties));
                ColumnFamilyOptions familyOptions =
                        Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(familyProperties))) {
            return new Options(databaseOptions, familyOptions);
        }
    }

    /** Freeing a whole file at once can hold up the disk, and so a log sync, for tens of milliseconds. */
    private static SstFileManager createFileManager() {
        try {
            return new SstFileManager(
                    Env.getDefault(), null, DELETED_BYTES_PER_SECOND, MAX_TRASH_RATIO, DELETION_STEP_BYTES);
        } catch (RocksDBException e) {
            throw RocksEngine.translateFailure(e);
        }
    }

    Options getOptions() {
        return options;
    }

    RateLimiter getRateLimiter() {
        return rateLimiter;
    }

    SstFileWriter createFileWriter() {
        return new SstFileWriter(checkpointFileOptions, checkpointOptions);
    }

    @Override
    public void close() {
        checkpointFileOptions.close();
        checkpointOptions.close();
        rateLimiter.close();
        fileManager.close();
        options.close();
        compaction.close();
        filter.close();
        cache.close();
    }
}
