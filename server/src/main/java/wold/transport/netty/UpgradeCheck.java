package wold.transport.netty;

import org.jspecify.annotations.Nullable;

/** Compares the upgrade ids of both ends of a connection. Any thread may call it. */
public interface UpgradeCheck {
    long getUpgradeId();

    /** Returns why no frame of the authenticated node {@code peerId} may be delivered, or null. */
    @Nullable
    String findConflict(int peerId, long peerUpgradeId);

    /** Returns whether a peer has shown that the cluster rolled back this node's upgrade. */
    boolean isUpgradeAbandoned();
}
