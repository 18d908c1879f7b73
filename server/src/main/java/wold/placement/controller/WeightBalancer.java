package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.averagingDouble;

import java.util.Arrays;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.metadata.ControlMessage.Heartbeat;
import wold.routing.LeaderPlacement;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Lowers the weights of a site's most utilized nodes once one is near its limit, and well above its site, for a minute; and restores a
 * weight when its node is well below. A shorter window would follow the noise of shared hosts, and each move delays transactions
 * (journal/leader-shedding.md).
 */
final class WeightBalancer {
    private static final long WINDOW_NANOS = MINUTES.toNanos(1);

    /** The share of a window's samples in which a node must differ from its site. */
    private static final double MIN_SAMPLE_FRACTION = 0.9;

    private static final int MIN_DIFFERENCE_PERCENT = 15;
    private static final int HIGH_BUSY_PERCENT = 80;
    private static final int HIGH_DISK_PERCENT = 60;

    // A lowered weight aims at these values, or at the site's mean plus a tolerance if that is higher.
    private static final int TARGET_BUSY_PERCENT = 65;
    private static final int TARGET_DISK_PERCENT = 55;
    private static final int TOLERANCE_PERCENT = 2;

    /** The assumed demand on a node that has shed leaders, which exceeded its capacity. */
    private static final int SHEDDING_BUSY_PERCENT = 120;

    /** One window multiplies a weight by at most this factor. */
    private static final double MAX_RAISE_FACTOR = 1.25;

    /** A node that is busy for another reason, such as its clients, must not lose all its shards. */
    private static final int MIN_WEIGHT = NodeEntry.DEFAULT_WEIGHT / 3;

    /** With fewer shards per node, a move would only overload its target. */
    private static final int MIN_SHARDS_PER_NODE = 4;

    /** The pause between two moves that follow from new weights. */
    private static final long MOVE_PAUSE_NANOS = SECONDS.toNanos(1);

    /** After this time without a move, the replicas match the weights. */
    private static final long PACING_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private static final class SampleCounts {
        final IntSummaryStatistics busyPercent = new IntSummaryStatistics();
        int diskPercent;
        int highCount;
        int lowCount;
    }

    private record Sample(int nodeId, int busyPercent, int diskPercent) {}

    private final IntFunction<@Nullable Heartbeat> getHeartbeat;
    private final Map<Integer, SampleCounts> countsByNodeId = new TreeMap<>();
    private final Map<Integer, Integer> targetWeightByNodeId = new TreeMap<>();
    private int sampleCount;
    private long windowStartNanos;

    /** The states of all nodes at the last change of weights. Empty once moves are no longer paced. */
    private List<NodeEntry.State> pacedStates = List.of();

    private long lastMoveNanos;

    /** {@code getHeartbeat} returns null for a node that is not live. */
    WeightBalancer(IntFunction<@Nullable Heartbeat> getHeartbeat) {
        this.getHeartbeat = getHeartbeat;
    }

    /** Samples every node. The next window starts once all weights have reached their targets, and the moves have ended. */
    void advanceTime(Topology topology, long nowNanos) {
        targetWeightByNodeId.entrySet().removeIf(target -> {
            NodeEntry node = topology.getNode(target.getKey());
            return node == null || node.state() != NodeEntry.State.ACTIVE || node.weight() == target.getValue();
        });
        if (!topology.getMoves().isEmpty() || !targetWeightByNodeId.isEmpty()) {
            sampleCount = 0;
            lastMoveNanos = nowNanos;
        } else {
            if (nowNanos - lastMoveNanos >= PACING_TIMEOUT_NANOS) {
                pacedStates = List.of();
            }
            if (sampleCount++ == 0) {
                windowStartNanos = nowNanos;
                countsByNodeId.clear();
            }
            recordSamples(topology);
            if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
                topology.getSites().forEach(site -> selectTargetWeights(topology, site));
                pacedStates = targetWeightByNodeId.isEmpty() ? List.of() : listStates(topology);
                lastMoveNanos = nowNanos;
                sampleCount = 0;
            }
        }
    }

    /** Returns {@code topology} itself if it already has the target weights. */
    Topology applyWeights(Topology topology) {
        List<NodeEntry> nodes = topology.getNodes().stream()
                .map(node -> node.withWeight(targetWeightByNodeId.getOrDefault(node.getId(), node.weight())))
                .toList();
        return nodes.equals(topology.getNodes()) ? topology : topology.withNodes(nodes);
    }

    /** Returns the limit of unfinished moves. Replicas follow new weights one at a time, until a node joins or changes its state. */
    int getMaxMoveCount(Topology topology, long nowNanos) {
        if (pacedStates.isEmpty() || !pacedStates.equals(listStates(topology))) {
            return Rebalancer.MAX_MOVES;
        }
        return nowNanos - lastMoveNanos >= MOVE_PAUSE_NANOS ? 1 : 0;
    }

    private static List<NodeEntry.State> listStates(Topology topology) {
        return topology.getNodes().stream().map(NodeEntry::state).toList();
    }

    private void recordSamples(Topology topology) {
        LeaderPlacement leaders = topology.getLeaderPlacement();
        IntHashSet sheddingIds = new IntHashSet();
        IntHashSet substituteIds = new IntHashSet();
        leaders.shedShards().stream().forEach(shard -> {
            sheddingIds.add(topology.getFirstReplica(shard, leaders.getHomeSite(shard)));
            substituteIds.add(topology.getSubstituteId(shard, nodeId -> getHeartbeat.apply(nodeId) != null));
        });
        for (String site : topology.getSites()) {
            // The load of a node that leads another's shards says nothing about its own share.
            List<Sample> samples = Arrays.stream(topology.getHolderIds(site))
                    .filter(nodeId -> getHeartbeat.apply(nodeId) != null && !substituteIds.contains(nodeId))
                    .mapToObj(nodeId -> {
                        Heartbeat heartbeat = Objects.requireNonNull(getHeartbeat.apply(nodeId));
                        int busyPercent = sheddingIds.contains(nodeId)
                                ? SHEDDING_BUSY_PERCENT
                                : heartbeat.health().getUtilizationPercent();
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
            counts.busyPercent.accept(sample.busyPercent());
            counts.diskPercent = sample.diskPercent();
            if ((sample.busyPercent() >= HIGH_BUSY_PERCENT && busyExcess >= MIN_DIFFERENCE_PERCENT)
                    || (sample.diskPercent() >= HIGH_DISK_PERCENT && diskExcess >= MIN_DIFFERENCE_PERCENT)) {
                counts.highCount++;
            } else if (busyExcess <= -MIN_DIFFERENCE_PERCENT / 2
                    && MAX_RAISE_FACTOR * sample.diskPercent() < HIGH_DISK_PERCENT) {
                counts.lowCount++;
            }
        }
    }

    private void selectTargetWeights(Topology topology, String site) {
        Map<NodeEntry, SampleCounts> countsByNode = new LinkedHashMap<>();
        for (int nodeId : topology.getHolderIds(site)) {
            SampleCounts counts = countsByNodeId.get(nodeId);
            if (counts != null && isPersistent(counts.busyPercent.getCount())) {
                countsByNode.put(Objects.requireNonNull(topology.getNode(nodeId)), counts);
            }
        }
        double meanBusyPercent =
                countsByNode.values().stream().collect(averagingDouble(counts -> counts.busyPercent.getAverage()));
        if (countsByNode.values().stream().anyMatch(counts -> isPersistent(counts.highCount))) {
            lowerWeights(countsByNode, meanBusyPercent);
        }
        countsByNode.forEach((node, counts) -> {
            if (isPersistent(counts.lowCount)) {
                double factor =
                        Math.clamp(meanBusyPercent / Math.max(1, counts.busyPercent.getAverage()), 1, MAX_RAISE_FACTOR);
                setTargetWeight(node, node.weight() * factor);
            }
        });
    }

    /** Lowers all weights in one step, so that no node receives replicas that it would have to pass on. */
    private void lowerWeights(Map<NodeEntry, SampleCounts> countsByNode, double meanBusyPercent) {
        double meanDiskPercent = countsByNode.values().stream().collect(averagingDouble(counts -> counts.diskPercent));
        double maxBusyPercent = Math.max(TARGET_BUSY_PERCENT, meanBusyPercent + TOLERANCE_PERCENT);
        double maxDiskPercent = Math.max(TARGET_DISK_PERCENT, meanDiskPercent + TOLERANCE_PERCENT);
        ToDoubleFunction<SampleCounts> getMaxGrowth = counts ->
                Math.min(maxBusyPercent / counts.busyPercent.getAverage(), maxDiskPercent / counts.diskPercent);
        // A share is in the unit of the current weights. The nodes below their limits divide the remaining share.
        double remainingWeight =
                countsByNode.keySet().stream().mapToInt(NodeEntry::weight).sum();
        double remainingShare = remainingWeight;
        Map<NodeEntry, Double> shareByLimitedNode = new LinkedHashMap<>();
        for (var entry : countsByNode.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(getMaxGrowth)))
                .limit(countsByNode.size() - 1L)
                .toList()) {
            NodeEntry node = entry.getKey();
            double maxGrowth = getMaxGrowth.applyAsDouble(entry.getValue());
            if (maxGrowth < remainingShare / remainingWeight) {
                shareByLimitedNode.put(node, maxGrowth * node.weight());
                remainingShare -= maxGrowth * node.weight();
                remainingWeight -= node.weight();
            }
        }
        double growth = remainingShare / remainingWeight;
        shareByLimitedNode.forEach((node, share) -> setTargetWeight(node, share / growth));
    }

    private boolean isPersistent(long count) {
        return count >= MIN_SAMPLE_FRACTION * sampleCount;
    }

    private void setTargetWeight(NodeEntry node, double weight) {
        int targetWeight = Math.clamp(Math.round(weight), MIN_WEIGHT, NodeEntry.DEFAULT_WEIGHT);
        if (targetWeight != node.weight()) {
            targetWeightByNodeId.put(node.getId(), targetWeight);
        }
    }

    private static int getShardsPerNode(Topology topology, String site) {
        return Math.ceilDiv(topology.getRanges().getDataShardCount(), topology.getHolderIds(site).length);
    }
}
