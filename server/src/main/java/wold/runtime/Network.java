package wold.runtime;

import java.util.Set;

/** Carries frames between nodes. A frame arrives intact and at most once; it can be lost, delayed and reordered. */
public interface Network {
    /** The pool of the failure detector, which loop 0 uses and which never queues behind another pool. */
    int PROBE_POOL = -1;

    /** Loop {@code n} sends snapshots in pool {@code FIRST_BULK_POOL - n}. */
    int FIRST_BULK_POOL = -2;

    /** The pool of the first link thread. Lower pools belong to the loops. */
    int FIRST_LINK_POOL = 64;

    int MAX_FRAME_BYTES = 64 << 20;

    /**
     * Sends a copy of the first {@code length} bytes of {@code array} to another node.
     *
     * @param pool that of the calling thread, or {@link #PROBE_POOL}
     */
    void sendFrame(int pool, int nodeId, byte[] array, int length);

    /**
     * Sets the {@code host:port} of a node. Any loop may call it. Frames to a node are dropped until it is registered
     * or has connected to this one.
     */
    void registerPeer(int nodeId, String address);

    /** Sets a second {@code host:port}, for a network that dials. It alternates with the first while neither connects. */
    default void registerConfiguredAddress(int nodeId, String address) {}

    /** Sets the nodes with which a network that authenticates its peers exchanges no frames. Any loop may call it. */
    default void setRemovedPeers(Set<Integer> nodeIds) {}

    /** The inbound side. Any thread may call it. */
    interface Receiver {
        /** Takes ownership of {@code frame}, and never changes it. */
        void receiveFrame(int senderId, byte[] frame);

        /** The node refused or closed a connection. Silence is not reported. */
        void onConnectionFailed(int nodeId);
    }
}
