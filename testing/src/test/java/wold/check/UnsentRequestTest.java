package wold.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import wold.client.RetryPolicy;
import wold.gateway.signature.RequestSigner;
import wold.tools.bench.Target;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.ClientSettings;
import wold.tools.bench.http.Reply;

/** A request that times out in the connection pool's queue has reached no node. */
class UnsentRequestTest {
    private static final byte[] BODY = {'{', '}'};

    @Test
    void recordsUnsentWriteAsRefused() throws IOException {
        runWithStalledHandshake(client -> {
            Reply reply = client.send("PutItem", BODY, false);

            assertThat(reply.hasResponse()).isFalse();
            assertThat(Replies.decodeWrite(reply)).hasToString("REFUSED");
        });
    }

    @Test
    void retriesUnsentRequestUntilDeadline() throws IOException {
        runWithStalledHandshake(client -> assertThatThrownBy(() -> client.sendWithRetries("ListTables", BODY))
                .hasMessageContaining("ListTables did not succeed within 300 ms"));
    }

    private static void runWithStalledHandshake(Consumer<BlockingClient> test) throws IOException {
        var group = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var endpoint = new ClientSettings.Endpoint("a", URI.create("https://127.0.0.1:" + listener.getLocalPort()));
            var settings = new ClientSettings(
                    List.of("a"),
                    () -> List.of(endpoint),
                    () -> new RequestSigner("id", "secret", "test"),
                    Target.configureTls(null, false).build(),
                    false,
                    1);
            var policy = new RetryPolicy(50, 300, true);
            try (var client = new BlockingClient(List.of(group.next()), settings, new int[] {0}, policy)) {
                test.accept(client);
            }
        } finally {
            group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }
}
