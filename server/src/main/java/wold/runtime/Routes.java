package wold.runtime;

/** One loop's view of the paths that transaction messages take in a cluster too large for a link between every pair. */
public interface Routes {
    /** Returns the node to which a message for {@code nodeId} is sent, which is {@code nodeId} on a direct path. */
    int getNextHop(int nodeId);

    /** Returns whether the node's loops send together and at a limited rate, not each by itself. */
    boolean sharesLinks();

    /** Returns whether some paths pass through relays, so that their round trips are longer and vary more. */
    boolean hasRelays();
}
