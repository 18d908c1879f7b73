package wold.node.monitoring;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * The response of {@code DescribeCluster}: the placement in one node's cached map.
 *
 * @param leaderSites in order of preference
 * @param preferredLeaderIds by shard; the last shard is the metadata group
 * @param followerIds by shard, the other replicas
 * @param moveCount the replicas that are moving to another node
 * @param shedLeaderCountByNode by name, the nodes whose leaders are in another site because they were saturated
 */
public record ClusterReport(
        List<Node> nodes,
        List<String> leaderSites,
        List<Integer> preferredLeaderIds,
        List<List<Integer>> followerIds,
        int moveCount,
        Map<String, Long> shedLeaderCountByNode) {

    public ClusterReport {
        // A node of release 0.1.0 omits it.
        shedLeaderCountByNode = Objects.requireNonNullElse(shedLeaderCountByNode, Map.of());
    }

    /** A current or removed member. */
    public record Node(int id, String name, String site, String endpoint, NodeEntry.State state) {}

    public static ClusterReport createFrom(Topology topology) {
        return new ClusterReport(
                topology.getNodes().stream()
                        .map(node -> new Node(
                                node.getId(),
                                node.member().name(),
                                node.getSite(),
                                node.member().endpoint(),
                                node.state()))
                        .toList(),
                topology.getLeaderSites(),
                IntStream.rangeClosed(0, topology.getShardCount())
                        .mapToObj(shard -> topology.getCandidates(shard)[0])
                        .toList(),
                IntStream.rangeClosed(0, topology.getShardCount())
                        .mapToObj(shard -> IntStream.of(topology.getCandidates(shard))
                                .skip(1)
                                .boxed()
                                .toList())
                        .toList(),
                topology.getMoves().size(),
                topology.countShedLeaders());
    }
}
