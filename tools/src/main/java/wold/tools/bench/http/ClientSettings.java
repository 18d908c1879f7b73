package wold.tools.bench.http;

import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.gateway.signature.RequestSigner;

/**
 * How a {@link LoopClient} reaches the cluster.
 *
 * @param sites the site names, to which a site index refers
 * @param endpoints returns the current nodes without blocking
 * @param sslContext present if the endpoints use TLS
 * @param connectionsPerNode the HTTP/2 connections from one loop to one node; HTTP/1.1 opens one per request in flight
 */
public record ClientSettings(
        List<String> sites,
        Supplier<List<Endpoint>> endpoints,
        Supplier<RequestSigner> signerFactory,
        @Nullable SslContext sslContext,
        boolean http2,
        int connectionsPerNode) {

    /** One node's API address. */
    public record Endpoint(String site, URI uri) {}
}
