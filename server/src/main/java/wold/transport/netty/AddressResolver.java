package wold.transport.netty;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Resolves addresses beside the loops. The dials of one address share a running lookup, which can outlast their timeouts. */
final class AddressResolver {
    private final Function<HostAndPort, InetSocketAddress> lookUpAddress;
    private final Map<HostAndPort, CompletableFuture<InetSocketAddress>> lookupByAddress = new ConcurrentHashMap<>();
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver").daemon().factory());

    AddressResolver(Function<HostAndPort, InetSocketAddress> lookUpAddress) {
        this.lookUpAddress = lookUpAddress;
    }

    CompletableFuture<InetSocketAddress> resolveAddress(HostAndPort address) {
        return lookupByAddress.compute(
                address,
                (_, lookup) -> lookup == null || lookup.isDone()
                        ? CompletableFuture.supplyAsync(() -> lookUpAddress.apply(address), executor)
                        : lookup);
    }
}
