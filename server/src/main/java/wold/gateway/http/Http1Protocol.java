package wold.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.RequestHandler.Failure;

/** HTTP/1.1. Pipelined requests run concurrently, and their responses leave in request order. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure of a channel ends in channelInactive.
final class Http1Protocol extends ChannelInboundHandlerAdapter implements Protocol {
    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
    private static final byte[] HEAD_END = "\r\n\r\n".getBytes(US_ASCII);
    private static final byte[] CLOSING_HEAD_END = "\r\nconnection: close\r\n\r\n".getBytes(US_ASCII);
    private static final long NEVER = Long.MAX_VALUE;

    private final Connection connection;
    private final HttpServer server;
    private final HeadCache heads;
    private final ArrayDeque<Http1Exchange> exchanges = new ArrayDeque<>();
    private @Nullable Http1Exchange receiving;

    /** When the first byte of the incomplete request arrived. */
    private long receiveStartNanos = NEVER;

    /** When the connection took its last request. Later input is discarded. */
    private long closingNanos = NEVER;

    private boolean isShutdownAnnounced;

    private Http1Protocol(Connection connection) {
        this.connection = connection;
        server = connection.getServer();
        heads = new HeadCache(server.getResponseHeaders(), this::encodeHead);
    }

    static Protocol installHandlers(Connection connection, ChannelHandlerContext predecessor) {
        var protocol = new Http1Protocol(connection);
        predecessor.pipeline().addAfter(predecessor.name(), null, protocol);
        predecessor.pipeline().addAfter(predecessor.name(), null, protocol.new Decoder());
        return protocol;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (closingNanos == NEVER) {
                handleMessage((HttpObject) message);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void handleMessage(HttpObject message) {
        if (message instanceof HttpRequest request) {
            receiving = addExchange(request);
        }
        Http1Exchange exchange = receiving;
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exchange.fail(
                    Failure.MALFORMED,
                    "invalid HTTP request: " + message.decoderResult().cause().getMessage());
        } else if (message instanceof HttpContent content) {
            exchange.appendBody(content.content(), content instanceof LastHttpContent);
        } else {
            exchange.checkContentLength(HttpUtil.getContentLength(exchange.request, 0L));
            if (HttpUtil.is100ContinueExpected(exchange.request)) {
                exchange.expectsContinue = true;
                connection.scheduleFlush();
            }
        }
        if (message instanceof LastHttpContent && exchange.isReceiving()) {
            receiving = null;
            receiveStartNanos = NEVER;
            exchange.expectsContinue = false;
            if (!HttpUtil.isKeepAlive(exchange.request)
                    || !exchange.request.protocolVersion().isKeepAliveDefault()) {
                stopReceiving(exchange);
            }
            exchange.dispatchRequest();
        }
    }

    private Http1Exchange addExchange(HttpRequest request) {
        var exchange = new Http1Exchange(request);
        exchanges.add(exchange);
        receiveStartNanos = Math.min(receiveStartNanos, exchange.getStartNanos());
        if (!canReceive()) {
            connection.updateBackpressure();
        }
        return exchange;
    }

    private void stopReceiving(Http1Exchange lastExchange) {
        lastExchange.closesConnection = true;
        receiving = null;
        receiveStartNanos = NEVER;
        closingNanos = server.getNanos();
    }

    @Override
    public void flush() {
        ByteBuf output = connection.allocateOutput();
        boolean closing = false;
        Http1Exchange first;
        while ((first = exchanges.peek()) != null && first.response != null) {
            Response response = first.response;
            exchanges.remove();
            if (isShutdownAnnounced && exchanges.isEmpty()) {
                stopReceiving(first);
            }
            closing = first.closesConnection;
            server.addBufferedBytes(-response.body().length);
            output.writeBytes(heads.getHead(response));
            ByteBufUtil.writeAscii(output, server.getResponseHeaders().createRequestId());
            output.writeBytes(closing ? CLOSING_HEAD_END : HEAD_END);
            if (!first.request.method().equals(HttpMethod.HEAD)) {
                output.writeBytes(response.body());
            }
        }
        if (first != null && first.expectsContinue) {
            first.expectsContinue = false;
            output.writeBytes(CONTINUE);
        }
        if (!output.isReadable()) {
            output.release();
        } else if (closing) {
            connection.sendLast(output);
        } else {
            connection.send(output);
        }
    }

    /** Returns the status line and headers, up to the value of the request id. */
    private byte[] encodeHead(Response response) {
        var head = new StringBuilder(256).append("HTTP/1.1 ").append(HttpResponseStatus.valueOf(response.status()));
        server.getResponseHeaders()
                .listHeaders(
                        response,
                        (name, value) -> head.append("\r\n")
                                .append(name.toString())
                                .append(": ")
                                .append(value));
        return head.append("\r\n")
                .append(ResponseHeaders.REQUEST_ID.toString())
                .append(": ")
                .toString()
                .getBytes(US_ASCII);
    }

    @Override
    public void expireRequests(long cutoffNanos) {
        if (receiveStartNanos < cutoffNanos) {
            if (receiving == null) {
                receiving = addExchange(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"));
            }
            receiving.failByTimeout();
        } else if (closingNanos < cutoffNanos && exchanges.isEmpty()) {
            connection.close();
        }
    }

    @Override
    public void closeIfIdle() {
        if (exchanges.isEmpty() && receiveStartNanos == NEVER) {
            connection.getChannel().close();
        }
    }

    @Override
    public void announceShutdown() {
        isShutdownAnnounced = true;
    }

    @Override
    public boolean canReceive() {
        return exchanges.size() <= server.getSettings().maxStreamsPerConnection();
    }

    @Override
    public void release() {
        for (Http1Exchange exchange; (exchange = exchanges.poll()) != null; ) {
            exchange.abandonRequest();
            if (exchange.response != null) {
                server.addBufferedBytes(-exchange.response.body().length);
            }
        }
    }

    /** Starts the timeout of a request at its first byte. */
    private final class Decoder extends HttpRequestDecoder {
        Decoder() {
            super(new HttpDecoderConfig()
                    .setMaxHeaderSize(HttpSettings.MAX_HEADER_BYTES)
                    .setMaxChunkSize(HttpSettings.MAX_BODY_BYTES));
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
            if (closingNanos != NEVER) {
                input.skipBytes(input.readableBytes());
                return;
            }
            if (receiveStartNanos == NEVER) {
                receiveStartNanos = server.getNanos();
            }
            super.decode(context, input, output);
        }
    }

    private final class Http1Exchange extends Exchange {
        final HttpRequest request;

        @Nullable
        Response response;

        boolean expectsContinue;
        boolean closesConnection;

        Http1Exchange(HttpRequest request) {
            super(Http1Protocol.this.server);
            this.request = request;
        }

        @Override
        public CharSequence getMethod() {
            return request.method().asciiName();
        }

        @Override
        public CharSequence getPath() {
            return request.uri();
        }

        @Override
        Iterator<? extends CharSequence> iterateHeaderValues(AsciiString lowercaseName) {
            return request.headers().valueCharSequenceIterator(lowercaseName);
        }

        @Override
        void releaseHeaders() {
            request.headers().clear();
        }

        @Override
        void writeResponse(Response newResponse) {
            if (equals(receiving)) {
                stopReceiving(this);
            }
            if (connection.getChannel().isActive()) {
                response = newResponse;
                server.addBufferedBytes(newResponse.body().length);
                connection.scheduleFlush();
            }
        }
    }
}
