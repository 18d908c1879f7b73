package wold.transport;

/**
 * The failure detector's state for one peer. Loop 0 owns it; other loops touch the volatile fields only.
 *
 * <p>Timeouts run from the oldest unanswered ping, not from the last frame, so the ping rate can follow the rate of
 * queries: a node that is rarely asked about costs about one ping per query. The timeout grows with the peer's recent
 * stalls, so that a slow node is not suspected again at each of them (journal/stable-leadership.md).
 */
final class PeerMonitor {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final int IDLE_PING_FACTOR = 20;
    /** While the peer sends data, pings only have to prove that it hears this node. */
    private static final int BUSY_PING_FACTOR = 3;
    /** The timeout is at least this multiple of the peer's longest recent stall. */
    private static final int STALL_FACTOR = 4;
    /** Bounds the timeout, as a multiple of {@code suspicionTimeoutNanos}. A longer silence is an outage, not a stall. */
    private static final int MAX_TIMEOUT_FACTOR = 7;
    /** For this multiple of {@code suspicionTimeoutNanos} after an outage, a stall is its backlog and predicts no other. */
    private static final int BACKLOG_FACTOR = 3;

    final int nodeId;
    volatile boolean queried;

    volatile boolean heard;
    volatile boolean heardData;
    volatile boolean suspected;
    volatile long incarnation;
    volatile long roundTripNanos;
    /** By how much recent round trips exceed the lowest one, or -1 before the first. */
    volatile long delayNanos = -1;

    private final TransportSettings settings;
    private boolean monitored;
    private long lastQueryNanos = NEVER;
    private long lastPingNanos = NEVER;
    private long lastHeardNanos = NEVER;
    private long lastDataNanos = NEVER;
    private long unansweredSinceNanos = NOT_WAITING;
    /** A pong for a ping sent before this time proves nothing: it is reordered, or precedes a connection failure. */
    private long minEchoNanos = NEVER;

    private long windowStartNanos = NEVER;
    private long windowRoundTripNanos = Long.MAX_VALUE;
    /** For how long the oldest unanswered ping had waited at the last tick, without this node's own stalls. */
    private long silenceNanos;
    /** The peer's longest stall in this window and the previous one. */
    private long peerStallNanos;

    private long meanDelayNanos;
    private long windowPeerStallNanos;
    private long backlogEndNanos = NEVER;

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
        if (heardData) {
            heardData = false;
            lastDataNanos = nowNanos;
        }
        boolean waiting = unansweredSinceNanos != NOT_WAITING;
        if (waiting) {
            if (stallNanos > 0) {
                unansweredSinceNanos =
                        Math.max(unansweredSinceNanos, Math.min(unansweredSinceNanos + stallNanos, nowNanos));
                lastHeardNanos = Math.min(lastHeardNanos + stallNanos, nowNanos);
            }
            silenceNanos = nowNanos - unansweredSinceNanos;
            suspected = suspected || isTimedOut(nowNanos);
            if (delayNanos >= 0) {
                delayNanos = Math.max(meanDelayNanos, silenceNanos - roundTripNanos);
            }
        }
        long intervalNanos = settings.pingIntervalNanos();
        boolean isBusy = !suspected && nowNanos - lastDataNanos < intervalNanos;
        boolean urgent = lastQueryNanos > lastPingNanos || (waiting && !suspected);
        if (nowNanos - lastPingNanos < intervalNanos * (!urgent ? IDLE_PING_FACTOR : isBusy ? BUSY_PING_FACTOR : 1)) {
            return false;
        }
        if (!waiting) {
            // If data made this ping late, the silence since that data counts, or suspicion would be late too.
            boolean wasPostponed =
                    !isBusy && lastDataNanos > lastPingNanos && nowNanos - lastDataNanos < 2 * intervalNanos;
            unansweredSinceNanos = wasPostponed ? Math.max(lastDataNanos, lastPingNanos + intervalNanos) : nowNanos;
        }
        lastPingNanos = nowNanos;
        return true;
    }

    /** Other frames postpone suspicion only for a while, because they do not prove that the peer hears this node. */
    private boolean isTimedOut(long nowNanos) {
        long timeoutNanos = Math.max(
                Math.clamp(
                        STALL_FACTOR * peerStallNanos,
                        settings.suspicionTimeoutNanos() - settings.pingIntervalNanos(),
                        getMaxTimeoutNanos()),
                roundTripNanos + settings.suspicionTimeoutNanos() / 2);
        return Math.min(silenceNanos, nowNanos - lastHeardNanos) > timeoutNanos
                || silenceNanos > 2 * timeoutNanos - (BUSY_PING_FACTOR - 1) * settings.pingIntervalNanos();
    }

    private long getMaxTimeoutNanos() {
        return MAX_TIMEOUT_FACTOR * settings.suspicionTimeoutNanos();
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
            peerStallNanos = windowPeerStallNanos;
            windowPeerStallNanos = 0;
            windowStartNanos = nowNanos;
        } else if (sampleNanos < roundTripNanos) {
            roundTripNanos = sampleNanos;
        }
        meanDelayNanos +=
                (Math.min(sampleNanos - roundTripNanos, settings.suspicionTimeoutNanos()) - meanDelayNanos) / 4;
        delayNanos = meanDelayNanos;
        if (silenceNanos > getMaxTimeoutNanos()) {
            backlogEndNanos = nowNanos + BACKLOG_FACTOR * settings.suspicionTimeoutNanos();
        } else if (echoNanos >= backlogEndNanos) {
            // Lost pings lengthen only the silence, and this node's own stalls only the round trip.
            windowPeerStallNanos = Math.max(windowPeerStallNanos, Math.min(silenceNanos, sampleNanos - roundTripNanos));
            peerStallNanos = Math.max(peerStallNanos, windowPeerStallNanos);
        }
        silenceNanos = 0;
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
