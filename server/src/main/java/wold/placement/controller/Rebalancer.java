package wold.placement.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;
import wold.routing.Move;
import wold.routing.NodeEntry.State;
import wold.routing.Topology;

/**
 * Starts the moves that empty the nodes that are not ACTIVE and give the others equal shares of each slot, as far as their disks allow. It moves
 * only a node's excess, from one end of its range, and to as few nodes as possible, because each replica peer costs packets.
 */
final class Rebalancer {
    /** Bounds the size of the map. */
    private static final int MAX_MOVES = 4096;

    /**
     * Divides {@code maxMovesPerNode} for a move whose source is live. Such a move restores no redundancy, but its
     * snapshot and its leadership transfer delay transactions (journal/scaling.md).
     */
    private static final int LIVE_SOURCE_DIVISOR = 16;

    private static final int GOLDEN_RATIO_MULTIPLIER = 0x9E3779B9;

    private record Reassignment(int shard, int slot, int targetId, boolean isRepair) {}

    private final Topology topology;

    /** The assignment once all reassignments are done. */
    private final int[][] plannedReplicas;

    private final int[] shards;

    private final List<Reassignment> reassignments = new ArrayList<>();

    private final IntUnaryOperator getAvailableReplicaCount;
    private final Int2IntCounterMap plannedGrowthByNodeId = new Int2IntCounterMap(0);

    private Rebalancer(Topology topology, IntUnaryOperator getAvailableReplicaCount) {
        this.getAvailableReplicaCount = getAvailableReplicaCount;
        this.topology = topology;
        this.plannedReplicas = topology.copyReplicas();
        shards = topology.getRanges().streamGroups().toArray();
    }

    /**
     * Returns {@code topology} itself if there is nothing to change.
     *
     * @param isLive whether a node can be the target of a new move
     * @param getAvailableReplicaCount how many more replicas fit a node's disk; negative if it has too many
     * @param mapVersion the version of the map that will hold the result
     */
    static Topology startMoves(
            Topology topology,
            IntPredicate isLive,
            IntUnaryOperator getAvailableReplicaCount,
            int maxMovesPerNode,
            long mapVersion) {
        Rebalancer rebalancer = new Rebalancer(topology, getAvailableReplicaCount);
        for (int slot = 0; slot < topology.getSlotCount(); slot++) {
            rebalancer.planSlot(slot);
        }
        return rebalancer.reassignments.isEmpty() && topology.getMoves().isEmpty()
                ? rebalancer.swapSlots()
                : rebalancer.startReassignments(isLive, maxMovesPerNode, mapVersion);
    }

    /**
     * Exchanges a site's two replicas of a shard where that balances the first slot, which leads. No move can do so if
     * the node that lacks leaders already holds the second replicas, as always in a site of two nodes.
     */
    private Topology swapSlots() {
        boolean swapped = false;
        for (int slot = 0; slot + Topology.SITE_COUNT < topology.getSlotCount(); slot++) {
            Int2IntCounterMap excessByNodeId = computeExcess(slot, topology.getHolderIds(topology.getSlotSite(slot)));
            for (int shard : shards) {
                int[] replicas = plannedReplicas[shard];
                int firstId = replicas[slot];
                int secondId = replicas[slot + Topology.SITE_COUNT];
                if (excessByNodeId.get(firstId) > 0 && excessByNodeId.get(secondId) < 0) {
                    excessByNodeId.decrementAndGet(firstId);
                    excessByNodeId.incrementAndGet(secondId);
                    replicas[slot] = secondId;
                    replicas[slot + Topology.SITE_COUNT] = firstId;
                    swapped = true;
                }
            }
        }
        return swapped ? topology.withAssignment(plannedReplicas, List.of()) : topology;
    }

    private void planSlot(int slot) {
        int[] nodeIds = topology.getHolderIds(topology.getSlotSite(slot));
        Int2IntCounterMap excessByNodeId = computeExcess(slot, nodeIds);
        int[] receiverIds =
                Arrays.stream(nodeIds).filter(id -> excessByNodeId.get(id) < 0).toArray();

        LongHashSet links = new LongHashSet();
        for (int index = 0; receiverIds.length > 0 && index < shards.length; index++) {
            listLinks(shards[index], slot, plannedReplicas[shards[index]][slot]).forEach(links::add);
        }
        for (int index = 0; index < shards.length; index++) {
            // A site's two slots give up opposite ends, because a receiver cannot hold both replicas of a shard.
            int shard = shards[slot < Topology.SITE_COUNT ? shards.length - 1 - index : index];
            int ownerId = plannedReplicas[shard][slot];
            boolean isRepair = !topology.hasState(ownerId, State.ACTIVE);
            boolean lacksSpace = plannedGrowthByNodeId.get(ownerId) > getAvailableReplicaCount.applyAsInt(ownerId);
            if ((excessByNodeId.get(ownerId) <= 0 && !lacksSpace) || (!isRepair && needsRepair(shard, slot))) {
                continue;
            }
            IntPredicate isEligible = id -> id != ownerId
                    && canHold(shard, slot, id)
                    && (topology.isCandidate(shard, id)
                            || plannedGrowthByNodeId.get(id) < getAvailableReplicaCount.applyAsInt(id));
            int targetId = Arrays.stream(receiverIds)
                    .filter(id -> excessByNodeId.get(id) < 0 && isEligible.test(id))
                    .boxed()
                    .min(Comparator.<Integer>comparingLong(id -> listLinks(shard, slot, id)
                                    .filter(link -> !links.contains(link))
                                    .count())
                            .thenComparingInt(id -> Math.abs(excessByNodeId.get(ownerId) + excessByNodeId.get(id))))
                    .orElse(ownerId);
            if (targetId == ownerId && (isRepair || lacksSpace)) {
                targetId = Arrays.stream(nodeIds)
                        .filter(isEligible)
                        .boxed()
                        .min(Comparator.comparingInt(excessByNodeId::get))
                        .orElse(ownerId);
            }
            if (targetId != ownerId) {
                excessByNodeId.decrementAndGet(ownerId);
                excessByNodeId.incrementAndGet(targetId);
                plannedGrowthByNodeId.decrementAndGet(ownerId);
                plannedGrowthByNodeId.incrementAndGet(targetId);
                plannedReplicas[shard][slot] = targetId;
                listLinks(shard, slot, targetId).forEach(links::add);
                reassignments.add(new Reassignment(shard, slot, targetId, isRepair));
            }
        }
    }

    /** Returns the pairs of {@code nodeId}, as the holder of {@code slot}, with the other replicas of {@code shard}. */
    private LongStream listLinks(int shard, int slot, int nodeId) {
        return IntStream.range(0, topology.getSlotCount())
                .filter(otherSlot -> otherSlot != slot)
                .mapToLong(otherSlot -> Hashing.compoundKey(nodeId, plannedReplicas[shard][otherSlot]));
    }

    /** Returns each node's replicas above its share. The shares of the fullest nodes are rounded up, which saves moves. */
    private Int2IntCounterMap computeExcess(int slot, int[] nodeIds) {
        Int2IntCounterMap excessByNodeId = new Int2IntCounterMap(0);
        for (int shard : shards) {
            excessByNodeId.incrementAndGet(plannedReplicas[shard][slot]);
        }
        for (int nodeId : nodeIds) {
            excessByNodeId.addAndGet(nodeId, -shards.length / nodeIds.length);
        }
        Arrays.stream(nodeIds)
                .boxed()
                .sorted(Comparator.<Integer>comparingInt(id -> -excessByNodeId.get(id))
                        // Consecutive ids share a machine, which must not receive all the replicas of a dead one.
                        .thenComparingInt(id -> id * GOLDEN_RATIO_MULTIPLIER))
                .limit(shards.length % Math.max(1, nodeIds.length))
                .forEach(excessByNodeId::decrementAndGet);
        return excessByNodeId;
    }

    /** Returns whether the site's other replica awaits a repair, whose only target a balancing move could take. */
    private boolean needsRepair(int shard, int slot) {
        int otherSlot = slot + Topology.SITE_COUNT;
        return otherSlot < topology.getSlotCount()
                && !topology.hasState(topology.getReplicas(shard)[otherSlot], State.ACTIVE);
    }

    /** The site's other slot must not hold the node, whether or not its own reassignment starts in this step. */
    private boolean canHold(int shard, int slot, int nodeId) {
        int[] current = topology.getReplicas(shard);
        return IntStream.range(0, current.length)
                .noneMatch(other ->
                        other != slot && (current[other] == nodeId || plannedReplicas[shard][other] == nodeId));
    }

    private Topology startReassignments(IntPredicate isLive, int maxMovesPerNode, long mapVersion) {
        Int2IntCounterMap moveCountByTargetId = new Int2IntCounterMap(0);
        IntHashSet movingShards = new IntHashSet();
        for (Move move : topology.getMoves()) {
            moveCountByTargetId.incrementAndGet(topology.getTargetId(move));
            movingShards.add(move.shard());
        }
        Set<Integer> previouslyMovingShards = Set.copyOf(movingShards);
        int[][] replicas = topology.copyReplicas();
        List<Move> moves = new ArrayList<>(topology.getMoves());
        reassignments.sort(Comparator.comparing(reassignment -> !reassignment.isRepair()));
        for (Reassignment next : reassignments) {
            boolean isSourceLive = isLive.test(replicas[next.shard()][next.slot()]);
            int maxMoveCount = isSourceLive ? Math.ceilDiv(maxMovesPerNode, LIVE_SOURCE_DIVISOR) : maxMovesPerNode;
            // The shard's other moves may wait for this one, while such blocked moves use up the limits of all targets.
            boolean unblocksMove = !isSourceLive && previouslyMovingShards.contains(next.shard());
            if (isLive.test(next.targetId())
                    && (moveCountByTargetId.get(next.targetId()) < maxMoveCount || unblocksMove)
                    && (movingShards.contains(next.shard()) ? next.isRepair() : moves.size() < MAX_MOVES)) {
                if (!movingShards.add(next.shard())) {
                    retargetMoves(moves, next, mapVersion);
                }
                moves.add(new Move(next.shard(), next.slot(), replicas[next.shard()][next.slot()], mapVersion));
                replicas[next.shard()][next.slot()] = next.targetId();
                moveCountByTargetId.incrementAndGet(next.targetId());
            }
        }
        return moves.equals(topology.getMoves()) ? topology : topology.withAssignment(replicas, moves);
    }

    /** Ends a move away from the new target, and invalidates the reports that depend on the slot's old target. */
    private static void retargetMoves(List<Move> moves, Reassignment next, long mapVersion) {
        moves.removeIf(move -> move.shard() == next.shard() && move.sourceId() == next.targetId());
        moves.replaceAll(move -> move.shard() == next.shard() && move.slot() == next.slot()
                ? new Move(move.shard(), move.slot(), move.sourceId(), mapVersion)
                : move);
    }
}
