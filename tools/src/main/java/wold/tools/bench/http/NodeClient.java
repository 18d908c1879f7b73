package wold.tools.bench.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.net.URI;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** One loop's connections to one node, and whether that node is considered available. */
abstract sealed class NodeClient permits Http1NodeClient, Http2NodeClient {
    private static final int CONNECT_TIMEOUT_MILLIS = 5000;

    /** A timeout counts against the node only if no other response arrived for this long. */
    private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** As in the client library and the HAProxy example, a node's share grows over this time after an outage. */
    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(5);

    final AsciiString host;
    final RequestHeaders headers;
    final EventLoop loop;
    final URI uri;
    private final ClientSettings settings;
    private boolean available = true;
    private long lastSuccessNanos = System.nanoTime();
    private long slowStartEndNanos = lastSuccessNanos;
    private long clockOffsetMillis;
    private long lastResponseNanos = System.nanoTime() - SILENCE_NANOS;

    /** Whether a probe is in flight. Owned by {@link LoopClient}. */
    boolean probing;

    NodeClient(EventLoop loop, URI uri, ClientSettings settings, RequestHeaders headers) {
        this.loop = loop;
        this.uri = uri;
        this.settings = settings;
        this.headers = headers;
        host = new AsciiString(uri.getRawAuthority());
    }

    /** Starts {@code exchange}. Never completes it before returning. */
    abstract void send(ClientExchange exchange);

    /** Closes every connection and fails the requests on them. */
    abstract void closeConnections();

    final boolean isAvailable() {
        return available;
    }

    /** Returns true at random during the slow start, and always afterwards. */
    final boolean drawAdmission() {
        return slowStartEndNanos - lastSuccessNanos <= 0
                || slowStartEndNanos - System.nanoTime()
                        <= ThreadLocalRandom.current().nextLong(SLOW_START_NANOS);
    }

    /** Withholds requests until a probe has succeeded. */
    final void markUnavailable() {
        available = false;
    }

    final boolean isSecure() {
        return settings.sslContext() != null;
    }

    final long getSigningTimeMillis() {
        return System.currentTimeMillis() + clockOffsetMillis;
    }

    /** Adopts the node's clock from a {@code Date} header, as stock SDKs do. */
    final void correctClock(CharSequence date) {
        Instant nodeTime = DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from);
        clockOffsetMillis = nodeTime.toEpochMilli() - System.currentTimeMillis();
    }

    final void recordResponse(int status) {
        lastResponseNanos = System.nanoTime();
        if (status == 503) {
            available = false;
        } else if (status < 500) {
            if (!available) {
                // A short outage leaves most of the share.
                slowStartEndNanos =
                        lastResponseNanos + Math.min(SLOW_START_NANOS, lastResponseNanos - lastSuccessNanos);
            }
            lastSuccessNanos = lastResponseNanos;
            available = true;
        }
    }

    /** Handles a request that timed out. Requests queued behind a silent node fail over with it. */
    final void recordTimeout(long nowNanos) {
        if (nowNanos - lastResponseNanos >= SILENCE_NANOS) {
            available = false;
            lastResponseNanos = nowNanos;
            handleSilence();
        }
    }

    void handleSilence() {
        closeConnections();
    }

    final void failExchange(ClientExchange exchange, String cause) {
        if (!exchange.isComplete()) {
            available = false;
            failLater(exchange, cause);
        }
    }

    /** Completes in a later task, because the callback may send another request. */
    final void failLater(ClientExchange exchange, String cause) {
        if (!loop.isShuttingDown()) {
            loop.execute(() -> exchange.complete(Reply.createFailure(uri + ": " + cause)));
        }
    }

    final ChannelFuture connect(ChannelHandler... handlers) {
        return new Bootstrap()
                .group(loop)
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                // A reset, as the AWS SDK sends it, leaves no port in TIME_WAIT.
                .option(ChannelOption.SO_LINGER, 0)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslContext sslContext = settings.sslContext();
                        if (sslContext != null) {
                            channel.pipeline()
                                    .addLast(sslContext.newHandler(channel.alloc(), uri.getHost(), uri.getPort()));
                        }
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect(uri.getHost(), uri.getPort());
    }
}
