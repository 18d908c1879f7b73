package wold.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Intervals and limits of the control plane.
 *
 * @param gossipIntervalNanos the interval at which a node compares its map version with one neighbor
 * @param heartbeatIntervalNanos the interval of a node's heartbeat to the metadata group; longer in large clusters
 * @param controlIntervalNanos the interval of the controller's steps and of reports of finished moves; longer in large clusters
 * @param updateTimeoutNanos for how long a change of the map, or the deletion of a table, is retried
 * @param replacementDelayNanos the silence after which a node's replicas move to other nodes of its site
 * @param leaderSiteDelayNanos for how long, beyond two heartbeats, another site order must be better before leaders move
 * @param leaderSiteCount over how many of the two nearest sites the leaders are spread. 2 halves each leader's load and a
 *     failover's backlog. The default is 1, because a transaction with leaders in two sites takes a further round trip; use 2
 *     where the leaders' CPU limits throughput and no item is hot (journal/leader-shedding.md)
 * @param maxMovesPerNode the unfinished moves toward one node; a move from a live node has a lower limit
 * @param expiryRowsPerSecond per loop, the unexpired rows that item expiry may scan while it finds few expired ones
 * @param expiryPassIntervalNanos the shortest interval between the starts of two expiry scans of a shard
 */
public record PlacementSettings(
        long gossipIntervalNanos,
        long heartbeatIntervalNanos,
        long controlIntervalNanos,
        long updateTimeoutNanos,
        long replacementDelayNanos,
        long leaderSiteDelayNanos,
        int leaderSiteCount,
        int maxMovesPerNode,
        int expiryRowsPerSecond,
        long expiryPassIntervalNanos) {

    public static final PlacementSettings DEFAULT = new PlacementSettings(
            MILLISECONDS.toNanos(200),
            MILLISECONDS.toNanos(500),
            MILLISECONDS.toNanos(200),
            SECONDS.toNanos(5),
            SECONDS.toNanos(30),
            SECONDS.toNanos(1),
            1,
            64,
            5_000,
            SECONDS.toNanos(10));

    /** Bounds the heartbeats of the whole cluster, before they are collected, to 1,000 per second. */
    public long getHeartbeatIntervalNanos(int nodeCount) {
        return Math.max(heartbeatIntervalNanos, MILLISECONDS.toNanos(nodeCount));
    }

    /** Every node processes every version of the map, so a larger cluster puts more changes into each. */
    public long getMapIntervalNanos(int nodeCount) {
        return MILLISECONDS.toNanos(nodeCount);
    }

    public PlacementSettings withReplacementDelayNanos(long newReplacementDelayNanos) {
        return withPolicies(newReplacementDelayNanos, leaderSiteCount);
    }

    public PlacementSettings withPolicies(long newReplacementDelayNanos, int newLeaderSiteCount) {
        return new PlacementSettings(
                gossipIntervalNanos,
                heartbeatIntervalNanos,
                controlIntervalNanos,
                updateTimeoutNanos,
                newReplacementDelayNanos,
                leaderSiteDelayNanos,
                newLeaderSiteCount,
                maxMovesPerNode,
                expiryRowsPerSecond,
                expiryPassIntervalNanos);
    }
}
