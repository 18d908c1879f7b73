package wold.node.monitoring;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import wold.item.ShardRanges;
import wold.item.ShardSplit;
import wold.routing.NodeEntry;
import wold.routing.Site;
import wold.routing.Topology;

/**
 * The response of {@code DescribeCluster}: the placement in one node's cached map.
 *
 * @param leaderSites in order of preference
 * @param preferredLeaderIds by shard, the metadata group included
 * @param followerIds by shard, the other replicas
 * @param moveCount the replicas that are moving to another node
 * @param ranges of the data shards, in hash order. The first shard without one is the metadata group
 * @param sites in slot order
 */
public record ClusterReport(
        List<Node> nodes,
        List<String> leaderSites,
        List<Integer> preferredLeaderIds,
        List<List<Integer>> followerIds,
        int moveCount,
        List<Range> ranges,
        List<Site> sites,
        List<ShardSplit> splits) {

    /** The hashes from {@code startHash} to the start of the next range. */
    public record Range(int shard, long startHash) {}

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
                IntStream.range(0, topology.getGroupCount())
                        .mapToObj(shard -> topology.getCandidates(shard)[0])
                        .toList(),
                IntStream.range(0, topology.getGroupCount())
                        .mapToObj(shard -> IntStream.of(topology.getCandidates(shard))
                                .skip(1)
                                .boxed()
                                .toList())
                        .toList(),
                topology.getMoves().size(),
                listRanges(topology.getRanges()),
                topology.getSiteEntries(),
                topology.getRanges().getSplits());
    }

    public ShardRanges createRangeTable() {
        Set<Integer> dataShards = ranges.stream().map(Range::shard).collect(Collectors.toSet());
        return new ShardRanges(
                ranges.stream().mapToLong(Range::startHash).toArray(),
                ranges.stream().mapToInt(Range::shard).toArray(),
                IntStream.range(0, preferredLeaderIds.size())
                        .filter(shard -> !dataShards.contains(shard))
                        .findFirst()
                        .orElseThrow(),
                splits);
    }

    /** Returns the data shards and the metadata group. */
    public List<Integer> listPublishedShards() {
        IntStream shards = IntStream.range(0, preferredLeaderIds.size());
        return (splits.isEmpty() ? shards : shards.filter(createRangeTable()::isPublished))
                .boxed()
                .toList();
    }

    private static List<Range> listRanges(ShardRanges table) {
        return IntStream.range(0, table.getDataShardCount())
                .map(table::getShardOfRangeIndex)
                .mapToObj(shard -> new Range(shard, table.getRange(shard).start()))
                .toList();
    }
}
