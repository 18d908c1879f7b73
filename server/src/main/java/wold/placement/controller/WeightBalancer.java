package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.placement.map.ControlMessage.Heartbeat;
import wold.routing.LeaderPlacement;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Lowers the weight of a node that is near its limit, and well above its site, for minutes; and restores it when the node is
 * well below. A shorter window would follow the noise of shared hosts, and each move delays transactions
 * (journal/leader-shedding.md).
 */
final class WeightBalancer {
    private static final long WINDOW_NANOS = MINUTES.toNanos(5);

    /** The share of a window's samples in which a node must differ from its site. */
    private static final double MIN_SAMPLE_FRACTION = 0.9;

    private static final int MIN_DIFFERENCE_PERCENT = 15;
    private static final int HIGH_BUSY_PERCENT = 80;
    private static final int HIGH_DISK_PERCENT = 60;

    /** One window multiplies or divides a weight by this factor. */
    private static final double STEP_FACTOR = 0.8;

    /** A node that is busy for another reason, such as its clients, must not lose all its shards. */
    private static final int MIN_WEIGHT = NodeEntry.DEFAULT_WEIGHT / 3;

    /** With fewer shards per node, a move would only overload its target. */
    private static final int MIN_SHARDS_PER_NODE = 4;

    /** A weight approaches its target by one shard's worth in this time. */
    private static final long ADJUSTMENT_INTERVAL_NANOS = SECONDS.toNanos(2);

    private static final class SampleCounts {
        int highCount;
        int lowCount;
    }

    private record Sample(int nodeId, int busyPercent, int diskPercent) {}

    private final IntFunction<@Nullable Heartbeat> getHeartbeat;
    private final Map<Integer, SampleCounts> countsByNodeId = new TreeMap<>();
    private final Map<Integer, Integer> targetWeightByNodeId = new TreeMap<>();
    private int sampleCount;
    private long windowStartNanos;
    private long nextAdjustmentNanos = Long.MIN_VALUE;
    private int adjustedNodeId;
    private int adjustedWeight;

    /** {@code getHeartbeat} returns null for a node that is not live. */
    WeightBalancer(IntFunction<@Nullable Heartbeat> getHeartbeat) {
        this.getHeartbeat = getHeartbeat;
    }

    /** Samples every node, or adjusts one weight. The next window starts once all weights have reached their targets. */
    void advanceTime(Topology topology, long nowNanos) {
        targetWeightByNodeId.entrySet().removeIf(target -> {
            NodeEntry node = topology.getNode(target.getKey());
            return node == null || node.state() != NodeEntry.State.ACTIVE || node.weight() == target.getValue();
        });
        if (!topology.getMoves().isEmpty()) {
            sampleCount = 0;
        } else if (!targetWeightByNodeId.isEmpty()) {
            adjustWeight(topology, nowNanos);
        } else {
            if (sampleCount++ == 0) {
                windowStartNanos = nowNanos;
                countsByNodeId.clear();
            }
            recordSamples(topology);
            if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
                selectTargetWeights(topology);
                sampleCount = 0;
            }
        }
    }

    /** Returns {@code topology} itself if it already has the last adjustment. */
    Topology applyWeights(Topology topology) {
        NodeEntry node = topology.getNode(adjustedNodeId);
        return node == null || node.weight() == adjustedWeight
                ? topology
                : topology.withNode(node.withWeight(adjustedWeight));
    }

    private void recordSamples(Topology topology) {
        LeaderPlacement leaders = topology.getLeaderPlacement();
        IntHashSet sheddingIds = new IntHashSet();
        IntHashSet substituteIds = new IntHashSet();
        leaders.shedShards().stream().forEach(shard -> {
            sheddingIds.add(topology.getFirstReplica(shard, leaders.getHomeSite(shard)));
            substituteIds.add(topology.getFirstReplica(shard, leaders.getAlternateSite(shard)));
        });
        for (String site : topology.getSites()) {
            // The load of a node that leads another's shards says nothing about its own share.
            List<Sample> samples = Arrays.stream(topology.getHolderIds(site))
                    .filter(nodeId -> getHeartbeat.apply(nodeId) != null && !substituteIds.contains(nodeId))
                    .mapToObj(nodeId -> {
                        Heartbeat heartbeat = Objects.requireNonNull(getHeartbeat.apply(nodeId));
                        int busyPercent = sheddingIds.contains(nodeId)
                                ? 100
                                : heartbeat.health().busyPercent();
                        return new Sample(nodeId, busyPercent, heartbeat.disk().getUsedPercent());
                    })
                    .toList();
            if (samples.size() > 1 && getShardsPerNode(topology, site) >= MIN_SHARDS_PER_NODE) {
                compareSamples(samples);
            }
        }
    }

    /** Compares each node with the mean of the site's other nodes. */
    private void compareSamples(List<Sample> samples) {
        int busySum = samples.stream().mapToInt(Sample::busyPercent).sum();
        int diskSum = samples.stream().mapToInt(Sample::diskPercent).sum();
        for (Sample sample : samples) {
            int busyExcess = sample.busyPercent() - (busySum - sample.busyPercent()) / (samples.size() - 1);
            int diskExcess = sample.diskPercent() - (diskSum - sample.diskPercent()) / (samples.size() - 1);
            SampleCounts counts = countsByNodeId.computeIfAbsent(sample.nodeId(), _ -> new SampleCounts());
            if ((sample.busyPercent() >= HIGH_BUSY_PERCENT && busyExcess >= MIN_DIFFERENCE_PERCENT)
                    || (sample.diskPercent() >= HIGH_DISK_PERCENT && diskExcess >= MIN_DIFFERENCE_PERCENT)) {
                counts.highCount++;
            } else if (busyExcess <= -MIN_DIFFERENCE_PERCENT / 2
                    && sample.diskPercent() < STEP_FACTOR * HIGH_DISK_PERCENT) {
                counts.lowCount++;
            }
        }
    }

    private void selectTargetWeights(Topology topology) {
        for (NodeEntry node : topology.getNodes()) {
            SampleCounts counts = countsByNodeId.getOrDefault(node.getId(), new SampleCounts());
            if (counts.highCount >= MIN_SAMPLE_FRACTION * sampleCount) {
                targetWeightByNodeId.put(node.getId(), Math.max(MIN_WEIGHT, (int) (node.weight() * STEP_FACTOR)));
            } else if (counts.lowCount >= MIN_SAMPLE_FRACTION * sampleCount) {
                targetWeightByNodeId.put(
                        node.getId(), Math.min(NodeEntry.DEFAULT_WEIGHT, (int) (node.weight() / STEP_FACTOR)));
            }
        }
    }

    private void adjustWeight(Topology topology, long nowNanos) {
        if (nowNanos >= nextAdjustmentNanos) {
            nextAdjustmentNanos = nowNanos + ADJUSTMENT_INTERVAL_NANOS;
            Map.Entry<Integer, Integer> target =
                    targetWeightByNodeId.entrySet().iterator().next();
            NodeEntry node = Objects.requireNonNull(topology.getNode(target.getKey()));
            int weightPerShard = Math.ceilDiv(NodeEntry.DEFAULT_WEIGHT, getShardsPerNode(topology, node.getSite()));
            adjustedNodeId = node.getId();
            adjustedWeight =
                    Math.clamp(target.getValue(), node.weight() - weightPerShard, node.weight() + weightPerShard);
        }
    }

    private static int getShardsPerNode(Topology topology, String site) {
        return Math.ceilDiv(topology.getShardCount(), topology.getHolderIds(site).length);
    }
}
