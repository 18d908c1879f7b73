package wold.placement.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.placement.map.ControlMessage.Heartbeat;
import wold.routing.LeaderPlacement;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Adjusts the nodes' weights until the nodes of each site are similarly utilized. A node's utilization is that of its
 * busiest loop or of its disk, whichever is higher. Weight passes within pairs of nodes, so that a step adds the replica
 * peers of only one node to another (journal/leader-shedding.md).
 */
final class WeightBalancer {
    private static final long WINDOW_NANOS = SECONDS.toNanos(20);

    /** Below this utilization, or this difference, the snapshots of a step cost more than the balance gains. */
    private static final int MIN_UTILIZATION_PERCENT = 60;

    private static final int MIN_DIFFERENCE_PERCENT = 15;

    /** A node that is busy for another reason, such as its clients, must not lose all its shards. */
    private static final int MIN_WEIGHT = NodeEntry.DEFAULT_WEIGHT / 3;

    private static final int MAX_WEIGHT = NodeEntry.DEFAULT_WEIGHT * 3;

    private record Utilization(NodeEntry node, double percent) {}

    private final IntFunction<@Nullable Heartbeat> getHeartbeat;
    private final Map<Integer, IntSummaryStatistics> samplesByNodeId = new HashMap<>();
    private final Map<Integer, Integer> weightByNodeId = new HashMap<>();
    private List<String> leaderSites = List.of();
    private long windowStartNanos;

    /** {@code getHeartbeat} returns null for a node that is not live. */
    WeightBalancer(IntFunction<@Nullable Heartbeat> getHeartbeat) {
        this.getHeartbeat = getHeartbeat;
    }

    /** Samples every node. A move, or a change of the site order, restarts the window. */
    void recordSamples(Topology topology, long nowNanos) {
        if (!topology.getMoves().isEmpty() || !topology.getLeaderSites().equals(leaderSites)) {
            leaderSites = topology.getLeaderSites();
            startWindow(nowNanos);
            return;
        }
        LeaderPlacement leaders = topology.getLeaderPlacement();
        IntHashSet sheddingIds = new IntHashSet();
        IntHashSet substituteIds = new IntHashSet();
        leaders.shedShards().stream().forEach(shard -> {
            sheddingIds.add(topology.getFirstReplica(shard, leaders.getHomeSite(shard)));
            substituteIds.add(topology.getFirstReplica(shard, leaders.getAlternateSite(shard)));
        });
        for (NodeEntry node : topology.getNodes()) {
            Heartbeat heartbeat = getHeartbeat.apply(node.getId());
            // A node that leads another's shards says nothing about its own share.
            if (heartbeat != null && !substituteIds.contains(node.getId())) {
                int percent = Math.max(
                        heartbeat.health().busyPercent(), heartbeat.disk().getUsedPercent());
                samplesByNodeId
                        .computeIfAbsent(node.getId(), _ -> new IntSummaryStatistics())
                        .accept(sheddingIds.contains(node.getId()) ? 100 : percent);
            }
        }
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            topology.getSites().forEach(site -> balanceSite(topology, site));
            startWindow(nowNanos);
        }
    }

    /** Returns {@code topology} itself if it already has the weights of the last step. */
    Topology applyWeights(Topology topology) {
        List<NodeEntry> nodes = topology.getNodes().stream()
                .map(node -> node.withWeight(weightByNodeId.getOrDefault(node.getId(), node.weight())))
                .toList();
        return nodes.equals(topology.getNodes()) ? topology : topology.withNodes(nodes);
    }

    private void startWindow(long nowNanos) {
        windowStartNanos = nowNanos;
        samplesByNodeId.clear();
    }

    private void balanceSite(Topology topology, String site) {
        List<NodeEntry> holders = Arrays.stream(topology.getHolderIds(site))
                .mapToObj(nodeId -> Objects.requireNonNull(topology.getNode(nodeId)))
                .toList();
        long sampleCount = samplesByNodeId.values().stream()
                .mapToLong(IntSummaryStatistics::getCount)
                .max()
                .orElse(0);
        List<Utilization> ascending = holders.stream()
                .<Utilization>mapMulti((node, addUtilization) -> {
                    IntSummaryStatistics samples = samplesByNodeId.get(node.getId());
                    if (samples != null && samples.getCount() == sampleCount) {
                        addUtilization.accept(new Utilization(node, Math.max(1, samples.getAverage())));
                    }
                })
                .sorted(Comparator.comparingDouble(Utilization::percent))
                .toList();
        double weightPerShard =
                (double) holders.stream().mapToInt(NodeEntry::weight).sum() / (topology.getShardCount() + 1);
        for (int index = 0; index < ascending.size() / 2; index++) {
            transferWeight(ascending.get(ascending.size() - 1 - index), ascending.get(index), weightPerShard);
        }
    }

    private void transferWeight(Utilization source, Utilization target, double weightPerShard) {
        double differencePercent = source.percent() - target.percent();
        int sourceWeight = source.node().weight();
        int targetWeight = target.node().weight();
        // This would equalize the two if utilization were proportional to the weight. It grows more slowly, so a step
        // does not overshoot.
        double maxWeight = Math.min(
                differencePercent / (source.percent() / sourceWeight + target.percent() / targetWeight),
                Math.min(sourceWeight - MIN_WEIGHT, MAX_WEIGHT - targetWeight));
        int transferredWeight = (int) Math.round(Math.floor(maxWeight / weightPerShard) * weightPerShard);
        if (source.percent() >= MIN_UTILIZATION_PERCENT && differencePercent >= MIN_DIFFERENCE_PERCENT) {
            weightByNodeId.put(source.node().getId(), sourceWeight - transferredWeight);
            weightByNodeId.put(target.node().getId(), targetWeight + transferredWeight);
        }
    }
}
