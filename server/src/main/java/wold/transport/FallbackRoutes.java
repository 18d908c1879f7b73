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
final class FallbackRoutes {
    /** Most suspicions are failures of the node, which a failover resolves within this time. */
    private static final long START_DELAY_NANOS = SECONDS.toNanos(1);

    private static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(1500);
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(60);

    private static final class FallbackRoute {
        final int destinationId;
        volatile boolean queried = true;
        volatile int relayId = NO_NODE;
        long lastQueryNanos;
        long nextPingNanos;
        long expiryNanos = Long.MIN_VALUE;
        int attemptCount;

        FallbackRoute(int destinationId, long nowNanos) {
            this.destinationId = destinationId;
            nextPingNanos = nowNanos + START_DELAY_NANOS;
        }
    }

    private final Map<Integer, FallbackRoute> fallbackRouteByNodeId = new ConcurrentSkipListMap<>();
    private long nextTickNanos = Long.MIN_VALUE;

    /** Starts or continues the search for a relay to {@code nodeId}, and returns the relay or {@code NO_NODE}. */
    int requestRelay(int nodeId, long nowNanos) {
        FallbackRoute fallbackRoute =
                fallbackRouteByNodeId.computeIfAbsent(nodeId, _ -> new FallbackRoute(nodeId, nowNanos));
        if (!fallbackRoute.queried) {
            fallbackRoute.queried = true;
        }
        return fallbackRoute.relayId;
    }

    boolean hasRelay(int nodeId) {
        FallbackRoute fallbackRoute = fallbackRouteByNodeId.isEmpty() ? null : fallbackRouteByNodeId.get(nodeId);
        return fallbackRoute != null && fallbackRoute.relayId != NO_NODE;
    }

    /** Pings each destination that has a relay, and only one of the others, because a failed site has many. */
    void tick(long nowNanos, Forwarder forwarder) {
        if (nowNanos < nextTickNanos) {
            return;
        }
        nextTickNanos = nowNanos + PING_INTERVAL_NANOS;
        FallbackRoute nextSearch = null;
        for (FallbackRoute fallbackRoute : List.copyOf(fallbackRouteByNodeId.values())) {
            if (fallbackRoute.queried) {
                fallbackRoute.queried = false;
                fallbackRoute.lastQueryNanos = nowNanos;
            }
            if (nowNanos >= fallbackRoute.expiryNanos) {
                fallbackRoute.relayId = NO_NODE;
            }
            if (nowNanos - fallbackRoute.lastQueryNanos > IDLE_TIMEOUT_NANOS) {
                fallbackRouteByNodeId.remove(fallbackRoute.destinationId);
            } else if (fallbackRoute.relayId != NO_NODE) {
                if (forwarder.needsFallbackRoute(fallbackRoute.destinationId)) {
                    forwarder.sendFallbackRoutePing(fallbackRoute.destinationId, fallbackRoute.relayId);
                    forwarder.checkRegularPath(fallbackRoute.destinationId);
                }
            } else if (fallbackRoute.nextPingNanos <= (nextSearch == null ? nowNanos : nextSearch.nextPingNanos)) {
                nextSearch = fallbackRoute;
            }
        }
        if (nextSearch == null) {
            return;
        }
        boolean isRecent = nowNanos - nextSearch.lastQueryNanos < VALIDITY_NANOS;
        if (isRecent || forwarder.needsFallbackRoute(nextSearch.destinationId)) {
            nextSearch.nextPingNanos = nowNanos;
            forwarder.searchRelay(nextSearch.destinationId, nextSearch.attemptCount++);
        } else {
            fallbackRouteByNodeId.remove(nextSearch.destinationId);
        }
    }

    void recordPong(int nodeId, int relayId, long pingNanos, long nowNanos) {
        FallbackRoute fallbackRoute = fallbackRouteByNodeId.get(nodeId);
        long expiryNanos = pingNanos + VALIDITY_NANOS;
        if (fallbackRoute != null
                && pingNanos <= nowNanos
                && expiryNanos > Math.max(nowNanos, fallbackRoute.expiryNanos)) {
            fallbackRoute.expiryNanos = expiryNanos;
            fallbackRoute.relayId = relayId;
        }
    }
}
