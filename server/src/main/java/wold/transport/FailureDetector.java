package wold.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.ClusterClock;

/**
 * The only place where a node is suspected. It pings the direct peers that were recently queried, and records what the
 * last hops of indirect paths report. It runs on loop 0, and any loop may query it.
 */
final class FailureDetector implements PeerStatus {
    private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
    private static final int PING = 0;
    private static final int PONG = 1;

    /** A probe's delay, as in a paused node's socket, makes its wall reading imprecise, so a probe with a longer delay replaces no reading. */
    private static final long MAX_PROBE_DELAY_MILLIS = 2_000;

    /** An advance of cluster time, by a peer, from which this node's monotonic clock counts as having stood still. */
    private static final long MAX_CLOCK_STOP_MILLIS = 60_000;

    /** A node of such a site has so small a share of the requests that a later failover costs less than false suspicions do. */
    private static final int MIN_LARGE_SITE_NODE_COUNT = 8;

    private record StoredReading(WallReading reading, long clusterOffsetMillis) {}

    private final LoopContext context;
    private final TransportSettings settings;
    private final FrameOutbox outbox;
    private final ClusterClock clusterClock;
    private final long incarnation;
    private final List<PeerMonitor> monitors = new ArrayList<>();
    private final Map<Integer, StoredReading> wallReadingByNodeId = new ConcurrentHashMap<>();
    /** Copied on write, so that a query takes no lock. */
    private volatile Int2ObjectHashMap<PeerMonitor> monitorByNodeId = new Int2ObjectHashMap<>();

    private final Int2IntHashMap largeSiteIndexByNodeId = new Int2IntHashMap(-1);
    private long[] answeredPingNanosByLargeSite = {};
    private long lastTickNanos;
    private long previousElapsedNanos;
    private volatile BooleanSupplier declinesForwarding = () -> false;

    FailureDetector(
            LoopContext context, FrameOutbox.Sink probeSink, TransportSettings settings, ClusterClock clusterClock) {
        this.clusterClock = clusterClock;
        this.context = context;
        this.settings = settings;
        outbox = new FrameOutbox(probeSink);
        incarnation = context.random().nextLong(1, Long.MAX_VALUE);
        lastTickNanos = context.clock().getNanos();
    }

    @Override
    public boolean isSuspected(int nodeId) {

        return isPeer(nodeId) && queryMonitor(nodeId).suspected;
    }

    @Override
    public Collection<WallReading> getWallReadings() {
        long minOffsetMillis = clusterClock.getOffsetMillis() - MAX_CLOCK_STOP_MILLIS;
        long minArrivalNanos = context.clock().getNanos() - settings.monitorDurationNanos();
        // A reading is relative to the monotonic clock. The next probes replace the recent ones.
        return wallReadingByNodeId.values().stream()
                .filter(stored -> stored.clusterOffsetMillis() >= minOffsetMillis
                        || stored.reading().arrivalNanos() >= minArrivalNanos)
                .map(StoredReading::reading)
                .toList();
    }

    @Override
    public long getIncarnation(int nodeId) {
        if (nodeId == context.nodeId()) {
            return incarnation;
        }
        return isPeer(nodeId) ? queryMonitor(nodeId).incarnation : 0;
    }

    @Override
    public long getRoundTripNanos(int nodeId) {
        return isPeer(nodeId) ? queryMonitor(nodeId).roundTripNanos : 0;
    }

    /** Runs on loop 0. */
    void setSites(List<int[]> nodeIdsBySite) {
        largeSiteIndexByNodeId.clear();
        answeredPingNanosByLargeSite = new long[nodeIdsBySite.size()];
        for (int siteIndex = 0; siteIndex < nodeIdsBySite.size(); siteIndex++) {
            if (nodeIdsBySite.get(siteIndex).length >= MIN_LARGE_SITE_NODE_COUNT) {
                for (int nodeId : nodeIdsBySite.get(siteIndex)) {
                    largeSiteIndexByNodeId.put(nodeId, siteIndex);
                }
            }
        }
        Arrays.fill(answeredPingNanosByLargeSite, PeerMonitor.NEVER);
    }

    void declineForwardingWhile(BooleanSupplier condition) {
        declinesForwarding = condition;
    }

    boolean hasAnsweredSince(int nodeId, long nanos) {
        return queryMonitor(nodeId).answeredPingNanos > nanos;
    }

    boolean declinesForwarding(int nodeId) {
        return isPeer(nodeId) && queryMonitor(nodeId).declinesForwarding;
    }

    long getDelayNanos(int nodeId) {
        return isPeer(nodeId) ? queryMonitor(nodeId).delayNanos : 0;
    }

    /** Does not start to monitor the node. */
    boolean isSuspectedByLastHop(int nodeId) {
        PeerMonitor monitor = monitorByNodeId.get(nodeId);
        return monitor != null && monitor.suspectedByLastHop;
    }

    /** Does not start to monitor the node. */
    boolean isAlreadySuspected(int nodeId) {
        PeerMonitor monitor = monitorByNodeId.get(nodeId);
        return monitor != null && monitor.suspected;
    }

    void recordLastHopSuspicion(int nodeId) {
        addMonitor(nodeId).recordLastHopSuspicion(context.clock().getNanos());
    }

    /** Any thread may call it. */
    void recordFrame(int senderId, byte[] frame) {
        PeerMonitor monitor = monitorByNodeId.get(senderId);
        if (monitor != null && !monitor.frameReceived) {
            monitor.frameReceived = true;
        }
        if (monitor != null && !monitor.dataReceived && frame.length > 0 && frame[0] > PONG) {
            monitor.dataReceived = true;
        }
    }

    /** Any thread may call it. */
    void postConnectionFailure(int nodeId) {
        PeerMonitor monitor = monitorByNodeId.get(nodeId);
        if (monitor != null && !monitor.suspected) {
            context.executor().execute(() -> {
                boolean wasSuspected = monitor.suspected;
                monitor.recordConnectionFailure(context.clock().getNanos());
                logChange(monitor, wasSuspected, "connection refused or closed");
            });
        }
    }

    void tick() {
        long nowNanos = context.clock().getNanos();
        long elapsedNanos = nowNanos - lastTickNanos;
        lastTickNanos = nowNanos;
        // Excludes the time for which this node was paused or starved, because pongs may be unread in its sockets.
        // A loop whose every iteration is long has read its sockets in between, so it needs only a few to notice.
        long countedNanos =
                Math.clamp(previousElapsedNanos, settings.pingIntervalNanos() / 2, 2 * settings.pingIntervalNanos());
        long stallNanos = Math.max(0, elapsedNanos - countedNanos);
        previousElapsedNanos = elapsedNanos;
        for (int i = 0; i < monitors.size(); i++) {
            PeerMonitor monitor = monitors.get(i);
            boolean wasSuspected = monitor.suspected;
            int siteIndex = largeSiteIndexByNodeId.get(monitor.nodeId);
            if (monitor.advanceTime(
                    nowNanos,
                    stallNanos,
                    siteIndex < 0 ? PeerMonitor.NEVER : answeredPingNanosByLargeSite[siteIndex])) {
                beginProbe(monitor.nodeId, PING).writeLong(incarnation).writeLong(nowNanos);
                outbox.endMessage();
            }
            logChange(monitor, wasSuspected, monitor.suspected ? "ping timeout" : "no longer monitored");
        }
    }

    void handleProbe(int senderId, int type, ByteReader body) {
        if (type != PING && type != PONG) {
            throw new DecodingException("unknown transport message type=" + type);
        }
        long sentMillis = clusterClock.mergeTime(body);
        long arrivalNanos = context.clock().getNanos();
        long delayMillis = clusterClock.getMillis() - sentMillis;
        long sentWallMillis = body.readLong();
        // delayMillis is an upper bound, since it includes any lag of the sender's cluster time.
        long wallMillis = Math.clamp(
                context.clock().getWallMillis(),
                sentWallMillis,
                sentWallMillis + Math.clamp(delayMillis, 0, MAX_PROBE_DELAY_MILLIS));
        var reading = new WallReading(senderId, arrivalNanos, wallMillis - arrivalNanos / 1_000_000);
        if (delayMillis <= MAX_PROBE_DELAY_MILLIS || !wallReadingByNodeId.containsKey(senderId)) {
            wallReadingByNodeId.put(senderId, new StoredReading(reading, clusterClock.getOffsetMillis()));
        }
        long pingIncarnation = body.readLong();
        long pingNanos = body.readLong();
        if (type == PING) {
            beginProbe(senderId, PONG)
                    .writeLong(pingIncarnation)
                    .writeLong(pingNanos)
                    .writeLong(incarnation)
                    .writeBoolean(declinesForwarding.getAsBoolean());
            outbox.endMessage();
            return;
        }
        long peerIncarnation = body.readLong();
        boolean peerDeclinesForwarding = body.readBoolean();
        PeerMonitor monitor = monitorByNodeId.get(senderId);
        if (monitor != null && pingIncarnation == incarnation) {
            boolean wasSuspected = monitor.suspected;
            if (pingNanos > monitor.answeredPingNanos) {
                monitor.declinesForwarding = peerDeclinesForwarding;
            }
            monitor.recordPong(context.clock().getNanos(), pingNanos, peerIncarnation);
            logChange(monitor, wasSuspected, "ping answered");
            int siteIndex = largeSiteIndexByNodeId.get(senderId);
            if (siteIndex >= 0) {
                answeredPingNanosByLargeSite[siteIndex] =
                        Math.max(answeredPingNanosByLargeSite[siteIndex], monitor.answeredPingNanos);
            }
        }
    }

    void flushProbes() {
        outbox.flushFrames();
    }

    private ByteWriter beginProbe(int nodeId, int type) {
        ByteWriter writer = outbox.beginMessage(nodeId, 0, type);
        clusterClock.writeTime(writer);
        return writer.writeLong(context.clock().getWallMillis());
    }

    private boolean isPeer(int nodeId) {
        return nodeId != context.nodeId() && nodeId != NO_NODE;
    }

    private PeerMonitor queryMonitor(int nodeId) {
        PeerMonitor monitor = monitorByNodeId.get(nodeId);
        if (monitor == null) {
            monitor = addMonitor(nodeId);
        }
        if (!monitor.queried) {
            monitor.queried = true;
        }
        return monitor;
    }

    private synchronized PeerMonitor addMonitor(int nodeId) {
        PeerMonitor existing = monitorByNodeId.get(nodeId);
        if (existing != null) {
            return existing;
        }
        PeerMonitor monitor = new PeerMonitor(nodeId, settings);
        Int2ObjectHashMap<PeerMonitor> copy = new Int2ObjectHashMap<>(monitorByNodeId);
        copy.put(nodeId, monitor);
        monitorByNodeId = copy;
        context.executor().execute(() -> monitors.add(monitor));
        return monitor;
    }

    private static void logChange(PeerMonitor monitor, boolean wasSuspected, String cause) {
        if (monitor.suspected != wasSuspected) {
            LOG.info("node={} is {}: {}", monitor.nodeId, wasSuspected ? "not suspected" : "suspected", cause);
        }
    }
}
