package wold.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.placement.ControlMessage.LoopReadiness;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Counts, for each site, the shards that this node leads and that the site could not take over. Only a shard's leader
 * knows that, and a broken link between other nodes does not change it. Each loop counts its own shards and tells the
 * control loop, whose heartbeat carries the sums.
 */
final class ReadinessCounter {
    private final ControlContext context;
    private final IntFunction<@Nullable ReplicaStatus> getLeaderStatus;
    private final Map<Integer, LoopReadiness> reportByLoopIndex = new HashMap<>();
    private List<Integer> sentCountBySite = Collections.nCopies(Topology.SITE_COUNT, 0);

    ReadinessCounter(ControlContext context, IntFunction<@Nullable ReplicaStatus> getLeaderStatus) {
        this.context = context;
        this.getLeaderStatus = getLeaderStatus;
        context.timers().schedulePeriodic(context.settings().heartbeatIntervalNanos(), this::countUnreadyShards);
    }

    void handleReport(LoopReadiness report) {
        reportByLoopIndex.put(report.loopIndex(), report);
    }

    /** Returns the sums over all loops, in the name order of the sites. Only the control loop has them. */
    List<Integer> sumUnreadyCounts() {
        return IntStream.range(0, Topology.SITE_COUNT)
                .mapToObj(siteIndex -> reportByLoopIndex.values().stream()
                        .mapToInt(report -> report.unreadyCountBySite().get(siteIndex))
                        .sum())
                .toList();
    }

    private void countUnreadyShards() {
        Topology topology = context.getTopology();
        List<Integer> countBySite = new ArrayList<>(Collections.nCopies(Topology.SITE_COUNT, 0));
        for (int shard = 0; shard <= topology.getShardCount(); shard++) {
            ReplicaStatus status = getLeaderStatus.apply(shard);
            for (int siteIndex = 0; status != null && siteIndex < Topology.SITE_COUNT; siteIndex++) {
                if (!isSiteReady(topology, topology.getSites().get(siteIndex), status)) {
                    countBySite.set(siteIndex, countBySite.get(siteIndex) + 1);
                }
            }
        }
        // A message within the node is never lost.
        if (!countBySite.equals(sentCountBySite)) {
            sentCountBySite = countBySite;
            context.sendMessage(
                    context.self().id(), new LoopReadiness(context.loop().loopIndex(), countBySite));
        }
    }

    /** A node that warms up delays the return of its site, but is no reason to leave it. */
    private boolean isSiteReady(Topology topology, String site, ReplicaStatus status) {
        boolean isFirstSite = site.equals(topology.getLeaderSites().getFirst());
        for (int nodeId : status.successorIds()) {
            NodeEntry node = topology.getNode(nodeId);
            if (node != null
                    && node.getSite().equals(site)
                    && (isFirstSite || !status.warmingUpIds().contains(nodeId))) {
                return true;
            }
        }
        return site.equals(context.self().site());
    }
}
