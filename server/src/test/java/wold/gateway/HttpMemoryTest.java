package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Unsigned clients that never finish a request or never read a response, against a budget of 3 MB. */
@Timeout(30)
class HttpMemoryTest {
    private static final int BUFFER_BYTES = 2 << 20;
    private static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    private static final String SHORT_HEADERS = "a:b\r\n".repeat(2000);
    /** The HPACK length prefix and the characters of a string of 4,000 bytes. */
    private static final String LONG_STRING = "7fa11e" + "2f".repeat(4000);

    private static final int END_HEADERS = 4;
    private static final int END_HEADERS_AND_STREAM = 5;

    private final TestServer server = new TestServer(GatewaySettings.DEFAULT, BUFFER_BYTES / 2 * 3);
    private final List<Socket> sockets = new ArrayList<>();

    enum Input {
        UNREAD_HTTP2_RESPONSES,
        INDEXED_HTTP2_HEADERS,
        EMPTY_HTTP2_STREAMS,
        INCOMPLETE_HTTP1_HEAD,
        MISSING_HTTP1_BODY,
        INCOMPLETE_HTTP1_TRAILERS
    }

    @AfterEach
    @Timeout(30)
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @ParameterizedTest
    @EnumSource
    void evictsStalledConnectionsAndServesOthers(Input input) throws IOException {
        Socket healthy = openSocket();
        int stalledCount = 16;
        byte[] bytes = encodeInput(input);
        for (int index = 0; index < stalledCount; index++) {
            openSocket();
        }
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == stalledCount + 1);
        for (Socket socket : sockets.subList(1, sockets.size())) {
            writeUnlessClosed(socket, bytes);
        }

        // The clock does not advance, so no timeout closes a connection.
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() <= stalledCount * 3 / 4);
        server.waitUntil(() -> server.gateway.getStatistics().bufferedBytes() < BUFFER_BYTES);
        assertThat(requestHealth(healthy)).endsWith("healthy");
    }

    @Test
    void closesConnectionsBeyondTheirBudget() throws IOException {
        Socket healthy = openSocket();
        for (int index = 0; index < 64; index++) {
            openSocket();
        }
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == 65);
        for (Socket socket : sockets.subList(1, sockets.size())) {
            writeUnlessClosed(socket, PREFACE.getBytes(ISO_8859_1));
        }

        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() <= 33);
        assertThat(requestHealth(healthy)).endsWith("healthy");
    }

    private static byte[] encodeInput(Input input) {
        return switch (input) {
            case UNREAD_HTTP2_RESPONSES -> encodeStreams(END_HEADERS_AND_STREAM, "828644" + LONG_STRING, "8286be");
            case INDEXED_HTTP2_HEADERS -> encodeStreams(END_HEADERS, "83868457" + LONG_STRING, "838684bebebe");
            case EMPTY_HTTP2_STREAMS -> encodeStreams(END_HEADERS, "838684", "838684");
            case INCOMPLETE_HTTP1_HEAD -> ("GET / HTTP/1.1\r\n" + SHORT_HEADERS).getBytes(ISO_8859_1);
            case MISSING_HTTP1_BODY ->
                ("POST / HTTP/1.1\r\ncontent-length:5\r\n" + SHORT_HEADERS + "\r\n").getBytes(ISO_8859_1);
            case INCOMPLETE_HTTP1_TRAILERS ->
                ("POST / HTTP/1.1\r\ntransfer-encoding:chunked\r\n\r\n0\r\n" + SHORT_HEADERS).getBytes(ISO_8859_1);
        };
    }

    private static byte[] encodeStreams(int flags, String firstBlockHex, String laterBlockHex) {
        ByteBuf frames = Unpooled.buffer().writeBytes(PREFACE.getBytes(ISO_8859_1));
        for (int index = 0; index < 8191; index++) {
            byte[] block = HexFormat.of().parseHex(index == 0 ? firstBlockHex : laterBlockHex);
            frames.writeMedium(block.length)
                    .writeByte(1)
                    .writeByte(flags)
                    .writeInt(2 * index + 1)
                    .writeBytes(block);
        }
        return ByteBufUtil.getBytes(frames);
    }

    private static void writeUnlessClosed(Socket socket, byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
        } catch (IOException expected) {
            // The server may evict the connection before the last byte.
        }
    }

    private static String requestHealth(Socket socket) throws IOException {
        socket.getOutputStream().write("GET /health HTTP/1.0\r\n\r\n".getBytes(ISO_8859_1));
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }

    private Socket openSocket() throws IOException {
        sockets.add(new Socket(server.address.getAddress(), server.address.getPort()));
        return sockets.getLast();
    }
}
