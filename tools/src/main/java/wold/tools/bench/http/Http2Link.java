package wold.tools.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2FrameReader;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.client.RetryPolicy;

/**
 * One HTTP/2 connection. A request waits in a queue until the socket, a stream and the send windows can take all of it.
 * Netty's stream objects are not used: they cost the generator more than a refusal costs a node (journal/overload.md).
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http2Link extends ByteToMessageDecoder {
    private static final int RECEIVE_WINDOW_BYTES = 1 << 30;
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - (1 << 20);

    private final NodeClient node;
    private final Channel channel;
    private final Http2Frames frames;
    private final Http2FrameReader reader = new DefaultHttp2FrameReader(new DefaultHttp2HeadersDecoder(false));
    private final Listener listener = new Listener();
    private final Consumer<ClientExchange> timeoutListener = this::resetStream;
    private final Int2ObjectHashMap<ClientExchange> exchangeByStreamId = new Int2ObjectHashMap<>();
    private final ArrayDeque<ClientExchange> queuedExchanges = new ArrayDeque<>();

    /** Zero until the server's settings arrive. */
    private long maxStreamCount;

    private int nextStreamId = 1;
    private long connectionWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int streamWindow = Http2CodecUtil.DEFAULT_WINDOW_SIZE;
    private int unacknowledgedBytes;
    private boolean isGoAwayReceived;
    private @Nullable String closeCause;

    Http2Link(NodeClient node) {
        this.node = node;
        ChannelFuture connecting = node.connect(this);
        channel = connecting.channel();
        frames = new Http2Frames(channel, node);
        connecting.addListener(result -> finishConnect(result.cause()));
    }

    private void finishConnect(@Nullable Throwable connectFailure) {
        if (connectFailure != null) {
            close(connectFailure.toString());
            return;
        }
        channel.closeFuture().addListener(_ -> close("the connection was closed"));
        frames.writePreface(RECEIVE_WINDOW_BYTES);
        frames.flush();
    }

    boolean acceptsRequests() {
        return closeCause == null && !isGoAwayReceived && nextStreamId < MAX_STREAM_ID;
    }

    void send(ClientExchange exchange) {
        if (closeCause != null) {
            node.failExchange(exchange, closeCause);
        } else {
            exchange.timeoutListener = timeoutListener;
            queuedExchanges.add(exchange);
        }
    }

    /** Frees the stream of a request that timed out, which would otherwise count against the server's stream limit. */
    private void resetStream(ClientExchange exchange) {
        if (exchangeByStreamId.remove(exchange.streamId) != null) {
            frames.writeReset(exchange.streamId, Http2Error.CANCEL);
        }
        node.loop.execute(this::flush);
    }

    void flush() {
        for (ClientExchange exchange; (exchange = queuedExchanges.peek()) != null; queuedExchanges.poll()) {
            if (!exchange.isComplete()) {
                if (!canOpenStream(exchange.getRequestLength())) {
                    break;
                }
                openStream(exchange);
            }
        }
        frames.flush();
    }

    private boolean canOpenStream(int bodyLength) {
        return channel.isWritable()
                && exchangeByStreamId.size() < maxStreamCount
                && bodyLength <= Math.min(connectionWindow, streamWindow);
    }

    private void openStream(ClientExchange exchange) {
        exchange.streamId = nextStreamId;
        nextStreamId += 2;
        connectionWindow -= exchange.getRequestLength();
        exchangeByStreamId.put(exchange.streamId, exchange);
        frames.writeRequest(exchange);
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
        frames.flush();
        if (channel.isRegistered()) {
            channel.close();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) throws Http2Exception {
        reader.readFrame(context, input, listener);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
        super.channelReadComplete(context);
        flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            // A write inside flush raises this event too.
            node.loop.execute(this::flush);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause.toString());
    }

    private final class Listener extends Http2FrameAdapter {
        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) {
            maxStreamCount = Objects.requireNonNullElse(settings.maxConcurrentStreams(), Long.MAX_VALUE);
            streamWindow = Objects.requireNonNullElse(settings.initialWindowSize(), streamWindow);
            frames.acknowledgeSettings();
        }

        @Override
        public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) {
            if (streamId == 0) {
                connectionWindow += increment;
            }
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context, int streamId, Http2Headers headers, int padding, boolean endOfStream) {
            ClientExchange exchange = exchangeByStreamId.get(streamId);
            if (exchange != null) {
                exchange.acceptHeaders(
                        AsciiString.of(headers.status()).parseInt(),
                        headers.getInt(RequestHeaders.RETRY_AFTER, RetryPolicy.NO_HINT),
                        headers.get(HttpHeaderNames.DATE));
                if (endOfStream) {
                    finishResponse(exchange);
                }
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            int byteCount = data.readableBytes() + padding;
            unacknowledgedBytes += byteCount;
            if (unacknowledgedBytes >= RECEIVE_WINDOW_BYTES / 2) {
                frames.writeConnectionWindowUpdate(unacknowledgedBytes);
                unacknowledgedBytes = 0;
            }
            ClientExchange exchange = exchangeByStreamId.get(streamId);
            if (exchange != null) {
                exchange.acceptData(data);
                if (endOfStream) {
                    finishResponse(exchange);
                }
            }
            return byteCount;
        }

        private void finishResponse(ClientExchange exchange) {
            exchangeByStreamId.remove(exchange.streamId);
            exchange.finishResponse();
            if (isGoAwayReceived) {
                node.markUnavailable();
            }
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            ClientExchange exchange = exchangeByStreamId.remove(streamId);
            if (exchange != null) {
                node.failExchange(exchange, "the stream was reset with errorCode=" + errorCode);
            }
        }

        @Override
        public void onGoAwayRead(ChannelHandlerContext context, int lastStreamId, long errorCode, ByteBuf debugData) {
            isGoAwayReceived = true;
            node.markUnavailable();
        }
    }
}
