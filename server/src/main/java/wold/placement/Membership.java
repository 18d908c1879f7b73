package wold.placement;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.routing.Member;

/** The nodes of the cluster as one loop sees them. A node adds itself by starting. Callbacks run later on the loop. */
public interface Membership {
    /** Returns the node's cached map. */
    ClusterMap getMap();

    /**
     * Starts to move all replicas away from the node, which may be dead. The move is complete when {@link #getMap}
     * lists the node as REMOVED. Idempotent. Answers PROTECTED if its site has no other active node to take them.
     *
     * @param member is recorded as removed if no node has that name, so that it cannot join later
     */
    void removeNode(@Nullable Requester requester, String name, @Nullable Member member, Consumer<MapStatus> callback);

    default void removeNode(@Nullable Requester requester, String name, Consumer<MapStatus> callback) {
        removeNode(requester, name, null, callback);
    }

    /** Has the metadata group's leader execute {@code command}. */
    void sendCommand(@Nullable Requester requester, MapCommand command, Consumer<MapStatus> callback);
}
