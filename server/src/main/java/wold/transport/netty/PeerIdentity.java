package wold.transport.netty;

/** What a node says about itself in a handshake. {@code address} is the {@code host:port} that peers dial. */
public record PeerIdentity(int nodeId, String name, String site, String address) {}
