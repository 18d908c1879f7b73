package wold.transport;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.ClusterClock;
import wold.runtime.DecodingException;
import wold.runtime.Invariants;
import wold.runtime.LoopContext;
import wold.runtime.Network;
import wold.runtime.PeerStatus;

/** The sans-IO transport of one node: it hands each inbound frame to the loops that its messages address. */
public final class Transport implements Network.Receiver {
    public static final int MAX_LOOP_COUNT = 64;
    static final int MAX_TRANSPORT_TYPE = 15;
    private static final Logger LOG = LoggerFactory.getLogger(Transport.class);

    private final List<LoopTransport> loops = new ArrayList<>();
    private final TransportCounters counters = new TransportCounters();

    private final FailureDetector detector;
    private final ClusterClock clusterClock;

    /** Creates the transport for {@code contexts}, which holds every loop of the node in index order. */
    public Transport(List<LoopContext> contexts, Network network, TransportSettings settings) {
        if (contexts.size() > MAX_LOOP_COUNT) {
            throw Invariants.createViolation("loopCount=%d exceeds %d", contexts.size(), MAX_LOOP_COUNT);
        }
        clusterClock = new ClusterClock(contexts.getFirst().clock());
        detector = new FailureDetector(contexts.getFirst(), network, settings, clusterClock);
        for (LoopContext context : contexts) {
            loops.add(new LoopTransport(this, context, network, settings));
        }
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

    FailureDetector getDetector() {
        return detector;
    }
}
