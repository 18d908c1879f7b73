package wold.placement;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import wold.item.ShardSplit;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * What an operator states about the changes of the cluster map that a reset of the metadata group may have lost.
 *
 * @param minVersion the newest version that any node has
 * @param keptKeyIds the keys that stay valid. Any other may have been revoked by a lost change
 * @param removedNames the names of nodes that were removed
 * @param addedMembers nodes that the map lacks
 * @param votersByShard by slot, for the shards with a removed voter
 * @param reopenedSplits the splits that the map must list as published and unfinished, or must add as abandoned. Only this component applies to data shards
 */
public record MapReset(
        long minVersion,
        List<String> keptKeyIds,
        List<String> removedNames,
        List<Member> addedMembers,
        Map<Integer, List<Integer>> votersByShard,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ShardSplit> reopenedSplits) {
    public static final MapReset DEFAULT = new MapReset(0, List.of(), List.of(), List.of(), Map.of(), List.of());

    /** No element may be null.  The signed JSON omits an empty {@code reopenedSplits}. */
    public MapReset {
        reopenedSplits = List.copyOf(Objects.requireNonNullElse(reopenedSplits, List.of()));
        keptKeyIds = List.copyOf(keptKeyIds);
        removedNames = List.copyOf(removedNames);
        addedMembers = List.copyOf(addedMembers);
        votersByShard = votersByShard.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, entry -> List.copyOf(entry.getValue())));
    }

    public MapReset withKeptKeyIds(List<String> ids) {
        return new MapReset(minVersion, ids, removedNames, addedMembers, votersByShard, reopenedSplits);
    }

    public MapReset withReopenedSplits(List<ShardSplit> splits) {
        return new MapReset(minVersion, keptKeyIds, removedNames, addedMembers, votersByShard, splits);
    }

    public Set<Integer> findRemovedIds(Topology topology) {
        return topology.getNodes().stream()
                .filter(this::isRemoved)
                .map(NodeEntry::getId)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Also keeps {@code requesterKeyId}. Throws {@link IllegalArgumentException} for an invalid assignment, or if no admin key would remain. */
    public ClusterMap applyTo(ClusterMap map, String requesterKeyId) {
        ClusterMap result = map.withTopology(map.topology()
                .withNodes(map.topology().getNodes().stream()
                        .map(node -> isRemoved(node) ? node.withState(NodeEntry.State.REMOVED) : node)
                        .toList()));
        for (String id : map.accessKeys().keySet()) {
            if (!id.equals(requesterKeyId) && !keptKeyIds.contains(id)) {
                result = result.withoutAccessKey(id);
            }
        }
        List<String> adminIds = listAdminIds(map);
        if (!adminIds.isEmpty() && listAdminIds(result).isEmpty()) {
            throw new IllegalArgumentException(describeLostAdmins(adminIds));
        }
        for (Member member : addedMembers) {
            result = MembershipChanges.addNode(result, member).map();
        }
        result = SplitCommands.reopenSplits(result, reopenedSplits);
        return result.withTopology(assignVoters(result.topology()));
    }

    public static String describeLostAdmins(List<String> adminIds) {
        return "the recovery would revoke every key with the group admin and no expiry, after which no key could be created."
                + " Add --keep-key with one of " + adminIds + " that was never revoked";
    }

    private static List<String> listAdminIds(ClusterMap map) {
        return map.accessKeys().values().stream()
                .filter(AccessKey::isUnlimitedAdmin)
                .map(AccessKey::id)
                .toList();
    }

    private boolean isRemoved(NodeEntry node) {
        return removedNames.contains(node.member().name());
    }

    private Topology assignVoters(Topology topology) {
        int[][] replicasByShard = topology.copyReplicas();
        for (int shard = 0; shard < replicasByShard.length; shard++) {
            List<Integer> voters = votersByShard.get(shard);
            if (voters != null) {
                replicasByShard[shard] =
                        voters.stream().distinct().mapToInt(Integer::intValue).toArray();
            }
            checkVoters(topology, shard, replicasByShard[shard]);
        }
        return topology.withAssignment(
                replicasByShard,
                topology.getMoves().stream()
                        .filter(move -> !topology.hasState(move.sourceId(), NodeEntry.State.REMOVED)
                                && !topology.hasState(topology.getTargetId(move), NodeEntry.State.REMOVED))
                        .toList());
    }

    private static void checkVoters(Topology topology, int shard, int[] voters) {
        boolean isValid = voters.length == topology.getSlotCount();
        for (int slot = 0; slot < voters.length; slot++) {
            NodeEntry node = topology.getNode(voters[slot]);
            isValid &= node != null
                    && node.state() != NodeEntry.State.REMOVED
                    && !node.member().gatewayOnly()
                    && node.getSite().equals(topology.getSlotSite(slot));
        }
        if (!isValid) {
            throw new IllegalArgumentException(
                    "voters=%s of shard=%d must be %d nodes that can hold shards, in the order of sites=%s"
                            .formatted(Arrays.toString(voters), shard, topology.getSlotCount(), topology.getSites()));
        }
    }
}
