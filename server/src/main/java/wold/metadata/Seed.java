package wold.metadata;

/** A member of the cluster that a node can join through and learn the map from, at {@code host:port}. */
public record Seed(int nodeId, String peerAddress) {}
