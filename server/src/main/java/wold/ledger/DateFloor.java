package wold.ledger;

import java.nio.ByteBuffer;
import wold.time.RetentionPolicy;

/**
 * Fences the resends of a shard's discarded records by their signature dates. Such a resend is dated below the floor, whatever
 * the nodes' clocks show. Those decide only when a record is discarded, through a limit that leaders log.
 */
public final class DateFloor {
    /** The limit trails the sites' median clock by the skew that a signature may have, so the floor refuses no valid one. */
    public static final long LIMIT_LAG_SECONDS = RetentionPolicy.MAX_SIGNATURE_SKEW.toSeconds();

    /** Records are discarded in order, so one with a later date would retain all its successors. */
    public static final long MAX_DATE_LEAD_SECONDS = 3 * LIMIT_LAG_SECONDS;

    private final long windowSeconds;
    private long floorSeconds;
    /** 0 until the first entry, which precedes every signed record except those of releases before 0.4.0. */
    private long limitSeconds;

    private long maxDateSeconds;

    DateFloor(long windowMillis) {
        windowSeconds = Math.ceilDiv(windowMillis, 1000);
    }

    /** Returns the earliest date for which a missing record proves that the request is no resend. */
    public long getFloorSeconds() {
        return floorSeconds;
    }

    /** Returns the date up to which the floor may rise.  */
    public long getLimitSeconds() {
        return limitSeconds;
    }

    /** Returns an upper bound of all records' dates, which supplies their high bits. */
    public long getMaxDateSeconds() {
        return maxDateSeconds;
    }

    /** Only an operator's reset lowers these values, and with them the floor. */
    void setLimitSeconds(long seconds, long newMaxDateSeconds) {
        maxDateSeconds = newMaxDateSeconds;
        limitSeconds = seconds;
        floorSeconds = Math.min(floorSeconds, seconds);
    }

    /** Returns the floor that refuses every resend of the record with {@code origin}, or 0 if it has no date. */
    long computeRequiredSeconds(RecordOrigin origin) {
        if (!origin.isKnown() || origin.isUnsigned()) {
            return 0;
        }
        // Without a limit, the high bits of the date are unknown.
        return limitSeconds == 0 ? Long.MAX_VALUE : origin.getSignedSeconds(maxDateSeconds) + windowSeconds;
    }

    /** Returns the floor for the latest date that a record can have. */
    long getMaxRequiredSeconds() {
        return maxDateSeconds + windowSeconds;
    }

    /** Returns whether records that require {@code seconds} may be discarded. Before the first limit, their age alone decides. */
    boolean tryRaiseFloor(long seconds) {
        if (seconds > limitSeconds) {
            return limitSeconds == 0;
        }
        floorSeconds = Math.max(floorSeconds, seconds);
        return true;
    }

    byte[] encodeState() {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(floorSeconds)
                .putLong(limitSeconds)
                .putLong(maxDateSeconds)
                .array();
    }

    void loadState(ByteBuffer state) {
        floorSeconds = state.getLong();
        limitSeconds = state.getLong();
        maxDateSeconds = state.getLong();
    }
}
