package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The failure detector's state for one peer. Loop 0 owns it; other loops touch the volatile fields only.
 *
 * <p>Timeouts run from the oldest unanswered ping, not from the last frame, so the ping rate can follow the rate of
 * queries: a node that is rarely asked about costs about one ping per query. A stall of the peer extends the
 * timeout, and the extension decays while the peer answers promptly. So a starved node is not suspected at each of its
 * stalls, and an occasional pause does not delay a failover (journal/failure-detection.md).
 */
final class PeerMonitor {
    static final long NEVER = Long.MIN_VALUE / 2;
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final int IDLE_PING_FACTOR = 20;
    /** While the peer sends data, pings only have to prove that it receives this node's frames. */
    private static final int BUSY_PING_FACTOR = 3;
    /** A stall of the peer raises the timeout to this multiple of its duration. */
    private static final int STALL_FACTOR = 4;
    /** Bounds the timeout, as a multiple of {@code suspicionTimeoutNanos}. A longer silence is an outage, not a stall. */
    private static final int MAX_TIMEOUT_FACTOR = 7;
    /** For this multiple of {@code suspicionTimeoutNanos} after an outage, a stall is its backlog and predicts no other. */
    private static final int BACKLOG_FACTOR = 3;

    /** Multiplies the timeout while other nodes of a large site answer. A host's stalls end within it, and a failover would save little. */
    private static final int LONE_SILENCE_FACTOR = 2;

    /** After this time, a message to the node either arrives or causes another report of its last hop. */
    private static final long LAST_HOP_REPORT_VALIDITY_NANOS = MILLISECONDS.toNanos(500);

    final int nodeId;
    volatile boolean queried;

    volatile boolean frameReceived;
    volatile boolean dataReceived;
    volatile boolean suspected;
    volatile boolean suspectedByLastHop;
    volatile boolean declinesForwarding;

    /** When the ping was sent whose pong has set {@code declinesForwarding}. It is written after that field. */
    volatile long answeredPingNanos = NEVER;

    volatile long incarnation;
    volatile long roundTripNanos;
    /** By how much recent round trips exceed the lowest one, or -1 until the first pong since monitoring began. */
    volatile long delayNanos = -1;

    private final TransportSettings settings;
    private boolean monitored;
    private long lastQueryNanos = NEVER;
    private long lastPingNanos = NEVER;
    private long lastFrameNanos = NEVER;
    private long lastDataNanos = NEVER;
    private long unansweredSinceNanos = NOT_WAITING;
    /** A pong for a ping sent before this time is ignored: it is reordered, or precedes a connection failure. */
    private long minEchoNanos = NEVER;

    private long windowStartNanos = NEVER;
    private long windowRoundTripNanos = Long.MAX_VALUE;
    /** For how long the oldest unanswered ping had waited at the last tick, without this node's own stalls. */
    private long pingWaitNanos;

    /** Whether the peer sent no frame for longer than the maximum timeout during that wait. */
    private boolean hadOutage;
    /** The timeout that the peer's stalls require. It decreases by the time during which no pong is overdue. */
    private long extendedTimeoutNanos;

    private long meanDelayNanos;
    private long lastAdvanceNanos = NEVER;
    private long lastHopReportNanos = NEVER;
    private long backlogEndNanos = NEVER;

    PeerMonitor(int nodeId, TransportSettings settings) {
        this.nodeId = nodeId;
        this.settings = settings;
    }

    /**
     * Advances the state and returns whether to send a ping.
     *
     * @param stallNanos the time since the previous call during which this node did not run
     * @param siteAnsweredPingNanos the latest {@code answeredPingNanos} in the peer's site if that is large, or else {@link #NEVER}
     */
    boolean advanceTime(long nowNanos, long stallNanos, long siteAnsweredPingNanos) {
        if (suspectedByLastHop && nowNanos - lastHopReportNanos >= LAST_HOP_REPORT_VALIDITY_NANOS) {
            suspectedByLastHop = false;
        }
        long elapsedNanos = nowNanos - lastAdvanceNanos - stallNanos;
        lastAdvanceNanos = nowNanos;
        if (pingWaitNanos <= roundTripNanos + settings.pingIntervalNanos() / 2) {
            extendedTimeoutNanos = Math.max(0, extendedTimeoutNanos - elapsedNanos);
        }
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
                delayNanos = -1;
                suspected = false;
            }
            return false;
        }
        if (frameReceived) {
            frameReceived = false;
            lastFrameNanos = nowNanos;
        }
        if (dataReceived) {
            dataReceived = false;
            lastDataNanos = nowNanos;
        }
        boolean waiting = unansweredSinceNanos != NOT_WAITING;
        if (waiting) {
            if (stallNanos > 0) {
                unansweredSinceNanos =
                        Math.max(unansweredSinceNanos, Math.min(unansweredSinceNanos + stallNanos, nowNanos));
                lastFrameNanos = Math.min(lastFrameNanos + stallNanos, nowNanos);
            }
            pingWaitNanos = nowNanos - unansweredSinceNanos;
            hadOutage |= Math.min(pingWaitNanos, nowNanos - lastFrameNanos) > getMaxTimeoutNanos();
            suspected = suspected
                    || isTimedOut(
                            nowNanos, siteAnsweredPingNanos - settings.pingIntervalNanos() > unansweredSinceNanos);
            if (delayNanos >= 0) {
                delayNanos = Math.max(meanDelayNanos, pingWaitNanos - roundTripNanos);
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

    /** Other frames postpone suspicion for a limited time, because they do not prove that the peer receives any. */
    private boolean isTimedOut(long nowNanos, boolean isLoneSilence) {
        long timeoutNanos = Math.max(
                Math.max(
                        extendedTimeoutNanos,
                        (isLoneSilence ? LONE_SILENCE_FACTOR : 1)
                                * (settings.suspicionTimeoutNanos() - settings.pingIntervalNanos())),
                roundTripNanos + settings.suspicionTimeoutNanos() / 2);
        return Math.min(pingWaitNanos, nowNanos - lastFrameNanos) > timeoutNanos
                || pingWaitNanos > 2 * timeoutNanos - (BUSY_PING_FACTOR - 1) * settings.pingIntervalNanos();
    }

    private long getMaxTimeoutNanos() {
        return MAX_TIMEOUT_FACTOR * settings.suspicionTimeoutNanos();
    }

    void recordPong(long nowNanos, long echoNanos, long peerIncarnation) {
        if (echoNanos < minEchoNanos || echoNanos > nowNanos) {
            return;
        }
        minEchoNanos = echoNanos + 1;
        answeredPingNanos = echoNanos;
        unansweredSinceNanos = NOT_WAITING;
        long sampleNanos = Math.max(1, nowNanos - echoNanos);
        windowRoundTripNanos = Math.min(windowRoundTripNanos, sampleNanos);
        if (nowNanos - windowStartNanos > settings.monitorDurationNanos()) {
            // A window's only sample may span a pause, and election timeouts are multiples of this estimate.
            roundTripNanos = Math.min(windowRoundTripNanos, roundTripNanos + settings.suspicionTimeoutNanos());
            windowRoundTripNanos = sampleNanos;
            windowStartNanos = nowNanos;
        } else if (sampleNanos < roundTripNanos) {
            roundTripNanos = sampleNanos;
        }
        meanDelayNanos +=
                (Math.min(sampleNanos - roundTripNanos, settings.suspicionTimeoutNanos()) - meanDelayNanos) / 4;
        delayNanos = meanDelayNanos;
        if (hadOutage) {
            hadOutage = false;
            extendedTimeoutNanos = 0;
            backlogEndNanos = nowNanos + BACKLOG_FACTOR * settings.suspicionTimeoutNanos();
        } else if (echoNanos >= backlogEndNanos) {
            // Lost pings lengthen only the silence, and this node's own stalls only the round trip.
            long peerStallNanos = Math.min(pingWaitNanos, sampleNanos - roundTripNanos);
            extendedTimeoutNanos =
                    Math.clamp(STALL_FACTOR * peerStallNanos, extendedTimeoutNanos, getMaxTimeoutNanos());
        }
        pingWaitNanos = 0;
        incarnation = peerIncarnation;
        suspected = false;
    }

    void recordLastHopSuspicion(long nowNanos) {
        lastHopReportNanos = nowNanos;
        suspectedByLastHop = true;
    }

    void recordConnectionFailure(long nowNanos) {
        if (monitored && !suspected) {
            minEchoNanos = nowNanos;
            suspected = true;
        }
    }
}
