package wold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wold.gateway.http.HttpSettings;
import wold.gateway.signature.SignatureHeaders;

/** A client that shuts down its output still gets the responses to its complete requests. */
@Timeout(30)
class HalfCloseTest {
    private static final String PUT = "{'TableName':'accounts','Item':{'member_id':{'S':'m'}}}";

    private final TestServer server =
            new TestServer(new GatewaySettings(300, new HttpSettings(2, 1000, 20_000, 3_600_000, 1_000)));
    private Socket socket;

    @BeforeEach
    void openSocket() throws IOException {
        socket = new Socket(server.address.getAddress(), server.address.getPort());
        socket.setSoTimeout(20_000);
    }

    @AfterEach
    void closeServer() throws IOException {
        socket.close();
        server.close();
    }

    @Test
    void answersAnHttp1WriteThatCompletesAfterTheInputEnds() throws IOException {
        server.runOnLoop(() -> server.fixture.database.holding = true);
        Http1Requests.sendRequest(server, socket, "PutItem", PUT);
        socket.shutdownOutput();
        server.releaseAnswers(1);

        assertThat(readUntilClosed()).startsWith("HTTP/1.1 200").endsWith("{}");
    }

    @Test
    void answersAnHttp2WriteThatCompletesAfterTheInputEnds() throws IOException {
        server.runOnLoop(() -> server.fixture.database.holding = true);
        var client = new BlockingHttp2Client(socket, 1 << 20);
        byte[] body = GatewayFixture.encodeJson(PUT);
        String target = SignatureHeaders.TARGET_PREFIX + "PutItem";
        client.sendRequest(
                1,
                target,
                server.signer.sign(TestServer.HOST, target, body, 0, body.length, server.fixture.getWallMillis()),
                body);
        socket.shutdownOutput();
        server.releaseAnswers(1);

        assertThat(readUntilClosed()).contains("{}");
    }

    @Test
    void answersRequestsWhoseDecodingWasDeferred() throws IOException {
        socket.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".repeat(100).getBytes(UTF_8));
        socket.shutdownOutput();

        assertThat(readUntilClosed().split("HTTP/1.1 200", -1)).hasSize(101);
    }

    /** The other connection uses up the iteration's time for input, so that the end of the input precedes the write's turn. */
    @Test
    void answersAWriteWhoseDecodingWasDeferred() throws IOException {
        try (var other = new Socket(server.address.getAddress(), server.address.getPort())) {
            for (Socket connection : List.of(other, socket)) {
                connection.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
                assertThat(connection.getInputStream().read()).isEqualTo('H');
            }
            server.runOnLoop(() -> {
                server.fixture.database.holding = true;
                try {
                    other.getOutputStream()
                            .write("GET /slow HTTP/1.1\r\n\r\n".repeat(100).getBytes(UTF_8));
                    Http1Requests.sendRequest(server, socket, "PutItem", PUT);
                    socket.shutdownOutput();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            server.releaseAnswers(1);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .endsWith("\r\n\r\n{}");
        }
    }

    /** The inputs of most of these connections end while they wait for their admission. */
    @Test
    void answersTheWritesOfABurstOfNewConnections() throws IOException {
        try (var largeServer = new TestServer(GatewaySettings.DEFAULT)) {
            List<Socket> sockets = new ArrayList<>();
            largeServer.runOnLoop(() -> {
                largeServer.fixture.database.holding = true;
                try {
                    for (int index = 0; index < 200; index++) {
                        sockets.add(new Socket(largeServer.address.getAddress(), largeServer.address.getPort()));
                        Http1Requests.sendRequest(largeServer, sockets.getLast(), "PutItem", PUT);
                        sockets.getLast().shutdownOutput();
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
            largeServer.releaseAnswers(200);

            for (Socket connection : sockets) {
                try (connection) {
                    assertThat(new String(connection.getInputStream().readAllBytes(), UTF_8))
                            .startsWith("HTTP/1.1 200");
                }
            }
        }
    }

    @Test
    void sendsAResponseThatExceedsTheSocketBuffers() throws IOException {
        String body = "{" + " ".repeat(8 << 20) + "}";
        // The held answer delays the large one until the server has seen the end of the input.
        server.runOnLoop(() -> server.fixture.database.holding = true);
        Http1Requests.sendRequest(server, socket, "PutItem", PUT);
        Http1Requests.sendRequest(server, socket, "Echo", body);
        socket.getOutputStream().write("POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\n".getBytes(UTF_8));
        socket.shutdownOutput();
        server.waitUntil(() -> server.gateway.getStatistics().clientErrorTotal() == 1);
        server.releaseAnswers(1);

        String output = readUntilClosed();
        assertThat(output.contains(body)).as("length=%d", output.length()).isTrue();
    }

    @Test
    void refusesAnIncompleteRequest() throws IOException {
        socket.getOutputStream().write("GET /health HTTP/1.1\r\nContent-Length: 2\r\n\r\n{".getBytes(UTF_8));
        socket.shutdownOutput();

        assertThat(readUntilClosed()).startsWith("HTTP/1.1 400").contains("input ended");
    }

    private String readUntilClosed() throws IOException {
        String output = new String(socket.getInputStream().readAllBytes(), UTF_8);
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == 0);
        return output;
    }
}
