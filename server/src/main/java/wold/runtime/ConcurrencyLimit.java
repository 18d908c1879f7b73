package wold.runtime;

/**
 * A bound on one loop's work in progress that adapts to congestion. While the loop is congested the bound falls below
 * the work in progress, so that queues stay short and the admitted work finishes in time; otherwise it rises again.
 */
public final class ConcurrencyLimit {
    /** Less work than this is not the cause of a lag, and refusing it would not reduce one. */
    public static final int MIN_LIMIT = 256;

    /** In a larger cluster the minimum shrinks, or the loops' minimums together would overload what they share. */
    private static final int MAX_NODES_FOR_FULL_MINIMUM = 24;

    private static final int LARGE_CLUSTER_MIN_LIMIT = 48;

    /** A request passes through about seven loop iterations, so this lag adds about 100 ms to it. */
    private static final long CONGESTED_LAG_NANOS = 10_000_000;
    /** The backlog after a pause drains by itself. Only congestion that lasts this long is overload. */
    private static final long OVERLOAD_NANOS = 200_000_000;
    /** What a tick adds to the duration of congestion is bounded, so that a single pause is not overload. */
    private static final long MAX_TICK_NANOS = 70_000_000;

    /**
     * Until the loop is overloaded, a shorter lag counts toward {@link #OVERLOAD_NANOS} only in proportion. A failover
     * causes such lags for a second, and a refused request misses its deadline where a delayed one does not.
     */
    private static final long SEVERE_LAG_NANOS = 60_000_000;

    /** The share of the bound that a tick removes or adds for each millisecond from {@link #CONGESTED_LAG_NANOS}. */
    private static final double CHANGE_PER_LAG_MILLI = 0.004;

    private static final double MIN_INCREASE = 0.005;

    private static final double DOWNSTREAM_DECREASE_PER_TICK = 0.006;
    private static final double MAX_DECREASE = 0.4;

    private static final long TICK_NANOS = 5_000_000;

    private final int maxLimit;
    private int minLimit = MIN_LIMIT;
    private double limit;
    private int activeCount;

    /** Since the last tick. The count at a tick is lower by all that the iteration finished. */
    private int peakActiveCount;

    private long congestionNanos;
    private boolean isOverloaded;

    /** Remains after congestion downstream, of which this loop's own lag says nothing. */
    private long slowGrowthNanos;

    public ConcurrencyLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        limit = maxLimit;
    }

    public void setNodeCount(int nodeCount) {
        minLimit = Math.clamp(MIN_LIMIT * MAX_NODES_FOR_FULL_MINIMUM / nodeCount, LARGE_CLUSTER_MIN_LIMIT, MIN_LIMIT);
    }

    public int getActiveCount() {
        return activeCount;
    }

    public void addActive(int count) {
        activeCount += count;
        peakActiveCount = Math.max(peakActiveCount, activeCount);
    }

    /** Lowers the bound to its minimum, from which it rises again unless the loop is congested. */
    public void resetToMinimum() {
        limit = Math.min(maxLimit, minLimit);
    }

    /** Returns whether the work in progress has reached {@code percent} of the bound. */
    public boolean isReached(int percent) {
        return activeCount * 100L >= limit * percent;
    }

    /**
     * Adapts the bound. Call it on every tick.
     *
     * @param lagNanos how late the tick ran
     * @param isCongestedDownstream whether this loop's work is refused or delayed elsewhere
     */
    public void recordTick(long lagNanos, boolean isCongestedDownstream) {
        long elapsedNanos = Math.min(TICK_NANOS + lagNanos, MAX_TICK_NANOS);
        slowGrowthNanos = isCongestedDownstream ? OVERLOAD_NANOS : Math.max(0, slowGrowthNanos - elapsedNanos);
        double lagChange = CHANGE_PER_LAG_MILLI * (lagNanos - CONGESTED_LAG_NANOS) / 1e6;
        if (lagNanos > CONGESTED_LAG_NANOS || isCongestedDownstream) {
            long weightedNanos = isOverloaded || isCongestedDownstream
                    ? elapsedNanos
                    : elapsedNanos * Math.min(lagNanos, SEVERE_LAG_NANOS) / SEVERE_LAG_NANOS;
            congestionNanos = Math.min(congestionNanos + weightedNanos, 2 * OVERLOAD_NANOS);
            if (congestionNanos > OVERLOAD_NANOS) {
                decreaseLimit(Math.max(
                        lagChange,
                        isCongestedDownstream ? DOWNSTREAM_DECREASE_PER_TICK * elapsedNanos / TICK_NANOS : 0));
            }
        } else {
            congestionNanos = Math.max(0, congestionNanos - TICK_NANOS / 2);
            double increase = slowGrowthNanos > 0 ? MIN_INCREASE : Math.max(MIN_INCREASE, -lagChange);
            limit = Math.min(maxLimit, limit * (1 + increase) + minLimit / 128.0);
            if (congestionNanos == 0 || (congestionNanos < OVERLOAD_NANOS && limit > 2 * peakActiveCount)) {
                isOverloaded = false;
            }
        }
        peakActiveCount = activeCount;
    }

    /** Only the first decrease starts from the work in progress, or the bound would follow a backlog as it drains. */
    private void decreaseLimit(double decrease) {
        double startLimit = isOverloaded ? limit : Math.min(limit, peakActiveCount);
        limit = Math.min(maxLimit, Math.max(minLimit, startLimit * (1 - Math.min(decrease, MAX_DECREASE))));
        isOverloaded = true;
    }
}
