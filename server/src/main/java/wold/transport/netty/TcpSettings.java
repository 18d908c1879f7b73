package wold.transport.netty;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to connect to its peers.
 *
 * @param clusterId nodes whose values differ refuse each other
 * @param tls null for plain TCP
 */
public record TcpSettings(
        String clusterId, PeerIdentity self, @Nullable Tls tls, InjectedConditions conditions) {
    /** Both contexts present the node's certificate and require one from the peer. Each connection fetches its own. */
    public interface Tls {
        SslContext getClientContext();

        SslContext getServerContext();

        /** Returns {@link CertificateNames#hasNodeIds} of this node's certificate. */
        boolean hasNodeIds();
    }
}
