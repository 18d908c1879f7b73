package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Chooses the HTTP version from the first bytes. An HTTP/2 client sends its preface after ALPN too. */
final class ProtocolDetector extends ByteToMessageDecoder {
    private static final int HTTP2_PREFACE_START =
            Http2CodecUtil.connectionPrefaceBuf().getInt(0);

    private static final int GET_START =
            ByteBuffer.wrap("GET ".getBytes(StandardCharsets.US_ASCII)).getInt();

    private final HttpConnection connection;

    ProtocolDetector(HttpConnection connection) {
        this.connection = connection;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Integer.BYTES) {
            return;
        }
        if (connection.isRestrictedToOnePage() && input.getInt(input.readerIndex()) != GET_START) {
            input.skipBytes(input.readableBytes());
            connection.close();
            return;
        }
        boolean isHttp2 = input.getInt(input.readerIndex()) == HTTP2_PREFACE_START;
        if (!context.channel().isOpen() || (isHttp2 && !connection.tryReserveState(Http2Protocol.STATE_BYTES))) {
            input.skipBytes(input.readableBytes());
            connection.close();
            return;
        }
        connection.setProtocol(
                isHttp2
                        ? Http2Protocol.installHandlers(connection, context)
                        : Http1Protocol.installHandlers(connection, context));
        context.pipeline().remove(this);
        connection.prefetcher.listObjects(context.channel());
    }
}
