package wold.transport;

/**
 * One loop's suspicion of a node that it reaches through other nodes. It has no timer: a query sends a ping unless the
 * node was heard recently, so a node that nobody asks about costs nothing.
 */
final class RouteMonitor {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private long lastHeardNanos = NEVER;
    private long lastPingNanos = NEVER;
    private long unansweredSinceNanos = NOT_WAITING;

    void recordMessage(long nowNanos) {
        lastHeardNanos = nowNanos;
        unansweredSinceNanos = NOT_WAITING;
    }

    /** Returns whether the caller must send a ping. */
    boolean tryBeginPing(long nowNanos, long intervalNanos) {
        if (nowNanos - Math.max(lastHeardNanos, lastPingNanos) < intervalNanos) {
            return false;
        }
        lastPingNanos = nowNanos;
        unansweredSinceNanos = Math.min(unansweredSinceNanos, nowNanos);
        return true;
    }

    boolean isTimedOut(long nowNanos, long timeoutNanos) {
        return unansweredSinceNanos != NOT_WAITING && nowNanos - unansweredSinceNanos > timeoutNanos;
    }
}
