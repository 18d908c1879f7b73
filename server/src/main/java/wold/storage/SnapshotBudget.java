package wold.storage;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the copies of write buffers that a node's open snapshots keep on the heap. Loops that check at the same time may all
 * pass, but they copy disjoint buffers.
 */
final class SnapshotBudget {
    /** A copy up to this size never waits, so that a slow transfer does not delay the catch-up of other shards. */
    private static final int SMALL_COPY_BYTES = 1 << 20;

    private final long maxBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    SnapshotBudget(long writeBufferBytes) {
        maxBytes = writeBufferBytes / 4;
    }

    /** The last copy may exceed the limit, since a shard's buffers can be larger than it. */
    boolean hasRoom(long copyBytes) {
        return copyBytes <= SMALL_COPY_BYTES || usedBytes.get() < maxBytes;
    }

    /** Charges {@code copyBytes} without a check, and returns the task that releases them. */
    Runnable chargeCopy(long copyBytes) {
        usedBytes.addAndGet(copyBytes);
        var chargedBytes = new AtomicLong(copyBytes);
        return () -> usedBytes.addAndGet(-chargedBytes.getAndSet(0));
    }
}
