package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.encodeJson;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.gateway.http.HttpSettings;
import wold.gateway.signature.RequestSigner;
import wold.load.AdmissionPolicy;
import wold.metadata.AccessKey;

@Timeout(30)
class Http1Test {
    private static final int MAX_IN_FLIGHT = 300;
    private static final byte[] SCAN = encodeJson("{'TableName':'events'}");
    private static final String SCAN_RESULT = "\"ScannedCount\":0}";

    private final TestServer server = new TestServer(
            new GatewaySettings(MAX_IN_FLIGHT, new HttpSettings(2, 1000, 20_000, 3_600_000, 1_000)), 6 << 20);
    private Socket socket;
    private InputStream input;

    @BeforeEach
    void connect() throws IOException {
        socket = openSocket();
        input = new BufferedInputStream(socket.getInputStream());
    }

    @AfterEach
    @Timeout(30)
    void disconnect() throws IOException {
        socket.close();
        server.close();
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        server.runOnLoop(() -> server.fixture.database.holding = true);
        send(formatRequest("Scan", SCAN) + "GET /health?x HTTP/1.1\r\n\r\nHEAD /health HTTP/1.1\r\n\r\n"
                + formatRequest("PutItem", encodeJson("{'TableName':'accounts','Item':{'member_id':{'S':'m'}}}")));
        server.releaseAnswers(2);
        assertThat(readResponse()).endsWith(SCAN_RESULT);
        assertThat(readResponse()).endsWith("healthy");
        assertThat(readHead()).contains("content-length: 7");
        assertThat(readResponse())
                .startsWith("HTTP/1.1 200 OK")
                .contains("x-amz-crc32: 2745614147", "date: Wed, 06 Jan 2027", "x-amzn-requestid: ")
                .endsWith("\r\n\r\n{}");
    }

    @Test
    void acceptsRequestsSplitAtEveryOffset() throws IOException {
        socket.setTcpNoDelay(true);
        String request = formatRequest("Scan", SCAN);
        for (int offset = 1; offset < request.length(); offset++) {
            // The response shows that the server has read the first part.
            assertThat(exchange(request + request.substring(0, offset))).endsWith(SCAN_RESULT);
            assertThat(exchange(request.substring(offset))).endsWith(SCAN_RESULT);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 2\r\nContent-Length: 3",
                "Content-Length: -2",
                "Content-Length: 2x",
                "Content-Length:",
                "Content-Length : 2",
                "Content-Length: 2\r\n: x",
                "Content-Length: 2\r\nA: x\ry"
            })
    void refusesAmbiguousHeaders(String headers) throws IOException {
        assertRefusedAndClosed("POST / HTTP/1.1\r\n" + headers + "\r\n\r\n{}", "MalformedHttpRequestException");
    }

    @Test
    void closesAfterResponseIfTheClientAsks() throws IOException {
        assertRefusedAndClosed(
                formatRequest("Scan", SCAN).replaceFirst("\r\n", "\r\nConnection: close\r\n"), SCAN_RESULT);
    }

    @Test
    void acceptsChunkedGzipBodyAfterContinue() throws IOException {
        byte[] body = compress(SCAN);
        send(formatHead("Scan", body)
                + "Transfer-Encoding: chunked\r\nContent-Encoding: gzip\r\nExpect: 100-continue\r\n\r\n");
        assertThat(readHead()).startsWith("HTTP/1.1 100");
        for (byte next : body) {
            send("1\r\n" + (char) (next & 0xFF) + "\r\n");
        }
        send("0\r\n\r\n");
        assertThat(readResponse()).endsWith(SCAN_RESULT);
    }

    @Test
    void refusesBodyThatDecompressesPastTheLimit() throws IOException {
        assertThat(exchange(formatRequest("Scan", compress(new byte[17 << 20]))
                        .replaceFirst("\r\n", "\r\nContent-Encoding: gzip\r\n")))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void refusesOversizedBodyBeforeItIsSent() throws IOException {
        assertRefusedAndClosed(
                "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 16777217\r\n\r\n", "HTTP/1.1 413");
    }

    @Test
    void refusesOversizedHeaders() throws IOException {
        assertRefusedAndClosed("POST / HTTP/1.1\r\nA: " + "x".repeat(200_000) + "\r\n\r\n", "larger than 16384");
    }

    @Test
    void refusesInvalidChunk() throws IOException {
        assertRefusedAndClosed(
                "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", "MalformedHttpRequestException");
    }

    @Test
    void throttlesBodyBeyondTheMemoryBudget() throws IOException {
        assertRefusedAndClosed(formatRequest("Scan", new byte[4 << 20]), "buffers are full");
    }

    @Test
    void closesAfterResponseForHttp10() throws IOException {
        assertRefusedAndClosed("GET /absent HTTP/1.0\r\n\r\n", "HTTP/1.1 404");
    }

    @Test
    void refusesSlowRequest() throws IOException {
        send("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{");
        server.waitUntil(() -> server.gateway.getStatistics().bufferedBytes() > 0);
        server.advanceClock(Duration.ofSeconds(21));
        assertRefusedAndClosed("", "HTTP/1.1 408");
    }

    @Test
    void refusesSlowHeaders() throws IOException {
        assertThat(exchange(formatRequest("Scan", SCAN) + "POST / HT")).endsWith(SCAN_RESULT);
        server.advanceClock(Duration.ofSeconds(21));
        assertRefusedAndClosed("", "HTTP/1.1 408");
    }

    @Test
    void closesIdleConnectionsAndThoseBeyondTheLimit() throws IOException {
        try (Socket second = openSocket();
                Socket third = openSocket()) {
            third.getOutputStream().write("POST".getBytes(UTF_8));
            assertThat(third.getInputStream().read()).isEqualTo(-1);
            assertThat(exchange(formatRequest("Scan", SCAN))).endsWith(SCAN_RESULT);
            server.advanceClock(Duration.ofHours(2));
            assertThat(second.getInputStream().read()).isEqualTo(-1);
            assertThat(input.read()).isEqualTo(-1);
        }
    }

    @Test
    void servesOnePageOnAConnectionBeyondTheLimit() throws IOException {
        try (Socket _ = openSocket();
                Socket third = openSocket()) {
            third.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            assertThat(new String(third.getInputStream().readAllBytes(), UTF_8)).endsWith("healthy");
        }
    }

    @Test
    void keepsFewConnectionsBeyondALowLimit() throws IOException {
        try (Socket _ = openSocket();
                Socket oldestExcess = openSocket();
                Socket _ = openSocket();
                Socket _ = openSocket()) {
            assertThat(oldestExcess.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void delaysRefusalWhileMostRequestsAreRefused() throws IOException {
        assertThat(exchange(formatRequest("Scan", SCAN))).endsWith(SCAN_RESULT);
        server.runOnLoop(() -> server.fixture.database.holding = true);
        try (Socket flooding = openSocket()) {
            flooding.getOutputStream()
                    .write(formatRequest("Scan", SCAN).repeat(2 * MAX_IN_FLIGHT).getBytes(UTF_8));
            server.waitUntil(() -> server.gateway.getStatistics().throttledTotal() == MAX_IN_FLIGHT);
            send(formatRequest("Scan", SCAN));
            server.waitUntil(() -> server.gateway.getStatistics().throttledTotal() == MAX_IN_FLIGHT + 1);
            server.advanceClock(Duration.ofMillis(600));
            assertThat(input.available()).isZero();
            server.advanceClock(Duration.ofMillis(110));
            assertThat(readResponse()).contains("ThrottlingException", "x-amz-retry-after: 300");
            server.releaseAnswers(MAX_IN_FLIGHT);
        }
    }

    @Test
    void throttlesRequestsBeyondTheInFlightLimit() throws IOException {
        assertThrottledAfter(MAX_IN_FLIGHT);
    }

    @Test
    void throttlesWhileEveryLeaderReportsLevelZero() throws IOException {
        server.runOnLoop(() -> {
            server.fixture.levels.recordLevel(1, 0);
            server.fixture.levels.finishInterval(AdmissionPolicy.MAX_RANK, 0);
        });
        assertThrottledAfter(AdmissionPolicy.MIN_IN_FLIGHT_COUNT);
    }

    private void assertThrottledAfter(int admittedCount) throws IOException {
        long throttledTotal = server.getStatistics().throttledTotal();
        server.runOnLoop(() -> server.fixture.database.holding = true);
        send(formatRequest("Scan", SCAN).repeat(admittedCount + 1));
        server.waitUntil(() -> server.gateway.getStatistics().throttledTotal() == throttledTotal + 1);
        server.releaseAnswers(admittedCount);
        for (int index = 0; index < admittedCount; index++) {
            assertThat(readResponse()).endsWith(SCAN_RESULT);
        }
        assertThat(readResponse()).contains("ThrottlingException", "x-amz-retry-after");
    }

    @Test
    void releasesRequestWhoseClientHasGone() throws IOException {
        server.runOnLoop(() -> server.fixture.database.holding = true);
        send(formatRequest("Scan", SCAN) + "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{");
        server.waitUntil(() -> server.gateway.getStatistics().inFlightCount() == 1);
        // A reset, because a FIN alone can come from a client that is still reading.
        socket.setSoLinger(true, 0);
        socket.close();
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == 0);
        server.releaseAnswers(1);
        assertThat(server.getStatistics().bufferedBytes()).isZero();
    }

    @Test
    void servesExtensionAndRefusesRequestsWhileDraining() throws IOException {
        assertThat(exchange(formatRequest("Echo", SCAN))).endsWith("\"events\"}");
        server.runOnLoop(server.gateway::startDraining);
        assertThat(exchange(formatRequest("Scan", SCAN))).startsWith("HTTP/1.1 503");
    }

    /** The response exceeds the client's receive buffer, but fits into the kernel's send buffer. */
    @Test
    void drainsOnlyAfterTheClientHasReceivedItsResponse() throws IOException {
        socket.close();
        server.waitUntil(() -> server.gateway.getStatistics().connectionCount() == 0);
        socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.connect(server.address);
        input = socket.getInputStream();
        String text = "{" + " ".repeat(20_000) + "}";
        send(formatRequest("Echo", text.getBytes(UTF_8)));
        assertThat(readHead()).startsWith("HTTP/1.1 200");

        assertThat(server.countUnfinishedWork()).isEqualTo(1);
        assertThat(input.readNBytes(text.length())).hasSize(text.length());
        server.waitUntil(() -> server.gateway.countUnfinishedWork() == 0);
    }

    @Test
    void drainsDespiteAnIncompleteRequest() throws IOException {
        assertThat(exchange(formatRequest("Scan", SCAN) + "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"))
                .endsWith(SCAN_RESULT);
        server.runOnLoop(server.gateway::startDraining);
        for (int elapsedSeconds = 0; elapsedSeconds < 25; elapsedSeconds++) {
            server.advanceClock(Duration.ofSeconds(1));
        }
        server.waitUntil(() -> server.gateway.countUnfinishedWork() == 0);
    }

    @Test
    void servesRequestWhoseUploadBeganBeforeDraining() throws IOException {
        String request = formatRequest("Scan", SCAN);
        int splitIndex = request.length() - 1;
        send(request.substring(0, splitIndex));
        server.waitUntil(() -> server.gateway.getStatistics().bufferedBytes() > 0);
        server.advanceClock(Duration.ofMillis(500));
        server.runOnLoop(server.gateway::startDraining);
        assertThat(exchange(request.substring(splitIndex))).endsWith(SCAN_RESULT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"POST / HTTP/1.1\r\nContent-Le", "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n{"})
    void countsIncompleteRequestAsUnfinishedWork(String requestPrefix) throws IOException {
        send(requestPrefix);
        server.waitUntil(() -> server.gateway.getStatistics().bufferedBytes() > 0);
        assertThat(server.countUnfinishedWork()).isEqualTo(1);
        socket.close();
        server.waitUntil(() -> server.gateway.countUnfinishedWork() == 0);
    }

    @Test
    void refusesRequestsWhileStarting() throws IOException {
        server.runOnLoop(() -> server.gateway.setCatchUpCheck(() -> true));
        assertThat(exchange(formatRequest("Scan", SCAN)))
                .startsWith("HTTP/1.1 503")
                .contains("catching up");
        server.runOnLoop(() -> server.gateway.setCatchUpCheck(() -> false));
        assertThat(exchange(formatRequest("Scan", SCAN))).endsWith(SCAN_RESULT);
    }

    @Test
    void servesRequestAndClosesConnectionAfterShutdownIsAnnounced() throws IOException {
        server.runOnLoop(server.gateway::announceShutdown);
        assertThat(exchange(formatRequest("Scan", SCAN)))
                .contains("\r\nconnection: close\r\n")
                .endsWith(SCAN_RESULT);
    }

    @Test
    void refusesRequestWithAnySignedPartChanged() throws IOException {
        String request = formatRequest("Scan", SCAN);
        assertThat(exchange(request)).endsWith(SCAN_RESULT);
        assertThat(exchange(request.replace("events", "eventz"))).contains("InvalidSignatureException");
        assertThat(exchange(request.replace(".Scan", ".DeleteTable"))).contains("InvalidSignatureException");
        assertThat(exchange(request.replace(TestServer.HOST, "other"))).contains("InvalidSignatureException");
        assertThat(exchange(request.replaceFirst("\r\n", "\r\nX-Amz-Target: DynamoDB_20120810.DeleteTable\r\n")))
                .contains("InvalidSignatureException");
        assertThat(exchange(request.replace("wold-1", "wold-2"))).contains("InvalidSignatureException", "wold-1");
        assertThat(exchange(request.replace(";x-amz-target", ""))).contains("IncompleteSignatureException");
        assertThat(exchange(request.replace("Signature=", "Signature=0"))).contains("IncompleteSignatureException");
        assertThat(exchange(request.replace("authorization", "other"))).contains("MissingAuthenticationTokenException");
        assertThat(exchange(request.replace(", ", ","))).endsWith(SCAN_RESULT);
    }

    @Test
    void verifiesSignedAuthorityThatAProxyHasConvertedToHost() throws IOException {
        String request =
                formatRequest("Scan", SCAN).replaceFirst("AWS4-HMAC-SHA256 .*", server.signAuthority("Scan", SCAN));
        assertThat(exchange(request)).endsWith(SCAN_RESULT);
        assertThat(exchange(request.replace(TestServer.HOST, "other"))).contains("InvalidSignatureException");
        assertThat(exchange(request.replace(":authority;", ""))).contains("IncompleteSignatureException");
    }

    @Test
    void acceptsSignatureForFiveMinutes() throws IOException {
        String request = formatRequest("Scan", SCAN);
        server.advanceClock(Duration.ofMinutes(5));
        // That exceeds the idle timeout of the first connection.
        socket.close();
        connect();
        assertThat(exchange(request)).endsWith(SCAN_RESULT);
        server.advanceClock(Duration.ofSeconds(1));
        assertThat(exchange(request)).contains("Signature expired");
        String laterRequest = formatRequest("Scan", SCAN);
        server.advanceClock(Duration.ofSeconds(-301));
        assertThat(exchange(laterRequest)).contains("Signature not yet current");
    }

    @Test
    void acceptsNewKeyAfterRefreshAndRefusesItOnceRevoked() throws IOException {
        server.signer = new RequestSigner("NEW", "secret", GatewayFixture.REGION);
        server.runOnLoop(
                () -> server.fixture.catalog.storedKeys.put("NEW", new AccessKey("NEW", "secret", true, false)));
        assertThat(exchange(formatRequest("Scan", SCAN))).endsWith(SCAN_RESULT);
        server.runOnLoop(() -> server.fixture.catalog.revokeAccessKey("NEW", _ -> {}));
        assertThat(exchange(formatRequest("Scan", SCAN))).contains("UnrecognizedClientException");
    }

    @Test
    void refusesKeyThatAnEarlierReleaseRevoked() throws IOException {
        assertThat(exchange(formatRequest("Scan", SCAN))).endsWith(SCAN_RESULT);
        server.runOnLoop(() -> {
            server.fixture.catalog.storedKeys.clear();
            server.fixture.catalog.mayHaveUnfencedKey = true;
        });
        assertThat(exchange(formatRequest("Scan", SCAN))).contains("UnrecognizedClientException");
    }

    private Socket openSocket() throws IOException {
        var newSocket = new Socket(server.address.getAddress(), server.address.getPort());
        newSocket.setSoTimeout(30_000);
        return newSocket;
    }

    private void assertRefusedAndClosed(String request, String expectedText) throws IOException {
        assertThat(exchange(request)).contains(expectedText, "connection: close");
        assertThat(input.read()).isEqualTo(-1);
    }

    private String formatHead(String operation, byte[] body) {
        var head = new StringBuilder("POST / HTTP/1.1\r\nHost: " + TestServer.HOST + "\r\n");
        server.sign(operation, body).forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        return head.toString();
    }

    private String formatRequest(String operation, byte[] body) {
        return formatHead(operation, body) + "Content-Length: " + body.length + "\r\n\r\n"
                + new String(body, ISO_8859_1);
    }

    private static byte[] compress(byte[] body) throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(body);
        }
        return compressed.toByteArray();
    }

    private void send(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private String exchange(String request) throws IOException {
        send(request);
        return readResponse();
    }

    private String readHead() throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException("the connection closed after: " + head);
            }
            head.append((char) next);
        }
        return head.toString();
    }

    private String readResponse() throws IOException {
        String head = readHead();
        Matcher length = Pattern.compile("content-length: (\\d+)").matcher(head);
        assertThat(length.find()).as(head).isTrue();
        return head + new String(input.readNBytes(Integer.parseInt(length.group(1))), ISO_8859_1);
    }
}
