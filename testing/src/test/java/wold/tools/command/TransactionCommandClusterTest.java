package wold.tools.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbClientBuilder;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactionCanceledException;
import wold.api.SmallCluster;
import wold.client.Outcome;
import wold.client.RetryPolicy;
import wold.client.WoldClient;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;

/** Which transaction an id denotes for the transaction command, and what the Java client then reports. */
@Timeout(120)
class TransactionCommandClusterTest {
    private static final Outcome COMMITTED = new Outcome.Committed();

    private static LocalCluster cluster;
    private static DynamoDbClient sdk;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, SmallCluster.createOptions());
        sdk = createBuilder().build();
        Map.of("accounts", "id", "payments", WoldClient.KEY_ATTRIBUTE, "refunds", WoldClient.KEY_ATTRIBUTE)
                .forEach(TransactionCommandClusterTest::createTable);
    }

    private static void createTable(String table, String key) {
        sdk.createTable(request -> request.tableName(table)
                .billingMode("PAY_PER_REQUEST")
                .attributeDefinitions(attribute -> attribute.attributeName(key).attributeType("S"))
                .keySchema(element -> element.attributeName(key).keyType("HASH")));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        sdk.close();
    }

    @Test
    void refusesIdThatIsPaidKeyAndDeclinedToken() {
        assertThat(writeTransaction("payments", "both", createCheck("both", true)))
                .isEqualTo(COMMITTED);
        assertTokenCancelled("both", createCheck("both-refund", false));
        assertThat(runCommand(1, "describe", "both")).contains("ambiguous");
        assertThat(runCommand(0, "describe", "--token", "both")).contains("CANCELLED");
        assertThat(runCommand(0, "describe", "--idempotency-table=payments", "both"))
                .contains("COMMITTED");
    }

    @Test
    void refusesKeyWhileIdempotencyTableIsRestored() {
        String stagingName = "orders.restoring-0123456789abcdef";
        createTable(stagingName, WoldClient.KEY_ATTRIBUTE);
        try {
            assertThat(runCommand(1, "cancel", "restored")).contains(stagingName);
            assertThat(runCommand(1, "describe", "restored")).contains(stagingName);
            assertThat(runCommand(1, "cancel", "--idempotency-table=" + stagingName, "restored"))
                    .contains(stagingName);
            assertThat(sdk.scan(request -> request.tableName(stagingName)).items())
                    .isEmpty();
        } finally {
            sdk.deleteTable(request -> request.tableName(stagingName));
        }
        assertThat(runCommand(0, "describe", "restored")).contains("NOT_FOUND");
    }

    @Test
    void refusesKeyWhileIdempotencyTableCanBeUndeleted() {
        createTable("invoices", WoldClient.KEY_ATTRIBUTE);
        createTable("drafts", "id");
        assertThat(writeTransaction("invoices", "billed", createCheck("billed", true)))
                .isEqualTo(COMMITTED);
        sdk.deleteTable(request -> request.tableName("drafts"));
        String tableId = sdk.deleteTable(request -> request.tableName("invoices"))
                .tableDescription()
                .tableId();
        try (var admin = new AdminClient(cluster.getClusterFile())) {
            try {
                assertThat(runCommand(1, "cancel", "billed")).contains(tableId);
                assertThat(runCommand(1, "describe", "billed")).contains(tableId);
                assertThat(runCommand(0, "describe", "--token", "billed")).contains("NOT_FOUND");
                assertThat(runCommand(0, "describe", "--idempotency-table=payments", "billed"))
                        .contains("NOT_FOUND");

                createTable("invoices", WoldClient.KEY_ATTRIBUTE);
                assertThat(runCommand(1, "cancel", "--idempotency-table=invoices", "unbilled"))
                        .contains(tableId);
                assertThat(writeTransaction("invoices", "unbilled", createCheck("unbilled", true)))
                        .isInstanceOf(Outcome.Declined.class);
            } finally {
                admin.callCluster("PurgeTable", Map.of("TableName", "invoices", "TableId", tableId));
            }
        }
        assertThat(runCommand(0, "cancel", "unbilled")).contains("Revoked");
    }

    @Test
    void skipsTableThatIsDeletedAfterItsListing() {
        createTable("carts", "id");
        try (var admin = new AdminClient(cluster.getClusterFile())) {
            var resolver = new TransactionResolver(
                    (operation, request) -> {
                        if ("carts".equals(request.get("TableName"))) {
                            admin.callCluster("DeleteTable", request);
                        }
                        return admin.callCluster(operation, request);
                    },
                    "listed");
            assertThat(resolver.resolveTransaction(null, false).path("Status").asString())
                    .isEqualTo("NOT_FOUND");
        }
    }

    @Test
    void failsForIdThatStartsLikeTheHelpOption() {
        assertThat(runCommand(2, "cancel", "--token", "-hX3k")).contains("ID");
    }

    @Test
    void cancelsOnlyTheSelectedRefundOfPaidKey() {
        List<TransactWriteItem> items = createCheck("paid", true);
        assertThat(writeTransaction("payments", "paid", items)).isEqualTo(COMMITTED);
        assertThat(runCommand(1, "cancel", "paid")).contains("ambiguous", "COMMITTED as a key of table=payments");
        assertThat(runCommand(0, "describe", "--idempotency-table=refunds", "paid"))
                .contains("NOT_FOUND");
        assertThat(runCommand(0, "cancel", "--token", "paid")).contains("UNKNOWN");
        assertTokenCancelled("paid", items);
        assertThat(runCommand(0, "cancel", "--idempotency-table=refunds", "paid"))
                .contains("UNKNOWN");
        assertThat(writeTransaction("refunds", "paid", items)).isInstanceOf(Outcome.Declined.class);
        assertThat(writeTransaction("payments", "paid", items)).isEqualTo(COMMITTED);
    }

    @Test
    void cancelsKeyOfClientThatNamesItsTableByArn() {
        String arn = sdk.describeTable(request -> request.tableName("payments"))
                .table()
                .tableArn();
        for (int runCount = 0; runCount < 2; runCount++) {
            assertThat(runCommand(0, "cancel", "café")).contains("UNKNOWN");
        }
        assertThat(writeTransaction(arn, "café", createCheck("arn", true))).isInstanceOf(Outcome.Declined.class);
    }

    @Test
    void refusesIdWithUndecodableBytes() {
        assertThat(runCommand(1, "cancel", "caf" + Character.toString(0xFFFD))).contains("UTF-8");
    }

    @Test
    void reportsRevokedTokenWithoutRecordAsUnknown() {
        try (var admin = new AdminClient(cluster.getClusterFile())) {
            for (String operation : List.of("CancelTransaction", "DescribeTransaction")) {
                assertThat(admin.callCluster(operation, Map.of("ClientRequestToken", "expired"))
                                .path("Status")
                                .asString())
                        .isEqualTo("UNKNOWN");
            }
        }
    }

    @Test
    void repeatsDeclineWithReturnedItemsIfTheyFit() {
        for (String id : List.of("large-1", "large-2")) {
            sdk.putItem(request -> request.tableName("accounts")
                    .item(Map.of("id", AttributeValue.fromS(id), "text", AttributeValue.fromS("x".repeat(250_000)))));
        }
        List<TransactWriteItem> oneCheck = createCheck("large-1", true);
        var decline = (Outcome.Declined) writeTransaction("payments", "one-item", oneCheck);
        assertThat(decline.reasons()).singleElement().matches(CancellationReason::hasItem);
        assertThat(writeTransaction("payments", "one-item", oneCheck)).isEqualTo(decline);

        List<TransactWriteItem> twoChecks =
                List.of(oneCheck.getFirst(), createCheck("large-2", true).getFirst());
        for (int callCount = 0; callCount < 2; callCount++) {
            assertThat(((Outcome.Declined) writeTransaction("payments", "two-items", twoChecks)).reasons())
                    .extracting(CancellationReason::code)
                    .containsExactly("ConditionalCheckFailed", "ConditionalCheckFailed");
        }
    }

    private static List<TransactWriteItem> createCheck(String id, boolean expectsAbsence) {
        return List.of(TransactWriteItem.builder()
                .conditionCheck(check -> check.tableName("accounts")
                        .key(Map.of("id", AttributeValue.fromS(id)))
                        .returnValuesOnConditionCheckFailure("ALL_OLD")
                        .conditionExpression(expectsAbsence ? "attribute_not_exists(id)" : "attribute_exists(id)"))
                .build());
    }

    private static void assertTokenCancelled(String token, List<TransactWriteItem> items) {
        assertThatThrownBy(() -> sdk.transactWriteItems(
                        request -> request.clientRequestToken(token).transactItems(items)))
                .isInstanceOf(TransactionCanceledException.class);
    }

    private static Outcome writeTransaction(String table, String key, List<TransactWriteItem> items) {
        var settings =
                new WoldClient.Settings(List.of(List.of(getEndpoint())), table, new RetryPolicy(10_000, 60_000, true));
        try (var client = WoldClient.create(settings, TransactionCommandClusterTest::createBuilder)) {
            return client.writeTransaction(key, items);
        }
    }

    private static URI getEndpoint() {
        return URI.create(cluster.getClusterFile().getNode("a0").endpoint());
    }

    private static DynamoDbClientBuilder createBuilder() {
        ClusterFile file = cluster.getClusterFile();
        return DynamoDbClient.builder()
                .endpointOverride(getEndpoint())
                .region(Region.of(file.region()))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(file.accessKeyId(), file.secretAccessKey())));
    }

    /** Returns the standard output and the standard error together. */
    private static String runCommand(int expectedExitCode, String... arguments) {
        PrintStream standardOutput = System.out;
        PrintStream standardError = System.err;
        var output = new ByteArrayOutputStream();
        System.setOut(new PrintStream(output, true, UTF_8));
        System.setErr(System.out);
        try {
            int exitCode = Main.createCommandLine()
                    .execute(Stream.of(
                                    List.of("transaction"),
                                    List.of(arguments),
                                    List.of("--cluster=" + cluster.getClusterFilePath()))
                            .flatMap(List::stream)
                            .toArray(String[]::new));
            assertThat(exitCode)
                    .as("exit code after %s", output.toString(UTF_8))
                    .isEqualTo(expectedExitCode);
        } finally {
            System.setOut(standardOutput);
            System.setErr(standardError);
        }
        return output.toString(UTF_8);
    }
}
