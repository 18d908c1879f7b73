package wold.tools.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import wold.client.RetryPolicy;

/** One HTTP/2 connection. Requests wait in a queue until the server's settings arrive and a stream is free. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its stream, which onStreamClosed reports.
final class Http2Link extends Http2EventAdapter {
    private static final AsciiString ROOT_PATH = AsciiString.cached("/");
    private static final int RECEIVE_WINDOW_BYTES = 64 << 20;
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - (1 << 20);

    private final NodeClient node;
    private final Http2Connection connection = new DefaultHttp2Connection(false);
    private final Http2ConnectionHandler handler;
    private final Channel channel;
    private final IntObjectHashMap<Exchange> exchangeByStreamId = new IntObjectHashMap<>(1024);
    private final ArrayDeque<Exchange> queuedExchanges = new ArrayDeque<>();
    private @Nullable ChannelHandlerContext readyContext;
    private @Nullable String closeCause;

    Http2Link(NodeClient node) {
        this.node = node;
        handler = createHandler();
        ChannelFuture connecting = node.connect(handler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                close(cause.toString());
            }
        });
        channel = connecting.channel();
        connecting.addListener(result -> finishConnect(result.cause()));
    }

    private Http2ConnectionHandler createHandler() {
        connection
                .remote()
                .flowController(
                        new DefaultHttp2RemoteFlowController(connection, new UniformStreamByteDistributor(connection)));
        connection.addListener(this);
        // Values that never repeat would evict the constant ones from the HPACK table.
        var headersEncoder = new DefaultHttp2HeadersEncoder(
                (name, _) -> HttpHeaderNames.AUTHORIZATION.contentEquals(name)
                        || HttpHeaderNames.CONTENT_LENGTH.contentEquals(name)
                        || RequestHeaders.INVOCATION_ID.contentEquals(name),
                false);
        var encoder = new DefaultHttp2ConnectionEncoder(connection, new DefaultHttp2FrameWriter(headersEncoder));
        var decoder = new DefaultHttp2ConnectionDecoder(
                connection, encoder, new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(false)));
        return new Http2ConnectionHandlerBuilder()
                .codec(decoder, encoder)
                .frameListener(this)
                .gracefulShutdownTimeoutMillis(0)
                .initialSettings(
                        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(RECEIVE_WINDOW_BYTES))
                .build();
    }

    boolean acceptsRequests() {
        return closeCause == null
                && !connection.goAwayReceived()
                && connection.local().lastStreamCreated() < MAX_STREAM_ID;
    }

    void send(Exchange exchange) {
        if (closeCause != null) {
            node.failExchange(exchange, closeCause);
        } else {
            queuedExchanges.add(exchange);
        }
    }

    void flush() {
        ChannelHandlerContext context = readyContext;
        if (context == null || closeCause != null) {
            return;
        }
        while (!queuedExchanges.isEmpty() && connection.local().canOpenStream()) {
            Exchange exchange = queuedExchanges.remove();
            if (!exchange.isComplete()) {
                writeRequest(context, exchange);
            }
        }
        channel.flush();
    }

    private void writeRequest(ChannelHandlerContext context, Exchange exchange) {
        byte[] body = exchange.takeRequestBody();
        Http2Headers headers = ReadOnlyHttp2Headers.clientHeaders(
                false,
                HttpMethod.POST.asciiName(),
                ROOT_PATH,
                (node.isSecure() ? HttpScheme.HTTPS : HttpScheme.HTTP).name(),
                node.host,
                node.headers.createHeaders(node.host, exchange, body));
        int streamId = connection.local().incrementAndGetNextStreamId();
        exchangeByStreamId.put(streamId, exchange);
        handler.encoder().writeHeaders(context, streamId, headers, 0, false, context.newPromise());
        handler.encoder().writeData(context, streamId, Unpooled.wrappedBuffer(body), 0, true, context.newPromise());
    }

    private void finishConnect(@Nullable Throwable connectFailure) {
        if (connectFailure != null) {
            close(connectFailure.toString());
        } else {
            channel.closeFuture().addListener(_ -> close("the connection was closed"));
        }
    }

    void close(String cause) {
        if (closeCause != null) {
            return;
        }
        closeCause = cause;
        exchangeByStreamId.values().forEach(exchange -> node.failExchange(exchange, cause));
        exchangeByStreamId.clear();
        queuedExchanges.forEach(exchange -> node.failExchange(exchange, cause));
        queuedExchanges.clear();
        if (channel.isRegistered()) {
            channel.close();
        }
    }

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
        if (readyContext == null) {
            readyContext = context;
            connection
                    .local()
                    .flowController()
                    .incrementWindowSize(connection.connectionStream(), RECEIVE_WINDOW_BYTES);
        }
        flush();
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int streamDependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endStream) {
        Exchange exchange = exchangeByStreamId.get(streamId);
        if (exchange != null) {
            exchange.acceptHeaders(
                    AsciiString.of(headers.status()).parseInt(),
                    headers.getInt(RequestHeaders.RETRY_AFTER, RetryPolicy.NO_HINT),
                    headers.get(HttpHeaderNames.DATE));
            if (endStream) {
                finishResponse(streamId);
            }
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endStream) {
        int consumedBytes = data.readableBytes() + padding;
        Exchange exchange = exchangeByStreamId.get(streamId);
        if (exchange != null) {
            exchange.acceptData(data);
            if (endStream) {
                finishResponse(streamId);
            }
        }
        return consumedBytes;
    }

    private void finishResponse(int streamId) {
        exchangeByStreamId.remove(streamId).finishResponse();
        if (connection.goAwayReceived()) {
            node.markUnavailable();
        }
    }

    @Override
    public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
        node.markUnavailable();
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
        Exchange exchange = exchangeByStreamId.remove(stream.id());
        if (exchange != null) {
            node.failExchange(exchange, "the stream was closed before its response");
        }
        if (!queuedExchanges.isEmpty()
                && connection.local().numActiveStreams() + 1
                        >= connection.local().maxActiveStreams()) {
            node.loop.execute(this::flush);
        }
    }
}
