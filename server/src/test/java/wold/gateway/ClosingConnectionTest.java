package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The last response of an HTTP/1.1 connection exceeds the kernel's send buffer. */
@Timeout(60)
class ClosingConnectionTest {
    private static final int BODY_BYTES = 8 << 20;

    private final TestServer server = new TestServer(GatewaySettings.DEFAULT);
    private final Socket socket = new Socket();

    @BeforeEach
    void sendLastRequest() throws IOException {
        server.runOnLoop(server.gateway::announceShutdown);
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(server.address);
        socket.setSoTimeout(30_000);
        Http1Requests.sendRequest(server, socket, "Echo", "{" + " ".repeat(BODY_BYTES - 2) + "}");
    }

    @AfterEach
    @Timeout(30)
    void closeSockets() throws IOException {
        socket.close();
        server.close();
    }

    @Test
    void sendsWholeResponseToSlowReader() throws IOException {
        var received = new ByteArrayOutputStream();
        byte[] chunk;
        do {
            chunk = socket.getInputStream().readNBytes(50_000);
            received.write(chunk);
            server.advanceClock(Duration.ofSeconds(1));
        } while (chunk.length > 0);
        String[] headAndBody = received.toString(ISO_8859_1).split("\r\n\r\n", 2);
        assertThat(headAndBody[0]).startsWith("HTTP/1.1 200").contains("connection: close");
        assertThat(headAndBody[1].length()).isEqualTo(BODY_BYTES);
    }

    @Test
    void closesConnectionThatTheClientLeavesOpen() throws IOException {
        assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(BODY_BYTES);
        // The first timeout can restart at the last acknowledgement. Their sum is below the idle timeout.
        server.waitUntil(() -> server.gateway.countUnfinishedWork() == 0);
        server.advanceClock(Duration.ofSeconds(21));
        server.advanceClock(Duration.ofSeconds(21));
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == 0);
    }
}
