package wold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;

/** A mock of a proxy and a node cancels every transaction, and returns one item in its reasons. */
class LargeDeclineTest {
    private static final int NO_RESPONSE = 0;
    private static final int MAX_BODY_BYTES = 50_000;

    private final List<String> declineBodies = new CopyOnWriteArrayList<>();
    private RetryPolicy policy = new RetryPolicy(1000, 8000, true);
    private IntFunction<String> encodeReturnedValue = length -> "{\"S\":\"" + "x".repeat(length) + "\"}";

    @ParameterizedTest
    @ValueSource(ints = {NO_RESPONSE, 413, 502})
    void omitsItemsWhoseUploadAlwaysFails(int status) throws IOException {
        Outcome outcome = writeTransaction(1, 100_000, body -> body.length() > MAX_BODY_BYTES ? status : 200);
        assertThat(outcome).isInstanceOf(Outcome.Declined.class);
        assertThat(((Outcome.Declined) outcome).reasons().getFirst().item()).containsKey("returned");
        assertThat(declineBodies.getLast()).contains("DECLINED").doesNotContain("returned");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        NS | "123456789012345%04d"
        L  | {"N":"%d"}
        L  | {"BOOL":true}
        """)
    void omitsItemsWhoseJsonExceedsTheirStoredSize(String type, String elementFormat) throws IOException {
        encodeReturnedValue = elementCount -> IntStream.range(0, elementCount)
                .mapToObj(elementFormat::formatted)
                .collect(Collectors.joining(",", "{\"" + type + "\":[", "]}"));
        assertThat(writeTransaction(1, 7000, body -> body.length() > MAX_BODY_BYTES ? 502 : 200))
                .isInstanceOf(Outcome.Declined.class);
        assertThat(declineBodies.getFirst()).contains("returned");
        assertThat(declineBodies.getLast()).contains("DECLINED").doesNotContain("returned");
    }

    @Test
    void neverUploadsItemsAboveTheItemSizeLimit() throws IOException {
        assertThat(writeTransaction(1, 500_000, _ -> 200)).isInstanceOf(Outcome.Declined.class);
        assertThat(declineBodies.getFirst().length()).isLessThan(MAX_BODY_BYTES);
    }

    @Test
    void keepsLargeItemsAfterOneFailure() throws IOException {
        policy = new RetryPolicy(30_000, 60_000, true);
        assertThat(writeTransaction(1, 100_000, _ -> declineBodies.size() == 1 ? 503 : 200))
                .isInstanceOf(Outcome.Declined.class);
        assertThat(declineBodies.getLast()).contains("returned");
    }

    @Test
    void keepsSmallItemsAfterHalfOfTheDeadline() throws IOException {
        assertThat(writeTransaction(1, 1000, _ -> declineBodies.isEmpty() ? 200 : 503))
                .isInstanceOf(Outcome.Unresolved.class);
        assertThat(declineBodies.getLast()).contains("returned");
    }

    @Test
    void throwsIfProxyRefusesTransactionAsTooLarge() {
        assertThatThrownBy(() -> writeTransaction(100_000, 1, body -> body.length() > MAX_BODY_BYTES ? 413 : 200))
                .hasMessageContaining("413");
    }

    /** {@code getProxyStatus} maps a request body to 200 if the request reaches the node. */
    private Outcome writeTransaction(int writtenBytes, int returnedBytes, ToIntFunction<String> getProxyStatus)
            throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> handleRequest(exchange, returnedBytes, getProxyStatus));
        server.start();
        var endpoints = List.of(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
        try (WoldClient client = WoldClient.create(
                new WoldClient.Settings(endpoints, "payments", policy),
                () -> DynamoDbClient.builder()
                        .region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret"))))) {
            var item = Map.of("text", AttributeValue.fromS("x".repeat(writtenBytes)));
            return client.writeTransaction(
                    "order-1",
                    List.of(TransactWriteItem.builder()
                            .put(put -> put.tableName("accounts").item(item))
                            .build()));
        } finally {
            server.stop(0);
        }
    }

    private void handleRequest(HttpExchange exchange, int returnedBytes, ToIntFunction<String> getProxyStatus)
            throws IOException {
        String target = String.valueOf(exchange.getRequestHeaders().getFirst("X-Amz-Target"));
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        if (target.endsWith("PutItem")) {
            declineBodies.add(body);
        }
        int status = getProxyStatus.applyAsInt(body);
        if (status == 200 && target.endsWith("TransactWriteItems")) {
            sendResponse(exchange, 400, """
                {"__type":"TransactionCanceledException","CancellationReasons":[{"Code":"ConditionalCheckFailed",
                "Item":{"returned":{"L":[{"M":{"text":%s}}]}}},{"Code":"None"}]}""".formatted(encodeReturnedValue.apply(returnedBytes)));
        } else if (status != NO_RESPONSE) {
            sendResponse(exchange, status, status == 200 ? "{}" : "<html>proxy error</html>");
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
        exchange.sendResponseHeaders(status, body.length());
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.close();
    }
}
