package wold.node.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wold.item.ShardSplit;
import wold.node.recovery.ReplicaInventory.Replica;
import wold.placement.MapReset;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.recovery.ResetOrder;
import wold.routing.Member;
import wold.runtime.Generations;
import wold.time.RetentionPolicy;

/**
 * The shards that cannot serve without a possible loss of commits, and how to restart each from its longest log.
 *
 * @param emptyShards the shards of {@code orders} of which no entry survives, and which get no copy from a parent
 * @param incompleteShards the children that keep or get only a part of a split's copy
 * @param waitingShards the children that an interrupted recovery has left without their rows. They need no order
 * @param rowCopies the copies from replicas that will not lead
 * @param unlistedShards the children that the reset of the metadata group adds to the map. The nodes load their replicas only then, so if
 *     there are any, the data shards need a new plan after that reset
 * @param sourceReplicas the replicas with the longest logs, by shard, unless a copy replaces their rows
 * @param erasedReplicas the replicas with entries that {@code orders} erase
 * @param missingNodeIds the nodes that gave no inventory or are still loading, if a shard does not serve. The plan is valid
 *     only if there are none, because they may hold longer logs or continue to serve the old generation
 * @param mapReset the corrections of the map
 * @param tokenWaitMillis the time until no resend can arrive of a token that the lost disks have recorded
 */
public record ResetPlan(
        List<ResetOrder> orders,
        List<Integer> emptyShards,
        List<Integer> incompleteShards,
        List<Integer> waitingShards,
        List<RowCopy> rowCopies,
        List<Integer> unlistedShards,
        Map<Integer, Replica> sourceReplicas,
        List<Replica> erasedReplicas,
        Set<Integer> missingNodeIds,
        int metadataShard,
        MapReset mapReset,
        long tokenWaitMillis) {
    /** The copies start once the orders are applied. */
    public record Stage(List<ResetOrder> orders, List<RowCopy> rowCopies) {}

    static final Comparator<Replica> LOG_ORDER =
            Comparator.comparingLong(Replica::lastTerm).thenComparingLong(Replica::lastIndex);

    /**
     * Every node must answer, because the map names where replicas should be, and they may be anywhere else.
     *
     * @param inventories not empty
     * @param deployed the nodes that can hold replicas according to the operator's files, which a lost map does not affect
     * @param removedNames the nodes that have left the cluster according to those files
     * @param usedGeneration the highest generation of an earlier plan, which no surviving disk need remember
     */
    public static ResetPlan createPlan(
            List<ReplicaInventory> inventories, List<Member> deployed, List<String> removedNames, int usedGeneration) {
        ReplicaInventory newest = ReplicaInventory.findNewest(inventories);
        List<List<Integer>> votersByShard = newest.votersByShard();
        MapReset mapReset = createMapReset(
                newest,
                inventories.stream()
                        .mapToLong(ReplicaInventory::mapVersion)
                        .max()
                        .orElseThrow(),
                deployed,
                removedNames);
        Set<Integer> unansweredIds = Stream.concat(deployed.stream(), newest.holders().stream())
                .filter(member -> !removedNames.contains(member.name()))
                .map(Member::id)
                .collect(Collectors.toCollection(TreeSet::new));
        newest.removedIds().forEach(unansweredIds::remove);
        inventories.forEach(inventory -> unansweredIds.remove(inventory.nodeId()));
        int generation = Math.toIntExact(1
                + inventories.stream()
                        .mapToLong(ReplicaInventory::computeHighestGeneration)
                        .reduce(usedGeneration, Math::max));
        Map<Integer, List<Replica>> replicasByShard = inventories.stream()
                .flatMap(ReplicaInventory::streamAllReplicas)
                .collect(Collectors.groupingBy(Replica::shard));
        var plan = new ResetPlan(
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new TreeMap<>(),
                new ArrayList<>(),
                new TreeSet<>(),
                newest.metadataShard(),
                mapReset,
                computeTokenWaitMillis(inventories));
        IntFunction<List<Integer>> getVoters =
                shard -> mapReset.votersByShard().getOrDefault(shard, votersByShard.get(shard));
        BiConsumer<Integer, List<Integer>> addShard = (shard, voters) ->
                plan.addShard(shard, voters, replicasByShard.getOrDefault(shard, List.of()), unansweredIds, generation);
        var splits = new SplitRecovery(newest, inventories);
        for (int shard = 0; shard < votersByShard.size(); shard++) {
            boolean isEmptyCopy = newest.copyingShards().contains(shard)
                    && replicasByShard.getOrDefault(shard, List.of()).stream()
                            .allMatch(replica -> replica.lastIndex() == 0);
            // The child can have served in a lost map, so it needs a new generation too.
            if (isEmptyCopy && !plan.hasOrder(plan.metadataShard)) {
                // It elects a leader once the map is readable, or its split is abandoned.
                continue;
            }
            addShard.accept(shard, getVoters.apply(shard));
        }

        if (plan.hasOrder(plan.metadataShard)) {
            for (ShardSplit split : splits.addUnlistedSplits(getVoters)) {
                plan.unlistedShards.add(split.child());
                if (split.isUnfinished()) {
                    addShard.accept(split.child(), split.initialVoters());
                }
            }
            replicasByShard.values().stream()
                    .flatMap(List::stream)
                    .filter(replica -> replica.shard() >= votersByShard.size()
                            && replica.lastIndex() > 0
                            && !splits.hasTransferredRange(replica.shard()))
                    .forEach(plan.erasedReplicas::add);
        }
        plan.emptyShards.removeIf(shard -> splits.hasOrigin(shard)
                || (newest.copyingShards().contains(shard) && !splits.hasTransferredRange(shard)));
        plan.waitingShards.addAll(splits.listWaitingChildren());
        if (!plan.waitingShards.isEmpty()) {
            plan.missingNodeIds.addAll(unansweredIds);
        }
        // A replica that is loading may be a donor.
        plan.listShards().stream()
                .flatMap(splits::streamAncestors)
                .forEach(shard -> plan.addLoadingNodes(replicasByShard.getOrDefault(shard, List.of())));
        plan.listShards().stream().filter(splits::hasIncompleteRows).forEach(plan.incompleteShards::add);
        plan.listShards().stream()
                .filter(splits::hasOrigin)
                .flatMap(shard -> Stream.ofNullable(plan.sourceReplicas.remove(shard)))
                .filter(replica -> replica.lastIndex() > 0)
                .forEach(plan.erasedReplicas::add);
        List<ShardSplit> reopenedSplits = splits.listReopenedSplits(plan::hasOrder);
        plan.rowCopies.addAll(
                splits.listRowCopies(reopenedSplits, plan.orders.isEmpty() ? generation - 1 : generation));
        return plan.withMapReset(mapReset.withReopenedSplits(reopenedSplits));
    }

    /** Returns the shards that need this plan. */
    public List<Integer> listShards() {
        return Stream.concat(orders.stream().map(ResetOrder::shard), waitingShards.stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the work on the data shards in its order. A copy needs the reset of its child, and precedes that of its donor's shard. */
    public List<Stage> listDataStages() {
        List<Stage> stages = new ArrayList<>();
        List<ResetOrder> remainingOrders = new ArrayList<>(orders);
        remainingOrders.removeIf(order -> order.shard() == metadataShard);
        List<RowCopy> remainingCopies = new ArrayList<>(rowCopies);
        while (!remainingCopies.isEmpty()) {
            Set<Integer> donorShards =
                    remainingCopies.stream().map(copy -> copy.donor().shard()).collect(Collectors.toSet());
            List<RowCopy> copies = remainingCopies.stream()
                    .filter(copy -> !donorShards.contains(copy.child()))
                    .toList();
            List<ResetOrder> stageOrders = remainingOrders.stream()
                    .filter(order -> !donorShards.contains(order.shard()))
                    .toList();
            stages.add(new Stage(stageOrders, copies));
            remainingOrders.removeAll(stageOrders);
            remainingCopies.removeAll(copies);
        }
        stages.add(new Stage(remainingOrders, List.of()));
        return stages;
    }

    private ResetPlan withMapReset(MapReset newMapReset) {
        return new ResetPlan(
                orders,
                emptyShards,
                incompleteShards,
                waitingShards,
                rowCopies,
                unlistedShards,
                sourceReplicas,
                erasedReplicas,
                missingNodeIds,
                metadataShard,
                newMapReset,
                tokenWaitMillis);
    }

    public boolean hasSurvivingEntries(int shard) {
        Replica source = sourceReplicas.get(shard);
        return source != null && source.lastIndex() > 0;
    }

    private boolean hasOrder(int shard) {
        return orders.stream().anyMatch(order -> order.shard() == shard);
    }

    /** Returns the part of this plan that concerns {@code shards}. */
    public ResetPlan selectShards(Set<Integer> shards) {
        return new ResetPlan(
                orders.stream().filter(order -> shards.contains(order.shard())).toList(),
                emptyShards.stream().filter(shards::contains).toList(),
                incompleteShards.stream().filter(shards::contains).toList(),
                waitingShards,
                rowCopies.stream()
                        .filter(copy -> shards.contains(copy.child()) || !hasOrder(copy.child()))
                        .toList(),
                shards.contains(metadataShard) ? unlistedShards : List.of(),
                sourceReplicas.values().stream()
                        .filter(replica -> shards.contains(replica.shard()))
                        .collect(Collectors.toMap(Replica::shard, replica -> replica)),
                erasedReplicas.stream()
                        .filter(replica -> shards.contains(replica.shard()) || !hasOrder(replica.shard()))
                        .toList(),
                missingNodeIds,
                metadataShard,
                mapReset,
                tokenWaitMillis);
    }

    /** Returns whether it restarts a shard from an older log than {@code other} does. */
    public boolean hasOlderSourceThan(ResetPlan other) {
        Map<Integer, Replica> otherSourceByShard = other.collectSourcesAndDonors();
        // A nearer ancestor has a higher id.
        Comparator<Replica> order = Comparator.comparingInt(Replica::shard).thenComparing(LOG_ORDER);
        return collectSourcesAndDonors().entrySet().stream()
                .anyMatch(entry -> order.compare(
                                entry.getValue(), otherSourceByShard.getOrDefault(entry.getKey(), entry.getValue()))
                        < 0);
    }

    private Map<Integer, Replica> collectSourcesAndDonors() {
        Map<Integer, Replica> replicaByShard = new TreeMap<>(sourceReplicas);
        rowCopies.forEach(copy -> replicaByShard.put(copy.child(), copy.donor()));
        return replicaByShard;
    }

    /** A lost disk has recorded no outcome since the start of the process that runs in its place. */
    private static long computeTokenWaitMillis(List<ReplicaInventory> inventories) {
        long minUptimeMillis = inventories.stream()
                .mapToLong(ReplicaInventory::uptimeMillis)
                .min()
                .orElseThrow();
        return Math.max(0, RetentionPolicy.RESEND_WINDOW.toMillis() - minUptimeMillis);
    }

    private static MapReset createMapReset(
            ReplicaInventory newest, long cachedVersion, List<Member> deployed, List<String> removedNames) {
        Set<Integer> knownIds = new TreeSet<>(newest.removedIds());
        newest.holders().forEach(holder -> knownIds.add(holder.id()));
        List<Member> added = deployed.stream()
                .filter(member -> !knownIds.contains(member.id()))
                .toList();
        Map<Integer, List<Integer>> votersByShard = new TreeMap<>();
        for (Member holder : newest.holders()) {
            if (removedNames.contains(holder.name())) {
                List<Integer> successorIds = Stream.concat(newest.holders().stream(), added.stream())
                        .filter(member -> member.site().equals(holder.site()) && !removedNames.contains(member.name()))
                        .map(Member::id)
                        .toList();
                replaceVoter(newest.votersByShard(), votersByShard, holder.id(), successorIds);
            }
        }
        return new MapReset(cachedVersion, List.of(), removedNames, added, votersByShard, List.of());
    }

    private static void replaceVoter(
            List<List<Integer>> oldVotersByShard,
            Map<Integer, List<Integer>> newVotersByShard,
            int removedId,
            List<Integer> successorIds) {
        for (int shard = 0; shard < oldVotersByShard.size(); shard++) {
            var voters = new ArrayList<>(newVotersByShard.getOrDefault(shard, oldVotersByShard.get(shard)));
            if (voters.contains(removedId) && !voters.containsAll(successorIds)) {
                List<Integer> freeIds =
                        successorIds.stream().filter(id -> !voters.contains(id)).toList();
                voters.set(voters.indexOf(removedId), freeIds.get(shard % freeIds.size()));
                newVotersByShard.put(shard, voters);
            }
        }
    }

    private void addShard(
            int shard, List<Integer> voters, List<Replica> replicas, Set<Integer> unansweredIds, int generation) {
        boolean hasLostDisks = hasWaitReason(replicas, WaitReason.LOST_DISKS) || awaitsObsoleteVoter(voters, replicas);
        // The child of an abandoned split has no voters.
        if (voters.isEmpty() || (!hasLostDisks && replicas.stream().anyMatch(Replica::serving))) {
            return;
        }
        missingNodeIds.addAll(unansweredIds);
        addLoadingNodes(replicas);
        // A node creates only its initial replicas on an empty disk, so a shard that has moved may have none that
        // waits.
        if (!hasLostDisks && hasCompleteMajority(voters, replicas)) {
            addInterruptedReset(shard, voters, replicas);
            return;
        }
        Optional<Replica> source = replicas.stream().max(LOG_ORDER);
        source.ifPresent(replica -> sourceReplicas.put(shard, replica));
        int sourceId = source.map(Replica::nodeId).orElse(voters.getFirst());
        orders.add(new ResetOrder(shard, generation, sourceId, voters));
        replicas.stream()
                .filter(replica -> replica.nodeId() != sourceId && replica.lastIndex() > 0)
                .forEach(erasedReplicas::add);
        if (replicas.stream().allMatch(replica -> replica.lastIndex() == 0)) {
            emptyShards.add(shard);
        }
    }

    /** An obsolete voter never reports its term, so a replica that needs it stays incomplete, even under a leader that keeps its role. */
    private static boolean awaitsObsoleteVoter(List<Integer> voters, List<Replica> replicas) {
        return hasWaitReason(replicas, WaitReason.TERM_OF_MEMBER)
                && replicas.stream()
                        .anyMatch(replica ->
                                replica.waitReason() == WaitReason.OBSOLETE_DISK && voters.contains(replica.nodeId()))
                && !hasCompleteMajority(voters, replicas);
    }

    private void addLoadingNodes(List<Replica> replicas) {
        replicas.stream()
                .filter(replica -> replica.waitReason() == WaitReason.LOADING_STATE)
                .forEach(replica -> missingNodeIds.add(replica.nodeId()));
    }

    /** A node that has missed a move can still have a complete replica, which no longer votes. */
    private static boolean hasCompleteMajority(List<Integer> desiredVoters, List<Replica> replicas) {
        List<Integer> completeIds = replicas.stream()
                .filter(replica -> !replica.incomplete() && replica.waitReason() != WaitReason.OBSOLETE_DISK)
                .map(Replica::nodeId)
                .toList();
        Map<Integer, Integer> weightByVoterId =
                replicas.stream().max(LOG_ORDER).map(Replica::weightByVoterId).orElse(Map.of());
        return weightByVoterId.isEmpty()
                ? 2 * completeIds.size() > desiredVoters.size()
                : weightByVoterId.entrySet().stream()
                                .mapToInt(entry ->
                                        completeIds.contains(entry.getKey()) ? entry.getValue() : -entry.getValue())
                                .sum()
                        > 0;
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
            sourceReplicas.put(shard, source);
            erasedReplicas.addAll(earlierReplicas);
        }
    }

    private static boolean hasWaitReason(List<Replica> replicas, WaitReason reason) {
        return replicas.stream().anyMatch(replica -> replica.waitReason() == reason);
    }
}
