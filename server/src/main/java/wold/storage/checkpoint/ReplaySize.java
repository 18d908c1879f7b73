package wold.storage.checkpoint;

/**
 * The log that a start would replay.
 *
 * @param bytesPerSecond its mean growth since the start of the last complete checkpoint but one
 * @param peakBytes its size at the end of a checkpoint that the log's size starts, and that is as slow as the last one
 */
public record ReplaySize(long byteCount, long bytesPerSecond, long peakBytes) {
    /** Returns the largest size that is expected within {@code seconds}. */
    public long estimateMaxBytes(int seconds) {
        long grownBytes = byteCount + seconds * bytesPerSecond;
        return byteCount > peakBytes ? grownBytes : Math.min(grownBytes, peakBytes);
    }
}
