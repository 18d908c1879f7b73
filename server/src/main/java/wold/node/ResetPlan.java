package wold.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import wold.node.ReplicaInventory.Replica;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.ResetOrder;
import wold.runtime.Generations;

/**
 * The shards that cannot serve without a possible loss of commits, and how to restart each from its longest log.
 *
 * @param emptyShards the shards of {@code orders} of which no entry survives
 * @param missingNodeIds voters of shards without service that gave no inventory or are still loading. The plan is valid
 *     only if there are none, because they may hold longer logs or continue to serve the old generation
 */
public record ResetPlan(List<ResetOrder> orders, List<Integer> emptyShards, Set<Integer> missingNodeIds) {
    /** {@code inventories} is not empty. */
    public static ResetPlan createPlan(List<ReplicaInventory> inventories) {
        List<List<Integer>> votersByShard = Collections.max(
                        inventories, Comparator.comparingLong(ReplicaInventory::mapVersion))
                .votersByShard();
        Set<Integer> answeringIds =
                inventories.stream().map(ReplicaInventory::nodeId).collect(Collectors.toSet());
        Map<Integer, List<Replica>> replicasByShard = inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .collect(Collectors.groupingBy(Replica::shard));
        var plan = new ResetPlan(new ArrayList<>(), new ArrayList<>(), new TreeSet<>());
        for (int shard = 0; shard < votersByShard.size(); shard++) {
            plan.addShard(
                    shard, votersByShard.get(shard), replicasByShard.getOrDefault(shard, List.of()), answeringIds);
        }
        return plan;
    }

    private void addShard(int shard, List<Integer> voters, List<Replica> replicas, Set<Integer> answeringIds) {
        boolean hasLostDisks = hasWaitReason(replicas, WaitReason.LOST_DISKS);
        if (!hasLostDisks && replicas.stream().anyMatch(Replica::serving)) {
            return;
        }
        voters.stream().filter(nodeId -> !answeringIds.contains(nodeId)).forEach(missingNodeIds::add);
        replicas.stream()
                .filter(replica -> replica.waitReason() == WaitReason.LOADING_STATE)
                .forEach(replica -> missingNodeIds.add(replica.nodeId()));
        // A node creates only its initial replicas on an empty disk, so a shard that has moved may have none that
        // waits.
        long completeCount =
                replicas.stream().filter(replica -> !replica.incomplete()).count();
        if (!hasLostDisks && 2 * completeCount > voters.size() && !hasWaitReason(replicas, WaitReason.OBSOLETE_DISK)) {
            return;
        }
        int sourceId = replicas.stream()
                .max(Comparator.comparingLong(Replica::lastTerm).thenComparingLong(Replica::lastIndex))
                .map(Replica::nodeId)
                .orElse(voters.getFirst());
        long highestTerm = replicas.stream().mapToLong(Replica::term).max().orElse(0);
        orders.add(
                new ResetOrder(shard, Math.toIntExact(Generations.getGeneration(highestTerm) + 1), sourceId, voters));
        if (replicas.stream().allMatch(replica -> replica.lastIndex() == 0)) {
            emptyShards.add(shard);
        }
    }

    private static boolean hasWaitReason(List<Replica> replicas, WaitReason reason) {
        return replicas.stream().anyMatch(replica -> replica.waitReason() == reason);
    }
}
