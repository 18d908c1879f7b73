package wold.gateway;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import wold.gateway.http.Response;
import wold.gateway.signature.AuthoritySigner;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;

/** A gateway over a {@link GatewayFixture} on a loopback socket. */
final class TestServer implements AutoCloseable {
    static final String HOST = "wold.test";

    final GatewayFixture fixture = new GatewayFixture();
    final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    final Gateway gateway;
    final InetSocketAddress address;
    RequestSigner signer =
            new RequestSigner(GatewayFixture.ROOT_KEY.id(), GatewayFixture.ROOT_KEY.secret(), GatewayFixture.REGION);

    /** The iteration of each request for a page that takes 10 ms. */
    final List<Integer> slowPageIterations = new ArrayList<>();

    private int iterationCount;
    private final Future<?> iterations;

    TestServer(GatewaySettings settings) {
        this(settings, GatewayFixture.DEFAULT_HTTP_BYTES);
    }

    TestServer(GatewaySettings settings, long httpBytes) {
        this(settings, httpBytes, null);
    }

    TestServer(GatewaySettings settings, long httpBytes, SslContext sslContext) {
        fixture.httpBytes = httpBytes;
        var extensions = new GatewayExtensions(
                Map.of(
                        "/health",
                        callback -> callback.accept(Response.createText(200, "text/plain", "healthy")),
                        "/slow",
                        this::renderSlowPage),
                Map.of(
                        "Echo",
                        _ -> (body, callback) -> callback.accept(Response.createJson(200, body)),
                        "Throw",
                        _ -> (_, _) -> {
                            throw new IllegalStateException("expected by the test");
                        }),
                Map.of(),
                Map.of(),
                Map.of("ReadSnapshot", _ -> (_, callback) -> callback.accept(Response.EMPTY_JSON)),
                GatewayExtensions.NONE.latencies());
        gateway = fixture.createGateway(loop, extensions, settings);
        address = (InetSocketAddress) new ServerBootstrap()
                .group(loop)
                .channel(EpollServerSocketChannel.class)
                .childHandler(gateway.createChannelInitializer(sslContext, 0))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
        iterations = loop.scheduleWithFixedDelay(
                () -> {
                    gateway.tick();
                    gateway.flush();
                    iterationCount++;
                },
                0,
                1,
                TimeUnit.MILLISECONDS);
    }

    private void renderSlowPage(Consumer<Response> callback) {
        fixture.nanos += TimeUnit.MILLISECONDS.toNanos(10);
        slowPageIterations.add(iterationCount);
        callback.accept(Response.EMPTY_JSON);
    }

    /** Returns the signed headers other than the host. */
    Map<String, String> sign(String operation, byte[] body) {
        return sign(operation, body, Duration.ZERO);
    }

    Map<String, String> sign(String operation, byte[] body, Duration clockLead) {
        String target = SignatureHeaders.formatTarget(operation);
        RequestSigner.Signature signature =
                signer.sign(HOST, target, body, 0, body.length, fixture.getWallMillis() + clockLead.toMillis());
        return new LinkedHashMap<>(Map.of(
                "content-type",
                SignatureHeaders.JSON_CONTENT_TYPE,
                "x-amz-target",
                target,
                "x-amz-date",
                signature.timestamp().toString(),
                "authorization",
                signature.authorization().toString()));
    }

    /** Returns an {@code authorization} that covers {@code :authority} instead of {@code host}. */
    String signAuthority(String operation, byte[] body) {
        return AuthoritySigner.createAuthorization(
                GatewayFixture.ROOT_KEY, GatewayFixture.REGION, HOST, sign(operation, body), body);
    }

    void runOnLoop(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    GatewayStatistics getStatistics() {
        return loop.submit(gateway::getStatistics).syncUninterruptibly().getNow();
    }

    int countUnfinishedWork() {
        return loop.submit(gateway::countUnfinishedWork).syncUninterruptibly().getNow();
    }

    void advanceClock(Duration duration) {
        runOnLoop(() -> {
            fixture.nanos += duration.toNanos();
            gateway.tick();
        });
    }

    /** Waits until the database holds {@code count} answers, and delivers them in reverse order. */
    void releaseAnswers(int count) {
        waitUntil(() -> fixture.database.heldAnswers.size() == count);
        runOnLoop(() -> {
            List.copyOf(fixture.database.heldAnswers).reversed().forEach(Runnable::run);
            fixture.database.heldAnswers.clear();
        });
    }

    /** Polls {@code condition} on the loop. The test's timeout interrupts it. */
    void waitUntil(Callable<Boolean> condition) {
        while (!loop.submit(condition).syncUninterruptibly().getNow()) {
            if (Thread.interrupted()) {
                throw new AssertionError("the condition did not become true; statistics=" + getStatistics());
            }
            LockSupport.parkNanos(1_000_000);
        }
    }

    /** Checks that every connection, request and buffer is released once the clients have gone. */
    @Override
    public void close() {
        try {
            waitUntil(() -> {
                GatewayStatistics statistics = gateway.getStatistics();
                return statistics.connectionCount() == 0
                        && statistics.inFlightCount() == 0
                        && statistics.bufferedBytes() == 0;
            });
        } finally {
            iterations.cancel(false);
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }
}
