package wold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AddressResolverTest {
    @Test
    void blocksOneThreadForAllDialsOfAnAddress() {
        var blockedAddress = new HostAndPort("blocked.invalid", 1);
        var response = new CompletableFuture<InetSocketAddress>();
        var lookupCount = new AtomicInteger();
        var resolver = new AddressResolver(address -> {
            lookupCount.incrementAndGet();
            return address.equals(blockedAddress) ? response.join() : new InetSocketAddress(address.port());
        });

        var lookups = Stream.generate(() -> resolver.resolveAddress(blockedAddress))
                .limit(50)
                .toList();
        assertThat(resolver.resolveAddress(new HostAndPort("other.invalid", 2))
                        .join()
                        .getPort())
                .isEqualTo(2);
        response.complete(new InetSocketAddress(1));
        lookups.forEach(CompletableFuture::join);
        assertThat(lookupCount).hasValue(2);

        resolver.resolveAddress(blockedAddress).join();
        assertThat(lookupCount).hasValue(3);
    }
}
