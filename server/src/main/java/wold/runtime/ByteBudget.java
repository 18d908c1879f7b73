package wold.runtime;

import java.util.concurrent.atomic.AtomicLong;

/**
 * One loop's view of a byte count and its limit, which all loops of a node share. A view publishes its changes in
 * steps of 1/1,024 of the limit, so a small change writes no shared cache line.
 */
public final class ByteBudget {
    private static final int STEPS_PER_LIMIT = 1024;

    private final long maxBytes;
    private final AtomicLong publishedBytes;
    private long unpublishedBytes;
    private long viewBytes;

    public ByteBudget(long maxBytes) {
        this(maxBytes, new AtomicLong());
    }

    private ByteBudget(long maxBytes, AtomicLong publishedBytes) {
        this.maxBytes = maxBytes;
        this.publishedBytes = publishedBytes;
    }

    /** Returns a view of the same budget for another loop. */
    public ByteBudget createView() {
        return new ByteBudget(maxBytes, publishedBytes);
    }

    /** Charges {@code deltaBytes} without a check of the limit. A negative value releases bytes. */
    public void addBytes(long deltaBytes) {
        viewBytes += deltaBytes;
        unpublishedBytes += deltaBytes;
        if (Math.abs(unpublishedBytes) > maxBytes / STEPS_PER_LIMIT) {
            publishedBytes.addAndGet(unpublishedBytes);
            unpublishedBytes = 0;
        }
    }

    /** Returns the total of all views, with an error of at most one step for each other view. */
    public long getUsedBytes() {
        return publishedBytes.get() + unpublishedBytes;
    }

    /** Returns the exact part of the total that this view has charged. */
    public long getViewBytes() {
        return viewBytes;
    }

    public long getMaxBytes() {
        return maxBytes;
    }

    public boolean isExhausted() {
        return getUsedBytes() >= maxBytes;
    }
}
