package wold.transport;

import org.agrona.collections.Int2ObjectHashMap;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.DecodingException;
import wold.runtime.LoopContext;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.Routes;

/**
 * One loop's outbox for messages that follow {@link Routes}. On an indirect path a message travels in an envelope with
 * the same address: the destination, the source, the number of hops so far, the type and the body.
 */
public final class Forwarder implements Outbox {
    static final int ENVELOPE = 2;
    private static final int PING = 3;
    private static final int PONG = 4;
    /** The body is the id of a node that its last hop suspects. */
    private static final int UNREACHABLE = 5;

    /** The longest path has five hops. Nodes with different maps or suspicions can add more, or form a cycle. */
    private static final int MAX_HOP_COUNT = 8;

    private final LoopContext context;
    private final LoopTransport links;
    private final Routes routes;
    private final FailureDetector detector;
    private final UnreachableNodes unreachableNodes;
    private final TransportSettings settings;
    private final TransportCounters counters;
    private final Int2ObjectHashMap<RouteMonitor> monitorByNodeId = new Int2ObjectHashMap<>();

    /** Excludes the time during which this loop did not run, because answers may have been waiting unread. */
    private long runningNanos;

    Forwarder(LoopContext context, LoopTransport links, Routes routes, Transport transport) {
        this.context = context;
        this.links = links;
        this.routes = routes;
        detector = transport.getDetector();
        unreachableNodes = transport.getUnreachableNodes();
        settings = transport.getSettings();
        counters = transport.getCounters();
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        int hopId = routes.getNextHop(nodeId);
        return hopId == nodeId
                ? links.beginMessage(nodeId, address, type)
                : beginEnvelope(hopId, address, nodeId, context.nodeId(), 1, type);
    }

    @Override
    public void endMessage() {
        links.endMessage();
    }

    /** Returns whether the node, or the first hop to it, is silent. It must not be called inside a message. */
    public boolean isSuspected(int nodeId) {
        int hopId = routes.getNextHop(nodeId);
        if (detector.isSuspected(hopId)) {
            return true;
        }
        if (hopId == nodeId) {
            return false;
        }
        if (routes.hasRelays()) {
            // Among so many nodes, nearly every message would need a ping and an answer of its own.
            return unreachableNodes.isUnreachable(nodeId, context.clock().getNanos());
        }
        RouteMonitor monitor = getMonitor(nodeId);
        if (monitor.tryBeginPing(runningNanos, settings.pingIntervalNanos())) {
            sendProbe(hopId, nodeId, context.loopIndex(), PING);
        }
        return monitor.isTimedOut(runningNanos, settings.suspicionTimeoutNanos() - settings.pingIntervalNanos());
    }

    void advanceTime(long elapsedNanos) {
        runningNanos += Math.min(elapsedNanos, settings.pingIntervalNanos() / 2);
    }

    /** Hands the message to {@code handler} at its destination, and sends it to the next hop elsewhere. */
    void handleEnvelope(int address, ByteReader envelope, MessageHandler handler) {
        int destinationId = envelope.readVarint();
        int sourceId = envelope.readVarint();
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
            int hopId = routes.getNextHop(destinationId);
            beginEnvelope(hopId, address, destinationId, sourceId, hopCount + 1, type)
                    .writeRaw(envelope.getArray(), envelope.getPosition(), envelope.getRemaining());
            links.endMessage();
            if (hopId == destinationId && type > Transport.MAX_TRANSPORT_TYPE) {
                reportIfUnreachable(destinationId, sourceId);
            }
            return;
        }
        if (!routes.hasRelays()) {
            getMonitor(sourceId).recordMessage(runningNanos);
        }
        if (type == PING) {
            sendProbe(routes.getNextHop(sourceId), sourceId, address, PONG);
        } else if (type == UNREACHABLE) {
            unreachableNodes.recordReport(envelope.readVarint(), context.clock().getNanos());
        } else if (type > Transport.MAX_TRANSPORT_TYPE) {
            handler.handleMessage(sourceId, address, type, envelope);
        } else if (type != PONG) {
            throw new DecodingException("unknown forwarded message type=" + type);
        }
    }

    private void reportIfUnreachable(int destinationId, int sourceId) {
        if (routes.hasRelays() && sourceId != context.nodeId() && detector.isSuspected(destinationId)) {
            beginEnvelope(routes.getNextHop(sourceId), 0, sourceId, context.nodeId(), 1, UNREACHABLE)
                    .writeVarint(destinationId);
            links.endMessage();
        }
    }

    private void sendProbe(int hopId, int destinationId, int address, int type) {
        beginEnvelope(hopId, address, destinationId, context.nodeId(), 1, type);
        links.endMessage();
    }

    private ByteWriter beginEnvelope(int hopId, int address, int destinationId, int sourceId, int hopCount, int type) {
        return links.beginMessage(hopId, address, ENVELOPE)
                .writeVarint(destinationId)
                .writeVarint(sourceId)
                .writeByte(hopCount)
                .writeByte(type);
    }

    private RouteMonitor getMonitor(int nodeId) {
        return monitorByNodeId.computeIfAbsent(nodeId, (int _) -> new RouteMonitor());
    }
}
