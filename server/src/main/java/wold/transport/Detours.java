package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * For each destination whose regular path is suspected, a relay in a third site that reaches it. A relay is used only
 * while the destination answers pings through it, so a failed node stays suspected. Loop 0 sends the pings, and any
 * loop may query the result.
 */
final class Detours {
    /** Most suspicions are failures of the node, which a failover resolves within this time. */
    private static final long START_DELAY_NANOS = SECONDS.toNanos(1);

    private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(1500);
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private static final class Detour {
        final int destinationId;
        volatile boolean queried = true;
        volatile int relayId = NO_NODE;
        long lastQueryNanos;
        long nextPingNanos;
        long expiryNanos = Long.MIN_VALUE;
        int attemptCount;

        Detour(int destinationId, long nowNanos) {
            this.destinationId = destinationId;
            nextPingNanos = nowNanos + START_DELAY_NANOS;
        }
    }

    private final Map<Integer, Detour> detourByNodeId = new ConcurrentSkipListMap<>();
    private long nextTickNanos = Long.MIN_VALUE;

    /** Starts or continues the search for a relay to {@code nodeId}, and returns the relay or {@code NO_NODE}. */
    int requestRelay(int nodeId, long nowNanos) {
        Detour detour = detourByNodeId.computeIfAbsent(nodeId, _ -> new Detour(nodeId, nowNanos));
        if (!detour.queried) {
            detour.queried = true;
        }
        return detour.relayId;
    }

    boolean hasRelay(int nodeId) {
        Detour detour = detourByNodeId.isEmpty() ? null : detourByNodeId.get(nodeId);
        return detour != null && detour.relayId != NO_NODE;
    }

    /** Pings each destination that has a relay, and only one of the others, because a failed site has many. */
    void tick(long nowNanos, Forwarder forwarder) {
        if (nowNanos < nextTickNanos) {
            return;
        }
        nextTickNanos = nowNanos + PING_INTERVAL_NANOS;
        Detour nextSearch = null;
        for (Detour detour : List.copyOf(detourByNodeId.values())) {
            if (detour.queried) {
                detour.queried = false;
                detour.lastQueryNanos = nowNanos;
            }
            if (nowNanos >= detour.expiryNanos) {
                detour.relayId = NO_NODE;
            }
            if (nowNanos - detour.lastQueryNanos > IDLE_TIMEOUT_NANOS) {
                detourByNodeId.remove(detour.destinationId);
            } else if (detour.relayId != NO_NODE) {
                if (forwarder.needsDetour(detour.destinationId)) {
                    forwarder.sendDetourPing(detour.destinationId, detour.relayId);
                    forwarder.checkRegularPath(detour.destinationId);
                }
            } else if (detour.nextPingNanos <= (nextSearch == null ? nowNanos : nextSearch.nextPingNanos)) {
                nextSearch = detour;
            }
        }
        if (nextSearch == null) {
            return;
        }
        boolean isRecent = nowNanos - nextSearch.lastQueryNanos < VALIDITY_NANOS;
        if (isRecent || forwarder.needsDetour(nextSearch.destinationId)) {
            nextSearch.nextPingNanos = nowNanos;
            forwarder.searchRelay(nextSearch.destinationId, nextSearch.attemptCount++);
        } else {
            detourByNodeId.remove(nextSearch.destinationId);
        }
    }

    void recordPong(int nodeId, int relayId, long pingNanos, long nowNanos) {
        Detour detour = detourByNodeId.get(nodeId);
        long expiryNanos = pingNanos + VALIDITY_NANOS;
        if (detour != null && pingNanos <= nowNanos && expiryNanos > Math.max(nowNanos, detour.expiryNanos)) {
            detour.expiryNanos = expiryNanos;
            detour.relayId = relayId;
        }
    }
}
