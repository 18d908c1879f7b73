package wold.placement.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import wold.metadata.ControlMessage.Heartbeat;
import wold.routing.Move;
import wold.routing.Topology;

/** How many more replicas of the cluster's median size fit each node's disk. */
final class DiskBudget {
    /** The remaining disk space is reserved for compaction, the log and growth. */
    private static final double MAX_USED_FRACTION = 0.8;

    private final IntFunction<@Nullable Heartbeat> getHeartbeat;
    private final Int2IntCounterMap incomingCountByNodeId = new Int2IntCounterMap(0);
    private final Int2IntCounterMap storedCountByNodeId = new Int2IntCounterMap(0);
    private final Int2IntCounterMap assignedCountByNodeId = new Int2IntCounterMap(0);
    private final double bytesPerReplica;

    /** {@code getHeartbeat} returns null for a node that is not live. */
    DiskBudget(Topology topology, IntFunction<@Nullable Heartbeat> getHeartbeat) {
        this.getHeartbeat = getHeartbeat;

        for (int shard : topology.getRanges().streamGroups().toArray()) {
            Arrays.stream(topology.getReplicas(shard)).forEach(storedCountByNodeId::incrementAndGet);
        }
        storedCountByNodeId.forEach(assignedCountByNodeId::put);
        for (Move move : topology.getMoves()) {
            incomingCountByNodeId.incrementAndGet(topology.getTargetId(move));
            storedCountByNodeId.decrementAndGet(topology.getTargetId(move));
            storedCountByNodeId.incrementAndGet(move.sourceId());
        }
        List<Double> replicaSizes = new ArrayList<>();
        storedCountByNodeId.forEach((nodeId, storedCount) -> {
            Heartbeat heartbeat = getHeartbeat.apply(nodeId);
            if (heartbeat != null && storedCount > 0) {
                replicaSizes.add((double) heartbeat.disk().storedBytes() / storedCount);
            }
        });
        Collections.sort(replicaSizes);
        bytesPerReplica = replicaSizes.isEmpty() ? 1 : Math.max(1, replicaSizes.get(replicaSizes.size() / 2));
    }

    /** Returns the replicas that fit besides those that are moving to the node, or the negated number of those that it must give up. A silent node has no known limit. */
    int getAvailableReplicaCount(int nodeId) {
        Heartbeat heartbeat = getHeartbeat.apply(nodeId);
        if (heartbeat == null) {
            return Integer.MAX_VALUE;
        }
        double storedBytes = (double) heartbeat.disk().storedBytes();
        double maxBytes =
                MAX_USED_FRACTION * (storedBytes + (double) heartbeat.disk().freeBytes());
        // The measurement may precede the last moves, so only the map's count makes the node give up replicas.
        double unassignedCount = maxBytes / bytesPerReplica - assignedCountByNodeId.get(nodeId);
        double availableBytes = maxBytes - Math.max(storedBytes, bytesPerReplica * storedCountByNodeId.get(nodeId));
        return (int) Math.min(
                unassignedCount, Math.max(0, availableBytes / bytesPerReplica - incomingCountByNodeId.get(nodeId)));
    }
}
