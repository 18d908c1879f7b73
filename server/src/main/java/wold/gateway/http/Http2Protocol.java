package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2RemoteFlowController;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.UniformStreamByteDistributor;
import io.netty.util.AsciiString;
import io.netty.util.collection.IntObjectHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** HTTP/2 on Netty's connection handler, without a child channel for each stream. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure of a channel ends in channelInactive.
final class Http2Protocol extends Http2FrameAdapter implements Protocol {
    private final Connection connection;
    private final HttpServer server;
    private final Http2ConnectionHandler handler;
    private final ChannelHandlerContext handlerContext;
    private final IntObjectHashMap<Http2Exchange> receiving = new IntObjectHashMap<>();

    private Http2Protocol(Connection connection, ChannelHandlerContext predecessor) {
        this.connection = connection;
        server = connection.getServer();
        var state = new DefaultHttp2Connection(true);
        state.remote()
                .flowController(new DefaultHttp2RemoteFlowController(state, new UniformStreamByteDistributor(state)));
        state.addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                Http2Exchange exchange = receiving.remove(stream.id());
                if (exchange != null) {
                    exchange.abandon();
                }
            }
        });
        handler = new Http2ConnectionHandlerBuilder()
                .connection(state)
                .frameListener(this)
                .initialSettings(new Http2Settings()
                        .maxConcurrentStreams(server.getSettings().maxStreamsPerConnection())
                        .initialWindowSize(HttpSettings.MAX_BODY_BYTES)
                        .maxHeaderListSize(HttpSettings.MAX_HEADER_BYTES))
                .build();
        predecessor.pipeline().addAfter(predecessor.name(), null, handler);
        handlerContext = predecessor.pipeline().context(handler);
        try {
            state.local().flowController().incrementWindowSize(state.connectionStream(), HttpSettings.MAX_BODY_BYTES);
        } catch (Http2Exception e) {
            throw new AssertionError("a new connection's window can grow", e);
        }
    }

    static Protocol install(Connection connection, ChannelHandlerContext predecessor) {
        return new Http2Protocol(connection, predecessor);
    }

    @Override
    public void onHeadersRead(
            ChannelHandlerContext context,
            int streamId,
            Http2Headers headers,
            int dependency,
            short weight,
            boolean exclusive,
            int padding,
            boolean endOfStream) {
        Http2Exchange exchange = receiving.get(streamId);
        if (exchange == null) {
            exchange = new Http2Exchange(streamId, headers);
            receiving.put(streamId, exchange);
            exchange.checkContentLength(headers.getLong(HttpHeaderNames.CONTENT_LENGTH, 0));
        }
        if (endOfStream) {
            receiving.remove(streamId);
            exchange.dispatch();
        }
    }

    @Override
    public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
        Http2Exchange exchange = endOfStream ? receiving.remove(streamId) : receiving.get(streamId);
        if (exchange != null) {
            exchange.appendBody(data);
            if (endOfStream) {
                exchange.dispatch();
            }
        }
        return data.readableBytes() + padding;
    }

    @Override
    public void flush() {
        handler.flush(handlerContext);
    }

    @Override
    public void expireRequests(long cutoffNanos) {
        for (Http2Exchange exchange : List.copyOf(receiving.values())) {
            if (exchange.getStartNanos() < cutoffNanos) {
                exchange.failByTimeout();
            }
        }
    }

    @Override
    public boolean isBusy() {
        return handler.connection().numActiveStreams() > 0;
    }

    @Override
    public boolean canReceive() {
        return true;
    }

    @Override
    public void release() {
        receiving.values().forEach(Exchange::abandon);
    }

    private final class Http2Exchange extends Exchange {
        private final int streamId;
        private final Http2Headers headers;

        Http2Exchange(int streamId, Http2Headers headers) {
            super(Http2Protocol.this.server);
            this.streamId = streamId;
            this.headers = headers;
        }

        @Override
        public CharSequence getMethod() {
            return Objects.requireNonNullElse(headers.method(), "");
        }

        @Override
        public CharSequence getPath() {
            return Objects.requireNonNullElse(headers.path(), "");
        }

        @Override
        public @Nullable CharSequence getHeader(AsciiString lowercaseName) {
            CharSequence value = super.getHeader(lowercaseName);
            return value == null && lowercaseName.equals(HttpHeaderNames.HOST) ? headers.authority() : value;
        }

        @Override
        Iterator<? extends CharSequence> iterateHeaderValues(AsciiString lowercaseName) {
            return headers.valueIterator(lowercaseName);
        }

        @Override
        void writeResponse(Response response) {
            if (handler.connection().stream(streamId) == null) {
                return;
            }
            Http2Headers head = new DefaultHttp2Headers(false).status(Integer.toString(response.status()));
            server.getResponseHeaders().listHeaders(response, head::add);
            head.add(ResponseHeaders.REQUEST_ID, server.getResponseHeaders().createRequestId());
            handler.encoder().writeHeaders(handlerContext, streamId, head, 0, false, handlerContext.newPromise());
            ChannelFuture write = handler.encoder()
                    .writeData(
                            handlerContext,
                            streamId,
                            Unpooled.wrappedBuffer(response.body()),
                            0,
                            true,
                            handlerContext.newPromise());
            connection.trackWrite(write, response.body().length);
            connection.scheduleFlush();
        }
    }
}
