package wold.tools.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.api.SmallCluster;
import wold.client.WoldClient;
import wold.gateway.signature.RequestSigner;
import wold.gateway.signature.SignatureHeaders;
import wold.tools.Main;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;

/** What three real nodes and the transaction command answer for repeated tokens and invocation ids. */
@Timeout(120)
class ReplayClusterTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static final String ADD = "{'TableName':'counters','Key':{'id':{'S':'%s'}},'UpdateExpression':'ADD n :n',"
            + "'ExpressionAttributeValues':{':n':{'N':'%d'}},'ReturnValues':'UPDATED_NEW'}";

    private static LocalCluster cluster;
    private long signingMillis = System.currentTimeMillis();
    private int lastStatus;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, SmallCluster.createOptions());
        new ReplayClusterTest().createTable("counters", "id");
        runClusterCommand("table", "require-idempotency", "counters", "false");
        new ReplayClusterTest().createTable("payments", WoldClient.KEY_ATTRIBUTE);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        HTTP.close();
    }

    @ParameterizedTest
    @CsvSource({
        "amz-sdk-invocation-id, amz-sdk-request, attempt=1; max=4, ttl=20270101T000000Z; attempt=10",
        "aws-sdk-invocation-id, aws-sdk-retry, 0/0, 1/25"
    })
    void appliesEachPayloadOfOneInvocationIdOnce(String idHeader, String attemptHeader, String first, String retry) {
        BiFunction<Integer, String, Integer> add = (amount, attempt) -> sendRequest(
                        "UpdateItem", ADD.formatted(idHeader, amount), idHeader, "id-1", attemptHeader, attempt)
                .at("/Attributes/n/N")
                .asInt();
        IntConsumer assertCopyRefused = amount -> assertDuplicate(
                sendRequest("UpdateItem", ADD.formatted(idHeader, amount), idHeader, "id-1", attemptHeader, first),
                "COMMITTED");
        assertThat(add.apply(1, first)).isEqualTo(1);
        assertThat(add.apply(1, retry)).as("its retry").isEqualTo(1);
        for (int callCount = 2; callCount <= 4; callCount++) {
            assertCopyRefused.accept(1);
            signingMillis += 1_000;
            assertCopyRefused.accept(1);
        }
        assertThat(add.apply(1, retry)).as("a retry of one of them").isEqualTo(1);
        assertThat(add.apply(10, retry)).as("a retry with another payload").isEqualTo(11);
        assertThat(add.apply(10, first)).as("its delayed first attempt").isEqualTo(11);
        assertThat(add.apply(10, retry)).as("its second retry").isEqualTo(11);
        assertCopyRefused.accept(10);
        signingMillis += 1_000;
        assertCopyRefused.accept(10);
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            assertThat(sendRequest("UpdateItem", ADD.formatted(idHeader, 100), idHeader, "id-1")
                            .at("/Attributes/n/N")
                            .asInt())
                    .as("a request without an attempt header")
                    .isEqualTo(111);
        }
    }

    @Test
    void refusesAnIncrementWithoutInvocationIdInANewTable() {
        createTable("balances", "id");
        assertThat(sendRequest("UpdateItem", ADD.formatted("unidentified", 1).replace("counters", "balances"))
                        .toString())
                .contains("#ValidationException", "IdempotencyRequired");
        assertThat(sendRequest("Scan", "{'TableName':'balances'}").get("Count").asInt())
                .isZero();
    }

    @Test
    @ExpectedToFail(
            value = "L35: without IdempotencyRequired, a resend without an invocation id is identical to a new call",
            withExceptions = AssertionError.class)
    void appliesResendWithoutInvocationIdOnce() {
        String update = ADD.formatted("unidentified", 1);
        sendRequest("UpdateItem", update);
        signingMillis += 1_000;
        assertThat(sendRequest("UpdateItem", update)
                        .requiredAt("/Attributes/n/N")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void appliesResignedFirstAttemptOnce() {
        String update = ADD.formatted("resigned", 1);
        String[] headers = {"amz-sdk-invocation-id", "resigned", "amz-sdk-request", "attempt=1"};
        sendRequest("UpdateItem", update, headers);
        signingMillis += 1_000;
        assertDuplicate(sendRequest("UpdateItem", update, headers), "COMMITTED");
        assertThat(sendRequest("UpdateItem", update).at("/Attributes/n/N").asInt())
                .isEqualTo(2);
    }

    /** The SDK for .NET resends after a connection reset without counting an attempt. */
    @ParameterizedTest
    @CsvSource({
        "dotnet, aws-sdk-dotnet-coreclr/4.0.10.0 ua/2.1 os/linux lang/.NET_Core#8.0.22",
        "python, Boto3/1.26.27 Python/3.11.2 Linux/6.1 Botocore/1.29.27",
        "javascript, aws-sdk-js/3.1205.0 ua/2.1 os/linux lang/js",
        "go, aws-sdk-go-v2/1.41.0 ua/2.1 os/linux lang/go#1.25"
    })
    void replaysTheOutcomeToARepeatedFirstAttemptWithAUniqueId(String id, String userAgent) {
        String[] headers = {"amz-sdk-invocation-id", id, "amz-sdk-request", "attempt=1; max=11", "user-agent", userAgent
        };
        String batch = "{'RequestItems':{'counters':[{'PutRequest':{'Item':{'id':{'S':'%s_batch'}}}}]}}".formatted(id);
        for (int sendCount = 0; sendCount < 3; sendCount++, signingMillis += sendCount / 2 * 1_000L) {
            assertThat(sendRequest("UpdateItem", ADD.formatted(id, 1), headers).toString())
                    .isEqualTo("{\"Attributes\":{\"n\":{\"N\":\"1\"}}}");
            assertThat(sendRequest("BatchWriteItem", batch, headers).toString()).isEqualTo("{\"UnprocessedItems\":{}}");
        }
        assertThat(sendRequest("UpdateItem", ADD.formatted(id, 1))
                        .at("/Attributes/n/N")
                        .asInt())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresWhetherATableRequiresIdempotency(boolean isRequired, @TempDir Path backupDirectory) {
        String name = "idempotency_" + isRequired;
        createTable(name, "id");
        runClusterCommand("table", "require-idempotency", name, String.valueOf(isRequired));
        runClusterCommand("backup", "--output=" + backupDirectory, "--table=" + name);
        runClusterCommand(
                "restore", "--input=" + backupDirectory, "--table=" + name + ":copy_" + name, "--skip-token-wait");
        assertThat(sendRequest("UpdateItem", ADD.formatted("a", 1).replace("counters", "copy_" + name))
                        .has("Attributes"))
                .isEqualTo(!isRequired);
    }

    @Test
    void confirmsOnlyOneOfTwoEqualFirstAttempts() {
        String update = ADD.formatted("forked", 1);
        String[] headers = {"amz-sdk-invocation-id", "forked", "amz-sdk-request", "attempt=1"};
        assertThat(sendRequest("UpdateItem", update, headers)
                        .at("/Attributes/n/N")
                        .asInt())
                .isEqualTo(1);
        assertDuplicate(sendRequest("UpdateItem", update, headers), "COMMITTED");
        assertThat(sendRequest("UpdateItem", update).at("/Attributes/n/N").asInt())
                .isEqualTo(2);
    }

    @Test
    @ExpectedToFail(
            value =
                    "L42: the retry of an equal call whose first attempt was lost is identical to a retry of the first call",
            withExceptions = AssertionError.class)
    void appliesAnEqualCallOfWhichOnlyARetryArrives() {
        String update = ADD.formatted("forked_retry", 1);
        sendRequest("UpdateItem", update, "amz-sdk-invocation-id", "forked", "amz-sdk-request", "attempt=1")
                .required("Attributes");
        assertThat(sendRequest("UpdateItem", update, "amz-sdk-invocation-id", "forked", "amz-sdk-request", "attempt=2")
                        .requiredAt("/Attributes/n/N")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void doesNotReplayAFailedConditionToAnotherFirstAttempt() {
        String delete =
                "{'TableName':'counters','Key':{'id':{'S':'late_item'}},'ConditionExpression':'attribute_exists(n)'}";
        String[] headers = {"amz-sdk-invocation-id", "forked", "amz-sdk-request", "attempt=1"};
        assertThat(sendRequest("DeleteItem", delete, headers).toString()).contains("ConditionalCheckFailed");
        sendRequest("UpdateItem", ADD.formatted("late_item", 1));
        assertDuplicate(sendRequest("DeleteItem", delete, headers), "CANCELLED");
    }

    @Test
    void confirmsOnlyOneOfTwoEqualFirstAttemptsOfABatch() {
        String batch = "{'RequestItems':{'counters':[{'DeleteRequest':{'Key':{'id':{'S':'batch'}}}}]}}";
        String[] headers = {"amz-sdk-invocation-id", "forked", "amz-sdk-request", "attempt=1"};
        assertThat(sendRequest("BatchWriteItem", batch, headers).required("UnprocessedItems"))
                .isEmpty();
        sendRequest("UpdateItem", ADD.formatted("batch", 1));
        assertThat(sendRequest("BatchWriteItem", batch, headers).toString()).contains("#DuplicateRequestException");
        assertThat(lastStatus).isEqualTo(508);
        assertThat(sendRequest("UpdateItem", ADD.formatted("batch", 1))
                        .at("/Attributes/n/N")
                        .asInt())
                .isEqualTo(2);
    }

    private void assertDuplicate(JsonNode response, String expectedOutcome) {
        assertThat(lastStatus).isEqualTo(expectedOutcome.equals("COMMITTED") ? 508 : 400);
        assertThat(response.toString()).contains("#DuplicateRequestException");
        assertThat(response.get("Outcome").asString()).isEqualTo(expectedOutcome);
    }

    @Test
    void appliesEqualCallsWithoutInvocationIdOnceEach() {
        String update = ADD.formatted("separate", 1);
        sendRequest("UpdateItem", update);
        sendRequest("UpdateItem", update);
        signingMillis += 1_000;
        assertThat(sendRequest("UpdateItem", update).at("/Attributes/n/N").asInt())
                .isEqualTo(3);
    }

    @Test
    void replaysCapacityOfTheItemThatWasDeleted() {
        sendRequest(
                "PutItem", "{'TableName':'counters','Item':{'id':{'S':'large'},'v':{'S':'" + "x".repeat(3000) + "'}}}");
        String delete =
                "{'TableName':'counters','Key':{'id':{'S':'large'}},'ConditionExpression':'attribute_exists(v)','ReturnConsumedCapacity':'TOTAL'}";
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            assertThat(sendRequest("DeleteItem", delete, "amz-sdk-invocation-id", "id-2")
                            .at("/ConsumedCapacity/CapacityUnits")
                            .asDouble())
                    .isEqualTo(3);
        }
    }

    @Test
    void replaysCommitAfterItsTableIsDeletedAndCreatedAgain() {
        String actions =
                "{'Put':{'TableName':'orders','Item':{'id':{'S':'1'}}}},{'Delete':{'TableName':'orders','Key':{'id':{'S':'2'}}}}";
        createTable("orders", "id");
        assertThat(sendTransaction("dropped", actions)).isEqualTo("{}");
        for (String keyName : List.of("other_id", "id")) {
            signingMillis += 1_000;
            sendRequest("DeleteTable", "{'TableName':'orders'}");
            assertThat(sendTransaction("dropped", actions)).isEqualTo("{}");
            assertThat(sendTransaction("dropped", actions.replace("'2'", "'3'")))
                    .contains("ParameterMismatch");
            assertThat(sendTransaction("unused", actions)).contains("ResourceNotFoundException");
            createTable("orders", keyName);
            assertThat(sendTransaction("dropped", actions)).isEqualTo("{}");
            assertThat(sendRequest("Scan", "{'TableName':'orders'}")
                            .get("Count")
                            .asInt())
                    .isZero();
        }
    }

    @Test
    void createsNoItemForUpdateThatOnlyRemoves() {
        String request = "{'TableName':'counters','Key':{'id':{'S':'absent'}}";
        assertThat(sendRequest("UpdateItem", request + ",'UpdateExpression':'REMOVE a','ReturnValues':'ALL_NEW'}"))
                .hasToString("{}");
        assertThat(
                        sendRequest(
                                "UpdateItem",
                                request
                                        + ",'UpdateExpression':'REMOVE a, b.c[1] DELETE s :s','ExpressionAttributeValues':{':s':{'SS':['x']}},'ReturnValues':'ALL_NEW'}"))
                .hasToString("{}");
        assertThat(sendTransaction("remove", "{'Update':" + request + ",'UpdateExpression':'REMOVE a'}}"))
                .isEqualTo("{}");
        assertThat(sendRequest("GetItem", request + "}")).hasToString("{}");
    }

    @Test
    void replaysLargeReturnedItemsAfterTheItemHasChanged() {
        String text = "x".repeat(100_000);
        sendRequest("PutItem", "{'TableName':'counters','Item':{'id':{'S':'large'},'text':{'S':'" + text + "'}}}");
        assertThat(sendRequest("UpdateItem", ADD.formatted("large", 1))
                        .get("Attributes")
                        .propertyNames())
                .containsExactly("n");
        String item = "{'TableName':'counters','Key':{'id':{'S':'large'}}";
        String check = "{'ConditionCheck':" + item
                + ",'ConditionExpression':'attribute_not_exists(id)','ReturnValuesOnConditionCheckFailure':'ALL_OLD'}}";
        for (int sendCount = 0; sendCount < 3; sendCount++) {
            assertThat(sendTransaction("large", check)).contains(text);
            assertThat(sendRequest("DeleteItem", item + ",'ReturnValues':'ALL_OLD'}", "amz-sdk-invocation-id", "large")
                            .at("/Attributes/text/S")
                            .asString())
                    .isEqualTo(text);
            // A leader answers from its tail state until it has applied the entries.
            LockSupport.parkNanos(500_000_000);
        }
    }

    @Test
    void revokesUnrecordedIdWithoutClaimingThatItNeverApplied() {
        assertThat(cancelTransaction("unrecorded")).isEqualTo("UNKNOWN");
        assertThat(sendTransaction("unrecorded", "{'Put':{'TableName':'counters','Item':{'id':{'S':'late'}}}}"))
                .contains("TransactionCanceledException");
    }

    @Test
    void reportsPaidIdempotencyKeyWhoseTokenIsNotInTheLedger() {
        sendRequest("PutItem", "{'TableName':'payments','Item':{'idempotency_key':{'S':'paid'}}}");
        assertThat(cancelTransaction("--idempotency-table=payments", "paid")).isEqualTo("COMMITTED");
    }

    @Test
    void exampleRefusesReusedOrderIdWhoseTokenIsNotInTheLedger() throws IOException {
        assertThat(runPythonExample("new")).endsWith("new: committed, balance 70\n");
        sendRequest(
                "PutItem",
                "{'TableName':'example_payments','Item':{'idempotency_key':{'S':'reused'},'payload_digest':{'S':'other'}}}");
        assertThat(runPythonExample("reused")).contains("reused: refused", "balance 70");
    }

    private static String runPythonExample(String orderId) throws IOException {
        Process process = new ProcessBuilder(
                        "python3",
                        "../examples/python/purchase.py",
                        cluster.getClusterFilePath().toString(),
                        orderId)
                .redirectErrorStream(true)
                .start();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
    }

    private static String cancelTransaction(String... selector) {
        String[] arguments = Stream.concat(
                        Stream.of("transaction", "cancel", "--cluster=" + cluster.getClusterFilePath()),
                        Stream.of(selector))
                .toArray(String[]::new);
        PrintStream standardOutput = System.out;
        var output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        try {
            assertThat(Main.createCommandLine().execute(arguments)).isZero();
        } finally {
            System.setOut(standardOutput);
        }
        return JsonMapper.shared().readTree(output.toByteArray()).get("Status").asString();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAPlainWriteOnceAcrossARestoreWithoutTheTokenWait(
            boolean isReadAsExport, @TempDir Path backupDirectory) {
        String name = "restored_" + isReadAsExport;
        createTable(name, "id");
        String update = ADD.formatted("a", 1).replace("counters", name);
        sendRequest("UpdateItem", update, "amz-sdk-invocation-id", name).required("Attributes");
        runClusterCommand("backup", "--output=" + backupDirectory, "--table=" + name);
        String laterAction =
                "{'Update':" + update.replace("'a'", "'b'").replace(",'ReturnValues':'UPDATED_NEW'", "") + "}";
        assertThat(sendTransaction("reverted_" + name, laterAction)).isEqualTo("{}");
        signingMillis += 1_000;
        sendRequest("DeleteTable", "{'TableName':'" + name + "'}").required("TableDescription");
        if (isReadAsExport) {
            runClusterCommand(
                    "restore",
                    "--input=" + backupDirectory.resolve("AWSDynamoDB/" + name),
                    "--partition-key=id:S",
                    "--skip-token-wait");
        } else {
            runClusterCommand("restore", "--input=" + backupDirectory, "--skip-token-wait");
        }
        JsonNode replay = sendRequest("UpdateItem", update, "amz-sdk-invocation-id", name);
        assertThat(replay.requiredAt("/Attributes/n/N").asString()).isEqualTo("1");
        assertThat(sendTransaction("reverted_" + name, laterAction)).contains("InternalServerError");
        assertThat(sendRequest("GetItem", "{'TableName':'" + name + "','Key':{'id':{'S':'b'}}}")
                        .at("/Item/n/N")
                        .asInt(0))
                .as("a write from after the snapshot")
                .isZero();
    }

    private static void runClusterCommand(String... arguments) {
        int exitCode = Main.createCommandLine()
                .execute(Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster.getClusterFilePath()))
                        .toArray(String[]::new));
        if (exitCode != 0) {
            throw new IllegalStateException("command=" + arguments[0] + " ended with exitCode=" + exitCode);
        }
    }

    private void createTable(String name, String keyName) {
        assertThat(sendRequest(
                                "CreateTable",
                                "{'TableName':'%1$s','BillingMode':'PAY_PER_REQUEST','KeySchema':[{'AttributeName':'%2$s','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'%2$s','AttributeType':'S'}]}"
                                        .formatted(name, keyName))
                        .toString())
                .contains("TableDescription");
    }

    private String sendTransaction(String token, String actions) {
        return sendRequest(
                        "TransactWriteItems",
                        "{'ClientRequestToken':'%s','TransactItems':[%s]}".formatted(token, actions))
                .toString();
    }

    /** {@code json} has single quotes in place of double quotes. */
    private JsonNode sendRequest(String operation, String json, String... headers) {
        ClusterFile file = cluster.getClusterFile();
        URI endpoint = URI.create(file.getNode("b0").endpoint() + "/");
        byte[] body = json.replace('\'', '"').getBytes(UTF_8);
        String target = SignatureHeaders.TARGET_PREFIX + operation;
        RequestSigner.Signature signature = new RequestSigner(file.accessKeyId(), file.secretAccessKey(), file.region())
                .sign(endpoint.getAuthority(), target, body, 0, body.length, signingMillis);
        HttpRequest.Builder request = HttpRequest.newBuilder(endpoint)
                .header("content-type", SignatureHeaders.JSON_CONTENT_TYPE)
                .header("x-amz-target", target)
                .header("x-amz-date", signature.timestamp().toString())
                .header("authorization", signature.authorization().toString())
                .POST(HttpRequest.BodyPublishers.ofByteArray(body));
        if (headers.length > 0) {
            request.headers(headers);
        }
        HttpResponse<String> response = HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        lastStatus = response.statusCode();
        return JsonMapper.shared().readTree(response.body());
    }
}
