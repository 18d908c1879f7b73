package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Items of 90 KB, each of which exceeds the HTTP buffers as JSON. */
@Timeout(60)
class ExpandingResponseTest {
    private static final int BUFFER_BYTES = 3 << 20;
    private static final int ITEM_COUNT = 3;
    private static final int ELEMENT_COUNT = 30_000;
    private static final String KEY = "'member_id':{'S':'m'},'event_id':{'S':'%d'}";
    private static final String ACTION = "'TableName':'events','Key':{" + KEY + "}";
    private static final String FAILING_ACTION =
            ACTION + ",'ConditionExpression':'attribute_not_exists(v)','ReturnValuesOnConditionCheckFailure':'ALL_OLD'";
    private static final String SCAN = "{'TableName':'events'}";

    private final TestServer server = new TestServer(GatewaySettings.DEFAULT, BUFFER_BYTES / 2 * 3);
    private final Socket socket = new Socket();
    private DataInputStream input;

    @BeforeEach
    void storeItems() throws IOException {
        String elements = String.join(",", Collections.nCopies(ELEMENT_COUNT, "{'N':'1E125'}"));
        String puts = formatList("{'PutRequest':{'Item':{" + KEY + ",'v':{'L':[" + elements + "]}}}}");
        server.runOnLoop(() -> server.fixture.call("BatchWriteItem", "{'RequestItems':{'events':" + puts + "}}"));
        socket.setReceiveBufferSize(64 << 10);
        socket.connect(server.address);
        socket.setSoTimeout(30_000);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    @AfterEach
    @Timeout(30)
    void disconnect() throws IOException {
        socket.close();
        server.close();
    }

    static Stream<Arguments> listRequests() {
        return Stream.of(
                Arguments.of("Scan", ITEM_COUNT, SCAN),
                Arguments.of(
                        "Query",
                        ITEM_COUNT,
                        "{'TableName':'events','KeyConditionExpression':'member_id = :m',"
                                + "'ExpressionAttributeValues':{':m':{'S':'m'}}}"),
                Arguments.of(
                        "BatchGetItem",
                        ITEM_COUNT,
                        "{'RequestItems':{'events':{'Keys':" + formatList("{" + KEY + "}") + "}}}"),
                Arguments.of(
                        "TransactGetItems",
                        ITEM_COUNT,
                        "{'TransactItems':" + formatList("{'Get':{" + ACTION + "}}") + "}"),
                Arguments.of(
                        "TransactWriteItems",
                        ITEM_COUNT,
                        "{'TransactItems':" + formatList("{'ConditionCheck':{" + FAILING_ACTION + "}}") + "}"),
                Arguments.of("GetItem", 1, "{" + ACTION.formatted(0) + "}"),
                Arguments.of("DeleteItem", 1, "{" + FAILING_ACTION.formatted(0) + "}"),
                Arguments.of("DeleteItem", 1, "{" + ACTION.formatted(0) + ",'ReturnValues':'ALL_OLD'}"));
    }

    @ParameterizedTest
    @MethodSource("listRequests")
    void returnsEveryItemBeforeTheNextPipelinedResponse(String operation, int itemCount, String body)
            throws IOException {
        Http1Requests.sendRequest(server, socket, operation, body);
        Http1Requests.sendRequest(server, socket, "ListTables", "{}");

        assertThat(countNumbers(readResponse())).isEqualTo((long) itemCount * ELEMENT_COUNT);
        assertThat(readResponse()).contains("TableNames");
    }

    @Test
    void staysWithinBudgetWhileClientDoesNotRead() throws IOException {
        Http1Requests.sendRequest(server, socket, "Scan", SCAN);
        server.waitUntil(() -> server.gateway.getStatistics().successTotal() == 1);
        for (int iteration = 0; iteration < 200; iteration++) {
            server.runOnLoop(server.gateway::flush);
            assertThat(server.getStatistics().bufferedBytes()).isBetween(1L, (long) BUFFER_BYTES);
        }

        assertThat(countNumbers(readResponse())).isEqualTo((long) ITEM_COUNT * ELEMENT_COUNT);
    }

    @Test
    void releasesResponseOfDisconnectedClient() throws IOException {
        Http1Requests.sendRequest(server, socket, "Scan", SCAN);
        assertThat(readHead()).startsWith("HTTP/1.1 200");
        socket.close();

        server.waitUntil(() -> server.gateway.getStatistics().bufferedBytes() == 0);
    }

    @Test
    void sendsWholeResponseToSlowReader() throws IOException {
        int bytesPerSecond = 10_000;
        Http1Requests.sendRequest(server, socket, "Scan", SCAN);
        long remainingBytes = parseHeader(readHead(), "content-length");
        while (remainingBytes > 0) {
            int expectedBytes = (int) Math.min(bytesPerSecond, remainingBytes);
            assertThat(input.readNBytes(expectedBytes).length)
                    .as("bytes read at remainingBytes=%d", remainingBytes)
                    .isEqualTo(expectedBytes);
            remainingBytes -= expectedBytes;
            server.advanceClock(Duration.ofSeconds(1));
            server.runOnLoop(server.gateway::flush);
        }
    }

    /** Allocated bytes measure the generated JSON, independently of the machine's speed. */
    @Test
    void boundsJsonGeneratedInOneTask() throws IOException {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        server.runOnLoop(() -> server.fixture.database.holding = true);
        Http1Requests.sendRequest(server, socket, "Scan", SCAN);
        server.waitUntil(() -> server.fixture.database.heldAnswers.size() == 1);

        long allocatedBytes = server.loop
                .submit(() -> {
                    long startBytes = threads.getCurrentThreadAllocatedBytes();
                    List.copyOf(server.fixture.database.heldAnswers).forEach(Runnable::run);
                    return threads.getCurrentThreadAllocatedBytes() - startBytes;
                })
                .syncUninterruptibly()
                .getNow();

        assertThat(allocatedBytes).isLessThan(2L * BUFFER_BYTES);
    }

    private static String formatList(String elementFormat) {
        return IntStream.range(0, ITEM_COUNT)
                .mapToObj(elementFormat::formatted)
                .collect(Collectors.joining(",", "[", "]"));
    }

    private static long countNumbers(String response) {
        return GatewayFixture.parseJson(response).findValuesAsString("N").stream()
                .filter(("1" + "0".repeat(125))::equals)
                .count();
    }

    private String readHead() throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) input.readByte());
        }
        return head.toString();
    }

    /** Returns the body, after verifying its checksum. */
    private String readResponse() throws IOException {
        String head = readHead();
        byte[] body = input.readNBytes((int) parseHeader(head, "content-length"));
        var checksum = new CRC32();
        checksum.update(body);
        assertThat(checksum.getValue()).isEqualTo(parseHeader(head, "x-amz-crc32"));
        return new String(body, ISO_8859_1);
    }

    private static long parseHeader(String head, String name) {
        return Long.parseLong(Pattern.compile(name + ": (\\d+)")
                .matcher(head)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1));
    }
}
