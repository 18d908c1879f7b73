package wold.storage.environment;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.concurrent.TimeUnit;

/**
 * Limits of one node's storage.
 *
 * @param memoryBytes the total for the row cache, the write buffers, the key filter and the index cache; at least 4,096
 * @param ledgerBytes the budget of {@link wold.runtime.LoopStorage#allocateMemory}, whose unused part goes to the row cache
 * @param checkpointLogBytes a checkpoint starts once this much log was written since the last one started
 * @param checkpointIntervalNanos a checkpoint starts this long after the last one if anything was written
 * @param maxSegmentBytes log segments start at 1/64 of this size and double up to it
 * @param logBlockBytes each group commit is padded to a multiple of this, so it never rewrites a synced block
 * @param reserveBytes writes are refused while the disk has less free space than this plus the write buffers
 * @param trustDisk keeps the identity of an undamaged disk whose marker is missing. That spares the wait for every
 *     other replica after a reboot, but loses acknowledged writes if the disk is an old copy, so it is off unless the
 *     operator has verified that the disk is current (journal/write-ahead-log.md)
 * @param maxReplayBytes how much log the heap can replay; a start that lowers it below the size of the log is refused
 */
@RecordBuilder
public record StorageSettings(
        long memoryBytes,
        long checkpointLogBytes,
        long checkpointIntervalNanos,
        int maxSegmentBytes,
        int logBlockBytes,
        long reserveBytes,
        boolean trustDisk,
        long maxReplayBytes,
        long ledgerBytes) {
    public static final StorageSettings DEFAULT =
            new StorageSettings(1L << 30, 768L << 20, TimeUnit.SECONDS.toNanos(60), 64 << 20, 4096, 512L << 20, false);

    private static final long MIN_MEMORY_BYTES = 4096;
    private static final int MIN_PAGE_BYTES = 256;

    public StorageSettings {
        if (memoryBytes < MIN_MEMORY_BYTES) {
            throw new IllegalArgumentException("memoryBytes=" + memoryBytes + " is below " + MIN_MEMORY_BYTES);
        }
        if (logBlockBytes < Long.BYTES || Integer.bitCount(logBlockBytes) != 1) {
            throw new IllegalArgumentException("logBlockBytes=" + logBlockBytes + " is not a power of two from 8 on");
        }
    }

    /** Creates settings without a limit on the replay. */
    public StorageSettings(
            long memoryBytes,
            long checkpointLogBytes,
            long checkpointIntervalNanos,
            int maxSegmentBytes,
            int logBlockBytes,
            long reserveBytes,
            boolean trustDisk) {
        this(
                memoryBytes,
                checkpointLogBytes,
                checkpointIntervalNanos,
                maxSegmentBytes,
                logBlockBytes,
                reserveBytes,
                trustDisk,
                Long.MAX_VALUE,
                0);
    }

    /** Returns the size at which a group commit takes no further batch. Over the duration of a sync, it is the log's highest rate. */
    public int getLogGroupBytes() {
        return Math.clamp(memoryBytes / 56, 8 << 20, 120 << 20);
    }

    public StorageSettings withMemoryBytes(long newMemoryBytes) {
        return StorageSettingsBuilder.builder(this).memoryBytes(newMemoryBytes).build();
    }

    public StorageSettings withLedgerBytes(long newLedgerBytes) {
        return StorageSettingsBuilder.builder(this).ledgerBytes(newLedgerBytes).build();
    }

    /** Also lowers {@code checkpointLogBytes}, since the log grows on during a checkpoint. */
    public StorageSettings withMaxReplayBytes(long newMaxReplayBytes) {
        return StorageSettingsBuilder.builder(this)
                .checkpointLogBytes(Math.min(checkpointLogBytes, newMaxReplayBytes / 3 * 2))
                .maxReplayBytes(newMaxReplayBytes)
                .build();
    }

    public StorageSettings withTrustDisk(boolean newTrustDisk) {
        return StorageSettingsBuilder.builder(this).trustDisk(newTrustDisk).build();
    }

    /** Returns the size from which a checkpoint's records go to the log as a batch of their own. */
    public int getRewriteBatchBytes() {
        return maxSegmentBytes / 512;
    }

    /** Returns the size of the row cache beside write buffers and a ledger that have taken {@code takenBytes} together. */
    public long getRowCacheBytes(long takenBytes) {
        return memoryBytes / 100 * 50 + Math.max(0, getWriteBufferBytes() + ledgerBytes - takenBytes);
    }

    public long getWriteBufferBytes() {
        return memoryBytes / 100 * 25;
    }

    public long getIndexCacheBytes() {
        return memoryBytes / 100 * 15;
    }

    /** Returns the size of a new store's blocks and index pages. */
    public int getPageBytes() {
        return Math.max(MIN_PAGE_BYTES, logBlockBytes);
    }

    /** Returns into how many files a new store splits each checkpoint. Small checkpoints would give tiny files. */
    public int getPartitionCount() {
        return Math.clamp(memoryBytes >> 24, 2, 16);
    }

    /** Returns how many files of equal size are merged at once. Each takes a buffer on the heap. */
    public int getCompactionFanIn() {
        return Math.clamp(memoryBytes >> 24, 3, 16);
    }

    public long getKeyFilterBytes() {
        return memoryBytes / 100 * 10;
    }
}
