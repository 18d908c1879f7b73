package wold.runtime;

/** One loop's view of the paths that transaction messages take in a cluster too large for a link between every pair. */
public interface Routes {
    /** Returns the node to which a message for {@code nodeId} is sent, which is {@code nodeId} on a direct path. */
    int getNextHop(int nodeId);

    /**
     * Returns the node of the own site from which a message for {@code nodeId} should cross to that node's site, or
     * {@link PeerStatus#NO_NODE} if the message starts with {@link #getNextHop}.
     */
    int getExit(int nodeId);

    /** Returns whether the node's loops send together, not each by itself. */
    boolean sharesLinks();

    SendSchedule getSendSchedule(int nodeId);

    boolean isInOwnSite(int nodeId);

    /** Returns a few nodes outside this node's site and that of {@code nodeId}, for a fallback route around a failed link. */
    int[] listFallbackRouteRelays(int nodeId);
}
