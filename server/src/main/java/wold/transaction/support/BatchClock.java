package wold.transaction.support;

import wold.time.Clock;

/** Returns a constant time during a batch of messages, whose votes would otherwise each read the system's clock twice. */
public final class BatchClock implements Clock {
    private static final long NO_BATCH = -1;

    private final Clock source;
    private long batchNanos = NO_BATCH;

    public BatchClock(Clock source) {
        this.source = source;
    }

    public void beginBatch() {
        batchNanos = source.getNanos();
    }

    public void endBatch() {
        batchNanos = NO_BATCH;
    }

    @Override
    public long getNanos() {
        return batchNanos == NO_BATCH ? source.getNanos() : batchNanos;
    }

    @Override
    public long getWallMillis() {
        return source.getWallMillis();
    }
}
