package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;

/** Reads one frame at a time, so that a test can advance its clock between frames. */
final class BlockingHttp2Client {
    private final Socket socket;
    private final DataInputStream input;
    private int receivedDataBytes;

    /** Returns after the server's first frame. */
    BlockingHttp2Client(Socket socket, int streamWindowBytes) throws IOException {
        this.socket = socket;
        input = new DataInputStream(socket.getInputStream());
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        ByteBuf settings = Unpooled.buffer()
                .writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .writeInt(streamWindowBytes);
        sendFrame(Http2FrameTypes.SETTINGS, 0, 0, settings);
        sendWindowUpdate(0, 1 << 30);
        readFrame();
    }

    void sendWindowUpdate(int streamId, int incrementBytes) throws IOException {
        sendFrame(Http2FrameTypes.WINDOW_UPDATE, 0, streamId, Unpooled.copyInt(incrementBytes));
    }

    /** Ignores the server's windows, which {@code body} must not exceed. */
    void sendRequest(int streamId, String target, RequestSigner.Signature signature, byte[] body) throws IOException {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path("/")
                .authority(TestServer.HOST)
                .add("content-type", SignatureHeaders.JSON_CONTENT_TYPE)
                .add("x-amz-target", target)
                .add("x-amz-date", signature.timestamp().toString())
                .add("authorization", signature.authorization().toString());
        ByteBuf headerBlock = Unpooled.buffer();
        try (var encoder = new DefaultHttp2HeadersEncoder((_, _) -> true)) {
            encoder.encodeHeaders(streamId, headers, headerBlock);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        sendFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, streamId, headerBlock);
        for (ByteBuf unsent = Unpooled.wrappedBuffer(body); unsent.isReadable(); ) {
            ByteBuf payload = unsent.readSlice(Math.min(unsent.readableBytes(), Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
            sendFrame(Http2FrameTypes.DATA, unsent.isReadable() ? 0 : Http2Flags.END_STREAM, streamId, payload);
        }
    }

    /** Reads until the DATA of all streams has reached {@code totalBytes}. Fails at RST_STREAM or GOAWAY. */
    void readData(int totalBytes, Runnable afterFrame) throws IOException {
        while (receivedDataBytes < totalBytes) {
            readFrame();
            afterFrame.run();
        }
    }

    private void readFrame() throws IOException {
        int lengthAndType = input.readInt();
        int payloadBytes = lengthAndType >>> 8;
        byte type = (byte) lengthAndType;
        input.skipNBytes((long) Http2CodecUtil.FRAME_HEADER_LENGTH - Integer.BYTES + payloadBytes);
        assertThat(type)
                .as("frame type at receivedDataBytes=%d", receivedDataBytes)
                .isNotIn(Http2FrameTypes.RST_STREAM, Http2FrameTypes.GO_AWAY);
        if (type == Http2FrameTypes.DATA) {
            receivedDataBytes += payloadBytes;
        }
    }

    private void sendFrame(byte type, int flags, int streamId, ByteBuf payload) throws IOException {
        ByteBuf frame = Unpooled.buffer()
                .writeMedium(payload.readableBytes())
                .writeByte(type)
                .writeByte(flags)
                .writeInt(streamId)
                .writeBytes(payload);
        socket.getOutputStream().write(ByteBufUtil.getBytes(frame));
    }
}
