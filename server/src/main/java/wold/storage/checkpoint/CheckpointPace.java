package wold.storage.checkpoint;

/**
 * Releases the free space of the write buffers and of the log to new writes in step with a running checkpoint. Space returns only
 * when the checkpoint ends, so a burst that took all of it at once would block every write until then
 * (journal/checkpoint-pacing.md).
 *
 * @param frozenBufferBytes the part of the write buffers that the checkpoint holds
 */
record CheckpointPace(long frozenBufferBytes, long maxBufferBytes, long maxLogBytes) {
    /** The share that is released at the start. Writes at up to 1 - this share of the checkpoint's speed never wait. */
    private static final double INITIAL_SHARE = 0.125;

    /** Returns the used fraction of the space that is released at {@code progress}, which is from 0 to 1. */
    double computeUtilization(long bufferBytes, long logBytes, double progress) {
        double bufferShare = frozenBufferBytes >= maxBufferBytes
                ? 1
                : (double) (bufferBytes - frozenBufferBytes) / (double) (maxBufferBytes - frozenBufferBytes);
        return Math.max(bufferShare, (double) logBytes / maxLogBytes)
                / (INITIAL_SHARE + (1 - INITIAL_SHARE) * progress);
    }
}
