package wold.placement.health;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.metadata.ControlMessage.FinishedMoves;
import wold.metadata.ControlMessage.Heartbeat;
import wold.metadata.PlacementSettings;
import wold.metadata.distribution.ControlContext;
import wold.raft.ReplicaStatus;
import wold.routing.Move;
import wold.routing.NodeEntry;
import wold.routing.ShardRouter;
import wold.routing.Topology;
import wold.runtime.PeerStatus;
import wold.runtime.ResourceMeter.DiskUsage;

/**
 * Tells the controller what it cannot see itself. Reports go to every replica of the metadata group, so they need no
 * redirect, and a failure adds no traffic: the reports of a dead node just stop.
 */
public final class HeartbeatReporter {
    private static final int NEARLY_FULL_PERCENT = 90;

    private final ControlContext context;
    private final PeerStatus peers;
    private final ShardRouter router;
    private final IntFunction<@Nullable ReplicaStatus> getLeaderStatus;
    private final Map<String, RoundTripWindow> windowBySite = new HashMap<>();

    /** {@code getLeaderStatus} returns null unless this loop has the serving leader of the shard. */
    public HeartbeatReporter(
            ControlContext context,
            PeerStatus peers,
            ShardRouter router,
            IntFunction<@Nullable ReplicaStatus> getLeaderStatus) {
        this.context = context;
        this.peers = peers;
        this.router = router;
        this.getLeaderStatus = getLeaderStatus;
        context.scheduleWithJitter(context.settings().controlIntervalNanos(), this::reportFinishedMoves);
    }

    /** Called on one loop of the node. */
    public void startHeartbeats(
            HeartbeatCollector collector, Supplier<DiskUsage> getDiskUsage, BooleanSupplier isDiskFull) {
        context.scheduleWithJitter(
                context.settings().heartbeatIntervalNanos(),
                () -> repeatHeartbeat(collector, getDiskUsage, isDiskFull));
    }

    private void repeatHeartbeat(
            HeartbeatCollector collector, Supplier<DiskUsage> getDiskUsage, BooleanSupplier isDiskFull) {
        long intervalNanos = context.settings()
                .getHeartbeatIntervalNanos(context.getTopology().getNodes().size());
        context.scheduleOnce(intervalNanos, () -> repeatHeartbeat(collector, getDiskUsage, isDiskFull));
        sendHeartbeat(collector, getDiskUsage, isDiskFull);
    }

    private void sendHeartbeat(
            HeartbeatCollector collector, Supplier<DiskUsage> getDiskUsage, BooleanSupplier isDiskFull) {
        Topology topology = context.getTopology();
        if (topology.hasMember(context.self())
                && !topology.hasState(context.self().id(), NodeEntry.State.REMOVED)) {
            collector.sendOwnHeartbeat(new Heartbeat(
                    topology.getSites().stream()
                            .map(site -> measureRoundTripNanos(topology, site))
                            .toList(),
                    getDiskUsage.get(),
                    isDiskFull.getAsBoolean() || getDiskUsage.get().getUsedPercent() >= NEARLY_FULL_PERCENT));
        }
    }

    private long measureRoundTripNanos(Topology topology, String site) {
        long sampleNanos = Arrays.stream(router.getProbeIds())
                .filter(nodeId -> {
                    NodeEntry node = topology.getNode(nodeId);
                    return node != null && node.getSite().equals(site) && !peers.isSuspected(nodeId);
                })
                .mapToLong(peers::getRoundTripNanos)
                .filter(nanos -> nanos > 0)
                .min()
                .orElse(0);
        return sampleNanos == 0
                ? 0
                : windowBySite
                        .computeIfAbsent(site, _ -> new RoundTripWindow())
                        .recordSample(sampleNanos, context.getNanos());
    }

    private void reportFinishedMoves() {
        Topology topology = context.getTopology();
        PlacementSettings settings = context.settings();
        long intervalNanos = Math.max(
                settings.controlIntervalNanos(),
                settings.getMapIntervalNanos(topology.getNodes().size()));
        context.scheduleOnce(intervalNanos, this::reportFinishedMoves);
        List<Move> finished = topology.getMoves().stream()
                .filter(move -> isFinished(topology, move))
                .toList();
        if (!finished.isEmpty()) {
            context.sendToMetadataGroup(new FinishedMoves(finished));
        }
    }

    private boolean isFinished(Topology topology, Move move) {
        ReplicaStatus status = getLeaderStatus.apply(move.shard());
        return status != null
                && status.isConfigurationCommitted()
                && status.configuration().isVoter(topology.getTargetId(move))
                && !status.configuration().isMember(move.sourceId());
    }
}
