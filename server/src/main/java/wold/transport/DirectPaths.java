package wold.transport;

import java.util.function.IntPredicate;
import wold.codec.ByteWriter;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/**
 * One loop's outbox for messages that use the direct link to their destination, and the status of those links. While the
 * link to a node that {@code allowsFallbackRoute} is suspected, one of the {@link FallbackRoutes} replaces it.
 */
public final class DirectPaths implements Outbox, PeerStatus {
    private final Outbox links;
    private final PeerStatus detector;
    private final Forwarder forwarder;
    private final IntPredicate allowsFallbackRoute;

    public DirectPaths(Outbox links, PeerStatus detector, Forwarder forwarder, IntPredicate allowsFallbackRoute) {
        this.links = links;
        this.detector = detector;
        this.forwarder = forwarder;
        this.allowsFallbackRoute = allowsFallbackRoute;
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        int relayId = allowsFallbackRoute.test(nodeId) && detector.isSuspected(nodeId)
                ? forwarder.requestRelay(nodeId)
                : NO_NODE;
        return relayId == NO_NODE
                ? links.beginMessage(nodeId, address, type)
                : forwarder.beginFallbackRoute(relayId, address, nodeId, type);
    }

    @Override
    public void endMessage() {
        links.endMessage();
    }

    @Override
    public boolean isSuspected(int nodeId) {
        return detector.isSuspected(nodeId)
                && (!allowsFallbackRoute.test(nodeId) || forwarder.requestRelay(nodeId) == NO_NODE);
    }

    @Override
    public long getIncarnation(int nodeId) {
        return detector.getIncarnation(nodeId);
    }

    @Override
    public long getRoundTripNanos(int nodeId) {
        return detector.getRoundTripNanos(nodeId);
    }
}
