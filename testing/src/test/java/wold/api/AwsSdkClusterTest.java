package wold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.client.config.ClientOverrideConfiguration;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeDefinition;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;
import software.amazon.awssdk.services.dynamodb.model.DynamoDbException;
import software.amazon.awssdk.services.dynamodb.model.IdempotentParameterMismatchException;
import software.amazon.awssdk.services.dynamodb.model.InternalServerErrorException;
import software.amazon.awssdk.services.dynamodb.model.KeySchemaElement;
import software.amazon.awssdk.services.dynamodb.model.KeysAndAttributes;
import software.amazon.awssdk.services.dynamodb.model.ResourceNotFoundException;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactionCanceledException;
import software.amazon.awssdk.services.dynamodb.model.WriteRequest;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;

/** Drives three real nodes, one in each site, with the AWS SDK for Java. */
@Timeout(120)
class AwsSdkClusterTest {
    private static final String TABLE = "members";
    private static final List<DynamoDbClient> CLIENTS = new ArrayList<>();

    private static LocalCluster cluster;
    private static ClusterFile file;
    private static DynamoDbClient siteA;
    private static DynamoDbClient siteB;
    private static DynamoDbClient siteC;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, SmallCluster.createOptions().withLoopCount(2));
        file = cluster.getClusterFile();
        siteA = createClient("a0", _ -> {});
        siteB = createClient("b0", _ -> {});
        siteC = createClient("c0", _ -> {});
        createTable(TABLE);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        CLIENTS.forEach(DynamoDbClient::close);
    }

    @Test
    void commitsOnceAndReplaysTokenAtAnotherSite() throws Exception {
        openAccount("replay");
        siteA.transactWriteItems(createPurchase("replay", 30, "token-1"));
        assertThat(readBalance(siteC, "replay")).isEqualTo(70);
        siteB.transactWriteItems(createPurchase("replay", 30, "token-1"));
        assertThatThrownBy(() -> siteC.transactWriteItems(createPurchase("replay", 31, "token-1")))
                .isInstanceOf(IdempotentParameterMismatchException.class);
        assertThat(readBalance(siteB, "replay")).isEqualTo(70);
        assertThat(callWithToken("DescribeTransaction", "token-1")).isEqualTo("COMMITTED");
        assertThat(callWithToken("CancelTransaction", "token-1")).isEqualTo("COMMITTED");
    }

    @Test
    void replaysTokenResentWithAnotherJsonMemberOrder() throws Exception {
        openAccount("order");
        String original = """
                {"ClientRequestToken": "order-1", "TransactItems": [
                  {"Update": {"TableName": "members", "Key": {"pk": {"S": "order"}, "sk": {"S": "account"}},
                    "UpdateExpression": "SET #b = #b - :n, #d = :d",
                    "ExpressionAttributeNames": {"#b": "balance", "#d": "detail"},
                    "ExpressionAttributeValues": {":n": {"N": "30"}, ":d": {"M": {"x": {"N": "1"}, "y": {"N": "2"}}}}}},
                  {"Put": {"TableName": "members", "Item": {"pk": {"S": "order"}, "sk": {"S": "event"}},
                    "ConditionExpression": "attribute_not_exists(pk)"}}]}""";
        String reordered = """
                {"TransactItems": [
                  {"Update": {
                    "ExpressionAttributeValues": {":d": {"M": {"y": {"N": "2"}, "x": {"N": "1"}}}, ":n": {"N": "30"}},
                    "ExpressionAttributeNames": {"#d": "detail", "#b": "balance"},
                    "UpdateExpression": "SET #b = #b - :n, #d = :d",
                    "Key": {"sk": {"S": "account"}, "pk": {"S": "order"}}, "TableName": "members"}},
                  {"Put": {"ConditionExpression": "attribute_not_exists(pk)",
                    "Item": {"sk": {"S": "event"}, "pk": {"S": "order"}}, "TableName": "members"}}],
                 "ClientRequestToken": "order-1"}""";
        assertThat(sendTransaction("a0", original)).isEqualTo("{}");
        assertThat(readBalance(siteB, "order")).isEqualTo(70);
        assertThat(sendTransaction("b0", reordered)).isEqualTo("{}");
        assertThat(sendTransaction("c0", reordered.replace("30", "31")))
                .contains("IdempotentParameterMismatchException");
        assertThat(readBalance(siteC, "order")).isEqualTo(70);
    }

    private static String sendTransaction(String node, String body) throws IOException, InterruptedException {
        return sendBody(node, "TransactWriteItems", body.getBytes(UTF_8)).body();
    }

    @Test
    void cancelsOnFailedConditionAndReplaysTheReasons() throws Exception {
        openAccount("declined");
        for (DynamoDbClient site : List.of(siteB, siteC)) {
            var cancelled = catchThrowableOfType(
                    TransactionCanceledException.class,
                    () -> site.transactWriteItems(createPurchase("declined", 101, "token-2")));
            assertThat(cancelled.cancellationReasons())
                    .extracting(CancellationReason::code)
                    .containsExactly("ConditionalCheckFailed", "None");
            assertThat(cancelled
                            .cancellationReasons()
                            .getFirst()
                            .item()
                            .get("balance")
                            .n())
                    .isEqualTo("100");
        }
        assertThat(siteA.getItem(get -> get.tableName(TABLE).key(createKey("declined", "token-2")))
                        .hasItem())
                .isFalse();
        assertThat(callWithToken("DescribeTransaction", "token-2")).isEqualTo("CANCELLED");
    }

    @Test
    void cancelsOverlappingTransactionsWithReasonForEachItem() throws Exception {
        openAccount("contended");
        List<Callable<Throwable>> purchases = IntStream.range(0, 20)
                .<Callable<Throwable>>mapToObj(index -> () ->
                        catchThrowable(() -> siteB.transactWriteItems(createPurchase("contended", 1, "race-" + index))))
                .toList();
        List<Throwable> failures;
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            failures = executor.invokeAll(purchases).stream()
                    .map(Future::resultNow)
                    .filter(Objects::nonNull)
                    .toList();
        }
        assertThat(failures).hasSizeBetween(1, 19).allSatisfy(failure -> {
            List<CancellationReason> reasons = ((TransactionCanceledException) failure).cancellationReasons();
            assertThat(reasons).extracting(CancellationReason::code).containsExactly("TransactionConflict", "None");
            assertThat(reasons.getFirst().message()).contains(TABLE, "contended");
        });
        assertThat(readBalance(siteA, "contended")).isEqualTo(100 - (purchases.size() - failures.size()));
    }

    @Test
    void answersUnknownWithoutMajorityAndAppliesTheTokenOnceAfterwards() throws Exception {
        openAccount("stalled");
        TransactWriteItemsRequest purchase = createPurchase("stalled", 30, "token-3");
        // The pause happens as the request leaves, before the node can notice that it has no majority.
        DynamoDbClient client = createClient(
                "a0",
                override -> override.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .addExecutionInterceptor(new ExecutionInterceptor() {
                            @Override
                            public void beforeTransmission(
                                    Context.BeforeTransmission context, ExecutionAttributes attributes) {
                                List.of("b0", "c0").forEach(cluster::pauseNode);
                            }
                        }));
        try {
            assertThatThrownBy(() -> client.transactWriteItems(purchase))
                    .isInstanceOf(InternalServerErrorException.class)
                    .hasMessageContaining("outcome of this request is unknown");
        } finally {
            List.of("b0", "c0").forEach(cluster::resumeNode);
            cluster.waitUntilServing();
        }
        siteC.transactWriteItems(purchase);
        assertThat(readBalance(siteB, "stalled")).isEqualTo(70);
    }

    @Test
    void appliesUpdateOnceWhenTheSdkResendsItAfterLostReply() {
        openAccount("resent");
        var replyCount = new AtomicInteger();
        DynamoDbClient client = createClient(
                "b0",
                override -> override.addExecutionInterceptor(new ExecutionInterceptor() {
                    @Override
                    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
                        if (replyCount.incrementAndGet() == 1) {
                            throw RetryableException.create("the first reply is lost");
                        }
                    }
                }));
        var reply = client.updateItem(update -> update.tableName(TABLE)
                .key(createKey("resent", "account"))
                .updateExpression("ADD balance :n")
                .expressionAttributeValues(Map.of(":n", AttributeValue.fromN("5")))
                .returnValues("UPDATED_NEW"));
        assertThat(replyCount).hasValue(2);
        assertThat(reply.attributes()).isEqualTo(Map.of("balance", AttributeValue.fromN("105")));
        assertThat(readBalance(siteC, "resent")).isEqualTo(105);
    }

    @Test
    void neverAppliesCancelledToken() throws Exception {
        openAccount("revoked");
        assertThat(callWithToken("DescribeTransaction", "token-4")).isEqualTo("NOT_FOUND");
        assertThat(callWithToken("CancelTransaction", "token-4")).isEqualTo("UNKNOWN");
        assertThatThrownBy(() -> siteA.transactWriteItems(createPurchase("revoked", 30, "token-4")))
                .isInstanceOf(TransactionCanceledException.class)
                .hasMessageContaining("CancelTransaction");
        assertThat(readBalance(siteA, "revoked")).isEqualTo(100);
    }

    @Test
    void fillsTheLargePagesOfParallelQueries() {
        createTable("large-pages");
        List<Map<String, AttributeValue>> items = IntStream.range(10, 25)
                .mapToObj(index -> Map.of(
                        "pk", AttributeValue.fromS("p"),
                        "sk", AttributeValue.fromS("s" + index),
                        "payload", AttributeValue.fromS("x".repeat(20_000))))
                .toList();
        items.forEach(item -> siteA.putItem(put -> put.tableName("large-pages").item(item)));

        assertThat(IntStream.range(0, 8)
                        .parallel()
                        .mapToObj(_ -> siteB.query(query -> query.tableName("large-pages")
                                .keyConditionExpression("pk = :p")
                                .expressionAttributeValues(Map.of(":p", AttributeValue.fromS("p")))))
                        .toList())
                .allSatisfy(page -> {
                    assertThat(page.items()).isEqualTo(items);
                    assertThat(page.hasLastEvaluatedKey()).isFalse();
                });
    }

    @Test
    void readsBatchBackThroughPagesAndSegments() {
        createTable("pages");
        List<Map<String, AttributeValue>> items = IntStream.range(0, 25)
                .mapToObj(index -> createKey("p" + index / 7, "s" + index % 7))
                .toList();
        List<WriteRequest> writes = items.stream()
                .map(item ->
                        WriteRequest.builder().putRequest(put -> put.item(item)).build())
                .toList();
        assertThat(siteC.batchWriteItem(batch -> batch.requestItems(Map.of("pages", writes)))
                        .unprocessedItems())
                .isEmpty();

        assertThat(siteB.queryPaginator(query -> query.tableName("pages")
                                .keyConditionExpression("pk = :p")
                                .expressionAttributeValues(Map.of(":p", AttributeValue.fromS("p0")))
                                .scanIndexForward(false)
                                .limit(3))
                        .items())
                .containsExactlyElementsOf(items.subList(0, 7).reversed());
        assertThat(IntStream.range(0, 3)
                        .boxed()
                        .flatMap(segment -> siteA
                                .scanPaginator(scan -> scan.tableName("pages")
                                        .segment(segment)
                                        .totalSegments(3)
                                        .limit(4))
                                .items()
                                .stream()))
                .containsExactlyInAnyOrderElementsOf(items);
        assertThat(siteB
                        .batchGetItemPaginator(batch -> batch.requestItems(Map.of(
                                "pages", KeysAndAttributes.builder().keys(items).build())))
                        .stream()
                        .flatMap(page -> page.responses().get("pages").stream()))
                .containsExactlyInAnyOrderElementsOf(items);
    }

    @Test
    void startsRecreatedTableEmpty() {
        createTable("recreated");
        Map<String, AttributeValue> key = createKey("p", "s");
        siteC.putItem(put -> put.tableName("recreated").item(key));
        siteA.deleteTable(delete -> delete.tableName("recreated"));
        siteA.waiter()
                .waitUntilTableNotExists(
                        describe -> describe.tableName("recreated"),
                        wait -> wait.maxAttempts(300).backoffStrategyV2(_ -> Duration.ofMillis(100)));
        assertThatThrownBy(() -> siteB.getItem(get -> get.tableName("recreated").key(key)))
                .isInstanceOf(ResourceNotFoundException.class);

        createTable("recreated");
        assertThat(siteC.getItem(get -> get.tableName("recreated").key(key)).hasItem())
                .isFalse();
        siteC.putItem(put -> put.tableName("recreated").item(key));
        assertThat(siteB.getItem(get -> get.tableName("recreated").key(key)).item())
                .isEqualTo(key);
    }

    @Test
    void grantsNewAccessKeyDataRightsUntilItIsDeleted() throws Exception {
        openAccount("keyed");
        JsonNode key = callOperation("CreateAccessKey", Map.of());
        String id = key.get("AccessKeyId").asString();
        var credentials =
                AwsBasicCredentials.create(id, key.get("SecretAccessKey").asString());
        assertThat(readBalance(createClient("c0", credentials, _ -> {}), "keyed"))
                .isEqualTo(100);
        DynamoDbClient client = createClient("b0", credentials, _ -> {});
        assertThat(getErrorCode(() -> client.deleteTable(delete -> delete.tableName(TABLE))))
                .isEqualTo("AccessDeniedException");

        callOperation("DeleteAccessKey", Map.of("AccessKeyId", id));
        // A table operation brings the caches of the node's loops up to date.
        siteB.listTables();
        assertThat(getErrorCode(() -> readBalance(client, "keyed"))).isEqualTo("UnrecognizedClientException");
    }

    private static String getErrorCode(Runnable call) {
        return catchThrowableOfType(DynamoDbException.class, call::run)
                .awsErrorDetails()
                .errorCode();
    }

    private static DynamoDbClient createClient(String node, Consumer<ClientOverrideConfiguration.Builder> override) {
        return createClient(node, AwsBasicCredentials.create(file.accessKeyId(), file.secretAccessKey()), override);
    }

    private static DynamoDbClient createClient(
            String node, AwsBasicCredentials credentials, Consumer<ClientOverrideConfiguration.Builder> override) {
        CLIENTS.add(DynamoDbClient.builder()
                .endpointOverride(URI.create(file.getNode(node).endpoint()))
                .region(Region.of(file.region()))
                .credentialsProvider(StaticCredentialsProvider.create(credentials))
                .overrideConfiguration(override)
                .build());
        return CLIENTS.getLast();
    }

    private static void createTable(String name) {
        siteA.createTable(create -> create.tableName(name)
                .billingMode("PAY_PER_REQUEST")
                .keySchema(
                        KeySchemaElement.builder()
                                .attributeName("pk")
                                .keyType("HASH")
                                .build(),
                        KeySchemaElement.builder()
                                .attributeName("sk")
                                .keyType("RANGE")
                                .build())
                .attributeDefinitions(
                        AttributeDefinition.builder()
                                .attributeName("pk")
                                .attributeType("S")
                                .build(),
                        AttributeDefinition.builder()
                                .attributeName("sk")
                                .attributeType("S")
                                .build()));
    }

    private static Map<String, AttributeValue> createKey(String partitionKey, String sortKey) {
        return Map.of("pk", AttributeValue.fromS(partitionKey), "sk", AttributeValue.fromS(sortKey));
    }

    private static void openAccount(String member) {
        siteA.putItem(put -> put.tableName(TABLE)
                .item(Map.of(
                        "pk",
                        AttributeValue.fromS(member),
                        "sk",
                        AttributeValue.fromS("account"),
                        "balance",
                        AttributeValue.fromN("100"))));
    }

    private static int readBalance(DynamoDbClient client, String member) {
        return Integer.parseInt(client.getItem(get -> get.tableName(TABLE).key(createKey(member, "account")))
                .item()
                .get("balance")
                .n());
    }

    private static TransactWriteItemsRequest createPurchase(String member, int amount, String token) {
        TransactWriteItem debit = TransactWriteItem.builder()
                .update(update -> update.tableName(TABLE)
                        .key(createKey(member, "account"))
                        .updateExpression("SET balance = balance - :n")
                        .conditionExpression("balance >= :n")
                        .expressionAttributeValues(Map.of(":n", AttributeValue.fromN(Integer.toString(amount))))
                        .returnValuesOnConditionCheckFailure("ALL_OLD"))
                .build();
        TransactWriteItem event = TransactWriteItem.builder()
                .put(put -> put.tableName(TABLE).item(createKey(member, token)))
                .build();
        return TransactWriteItemsRequest.builder()
                .clientRequestToken(token)
                .transactItems(debit, event)
                .build();
    }

    private static String callWithToken(String operation, String token) throws IOException, InterruptedException {
        return callOperation(operation, Map.of("ClientRequestToken", token))
                .get("Status")
                .asString();
    }

    /** Calls one of the operations that the SDK lacks, at site b. */
    private static JsonNode callOperation(String operation, Map<String, String> members)
            throws IOException, InterruptedException {
        HttpResponse<String> response =
                sendBody("b0", operation, JsonMapper.shared().writeValueAsBytes(members));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.body());
    }

    private static HttpResponse<String> sendBody(String node, String operation, byte[] body)
            throws IOException, InterruptedException {
        URI endpoint = URI.create(file.getNode(node).endpoint());
        String target = SignatureHeaders.TARGET_PREFIX + operation;

        RequestSigner.Signature signature = new RequestSigner(file.accessKeyId(), file.secretAccessKey(), file.region())
                .sign(endpoint.getAuthority(), target, body, 0, body.length, System.currentTimeMillis());
        HttpRequest request = HttpRequest.newBuilder(endpoint.resolve("/"))
                .headers("content-type", SignatureHeaders.JSON_CONTENT_TYPE, "x-amz-target", target)
                .headers(
                        "x-amz-date",
                        signature.timestamp().toString(),
                        "authorization",
                        signature.authorization().toString())
                .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request, HttpResponse.BodyHandlers.ofString(UTF_8));
        }
    }
}
