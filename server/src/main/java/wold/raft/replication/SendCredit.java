package wold.raft.replication;

/** Releases a window of bytes tick by tick, so that live traffic never queues behind a long burst. */
final class SendCredit {
    private static final long WINDOW_RELEASE_NANOS = 80_000_000;

    /** A late tick releases the bytes of the time since the previous one, but of no more than this. */
    private static final long MAX_BURST_NANOS = WINDOW_RELEASE_NANOS / 4;

    private long creditBytes;
    private long tickBytes;
    private long refillNanos;

    void refillCredit(long nowNanos, int windowBytes, long maxBytesPerSecond) {
        long elapsedNanos = Math.min(nowNanos - refillNanos, MAX_BURST_NANOS);
        refillNanos = nowNanos;
        tickBytes = Math.min(Math.ceilDiv(windowBytes * elapsedNanos, WINDOW_RELEASE_NANOS), (long)
                (elapsedNanos / 1e9 * maxBytesPerSecond));
        creditBytes = Math.min(creditBytes + tickBytes, tickBytes);
    }

    /** Returns the bytes that the last tick released. */
    long getTickBytes() {
        return tickBytes;
    }

    boolean hasCredit() {
        return creditBytes > 0;
    }

    void chargeBytes(long byteCount) {
        creditBytes -= byteCount;
    }
}
