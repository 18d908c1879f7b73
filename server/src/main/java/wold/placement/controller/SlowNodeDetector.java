package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import wold.routing.Topology;

/**
 * Finds the nodes of the first two sites whose loops stay far slower than those of the site's other nodes. Overload slows
 * all of them alike, and would follow the leaders to any site (journal/stable-leadership.md).
 */
final class SlowNodeDetector {
    /** Admission control holds the ticks of a loop that is merely at its capacity about 15 ms apart. */
    private static final int MIN_TICK_MILLIS = 25;

    private static final int OUTLIER_FACTOR = 3;
    /** A site's only node is compared with followers, which have less work, so it must be far slower. */
    private static final int ONLY_NODE_OUTLIER_FACTOR = 20;

    private static final int ONLY_NODE_MIN_TICK_MILLIS = 200;
    /** Longer than the compilation that follows a node's first takeover. */
    private static final long DELAY_NANOS = SECONDS.toNanos(15);
    /** The further a node exceeds the limit, the shorter the delay, by up to this factor. */
    private static final int MAX_DELAY_DIVISOR = 3;
    /** A node recovers as soon as it has no leaders, so without this delay they would return and leave again. */
    private static final long HOLD_DOWN_NANOS = MINUTES.toNanos(5);

    private final Map<Integer, Long> holdDownEndNanosByNodeId = new HashMap<>();
    private final Set<Integer> slowFollowerIds = new HashSet<>();
    /** For each present outlier of the first site, how much of the delay has passed. */
    private Map<Integer, Long> outlierNanosByNodeId = Map.of();

    /** {@code getTickMillis} returns a node's mean tick interval, or 0 if that is normal or unknown. */
    void advanceTime(Topology topology, IntUnaryOperator getTickMillis, long nowNanos, long elapsedNanos) {
        holdDownEndNanosByNodeId.values().removeIf(endNanos -> endNanos <= nowNanos);
        Map<Integer, Long> outliers = new HashMap<>();
        findOutliers(topology, 0, getTickMillis).forEach((nodeId, ratio) -> {
            long outlierNanos = outlierNanosByNodeId.getOrDefault(nodeId, 0L)
                    + (long) (elapsedNanos * Math.min(ratio, MAX_DELAY_DIVISOR));
            outliers.put(nodeId, outlierNanos);
            if (outlierNanos >= DELAY_NANOS) {
                holdDownEndNanosByNodeId.put(nodeId, nowNanos + HOLD_DOWN_NANOS);
            }
        });
        outlierNanosByNodeId = outliers;
        slowFollowerIds.clear();
        slowFollowerIds.addAll(findOutliers(topology, 1, getTickMillis).keySet());
    }

    /** Returns whether the node has recently been too slow as a leader, or is too slow even as a follower. */
    boolean isSlow(int nodeId) {
        return holdDownEndNanosByNodeId.containsKey(nodeId) || slowFollowerIds.contains(nodeId);
    }

    /** Returns the nodes of the site at {@code siteRank} that exceed its limit, each with its multiple of the limit. */
    private static Map<Integer, Double> findOutliers(Topology topology, int siteRank, IntUnaryOperator getTickMillis) {
        int[] nodeIds = topology.getHolderIds(topology.getLeaderSites().get(siteRank));
        int[] followerIds = topology.getHolderIds(topology.getLeaderSites().getLast());
        int limitMillis = nodeIds.length > 1
                ? Math.max(MIN_TICK_MILLIS, OUTLIER_FACTOR * findLowerMedian(nodeIds, getTickMillis))
                : Math.max(
                        ONLY_NODE_MIN_TICK_MILLIS,
                        ONLY_NODE_OUTLIER_FACTOR * findLowerMedian(followerIds, getTickMillis));
        return Arrays.stream(nodeIds)
                .filter(nodeId -> getTickMillis.applyAsInt(nodeId) > limitMillis)
                .boxed()
                .collect(Collectors.toMap(
                        nodeId -> nodeId, nodeId -> (double) getTickMillis.applyAsInt(nodeId) / limitMillis));
    }

    private static int findLowerMedian(int[] nodeIds, IntUnaryOperator getTickMillis) {
        int[] sorted = Arrays.stream(nodeIds).map(getTickMillis).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
