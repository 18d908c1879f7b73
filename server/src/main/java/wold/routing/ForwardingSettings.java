package wold.routing;

/**
 * The site sizes from which transaction messages take indirect paths. journal/forwarding.md has the measurements.
 *
 * @param minForwardingNodeCount from this size on, messages enter a site through a replica peer of the sender, and the
 *     other links to its nodes are shared by the sender's loops
 * @param minRelayingNodeCount from this size on, a site without gateway-only nodes uses some of its nodes as relays
 */
public record ForwardingSettings(int minForwardingNodeCount, int minRelayingNodeCount) {
    public static final ForwardingSettings DEFAULT = new ForwardingSettings(4, 33);
}
