package wold.metadata.distribution;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import wold.metadata.ClusterMap;
import wold.metadata.ControlMessage.EncodedMap;
import wold.metadata.ControlMessage.MapVersion;
import wold.routing.Member;
import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Spreads new maps over a fixed overlay. A node's neighbors are one node of each other site and, on the ring of its own
 * site, those at the distances -1, 1, 4, 16 and so on: at most 8 with 1,000 nodes per site. It announces each new
 * version to all of them, and its current version to one at a time in case an announcement was lost.
 */
public final class MapGossip {
    private static final int DISTANCE_FACTOR = 4;

    /** The gossip intervals without any message after which the neighbors are presumed gone, and seeds are asked. */
    private static final int MAX_SILENT_INTERVALS = 15;

    private final ControlContext context;
    private final int[] seedIds;
    private int[] neighborIds = {};
    private int neighborIndex;

    /** On a replica of the metadata group, the DEAD and DRAINING nodes, all of whose known peers may be gone. */
    private int[] inactiveIds = {};

    private int inactiveIndex;
    private int silentIntervalCount;
    private long requestedVersion;

    public MapGossip(ControlContext context, int[] seedIds) {
        this.context = context;
        this.seedIds = seedIds;
        context.schedulePeriodic(context.settings().gossipIntervalNanos(), this::announceToNext);
    }

    public static int[] selectNeighbors(Topology topology, Member self) {
        IntStream.Builder neighbors = IntStream.builder();
        int[] ring = topology.getActiveNodeIds(self.site());
        if (ring.length > 0) {
            int position = Math.max(0, Arrays.binarySearch(ring, self.id()));
            neighbors.add(ring[position]).add(ring[Math.floorMod(position - 1, ring.length)]);
            neighbors.add(ring[(position + 1) % ring.length]);
        }
        // Counting only active nodes would give every node new neighbors after each failure.
        int[] siteIds = topology.listNodeIds(self.site());
        int ownIndex = Math.max(0, Arrays.binarySearch(siteIds, self.id()));
        for (int distance = DISTANCE_FACTOR; distance < siteIds.length; distance *= DISTANCE_FACTOR) {
            int nodeId = siteIds[(ownIndex + distance) % siteIds.length];
            if (topology.hasState(nodeId, NodeEntry.State.ACTIVE)) {
                neighbors.add(nodeId);
            }
        }
        List<String> sites = topology.getSites();
        for (String site : sites) {
            Arrays.stream(topology.selectCounterparts(self, site, 1)).forEach(neighbors);
        }
        return neighbors.build().filter(id -> id != self.id()).distinct().toArray();
    }

    public void handleMapChange(ClusterMap map) {
        Topology topology = map.topology();
        boolean holdsMetadata =
                topology.isCandidate(topology.getMetadataShard(), context.self().id());
        inactiveIds = topology.getNodes().stream()
                .filter(node -> node.state() == NodeEntry.State.DEAD || node.state() == NodeEntry.State.DRAINING)
                .mapToInt(NodeEntry::getId)
                .filter(nodeId -> holdsMetadata && nodeId != context.self().id())
                .toArray();
        neighborIds = selectNeighbors(topology, context.self());
        for (int nodeId : neighborIds) {
            announceTo(nodeId);
        }
    }

    public void handleVersion(int senderId, MapVersion announcement) {
        silentIntervalCount = 0;
        long ownVersion = context.getMap().version();
        if (announcement.version() < ownVersion) {
            context.sendMessage(senderId, context.cache().getEncodedMap(announcement.sectionHashes()));
        } else if (announcement.version() > Math.max(ownVersion, requestedVersion)) {
            // Several neighbors announce the same version, and one copy of the map is enough.
            requestedVersion = announcement.version();
            announceTo(senderId);
        } else if (announcement.version() == 0) {
            context.cache().confirmBootstrapMap();
        }
    }

    public void handleMap(EncodedMap map) {
        silentIntervalCount = 0;
        context.cache().offerMap(map);
    }

    private void announceToNext() {
        requestedVersion = 0;
        if (neighborIds.length > 0) {
            neighborIndex = (neighborIndex + 1) % neighborIds.length;
            announceTo(neighborIds[neighborIndex]);
        }
        if (inactiveIds.length > 0) {
            inactiveIndex = (inactiveIndex + 1) % inactiveIds.length;
            announceTo(inactiveIds[inactiveIndex]);
        }
        if (silentIntervalCount < MAX_SILENT_INTERVALS) {
            silentIntervalCount++;
        } else {
            announceTo(seedIds[context.loop().random().nextInt(seedIds.length)]);
        }
    }

    private void announceTo(int nodeId) {
        context.sendMessage(nodeId, context.cache().getMapVersion());
    }
}
