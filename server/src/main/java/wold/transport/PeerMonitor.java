package wold.transport;

/**
 * The failure detector's state for one peer. Loop 0 owns it; other loops touch the volatile fields only.
 *
 * <p>Timeouts run from the oldest unanswered ping, not from the last frame, so the ping rate can follow the rate of
 * queries: a node that is rarely asked about costs about one ping per query.
 */
final class PeerMonitor {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final int IDLE_PING_FACTOR = 20;

    final int nodeId;
    volatile boolean queried;
    volatile boolean heard;
    volatile boolean suspected;
    volatile long incarnation;
    volatile long roundTripNanos;

    private final TransportSettings settings;
    private boolean monitored;
    private long lastQueryNanos = NEVER;
    private long lastPingNanos = NEVER;
    private long lastHeardNanos = NEVER;
    private long unansweredSinceNanos = NOT_WAITING;
    /** A pong for a ping sent before this time proves nothing: it is reordered, or precedes a connection failure. */
    private long minEchoNanos = NEVER;

    private long windowStartNanos = NEVER;
    private long windowRoundTripNanos = Long.MAX_VALUE;

    PeerMonitor(int nodeId, TransportSettings settings) {
        this.nodeId = nodeId;
        this.settings = settings;
    }

    /**
     * Advances the state and returns whether to send a ping.
     *
     * @param stallNanos the time since the previous call during which this node did not run
     */
    boolean advanceTime(long nowNanos, long stallNanos) {
        if (queried) {
            queried = false;
            lastQueryNanos = nowNanos;
            if (!monitored) {
                monitored = true;
                // The first ping may have to wait for a connection and a TLS handshake.
                unansweredSinceNanos = nowNanos + 2 * settings.suspicionTimeoutNanos();
            }
        } else if (nowNanos - lastQueryNanos > settings.monitorDurationNanos()) {
            if (monitored) {
                monitored = false;
                suspected = false;
            }
            return false;
        }
        if (heard) {
            heard = false;
            lastHeardNanos = nowNanos;
        }
        boolean waiting = unansweredSinceNanos != NOT_WAITING;
        if (waiting && !suspected) {
            if (stallNanos > 0) {
                unansweredSinceNanos =
                        Math.max(unansweredSinceNanos, Math.min(unansweredSinceNanos + stallNanos, nowNanos));
                lastHeardNanos = Math.min(lastHeardNanos + stallNanos, nowNanos);
            }
            suspected = isTimedOut(nowNanos);
        }
        boolean urgent = lastQueryNanos > lastPingNanos || (waiting && !suspected);
        if (nowNanos - lastPingNanos < settings.pingIntervalNanos() * (urgent ? 1 : IDLE_PING_FACTOR)) {
            return false;
        }
        lastPingNanos = nowNanos;
        if (!waiting) {
            unansweredSinceNanos = nowNanos;
        }
        return true;
    }

    /** Other frames postpone suspicion only for a while, because they do not prove that the peer hears this node. */
    private boolean isTimedOut(long nowNanos) {
        long timeoutNanos = Math.max(
                settings.suspicionTimeoutNanos() - settings.pingIntervalNanos(),
                roundTripNanos + settings.suspicionTimeoutNanos() / 2);
        return nowNanos - Math.max(unansweredSinceNanos, lastHeardNanos) > timeoutNanos
                || nowNanos - unansweredSinceNanos > 2 * timeoutNanos;
    }

    void recordPong(long nowNanos, long echoNanos, long peerIncarnation) {
        if (echoNanos < minEchoNanos || echoNanos > nowNanos) {
            return;
        }
        minEchoNanos = echoNanos + 1;
        unansweredSinceNanos = NOT_WAITING;
        long sampleNanos = Math.max(1, nowNanos - echoNanos);
        windowRoundTripNanos = Math.min(windowRoundTripNanos, sampleNanos);
        if (nowNanos - windowStartNanos > settings.monitorDurationNanos()) {
            roundTripNanos = windowRoundTripNanos;
            windowRoundTripNanos = sampleNanos;
            windowStartNanos = nowNanos;
        } else if (sampleNanos < roundTripNanos) {
            roundTripNanos = sampleNanos;
        }
        incarnation = peerIncarnation;
        suspected = false;
    }

    void recordConnectionFailure(long nowNanos) {
        if (monitored && !suspected) {
            minEchoNanos = nowNanos;
            suspected = true;
        }
    }
}
