package wold.transport.netty;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** A host name or IP address, without brackets, and a TCP port. */
public record HostAndPort(String host, int port) {
    public static final int MAX_PORT = 65_535;

    /** Parses {@code host:port} or {@code [ipv6]:port}, or throws {@link IllegalArgumentException}. */
    public static HostAndPort parse(String text) {
        String message = "expected host:port with a port from 1 to " + MAX_PORT + ", got \"" + text + "\"";
        try {
            URI uri = new URI("tcp://" + text).parseServerAuthority();
            if (uri.getPort() < 1 || uri.getPort() > MAX_PORT || !text.equals(uri.getHost() + ":" + uri.getPort())) {
                throw new IllegalArgumentException(message);
            }
            return new HostAndPort(uri.getHost().replaceAll("[\\[\\]]", ""), uri.getPort());
        } catch (URISyntaxException exception) {
            throw new IllegalArgumentException(message, exception);
        }
    }

    /** Blocks on DNS. The result is unresolved if the name is unknown. */
    public InetSocketAddress resolveAddress() {
        return new InetSocketAddress(host, port);
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
