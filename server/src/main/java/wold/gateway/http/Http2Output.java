package wold.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Settings;
import org.jspecify.annotations.Nullable;

/** Collects the outgoing HTTP/2 frames in one buffer until the next flush. */
final class Http2Output {
    private static final int TABLE_SIZE_ZERO = 0x20;

    private static final int MAX_COLLECTED_BYTES = 64 << 10;

    private final HttpConnection connection;
    private @Nullable ByteBuf buffer;
    private boolean tableSizeUpdateDue;

    /** Counted at once, so that the large responses of one iteration cannot exceed the memory budget together. */
    private int collectedBytes;

    private long totalBytes;

    Http2Output(HttpConnection connection) {
        this.connection = connection;
    }

    /** Returns the length of all frames so far. */
    long getTotalBytes() {
        return totalBytes;
    }

    /** Returns how much DATA may be added without the backpressure that would stop the connection's reads. */
    long getFreeBytes() {
        return 2L * HttpConnection.MAX_STREAMED_OUTPUT_BYTES - connection.getUnsentBytes() - collectedBytes;
    }

    void writeSettings(Http2Settings settings) {
        ByteBuf frame =
                beginFrame(settings.size() * Http2CodecUtil.SETTING_ENTRY_LENGTH, Http2FrameTypes.SETTINGS, 0, 0);
        settings.forEach((key, value) -> frame.writeChar(key).writeInt(value.intValue()));
    }

    void acknowledgeSettings(Http2Settings settings) {
        // HPACK requires the next header block to confirm a smaller table.
        tableSizeUpdateDue |= settings.headerTableSize() != null;
        beginFrame(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, 0);
    }

    void acknowledgePing(long data) {
        beginFrame(Long.BYTES, Http2FrameTypes.PING, Http2Flags.ACK, 0).writeLong(data);
    }

    void writeConnectionWindowUpdate(int increment) {
        beginFrame(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, 0).writeInt(increment);
    }

    void writeReset(int streamId, Http2Error error) {
        beginFrame(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId).writeInt((int) error.code());
    }

    void writeGoAway(int lastStreamId, Http2Error error) {
        beginFrame(2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, 0)
                .writeInt(lastStreamId)
                .writeInt((int) error.code());
    }

    void writeHeaders(int streamId, long requestId, Response response, boolean endOfStream) {
        byte[] head = connection.getServer().createHttp2Head(response, requestId);
        int length = (tableSizeUpdateDue ? 1 : 0) + head.length;
        int flags = Http2Flags.END_HEADERS | (endOfStream ? Http2Flags.END_STREAM : 0);
        ByteBuf frame = beginFrame(length, Http2FrameTypes.HEADERS, flags, streamId);
        if (tableSizeUpdateDue) {
            tableSizeUpdateDue = false;
            frame.writeByte(TABLE_SIZE_ZERO);
        }
        frame.writeBytes(head);
    }

    /** Writes {@code body} from {@code offset} to {@code end}. With {@code endOfStream}, the last frame ends the stream. */
    void writeData(int streamId, byte[] body, int offset, int end, boolean endOfStream) {
        if (end - offset > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
            reserveLargeBuffer(end - offset);
        }

        for (int position = offset; position < end; ) {
            int length = Math.min(end - position, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
            int flags = endOfStream && position + length == end ? Http2Flags.END_STREAM : 0;
            beginFrame(length, Http2FrameTypes.DATA, flags, streamId).writeBytes(body, position, length);
            position += length;
        }
    }

    /** Growing by doubling would copy a large body several times, and a buffer for many bodies would not be pooled. */
    private void reserveLargeBuffer(int byteCount) {
        if (collectedBytes > MAX_COLLECTED_BYTES) {
            flush();
        }
        int frameCount = Math.ceilDiv(byteCount, Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE);
        getBuffer().ensureWritable(byteCount + frameCount * Http2CodecUtil.FRAME_HEADER_LENGTH);
    }

    /** Passes the collected frames to the channel, which releases them even if it is closed. */
    void flush() {
        ByteBuf frames = buffer;
        if (frames != null) {
            buffer = null;
            connection.addTransferBytes(-collectedBytes);
            collectedBytes = 0;
            connection.send(frames);
        }
    }

    private ByteBuf beginFrame(int payloadLength, byte type, int flags, int streamId) {
        int frameBytes = Http2CodecUtil.FRAME_HEADER_LENGTH + payloadLength;
        collectedBytes += frameBytes;
        totalBytes += frameBytes;
        connection.addTransferBytes(frameBytes);
        return getBuffer()
                .writeInt(payloadLength << Byte.SIZE | type)
                .writeByte(flags)
                .writeInt(streamId);
    }

    private ByteBuf getBuffer() {
        if (buffer == null) {
            buffer = connection.allocateOutput();
            connection.scheduleFlush();
        }
        return buffer;
    }
}
