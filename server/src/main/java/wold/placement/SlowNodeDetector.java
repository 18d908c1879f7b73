package wold.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import wold.routing.Topology;

/**
 * Finds the nodes of the leader site whose loops stay far slower than those of the site's other nodes. Overload slows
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
    /** A node recovers as soon as it has no leaders, so without this delay they would return and leave again. */
    private static final long HOLD_DOWN_NANOS = MINUTES.toNanos(5);

    private final Map<Integer, Long> slowUntilNanosByNodeId = new HashMap<>();
    private Map<Integer, Long> outlierSinceNanosByNodeId = new HashMap<>();

    /** {@code getTickMillis} returns a node's mean tick interval, or 0 if that is normal or unknown. */
    void advanceTime(Topology topology, IntUnaryOperator getTickMillis, long nowNanos) {
        int[] nodeIds = topology.getHolderIds(topology.getLeaderSites().getFirst());
        int[] followerIds = topology.getHolderIds(topology.getLeaderSites().get(1));
        int limitMillis = nodeIds.length > 1
                ? Math.max(MIN_TICK_MILLIS, OUTLIER_FACTOR * findLowerMedian(nodeIds, getTickMillis))
                : Math.max(
                        ONLY_NODE_MIN_TICK_MILLIS,
                        ONLY_NODE_OUTLIER_FACTOR * findLowerMedian(followerIds, getTickMillis));
        Map<Integer, Long> outliers = new HashMap<>();
        for (int nodeId : nodeIds) {
            if (getTickMillis.applyAsInt(nodeId) > limitMillis) {
                long sinceNanos = outlierSinceNanosByNodeId.getOrDefault(nodeId, nowNanos);
                outliers.put(nodeId, sinceNanos);
                if (nowNanos - sinceNanos >= DELAY_NANOS) {
                    slowUntilNanosByNodeId.put(nodeId, nowNanos + HOLD_DOWN_NANOS);
                }
            }
        }
        outlierSinceNanosByNodeId = outliers;
        slowUntilNanosByNodeId.values().removeIf(untilNanos -> untilNanos <= nowNanos);
    }

    boolean isSlow(int nodeId) {
        return slowUntilNanosByNodeId.containsKey(nodeId);
    }

    private static int findLowerMedian(int[] nodeIds, IntUnaryOperator getTickMillis) {
        int[] sorted = Arrays.stream(nodeIds).map(getTickMillis).sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
