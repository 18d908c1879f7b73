package wold.time;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's source of commit timestamps: microseconds of its monotonic clock, plus an offset that rises to match any peer or log
 * that is ahead. The upper bits of a timestamp count the cluster's recoveries. No safety rule depends on the readings. Any thread may call it.
 */
public final class TimestampClock {
    /** Below every timestamp. Writes of data formats 1 to 3 have it. */
    public static final long NO_TIMESTAMP = 0;

    /** Enough for 142 years. */
    private static final int MICROS_BITS = 52;

    private final AtomicLong offsetMicros;

    TimestampClock(long startNanos) {
        offsetMicros = new AtomicLong(-startNanos / 1_000);
    }

    public static long getFirstTimestamp(long generation) {
        return generation << MICROS_BITS;
    }

    public static long getGeneration(long timestamp) {
        return timestamp >>> MICROS_BITS;
    }

    /** Returns the running time from {@code startTimestamp} to {@code endTimestamp}, without the part in earlier generations. */
    public static long getElapsedMillis(long startTimestamp, long endTimestamp) {
        return (endTimestamp - Math.max(startTimestamp, getFirstTimestamp(getGeneration(endTimestamp)))) / 1_000;
    }

    /** Returns the timestamp at the monotonic time {@code nowNanos}. */
    public long getTimestamp(long nowNanos) {
        return nowNanos / 1_000 + offsetMicros.get();
    }

    public long getOffsetMicros() {
        return offsetMicros.get();
    }

    public void advanceTo(long timestamp, long nowNanos) {
        if (timestamp > getTimestamp(nowNanos)) {
            offsetMicros.accumulateAndGet(timestamp - nowNanos / 1_000, Math::max);
        }
    }
}
