package wold.placement.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wold.metadata.ClusterMap;
import wold.metadata.ControlMessage.CollectedHeartbeats;
import wold.metadata.ControlMessage.Heartbeat;
import wold.metadata.distribution.ControlContext;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Carries heartbeats to the metadata group, whose replicas receive from about a hundred nodes however large the cluster is.
 * A large site is divided into groups. A node sends its heartbeats to its group's three collectors in turn, and each
 * collector forwards what it has with its own heartbeat. A dead collector thus loses one heartbeat in three, which the
 * {@link LivenessTracker} tolerates, and no node has to monitor it.
 */
public final class HeartbeatCollector {
    private static final int MAX_DIRECT_NODES = 128;
    private static final int GROUP_COUNT = 32;
    private static final int COLLECTORS_PER_GROUP = 3;

    private final ControlContext context;
    private final Map<Integer, Heartbeat> heartbeatByNodeId = new TreeMap<>();
    private List<Integer> collectorIds = List.of();
    private int collectorIndex;

    public HeartbeatCollector(ControlContext context) {
        this.context = context;
    }

    /** Returns no node if {@code self} reports directly, as a collector and a node that is not ACTIVE do. */
    public static List<Integer> selectCollectors(Topology topology, Member self) {
        NodeEntry entry = topology.getNode(self.id());
        if (topology.getNodes().size() <= MAX_DIRECT_NODES
                || entry == null
                || entry.state() != NodeEntry.State.ACTIVE) {
            return List.of();
        }
        // Nodes in every state are counted, so that a failure changes the collectors of one group only.
        List<NodeEntry> siteNodes = topology.getNodes().stream()
                .filter(node -> node.getSite().equals(entry.getSite()))
                .toList();
        int groupSize = Math.ceilDiv(topology.getNodes().size(), GROUP_COUNT);
        int start = Collections.binarySearch(siteNodes, entry, Comparator.comparingInt(NodeEntry::getId))
                / groupSize
                * groupSize;
        List<NodeEntry> group = siteNodes.subList(start, Math.min(start + groupSize, siteNodes.size()));
        List<Integer> ids = new ArrayList<>();
        for (int part = 0; part < COLLECTORS_PER_GROUP; part++) {
            // Consecutive ids share a machine, so each collector comes from another part of the group.
            group
                    .subList(
                            part * group.size() / COLLECTORS_PER_GROUP,
                            (part + 1) * group.size() / COLLECTORS_PER_GROUP)
                    .stream()
                    .filter(node -> node.state() == NodeEntry.State.ACTIVE)
                    .findFirst()
                    .ifPresent(node -> ids.add(node.getId()));
        }
        return ids.size() < COLLECTORS_PER_GROUP || ids.contains(self.id()) ? List.of() : ids;
    }

    public void handleMapChange(ClusterMap map) {
        collectorIds = selectCollectors(map.topology(), context.self());
    }

    public void handleHeartbeat(int senderId, Heartbeat heartbeat) {
        heartbeatByNodeId.put(senderId, heartbeat);
    }

    void sendOwnHeartbeat(Heartbeat heartbeat) {
        if (collectorIds.isEmpty()) {
            heartbeatByNodeId.put(context.self().id(), heartbeat);
        } else {
            collectorIndex = (collectorIndex + 1) % collectorIds.size();
            context.sendMessage(collectorIds.get(collectorIndex), heartbeat);
        }
        if (!heartbeatByNodeId.isEmpty()) {
            context.sendToMetadataGroup(new CollectedHeartbeats(heartbeatByNodeId));
            heartbeatByNodeId.clear();
        }
    }
}
