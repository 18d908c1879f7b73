package wold.runtime;

/** When a loop's latest log batches were submitted and synced, from which a trace learns when one entry became durable. */
public final class SyncHistory {
    /** The result for an entry that is not synced yet, or whose batch is forgotten. */
    public static final long UNKNOWN = Long.MIN_VALUE;

    private static final int CAPACITY = 256;

    private final long[] submitNanos = new long[CAPACITY];
    private final long[] syncNanos = new long[CAPACITY];
    private long batchCount;

    /** Batches are synced in the order of their submission. */
    public void recordSync(long batchSubmitNanos, long batchSyncNanos) {
        int slot = (int) (batchCount++ % CAPACITY);
        submitNanos[slot] = batchSubmitNanos;
        syncNanos[slot] = batchSyncNanos;
    }

    /** Returns when the first batch that was submitted at or after {@code appendNanos} was synced, or {@link #UNKNOWN}. */
    public long findSyncNanos(long appendNanos) {
        long nanos = UNKNOWN;
        for (long count = batchCount - 1; count >= Math.max(0, batchCount - CAPACITY); count--) {
            int slot = (int) (count % CAPACITY);
            if (submitNanos[slot] < appendNanos) {
                return nanos;
            }
            nanos = syncNanos[slot];
        }
        return batchCount > CAPACITY ? UNKNOWN : nanos;
    }
}
