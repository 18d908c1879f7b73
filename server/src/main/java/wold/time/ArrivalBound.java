package wold.time;

/**
 * A lower bound, in cluster time, on the arrival of everything that is still in a FIFO queue of the kernel: the bytes of a
 * socket, or the connections of a listener. Elapsed time never advances it. It advances to the time of a measurement
 * once all that the queue held at that measurement has been consumed.
 */
public final class ArrivalBound {
    private long boundMillis;
    private long measurementMillis;
    /** The elements that must be consumed before the bound becomes {@link #measurementMillis}. */
    private long remainingCount;

    /** {@code boundMillis} must precede the arrival of the queue's first element. */
    public ArrivalBound(long boundMillis) {
        this.boundMillis = boundMillis;
        measurementMillis = boundMillis;
    }

    public long getMillis() {
        return boundMillis;
    }

    /** {@code clusterMillis} must have been read before {@code queuedCount}, since the process can pause in between. */
    public void recordQueueLength(long clusterMillis, int queuedCount) {
        if (remainingCount == 0 || queuedCount <= remainingCount) {
            measurementMillis = clusterMillis;
            remainingCount = queuedCount;
            recordConsumption(0);
        }
    }

    /** Must be called after the {@code count} elements have been stamped. */
    public void recordConsumption(int count) {
        remainingCount = Math.max(0, remainingCount - count);
        if (remainingCount == 0) {
            boundMillis = measurementMillis;
        }
    }
}
