package wold.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.Invariants;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.runtime.PeerStatus;
import wold.time.ClusterClock;

/** The sans-IO transport of one node: it hands each inbound frame to the loops that its messages address. */
public final class Transport implements Network.Receiver {
    public static final int MAX_LOOP_COUNT = Network.FIRST_LINK_POOL;
    /** Compression, TLS and system calls take a seventh as much CPU time as a leader's loops (journal/one-cycle.md). */
    public static final int LOOPS_PER_LINK_THREAD = 5;

    static final int MAX_TRANSPORT_TYPE = 15;
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

    private final List<LoopTransport> loops = new ArrayList<>();
    private final TransportCounters counters = new TransportCounters();

    private final FailureDetector detector;
    private final FallbackRoutes fallbackRoutes = new FallbackRoutes();
    private final Network network;
    private final ClusterClock clusterClock;
    private volatile boolean usesSharedLinks;

    /** Creates the transport for {@code contexts}, which holds every loop of the node in index order. */
    public Transport(List<LoopContext> contexts, Network network, TransportSettings settings) {
        if (contexts.size() > MAX_LOOP_COUNT) {
            throw Invariants.createViolation("loopCount=%d exceeds %d", contexts.size(), MAX_LOOP_COUNT);
        }
        clusterClock = new ClusterClock(contexts.getFirst().clock());
        this.network = network;
        detector = new FailureDetector(
                contexts.getFirst(), (nodeId, frame) -> getLoop(0).sendProbes(nodeId, frame), settings, clusterClock);
        for (LoopContext context : contexts) {
            loops.add(new LoopTransport(this, context, settings));
        }
    }

    /** Returns how many link threads a node needs. A single loop has no frames to merge, and owns its links itself. */
    public static int countLinkThreads(int loopCount) {
        return loopCount == 1 ? 0 : Math.ceilDiv(loopCount, LOOPS_PER_LINK_THREAD);
    }

    /**
     * Creates the links that {@link #LOOPS_PER_LINK_THREAD} loops share, before any loop runs. Their owner flushes them.
     *
     * @param linkThread the owner, or null if the node's only loop is
     */
    public SharedLinks attachLinkOwner(int ownerIndex, @Nullable Executor linkThread) {
        var links = new SharedLinks(
                (nodeId, frame) -> sendFrame(Network.FIRST_LINK_POOL + ownerIndex, nodeId, frame), linkThread);
        loops.stream()
                .skip((long) ownerIndex * LOOPS_PER_LINK_THREAD)
                .limit(LOOPS_PER_LINK_THREAD)
                .forEach(loop -> loop.setSharedLinks(links));
        return links;
    }

    public LoopTransport getLoop(int loopIndex) {
        return loops.get(loopIndex);
    }

    /** Returns the clock that every ping and pong carries. */
    public ClusterClock getClusterClock() {
        return clusterClock;
    }

    public PeerStatus getPeerStatus() {
        return detector;
    }

    /** Returns by how much recent round trips to the node exceed the lowest one, or -1 if that is not known. */
    public long getDelayNanos(int nodeId) {
        return detector.getDelayNanos(nodeId);
    }

    /** Tells the failure detector which nodes fail together. Call it on loop 0. */
    public void setSites(List<int[]> nodeIdsBySite) {
        detector.setSites(nodeIdsBySite);
    }

    /** While {@code condition} holds, each pong asks its receiver to forward through other nodes. Loop 0 evaluates it. */
    public void declineForwardingWhile(BooleanSupplier condition) {
        detector.declineForwardingWhile(condition);
    }

    /** Returns whether the node's last pong asked not to forward through it. */
    public boolean declinesForwarding(int nodeId) {
        return detector.declinesForwarding(nodeId);
    }

    /** Returns whether {@link #declinesForwarding} rests on a ping that was sent after the monotonic time {@code nanos}. */
    public boolean hasAnsweredSince(int nodeId, long nanos) {
        return detector.hasAnsweredSince(nodeId, nanos);
    }

    /** Returns whether any loop has submitted a frame to its shared links. Any thread may call it. */
    public boolean usesSharedLinks() {
        return usesSharedLinks;
    }

    void recordSharedLinkUse() {
        if (!usesSharedLinks) {
            usesSharedLinks = true;
        }
    }

    public TransportCounters getCounters() {
        return counters;
    }

    @Override
    public void receiveFrame(int senderId, byte[] frame) {
        byte[][] frameByLoop;
        try {
            frameByLoop = FrameSplitter.splitFrame(frame, loops.size());
        } catch (DecodingException exception) {
            counters.malformedMessages().increment();
            LOG.error("dropped malformed frame from node={}: {}", senderId, exception.getMessage());
            return;
        }
        detector.recordFrame(senderId, frame);
        for (int loopIndex = 0; loopIndex < frameByLoop.length; loopIndex++) {
            if (frameByLoop[loopIndex] != null) {
                loops.get(loopIndex).postPeerFrame(senderId, frameByLoop[loopIndex]);
            }
        }
    }

    @Override
    public void onConnectionFailed(int nodeId) {
        detector.postConnectionFailure(nodeId);
    }

    void sendProbeFrame(int nodeId, ByteWriter frame) {
        network.sendFrame(Network.PROBE_POOL, nodeId, frame.getArray(), frame.getLength());
    }

    void sendFrame(int pool, int nodeId, ByteWriter frame) {
        counters.recordSentFrame(frame.getLength());
        network.sendFrame(pool, nodeId, frame.getArray(), frame.getLength());
    }

    FailureDetector getDetector() {
        return detector;
    }

    FallbackRoutes getFallbackRoutes() {
        return fallbackRoutes;
    }
}
