package wold.tools.bench.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Collects the outgoing frames of an {@link Http2Link} in one buffer. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http2Frames {
    private static final AsciiString ROOT_PATH = AsciiString.cached("/");
    private static final int BUFFER_BYTES = 32 << 10;

    private final Channel channel;
    private final NodeClient node;

    /** Values that never repeat would evict the constant ones from the HPACK table. */
    private final Http2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder(
            (name, _) -> HttpHeaderNames.AUTHORIZATION.contentEquals(name)
                    || HttpHeaderNames.CONTENT_LENGTH.contentEquals(name)
                    || RequestHeaders.INVOCATION_ID.contentEquals(name),
            false);

    private @Nullable ByteBuf buffer;

    Http2Frames(Channel channel, NodeClient node) {
        this.channel = channel;
        this.node = node;
    }

    void writePreface(int windowBytes) {
        getBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
        beginFrame(Http2CodecUtil.SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0)
                .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(windowBytes);
        writeConnectionWindowUpdate(windowBytes);
    }

    void acknowledgeSettings() {
        beginFrame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void writeConnectionWindowUpdate(int increment) {
        beginFrame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(increment);
    }

    void writeReset(int streamId, Http2Error error) {
        beginFrame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
    }

    void writeRequest(ClientExchange exchange) {
        byte[] body = exchange.takeRequestBody();
        writeHeaders(
                exchange.streamId,
                ReadOnlyHttp2Headers.clientHeaders(
                        false,
                        HttpMethod.POST.asciiName(),
                        ROOT_PATH,
                        (node.isSecure() ? HttpScheme.HTTPS : HttpScheme.HTTP).name(),
                        node.host,
                        node.headers.createHeaders(node.host, exchange, body)));
        int position = 0;
        do {
            int length = Math.min(body.length - position, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            int flags = position + length == body.length ? Http2Flags.END_STREAM : 0;
            beginFrame(length, Http2FrameTypes.DATA, flags, exchange.streamId).writeBytes(body, position, length);
            position += length;
        } while (position < body.length);
        if (getBuffer().readableBytes() > BUFFER_BYTES / 4 * 3) {
            flush();
        }
    }

    private void writeHeaders(int streamId, Http2Headers headers) {
        ByteBuf frame = beginFrame(0, Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId);
        int blockOffset = frame.writerIndex();
        try {
            headersEncoder.encodeHeaders(streamId, headers, frame);
        } catch (Http2Exception e) {
            throw new AssertionError("cannot encode the headers of streamId=" + streamId, e);
        }
        frame.setMedium(blockOffset - Http2CodecUtil.FRAME_HEADER_LENGTH, frame.writerIndex() - blockOffset);
    }

    /** Passes the collected frames to the channel, which releases them even if it is closed. */
    void flush() {
        ByteBuf frames = buffer;
        if (frames != null) {
            buffer = null;
            channel.writeAndFlush(frames);
        }
    }

    private ByteBuf beginFrame(int payloadLength, byte type, int flags, int streamId) {
        ByteBuf frame = getBuffer();
        Http2CodecUtil.writeFrameHeader(frame, payloadLength, type, new Http2Flags((short) flags), streamId);
        return frame;
    }

    private ByteBuf getBuffer() {
        if (buffer == null) {
            buffer = channel.alloc().ioBuffer(BUFFER_BYTES);
        }
        return buffer;
    }
}
