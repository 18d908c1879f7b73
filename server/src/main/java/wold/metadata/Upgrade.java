package wold.metadata;

import wold.routing.NodeEntry;
import wold.routing.Topology;

/**
 * Identifies one upgrade to data format 3. After a rollback, the next upgrade repeats map versions and terms, but has another id.
 *
 * @param id the wall time of the upgrade's first write of the map, or one of the constants
 * @param maxInheritedNodeId the highest node id before the upgrade
 */
public record Upgrade(long id, int maxInheritedNodeId) {
    /** Announced by a node that has no stored map, or whose map was recovered without an id. Every peer accepts it. */
    public static final long UNKNOWN_ID = 0;

    /** The map was written by an earlier release. */
    public static final long PENDING_ID = 1;

    /** No earlier release has written the map. */
    public static final long BOOTSTRAP_ID = 2;

    static Upgrade createFromTopology(long id, Topology topology) {
        return new Upgrade(
                id,
                topology.getNodes().stream().mapToInt(NodeEntry::getId).max().orElse(0));
    }

    public static boolean isAssignedId(long id) {
        return id > PENDING_ID;
    }

    /** Returns true only if {@code nodeId} was no member before the upgrade. */
    public boolean isAddedNode(int nodeId) {
        return nodeId > maxInheritedNodeId;
    }

    /** The lost disks may have an id. Under a second one, their nodes would never learn of the recovery. */
    public Upgrade withRecovery() {
        return id == PENDING_ID ? new Upgrade(UNKNOWN_ID, maxInheritedNodeId) : this;
    }

    /** Replaces only {@link #PENDING_ID}. */
    Upgrade withAssignedId(long wallMillis) {
        return id != PENDING_ID ? this : new Upgrade(Math.max(wallMillis, BOOTSTRAP_ID + 1), maxInheritedNodeId);
    }
}
