package wold.storage;

import wold.storage.checkpoint.ReplaySize;

/**
 * Counters since the node started, and current sizes.
 *
 * @param memoryReadCount gets that were answered without a disk read
 * @param diskReadCount rows that loads read from the engine
 * @param purgeWallMillis when the last completed key rotation started, or 0
 */
public record StorageStatistics(
        long syncCount,
        long syncNanos,
        long logBytesWritten,
        long checkpointCount,
        long checkpointRowCount,
        long installCount,
        long memoryReadCount,
        long diskReadCount,
        long writeBufferBytes,
        long freeDiskBytes,
        long stallNanos,
        long purgeWallMillis,
        long streamFileBytes,
        ReplaySize replaySize) {}
