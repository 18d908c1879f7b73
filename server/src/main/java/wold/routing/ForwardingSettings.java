package wold.routing;

/**
 * The site sizes from which transaction messages take indirect paths. journal/site-grid.md has the measurements.
 *
 * @param minForwardingNodeCount from this size on, messages enter a site through a replica peer of the sender, and the
 *     other links to its nodes are shared by the sender's loops
 * @param maxLinkCount the most links that a machine has inside its site; a site that would need more uses relays
 */
public record ForwardingSettings(int minForwardingNodeCount, int maxLinkCount) {
    public static final ForwardingSettings DEFAULT = new ForwardingSettings(3, 16);

    boolean needsRelays(int nodeCount) {
        return nodeCount >= minForwardingNodeCount && nodeCount - 1 > maxLinkCount;
    }
}
