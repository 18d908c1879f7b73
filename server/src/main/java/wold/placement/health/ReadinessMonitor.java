package wold.placement.health;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import wold.placement.map.ControlContext;
import wold.placement.map.ControlMessage.LoopReadiness;
import wold.placement.map.Readiness;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.TickMeter;

/**
 * Measures one loop's {@link Readiness} and tells the node's control loop, whose heartbeat carries that of all loops.
 * Only a shard's leader knows which sites could take over, and a broken link between other nodes does not change that.
 */
public final class ReadinessMonitor {
    private static final int MAX_NORMAL_TICK_MILLIS = 8;

    private final ControlContext context;
    private final IntFunction<@Nullable ReplicaStatus> getLeaderStatus;
    private final TickMeter tickMeter = new TickMeter();
    private final Map<Integer, Readiness> readinessByLoopIndex = new HashMap<>();
    private Readiness sentReadiness = Readiness.NORMAL;
    private long tickNanos;

    public ReadinessMonitor(ControlContext context, IntFunction<@Nullable ReplicaStatus> getLeaderStatus) {
        this.context = context;
        this.getLeaderStatus = getLeaderStatus;
        tickNanos = context.getNanos();
        context.schedulePeriodic(context.settings().heartbeatIntervalNanos(), this::reportChange);
    }

    public void tick() {
        long nowNanos = context.getNanos();
        tickMeter.recordInterval(nowNanos - tickNanos);
        tickNanos = nowNanos;
    }

    public void handleReport(LoopReadiness report) {
        readinessByLoopIndex.put(report.loopIndex(), report.readiness());
    }

    /** Only the control loop knows it. */
    Readiness getNodeReadiness() {
        return readinessByLoopIndex.values().stream().reduce(Readiness.NORMAL, Readiness::mergeWith);
    }

    private void reportChange() {
        int tickMillis = (int) NANOSECONDS.toMillis(tickMeter.getMeanNanos());
        var readiness = new Readiness(countUnreadyShards(), tickMillis > MAX_NORMAL_TICK_MILLIS ? tickMillis : 0);
        // A message within the node is never lost.
        if (!readiness.equals(sentReadiness)) {
            sentReadiness = readiness;
            context.sendMessage(
                    context.self().id(), new LoopReadiness(context.loop().loopIndex(), readiness));
        }
    }

    private List<Integer> countUnreadyShards() {
        Topology topology = context.getTopology();
        List<Integer> countBySite = new ArrayList<>(Readiness.NORMAL.unreadyCountBySite());
        for (int shard = 0; shard <= topology.getShardCount(); shard++) {
            ReplicaStatus status = getLeaderStatus.apply(shard);
            for (int siteIndex = 0; status != null && siteIndex < Topology.SITE_COUNT; siteIndex++) {
                if (!isSiteReady(topology, topology.getSites().get(siteIndex), status)) {
                    countBySite.set(siteIndex, countBySite.get(siteIndex) + 1);
                }
            }
        }
        return countBySite;
    }

    /** A node that is busy or warms up delays the return of its site, but is no reason to leave it. */
    private boolean isSiteReady(Topology topology, String site, ReplicaStatus status) {
        boolean isFirstSite = site.equals(topology.getLeaderSites().getFirst());
        for (int nodeId : isFirstSite ? status.caughtUpIds() : status.successorIds()) {
            NodeEntry node = topology.getNode(nodeId);
            if (node != null && node.getSite().equals(site)) {
                return true;
            }
        }
        return site.equals(context.self().site());
    }
}
