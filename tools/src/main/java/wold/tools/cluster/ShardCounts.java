package wold.tools.cluster;

import java.util.List;
import java.util.stream.Collectors;
import wold.node.NodeIdentity;
import wold.routing.Member;

/**
 * The shard count of a new cluster. Fewer shards batch more entries into each append, and more let a site grow further
 * (journal/shard-count.md).
 */
final class ShardCounts {
    /** Divides evenly among most small numbers of nodes and loops. */
    private static final int SHARDS_PER_STEP = 120;

    private static final int NODES_PER_STEP = 4;

    private ShardCounts() {}

    static int computeDefault(List<Member> founders) {
        long largestNodeCount = founders.stream()
                .filter(founder -> !founder.gatewayOnly())
                .collect(Collectors.groupingBy(Member::site, Collectors.counting()))
                .values()
                .stream()
                .reduce(1L, Math::max);
        return (int) Math.min(
                SHARDS_PER_STEP * Math.ceilDiv(largestNodeCount, NODES_PER_STEP), NodeIdentity.DEFAULT_SHARD_COUNT);
    }
}
