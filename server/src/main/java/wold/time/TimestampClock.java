package wold.time;

/**
 * A node's source of commit timestamps: microseconds of its monotonic clock, plus an offset that rises to match any peer or log
 * that is ahead. It stops {@link #MAX_LEAD_MICROS} after the highest committed timestamp that the node knows of, so it counts only
 * time that the cluster has logged, and a node that was paused or cut off cannot advance the others. The upper bits of a timestamp count the
 * cluster's recoveries. The order of timestamps does not depend on the readings. Any thread may call it.
 */
public final class TimestampClock {
    /** Below every timestamp. Writes of data formats 1 to 3 have it. */
    public static final long NO_TIMESTAMP = 0;

    /** Enough for 142 years. */
    private static final int MICROS_BITS = 52;

    /** No reading exceeds every committed timestamp by more. That bounds a step back at a restart, and a step forward after it. */
    public static final long MAX_LEAD_MICROS = 5_000_000;

    /** The limit rises in such steps, so that the loops rarely contend for it. */
    private static final long LIMIT_STEP_MICROS = 500_000;

    private volatile long offsetMicros;

    /** The highest reading. It is written after the offset and read before it, so that a stopped clock never jumps. */
    private volatile long limitTimestamp;

    TimestampClock(long startNanos) {
        offsetMicros = -startNanos / 1_000;
    }

    public static long getFirstTimestamp(long generation) {
        return generation << MICROS_BITS;
    }

    public static long getGeneration(long timestamp) {
        return timestamp >>> MICROS_BITS;
    }

    /** Returns the microseconds of {@code timestamp} without its generation. */
    public static long getGenerationMicros(long timestamp) {
        return timestamp - getFirstTimestamp(getGeneration(timestamp));
    }

    /** Returns the running time from {@code startTimestamp} to {@code endTimestamp}, without the part in earlier generations. */
    public static long getElapsedMillis(long startTimestamp, long endTimestamp) {
        return (endTimestamp - Math.max(startTimestamp, getFirstTimestamp(getGeneration(endTimestamp)))) / 1_000;
    }

    /** Returns the timestamp at the monotonic time {@code nowNanos}. */
    public long getTimestamp(long nowNanos) {
        return Math.min(limitTimestamp, getUnlimitedTimestamp(nowNanos));
    }

    /** Returns what {@link #getTimestamp} would be if the clock had not stopped. It falls when the clock resumes. */
    public long getUnlimitedTimestamp(long nowNanos) {
        return nowNanos / 1_000 + offsetMicros;
    }

    /** Returns the time until the clock stops, unless the node learns of a later commit. */
    public long getRemainingMicros(long nowNanos) {
        return limitTimestamp - getTimestamp(nowNanos);
    }

    /** Adopts the reading of another clock if that is ahead. */
    public void advanceTo(long timestamp, long nowNanos) {
        if (timestamp > getTimestamp(nowNanos)) {
            raiseReading(timestamp, timestamp, nowNanos);
        }
    }

    /** Lets the clock run on from {@code timestamp}, which a log has committed. */
    public void recordCommit(long timestamp, long nowNanos) {
        if (timestamp + MAX_LEAD_MICROS > limitTimestamp + LIMIT_STEP_MICROS) {
            raiseReading(timestamp, timestamp + MAX_LEAD_MICROS, nowNanos);
        }
    }

    private synchronized void raiseReading(long minTimestamp, long minLimitTimestamp, long nowNanos) {
        offsetMicros = Math.max(minTimestamp, getTimestamp(nowNanos)) - nowNanos / 1_000;
        limitTimestamp = Math.max(limitTimestamp, minLimitTimestamp);
    }
}
