package wold.node.recovery;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wold.item.ShardSplit;
import wold.metadata.ClusterMap;
import wold.node.NodeStatus;
import wold.raft.ReplicaStatus;
import wold.raft.ReplicaStatus.WaitReason;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.Generations;

/**
 * What one node contributes to a {@link ResetPlan}; the response of {@code DescribeReplicas}.
 *
 * @param mapVersion the version of the cached map
 * @param votersByShard the desired voters in the newest map that the node has cached or logged
 * @param holders the nodes of that map that can hold replicas
 * @param removedIds the nodes that have left the cluster
 * @param copyingShards the children that their empty replicas may found
 * @param survivingMapVersion the version of that newest map
 * @param hasQuarantinedState whether the data directory has a damaged state, which no recovery reads
 */
public record ReplicaInventory(
        int nodeId,
        long uptimeMillis,
        long mapVersion,
        int metadataShard,
        List<List<Integer>> votersByShard,
        List<Member> holders,
        List<Integer> removedIds,
        List<Replica> replicas,
        List<Integer> copyingShards,
        long survivingMapVersion,
        Splits splits,
        boolean hasQuarantinedState) {

    /**
     * The state of the splits.
     *
     * @param mapSplits those of the newest map, in the order of their children
     * @param startHashByShard the data shards of that map
     */
    public record Splits(List<ShardSplit> mapSplits, Map<Integer, Long> startHashByShard, List<ReplicaRange> ranges) {}

    /**
     * The components are those of {@code ReplicaStatus}.
     *
     * @param weightByVoterId the replica's configuration; empty for a replica that is not loaded
     */
    public record Replica(
            int nodeId,
            int shard,
            long term,
            long lastTerm,
            long lastIndex,
            boolean serving,
            boolean incomplete,
            WaitReason waitReason,
            Map<Integer, Integer> weightByVoterId) {

        static Replica createFrom(int nodeId, ReplicaStatus status, WaitReason waitReason) {
            return new Replica(
                    nodeId,
                    status.shard(),
                    status.term(),
                    status.lastTerm(),
                    status.lastIndex(),
                    status.isServing(),
                    status.isIncomplete(),
                    waitReason,
                    status.configuration().voters().stream()
                            .filter(_ -> status.waitReason() != WaitReason.LOADING_STATE)
                            .collect(Collectors.toMap(id -> id, status.configuration()::getWeight)));
        }
    }

    /** Includes the replicas of the shards that the node's map lacks. */
    Stream<Replica> streamAllReplicas() {
        return Stream.concat(
                replicas.stream(), splits.ranges.stream().flatMap(range -> Stream.ofNullable(range.unlistedReplica())));
    }

    /** Returns whether the node's map has the groups through {@code shard}, and no replica is loading. */
    public boolean hasLoadedShard(int shard) {
        return mapVersion == survivingMapVersion
                && shard < votersByShard.size()
                && streamAllReplicas()
                                .filter(replica -> replica.shard() <= shard)
                                .count()
                        == replicas.stream()
                                .filter(replica ->
                                        replica.shard() <= shard && replica.waitReason() != WaitReason.LOADING_STATE)
                                .count();
    }

    /** A map's version carries its generation as a term does. */
    public long computeHighestGeneration() {
        return Generations.getGeneration(
                streamAllReplicas().mapToLong(Replica::term).reduce(mapVersion, Math::max));
    }

    static ReplicaInventory findNewest(List<ReplicaInventory> inventories) {
        return Collections.max(inventories, Comparator.comparingLong(ReplicaInventory::survivingMapVersion));
    }

    /** Returns the nodes that lack a complete replica of a shard for which the newest map names them as voters. */
    public static Set<Integer> findIncompleteVoterIds(List<ReplicaInventory> inventories) {
        List<Set<Integer>> idsByShard = findNewest(inventories).votersByShard().stream()
                .<Set<Integer>>map(HashSet::new)
                .toList();
        inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .filter(replica -> !replica.incomplete() && replica.waitReason() == WaitReason.NONE)
                .filter(replica -> replica.shard() < idsByShard.size())
                .forEach(replica -> idsByShard.get(replica.shard()).remove(replica.nodeId()));
        return idsByShard.stream().flatMap(Set::stream).collect(Collectors.toSet());
    }

    /** Returns a replica of a voter of the newest map that cannot catch up, because its disk precedes a recovery. */
    public static Optional<Replica> findObsoleteVoter(List<ReplicaInventory> inventories) {
        List<List<Integer>> idsByShard = findNewest(inventories).votersByShard();
        return inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .filter(replica -> replica.waitReason() == WaitReason.OBSOLETE_DISK
                        && replica.shard() < idsByShard.size()
                        && idsByShard.get(replica.shard()).contains(replica.nodeId()))
                .findFirst();
    }

    public static ReplicaInventory createFrom(
            NodeStatus status,
            ClusterMap map,
            List<ReplicaRange> ranges,
            long uptimeMillis,
            boolean hasQuarantinedState) {
        int nodeId = status.self().id();
        Topology topology = map.topology();
        return new ReplicaInventory(
                nodeId,
                uptimeMillis,
                status.map().version(),
                topology.getMetadataShard(),
                IntStream.range(0, topology.getGroupCount())
                        .mapToObj(shard -> Arrays.stream(topology.getReplicas(shard))
                                .filter(_ -> !topology.getRanges().isAbandoned(shard))
                                .boxed()
                                .toList())
                        .toList(),
                topology.getNodes().stream()
                        .filter(node -> node.state() != NodeEntry.State.REMOVED
                                && !node.member().gatewayOnly())
                        .map(NodeEntry::member)
                        .toList(),
                topology.getNodes().stream()
                        .filter(node -> node.state() == NodeEntry.State.REMOVED)
                        .map(NodeEntry::getId)
                        .toList(),
                status.replicas().stream()
                        .map(replica -> Replica.createFrom(nodeId, replica, replica.waitReason()))
                        .toList(),
                topology.getRanges().getSplits().stream()
                        .map(ShardSplit::child)
                        .filter(map::isNewCopy)
                        .toList(),
                map.version(),
                new Splits(
                        topology.getRanges().getSplits(),
                        topology.getRanges()
                                .streamDataShards()
                                .boxed()
                                .collect(Collectors.toMap(
                                        shard -> shard,
                                        shard -> topology.getRanges()
                                                .getRange(shard)
                                                .start())),
                        ranges),
                hasQuarantinedState);
    }
}
