package wold.transport;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.LoopContext;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.Routes;

/**
 * One loop's outbox for messages that follow {@link Routes}. On an indirect path a message travels in an envelope with
 * the same address: the destination, the source, the exit node that it has yet to pass, the number of hops so far, the type and the body.
 * On one of the {@link FallbackRoutes} the exit is the destination, and the relay sends the envelope directly to it.
 */
public final class Forwarder implements Outbox {
    public static final int ENVELOPE = 2;

    /** The body is the id of a node whose next hop a forwarding node suspects. */
    private static final int UNREACHABLE = 3;

    /** The body of both is the relay's id and the time of the ping. */
    private static final int FALLBACK_ROUTE_PING = 4;

    private static final int FALLBACK_ROUTE_PONG = 5;

    /** Has no body. It renews the {@link #UNREACHABLE} report of a path whose messages take a fallback route. */
    private static final int PATH_CHECK = 6;

    /** A path has up to 7 hops in four dimensions, or 19 if its exit node returns it. Nodes with different maps can form a cycle. */
    private static final int MAX_HOP_COUNT = 20;

    private final LoopContext context;
    private final LoopTransport links;
    private final Routes routes;
    private final FailureDetector detector;
    private final TransportCounters counters;
    private final FallbackRoutes fallbackRoutes;

    Forwarder(LoopContext context, LoopTransport links, Routes routes, Transport transport) {
        this.context = context;
        this.links = links;
        this.routes = routes;
        detector = transport.getDetector();
        counters = transport.getCounters();
        fallbackRoutes = transport.getFallbackRoutes();
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        if (fallbackRoutes.hasRelay(nodeId) && isPathSuspected(nodeId)) {
            int relayId = requestRelay(nodeId);
            if (relayId != PeerStatus.NO_NODE) {
                return beginFallbackRoute(relayId, address, nodeId, type);
            }
        }
        int exitId = updateExit(routes.getExit(nodeId), nodeId, context.nodeId());
        int hopId = getNextHop(nodeId, exitId);
        if (detector.isAlreadySuspected(hopId)) {
            // Nothing else starts the search for the destination of a reply.
            int _ = requestRelay(nodeId);
        }
        return hopId == nodeId
                ? links.beginMessage(nodeId, address, type)
                : beginEnvelope(hopId, address, nodeId, context.nodeId(), exitId, 1, type);
    }

    @Override
    public void endMessage() {
        links.endMessage();
    }

    /** Returns whether the regular path to {@code nodeId} is suspected, and no fallback route reaches it. */
    public boolean isSuspected(int nodeId) {
        return isPathSuspected(nodeId) && requestRelay(nodeId) == PeerStatus.NO_NODE;
    }

    /** Returns whether this node suspects the first hop to {@code nodeId}, or the last hop suspects {@code nodeId}. */
    boolean isPathSuspected(int nodeId) {
        int hopId = routes.getNextHop(nodeId);
        return detector.isSuspected(hopId) || (hopId != nodeId && detector.isSuspectedByLastHop(nodeId));
    }

    /** Returns whether the regular path to {@code nodeId} is suspected, or its direct link is monitored and suspected. */
    boolean needsFallbackRoute(int nodeId) {
        return isPathSuspected(nodeId) || detector.isAlreadySuspected(nodeId);
    }

    /** Returns whether the direct link to {@code nodeId} is suspected, while the node answers through a relay. */
    public boolean isReachableOnlyByFallbackRoute(int nodeId) {
        return detector.isAlreadySuspected(nodeId) && requestRelay(nodeId) != PeerStatus.NO_NODE;
    }

    /** Pings the destination through the unsuspected relay that {@code attemptIndex} selects. */
    void searchRelay(int destinationId, int attemptIndex) {
        int[] relayIds = routes.listFallbackRouteRelays(destinationId);
        for (int offset = 0; offset < relayIds.length; offset++) {
            int relayId = relayIds[Math.floorMod(attemptIndex + offset, relayIds.length)];
            if (!detector.isSuspected(relayId)) {
                sendFallbackRoutePing(destinationId, relayId);
                return;
            }
        }
    }

    void sendFallbackRoutePing(int destinationId, int relayId) {
        sendFallbackRouteProbe(
                destinationId, relayId, FALLBACK_ROUTE_PING, context.clock().getNanos());
    }

    void checkRegularPath(int destinationId) {
        int exitId = updateExit(routes.getExit(destinationId), destinationId, context.nodeId());
        int hopId = getNextHop(destinationId, exitId);
        if (hopId != destinationId) {
            beginEnvelope(hopId, 0, destinationId, context.nodeId(), exitId, 1, PATH_CHECK);
            links.endMessage();
        }
    }

    /** Hands the message to {@code handler} at its destination, and sends it to the next hop elsewhere. */
    void handleEnvelope(int address, ByteReader envelope, MessageHandler handler) {
        int destinationId = envelope.readVarint();
        int sourceId = envelope.readVarint();
        int exitId = envelope.readVarint();
        int hopCount = envelope.readByte();
        int type = envelope.readByte();
        if (destinationId <= PeerStatus.NO_NODE || sourceId <= PeerStatus.NO_NODE || destinationId == sourceId) {
            throw new DecodingException("envelope has sourceId=" + sourceId + ", destinationId=" + destinationId);
        }
        if (destinationId != context.nodeId()) {
            if (hopCount >= MAX_HOP_COUNT) {
                counters.droppedFrames().increment();
                return;
            }
            boolean isFallbackRoute = exitId == destinationId;
            exitId = isFallbackRoute ? exitId : updateExit(exitId, destinationId, sourceId);
            int hopId = isFallbackRoute ? destinationId : getNextHop(destinationId, exitId);
            beginEnvelope(hopId, address, destinationId, sourceId, exitId, hopCount + 1, type)
                    .writeRaw(envelope.getArray(), envelope.getPosition(), envelope.getRemaining());
            links.endMessage();
            boolean needsReport = !isFallbackRoute && (type > Transport.MAX_TRANSPORT_TYPE || type == PATH_CHECK);
            if (needsReport && sourceId != context.nodeId() && detector.isSuspected(hopId)) {
                reportUnreachable(destinationId, sourceId);
            }
            return;
        }
        if (type == UNREACHABLE && address == 0) {
            int unreachableId = envelope.readVarint();
            detector.recordLastHopSuspicion(unreachableId);
            int _ = requestRelay(unreachableId);
        } else if ((type == FALLBACK_ROUTE_PING || type == FALLBACK_ROUTE_PONG) && address == 0) {
            handleFallbackRouteProbe(sourceId, type, envelope);
        } else if (type > Transport.MAX_TRANSPORT_TYPE) {
            handler.handleMessage(sourceId, address, type, envelope);
        } else if (type != PATH_CHECK) {
            throw new DecodingException("unknown forwarded message type=" + type);
        }
    }

    private void handleFallbackRouteProbe(int sourceId, int type, ByteReader body) {
        int relayId = body.readVarint();
        long pingNanos = body.readLong();
        if (type == FALLBACK_ROUTE_PONG) {
            fallbackRoutes.recordPong(
                    sourceId, relayId, pingNanos, context.clock().getNanos());
            return;
        }
        sendFallbackRouteProbe(sourceId, relayId, FALLBACK_ROUTE_PONG, pingNanos);
        // Replies to the source may need a fallback route too, and only a query starts the search.
        boolean _ = isSuspected(sourceId);
    }

    private void sendFallbackRouteProbe(int destinationId, int relayId, int type, long pingNanos) {
        beginFallbackRoute(relayId, 0, destinationId, type).writeVarint(relayId).writeLong(pingNanos);
        links.endMessage();
    }

    ByteWriter beginFallbackRoute(int relayId, int address, int destinationId, int type) {
        return beginEnvelope(relayId, address, destinationId, context.nodeId(), destinationId, 1, type);
    }

    int requestRelay(int nodeId) {
        return fallbackRoutes.requestRelay(nodeId, context.clock().getNanos());
    }

    private int getNextHop(int destinationId, int exitId) {
        return routes.getNextHop(exitId == PeerStatus.NO_NODE ? destinationId : exitId);
    }

    /**
     * A message leaves the site here if this node is its exit or suspects the way there. If this node suspects the other
     * site too, the source becomes the exit, so that one node's broken link affects no other node's requests.
     */
    private int updateExit(int exitId, int destinationId, int sourceId) {
        if (exitId == PeerStatus.NO_NODE
                || (exitId != context.nodeId() && !detector.isSuspected(routes.getNextHop(exitId)))) {
            return exitId;
        }
        boolean canReturn = exitId != sourceId && sourceId != context.nodeId();
        return canReturn && detector.isSuspected(routes.getNextHop(destinationId)) ? sourceId : PeerStatus.NO_NODE;
    }

    private void reportUnreachable(int destinationId, int sourceId) {
        beginEnvelope(routes.getNextHop(sourceId), 0, sourceId, context.nodeId(), PeerStatus.NO_NODE, 1, UNREACHABLE)
                .writeVarint(destinationId);
        links.endMessage();
    }

    private ByteWriter beginEnvelope(
            int hopId, int address, int destinationId, int sourceId, int exitId, int hopCount, int type) {
        return links.beginMessage(hopId, address, ENVELOPE)
                .writeVarint(destinationId)
                .writeVarint(sourceId)
                .writeVarint(exitId)
                .writeByte(hopCount)
                .writeByte(type);
    }
}
