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
 * @param erasedReplicas the replicas with entries that {@code orders} erase
 * @param missingNodeIds the nodes that gave no inventory or are still loading, if a shard does not serve. The plan is valid
 *     only if there are none, because they may hold longer logs or continue to serve the old generation
 */
public record ResetPlan(
        List<ResetOrder> orders, List<Integer> emptyShards, List<Replica> erasedReplicas, Set<Integer> missingNodeIds) {
    private static final Comparator<Replica> LOG_ORDER =
            Comparator.comparingLong(Replica::lastTerm).thenComparingLong(Replica::lastIndex);

    /**
     * Every node must answer, because the map names where replicas should be, and they may be anywhere else.
     *
     * @param inventories not empty
     * @param deployedIds the nodes that can hold replicas according to the operator's files, which a lost map does not affect
     * @param usedGeneration the highest generation of an earlier plan, which no surviving disk need remember
     */
    public static ResetPlan createPlan(
            List<ReplicaInventory> inventories, List<Integer> deployedIds, int usedGeneration) {
        ReplicaInventory newest = Collections.max(inventories, Comparator.comparingLong(ReplicaInventory::mapVersion));
        List<List<Integer>> votersByShard = newest.votersByShard();
        Set<Integer> unansweredIds = new TreeSet<>(deployedIds);
        unansweredIds.addAll(newest.holderIds());
        newest.removedIds().forEach(unansweredIds::remove);
        inventories.forEach(inventory -> unansweredIds.remove(inventory.nodeId()));
        long highestTerm = inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .mapToLong(Replica::term)
                .max()
                .orElse(0);
        int generation = Math.toIntExact(Math.max(usedGeneration, Generations.getGeneration(highestTerm)) + 1);
        Map<Integer, List<Replica>> replicasByShard = inventories.stream()
                .flatMap(inventory -> inventory.replicas().stream())
                .collect(Collectors.groupingBy(Replica::shard));
        var plan = new ResetPlan(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new TreeSet<>());
        for (int shard = 0; shard < votersByShard.size(); shard++) {
            plan.addShard(
                    shard,
                    votersByShard.get(shard),
                    replicasByShard.getOrDefault(shard, List.of()),
                    unansweredIds,
                    generation);
        }
        return plan;
    }

    private void addShard(
            int shard, List<Integer> voters, List<Replica> replicas, Set<Integer> unansweredIds, int generation) {
        boolean hasLostDisks = hasWaitReason(replicas, WaitReason.LOST_DISKS);
        if (!hasLostDisks && replicas.stream().anyMatch(Replica::serving)) {
            return;
        }
        missingNodeIds.addAll(unansweredIds);
        replicas.stream()
                .filter(replica -> replica.waitReason() == WaitReason.LOADING_STATE)
                .forEach(replica -> missingNodeIds.add(replica.nodeId()));
        // A node creates only its initial replicas on an empty disk, so a shard that has moved may have none that
        // waits.
        long completeCount = replicas.stream()
                .filter(replica -> !replica.incomplete() && replica.waitReason() != WaitReason.OBSOLETE_DISK)
                .count();
        if (!hasLostDisks && 2 * completeCount > voters.size()) {
            addInterruptedReset(shard, voters, replicas);
            return;
        }
        int sourceId = replicas.stream().max(LOG_ORDER).map(Replica::nodeId).orElse(voters.getFirst());
        orders.add(new ResetOrder(shard, generation, sourceId, voters));
        replicas.stream()
                .filter(replica -> replica.nodeId() != sourceId && replica.lastIndex() > 0)
                .forEach(erasedReplicas::add);
        if (replicas.stream().allMatch(replica -> replica.lastIndex() == 0)) {
            emptyShards.add(shard);
        }
    }

    /** Repeats the order of a generation without a first election, which needs every voter, if a voter is obsolete. */
    private void addInterruptedReset(int shard, List<Integer> voters, List<Replica> replicas) {
        Replica source = Collections.max(replicas, LOG_ORDER);
        int generation = Math.toIntExact(Generations.getGeneration(source.lastTerm()));
        List<Replica> earlierReplicas = replicas.stream()
                .filter(replica ->
                        replica.lastIndex() > 0 && Generations.isLaterGeneration(source.lastTerm(), replica.lastTerm()))
                .toList();
        if (source.lastTerm() == Generations.getFirstTerm(generation)
                && earlierReplicas.stream().anyMatch(replica -> voters.contains(replica.nodeId()))) {
            orders.add(new ResetOrder(shard, generation, source.nodeId(), voters));
            erasedReplicas.addAll(earlierReplicas);
        }
    }

    private static boolean hasWaitReason(List<Replica> replicas, WaitReason reason) {
        return replicas.stream().anyMatch(replica -> replica.waitReason() == reason);
    }
}
