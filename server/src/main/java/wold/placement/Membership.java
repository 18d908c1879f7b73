package wold.placement;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.placement.map.ClusterMap;
import wold.placement.map.MapStatus;
import wold.placement.map.Requester;

/** The nodes of the cluster as one loop sees them. A node adds itself by starting. Callbacks run later on the loop. */
public interface Membership {
    /** Returns the node's cached map. */
    ClusterMap getMap();

    /**
     * Starts to move all replicas away from the node, which may be dead. The move is complete when {@link #getMap}
     * lists the node as REMOVED. Idempotent. Answers PROTECTED if its site has no other active node to take them.
     */
    void removeNode(@Nullable Requester requester, String name, Consumer<MapStatus> callback);
}
