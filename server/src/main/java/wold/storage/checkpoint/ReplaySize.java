package wold.storage.checkpoint;

/**
 * The log that a start would replay.
 *
 * @param bytesPerSecond its mean growth since the start of the last complete checkpoint but one
 */
public record ReplaySize(long byteCount, long bytesPerSecond) {
    /** Assumes that no checkpoint completes within {@code seconds}. */
    public long estimateBytesAfter(int seconds) {
        return byteCount + seconds * bytesPerSecond;
    }
}
