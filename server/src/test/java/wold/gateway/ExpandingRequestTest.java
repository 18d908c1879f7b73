package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.encodeJson;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.net.Socket;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wold.gateway.http.HttpSettings;

/** Requests whose parsed or compiled form could be many times their body, against the budget of the smallest heap. */
@Timeout(120)
class ExpandingRequestTest {
    private static final String KEY = "'TableName':'accounts','Key':{'member_id':{'S':'m'}}";

    private final TestServer server = new TestServer(GatewaySettings.DEFAULT, (192 << 20) * 3L / 10);
    private final GatewayFixture fixture = server.fixture;

    enum OversizedPart {
        SET,
        NON_ASCII_STRING,
        MEMBER_NAME,
        NAME_PLACEHOLDERS,
        VALUE_PLACEHOLDERS,
        NULL_MEMBERS
    }

    @AfterEach
    @Timeout(30)
    void closeServer() {
        server.close();
    }

    @ParameterizedTest
    @EnumSource
    void rejectsOversizedPartBeforeExpandingIt(OversizedPart part) {
        byte[] body = encodeJson(
                switch (part) {
                    case SET ->
                        "{'TableName':'accounts','Key':{'member_id':{'SS':[" + joinElements(5_000_000, _ -> "''")
                                + "]}}}";
                    case NON_ASCII_STRING ->
                        "{" + KEY + ",'ProjectionExpression':'\u20ac" + "a".repeat(15 << 20) + "'}";
                    case MEMBER_NAME -> "{'" + "a".repeat(15 << 20) + "':1}";
                    case NULL_MEMBERS -> "{" + joinElements(1_500_000, _ -> "'\\n':null") + "}";
                    case NAME_PLACEHOLDERS ->
                        "{" + KEY + ",'ProjectionExpression':'a','ExpressionAttributeNames':{"
                                + joinElements(250_000, index -> "'#" + (100_000 + index) + "':'a'") + "}}";
                    case VALUE_PLACEHOLDERS ->
                        "{'TableName':'accounts','FilterExpression':'a = :a','ExpressionAttributeValues':{"
                                + joinElements(250_000, index -> "':" + (100_000 + index) + "':{'S':''}") + "}}";
                });
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        fixture.call("GetItem", "{'\u20ac':1}");

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        GatewayFixture.Reply reply = fixture.call(part == OversizedPart.VALUE_PLACEHOLDERS ? "Scan" : "GetItem", body);

        // A request is parsed again after a refresh of the catalog.
        assertThat(fixture.catalog.refreshCount).isLessThanOrEqualTo(1);
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
                .isLessThan((12L << 20) * (1 + fixture.catalog.refreshCount));
        assertThat(reply.getErrorType()).isEqualTo("ValidationException");
    }

    @Test
    void acceptsTheNullMembersOfManyAttributeValues() {
        String attributes = joinElements(
                2000, index -> "'a" + index + "':{'B':null,'BOOL':null,'L':null,'M':null,'S':'x','SS':null}");

        GatewayFixture.Reply reply =
                fixture.call("PutItem", "{'TableName':'accounts','Item':{'member_id':{'S':'m'}," + attributes + "}}");

        assertThat(reply.getText()).isEqualTo("{}");
    }

    @Test
    void chargesWhatWaitingReadsRetain() throws IOException {
        assertChargeCoversHeap("GetItem", 600, index -> "{" + KEY + "," + formatProjection(index) + "}");
    }

    @Test
    void chargesWhatWaitingWritesRetain() throws IOException {
        assertChargeCoversHeap(
                "PutItem",
                12,
                _ -> "{'TableName':'accounts','Item':{'member_id':{'S':'m'},'v':{'S':'" + "x".repeat(400_000) + "'}}}");
    }

    @Test
    void chargesWhatWaitingLegacyRequestsRetain() throws IOException {
        String names = joinElements(1000, index -> "'" + Integer.toString(index, Character.MAX_RADIX) + "'");
        assertChargeCoversHeap("GetItem", 600, _ -> "{" + KEY + ",'AttributesToGet':[" + names + "]}");
    }

    @Test
    void boundsTheMemoryOfPatternsAndTemplates() {
        long startBytes = measureLiveBytes();
        // A loop learns the pattern of every 61st object that matches none.
        for (int index = 0; index < 61 * 400; index++) {
            String projection = index % 61 == 60 ? formatProjection(index) : "'ProjectionExpression':'a'";
            String spacing =
                    Integer.toBinaryString(index / 61).replace('0', ' ').replace('1', '\t');
            assertThat(fixture.call("GetItem", "{" + spacing + KEY + "," + projection + "}")
                            .getText())
                    .isEqualTo("{}");
        }

        assertThat(measureLiveBytes() - startBytes).isLessThan(4 << 20);
    }

    @Test
    void acceptsTheLargestBody() throws IOException {
        try (var socket = new Socket(server.address.getAddress(), server.address.getPort())) {
            Http1Requests.sendRequest(server, socket, "ListTables", " ".repeat(HttpSettings.MAX_BODY_BYTES - 2) + "{}");

            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
        }
    }

    private void assertChargeCoversHeap(String operation, int requestCount, IntFunction<String> createBody)
            throws IOException {
        server.runOnLoop(() -> {
            fixture.call(operation, createBody.apply(0));
            fixture.database.holding = true;
        });
        try (var socket = new Socket(server.address.getAddress(), server.address.getPort())) {
            long startBytes = measureLiveBytes();
            for (int index = 0; index < requestCount; index++) {
                Http1Requests.sendRequest(server, socket, operation, createBody.apply(index));
            }
            server.waitUntil(() -> fixture.database.heldAnswers.size() == requestCount);
            long retainedBytes = measureLiveBytes() - startBytes;
            long chargedBytes = server.getStatistics().bufferedBytes();
            server.releaseAnswers(requestCount);

            // The margin is for the connection, and for classes that the first request initializes.
            assertThat(retainedBytes).isLessThan(chargedBytes + (4 << 20));
        }
    }

    /** Returns a distinct projection of almost 4,096 bytes, with a path step for every two. */
    private static String formatProjection(int id) {
        return "'ProjectionExpression':'" + joinElements(55, index -> "p" + id + "_" + index + ".a".repeat(31)) + "'";
    }

    private static String joinElements(int count, IntFunction<String> formatElement) {
        return IntStream.range(0, count).mapToObj(formatElement).collect(Collectors.joining(","));
    }

    private static long measureLiveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
