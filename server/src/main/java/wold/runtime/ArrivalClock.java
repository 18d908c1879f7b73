package wold.runtime;

/**
 * A lower bound, in cluster time, on the arrival of the client requests that one loop reads now. After a pause or a
 * suspension its sockets and queues hold requests of unknown age, so the bound stays unchanged while they drain.
 */
public final class ArrivalClock {
    private final ClusterClock clusterClock;
    private final long maxGapMillis;
    private final long drainMillis;
    private long arrivalMillis;
    private long lastTickMillis;
    private long lastOffsetMillis;
    private long drainEndMillis;
    private volatile boolean isDraining;
    private boolean wasSynchronized;
    private boolean hadReference;
    private int suspensionCount;

    /**
     * @param maxGapMillis the longest cluster time between two ticks that needs no drain
     * @param drainMillis the monotonic duration of a drain
     */
    public ArrivalClock(ClusterClock clusterClock, long maxGapMillis, long drainMillis) {
        this.clusterClock = clusterClock;
        this.maxGapMillis = maxGapMillis;
        this.drainMillis = drainMillis;
    }

    public long getMillis() {
        return arrivalMillis;
    }

    /** Returns whether {@link #getMillis} follows cluster time, so that leaders accept this loop's new writes. */
    public boolean isCurrent() {
        return wasSynchronized && !isDraining;
    }

    /** Any thread may call it. */
    public boolean isDraining() {
        return isDraining;
    }

    /** Returns how often cluster time has advanced by over {@code maxGapMillis} that the monotonic clock omitted. */
    public int getSuspensionCount() {
        return suspensionCount;
    }

    /** {@code nowMillis} is monotonic time. */
    public void advanceTime(long nowMillis) {
        boolean isSynchronized = clusterClock.isSynchronized();
        boolean hasReference = clusterClock.hasReference();
        long offsetMillis = clusterClock.getOffsetMillis();
        long omittedMillis = offsetMillis - lastOffsetMillis;
        if (hadReference && nowMillis - lastTickMillis + omittedMillis > maxGapMillis) {
            drainEndMillis = nowMillis + drainMillis;
            suspensionCount += omittedMillis > maxGapMillis ? 1 : 0;
        }
        isDraining = nowMillis < drainEndMillis;
        if (!isDraining) {
            arrivalMillis = nowMillis + offsetMillis;
        }
        wasSynchronized = isSynchronized;
        hadReference = hasReference;
        lastTickMillis = nowMillis;
        lastOffsetMillis = offsetMillis;
    }
}
