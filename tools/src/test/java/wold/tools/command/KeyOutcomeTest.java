package wold.tools.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.client.Outcome;
import wold.client.RetryPolicy;
import wold.client.WoldClient;
import wold.tools.cluster.CommandException;

/**
 * Three callers and the transaction command act on one key, across token expiry, conflicts, delayed requests, and lost
 * and truncated replies. One thread runs them: other steps run between the requests of a call, and before its replies.
 */
class KeyOutcomeTest {
    private static final int STEP_COUNT = 25;
    private static final List<TransactWriteItem> DEBIT = createDebit("member-7");

    private final FakePaymentStore store = new FakePaymentStore();
    private final List<WoldClient> clients = List.of(startClient(), startClient(), startClient());
    private final List<Runnable> delayedRequests = new ArrayList<>();
    /** For each final answer, whether it said that the key is paid. */
    private final List<Boolean> answers = new ArrayList<>();

    private SplittableRandom random;
    private int stepCount;

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void givesEveryCallerTheTrueOutcome(int seed) {
        random = new SplittableRandom(seed);
        store.hasFunds = random.nextBoolean();
        while (stepCount < STEP_COUNT) {
            runStep();
        }
        delayedRequests.forEach(Runnable::run);
        store.advanceClock(11);
        if (!answers.isEmpty()) {
            assertThat(clients.getFirst().writeTransaction("order-1", createDebit("member-8")))
                    .isInstanceOfAny(Outcome.KeyReused.class, Outcome.Declined.class);
        }
        int expectedAnswerCount = answers.size() + clients.size() + 1;
        clients.forEach(this::payOrder);
        runCommand(false);
        clients.forEach(WoldClient::close);
        assertThat(answers).as("every call without faults has an answer").hasSize(expectedAnswerCount);
        assertThat(store.debitCount).isLessThanOrEqualTo(1);
        assertThat(answers).containsOnly(store.debitCount == 1);
    }

    private void runStep() {
        stepCount++;
        switch (random.nextInt(12)) {
            case 0 -> runCommand(true);
            case 1 -> runCommand(false);
            case 2, 3 -> store.hasFunds = !store.hasFunds;
            case 4, 5 -> store.advanceClock(random.nextInt(1, 10));
            case 6 -> {
                if (!delayedRequests.isEmpty()) {
                    delayedRequests
                            .remove(random.nextInt(delayedRequests.size()))
                            .run();
                }
            }
            default -> payOrder(clients.get(random.nextInt(clients.size())));
        }
    }

    private void payOrder(WoldClient client) {
        Outcome outcome = client.writeTransaction("order-1", DEBIT);
        assertThat(outcome).isNotInstanceOf(Outcome.KeyReused.class);
        if (!(outcome instanceof Outcome.Unresolved)) {
            answers.add(outcome instanceof Outcome.Committed);
        }
    }

    private void runCommand(boolean cancels) {
        var resolver = new TransactionResolver(
                (operation, request) -> {
                    if (operation.equals("ListDeletedTables")) {
                        return JsonMapper.shared().createObjectNode();
                    }
                    JsonNode response =
                            deliverRequest(operation, JsonMapper.shared().valueToTree(request));
                    if (response.has("__type")) {
                        throw new CommandException(response.get("__type").asString() + ": refused");
                    }
                    return response;
                },
                "order-1");
        String status =
                resolver.resolveTransaction("payments", cancels).get("Status").asString();
        if (cancels || !status.equals("NOT_FOUND")) {
            assertThat(status).isIn(Set.of("COMMITTED", "CANCELLED", "UNKNOWN"));
            answers.add(status.equals("COMMITTED"));
        }
    }

    private boolean drawFault(int percent) {
        return stepCount < STEP_COUNT && random.nextInt(100) < percent;
    }

    private JsonNode deliverRequest(String operation, JsonNode request) {
        store.hasConflict = drawFault(35);
        store.isOutcomeBudgetFull = drawFault(20);
        JsonNode response = store.handleRequest(operation, request);
        while (drawFault(45)) {
            runStep();
        }
        return response;
    }

    private HttpExecuteResponse sendRequest(HttpExecuteRequest httpRequest) throws IOException {
        String operation = httpRequest
                .httpRequest()
                .firstMatchingHeader("X-Amz-Target")
                .orElseThrow()
                .replaceFirst(".*\\.", "");
        JsonNode request = JsonMapper.shared()
                .readTree(httpRequest.contentStreamProvider().orElseThrow().newStream());
        if (drawFault(5)) {
            delayedRequests.add(() -> deliverRequest(operation, request));
            throw new IOException("the request is delayed");
        }
        JsonNode response = deliverRequest(operation, request);
        if (drawFault(5)) {
            throw new IOException("the reply is lost");
        }
        byte[] body = JsonMapper.shared().writeValueAsBytes(response);
        return HttpExecuteResponse.builder()
                .response(SdkHttpResponse.builder()
                        .statusCode(response.has("__type") ? 400 : 200)
                        // A hint beyond the deadline ends the call with Unresolved.
                        .putHeader(RetryPolicy.RETRY_AFTER_HEADER, drawFault(50) ? "999999" : "0")
                        .build())
                .responseBody(AbortableInputStream.create(
                        new ByteArrayInputStream(body, 0, drawFault(5) ? body.length / 2 : body.length)))
                .build();
    }

    private WoldClient startClient() {
        var http = new SdkHttpClient() {
            @Override
            public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
                return new ExecutableHttpRequest() {
                    @Override
                    public HttpExecuteResponse call() throws IOException {
                        return sendRequest(request);
                    }

                    @Override
                    public void abort() {}
                };
            }

            @Override
            public void close() {}
        };
        return WoldClient.create(
                new WoldClient.Settings(
                        List.of(List.of(URI.create("http://127.0.0.1"))),
                        "payments",
                        new RetryPolicy(600_000, 600_000, true)),
                () -> DynamoDbClient.builder()
                        .httpClient(http)
                        .region(Region.US_EAST_1)
                        .credentialsProvider(
                                StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret"))));
    }

    private static List<TransactWriteItem> createDebit(String member) {
        return List.of(TransactWriteItem.builder()
                .put(put -> put.tableName("accounts").item(Map.of("id", AttributeValue.fromS(member))))
                .build());
    }
}
