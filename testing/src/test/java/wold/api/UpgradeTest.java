package wold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.services.dynamodb.model.AttributeValue.fromN;
import static software.amazon.awssdk.services.dynamodb.model.AttributeValue.fromS;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.signer.Aws4Signer;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.DynamoDbException;
import software.amazon.awssdk.services.dynamodb.model.IdempotentParameterMismatchException;
import software.amazon.awssdk.services.dynamodb.model.InternalServerErrorException;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItemsRequest;
import software.amazon.awssdk.services.dynamodb.model.TransactionCanceledException;
import software.amazon.awssdk.services.dynamodb.model.TransactionInProgressException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.routing.NodeEntry;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterOptions;

/**
 * Starts this build on the configuration and the data of an earlier release's cluster that was killed under load. The script
 * {@code upgrade/create-archive.sh} describes that data.
 */
@Timeout(120)
class UpgradeTest {
    /** The stored cluster map fixes the ports, so concurrent builds on one machine run this test in turn. */
    private static final Path LOCK_FILE = Path.of(System.getProperty("java.io.tmpdir"), "wold-upgrade-test.lock");

    private static final int MEMBER_COUNT = 12;
    private static final int OPENING_BALANCE = 1000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void keepsItemsTokensAndPendingTransactions(int dataFormat) throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive(dataFormat);
            checkUpgradedCluster();
        }
    }

    /** The record's digest has the id of a table whose name and keys release 0.1.0 discarded. */
    @Test
    void reportsNoMismatchForATokenWhoseTableLeftNoDefinition() throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive("format-1-deleted-table");
            try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT);
                    DynamoDbClient client = createClient(cluster.getClusterFile())) {
                assertResendIsIncomparable(client);
                client.createTable(table -> table.tableName("events")
                        .billingMode("PAY_PER_REQUEST")
                        .keySchema(
                                key -> key.attributeName("id").keyType("HASH"),
                                key -> key.attributeName("event").keyType("RANGE"))
                        .attributeDefinitions(
                                key -> key.attributeName("id").attributeType("S"),
                                key -> key.attributeName("event").attributeType("S")));
                assertResendIsIncomparable(client);
                try (AdminClient admin = new AdminClient(cluster.getClusterFile())) {
                    assertThat(admin.callCluster("DescribeTransaction", Map.of("ClientRequestToken", "before-deletion"))
                                    .toString())
                            .contains("COMMITTED");
                }
            }
        }
    }

    private static void assertResendIsIncomparable(DynamoDbClient client) {
        TransactWriteItemsRequest resend = createPurchase("member-0", "before-deletion", 1).toBuilder()
                .overrideConfiguration(override ->
                        override.addPlugin(configuration -> configuration.overrideConfiguration(
                                settings -> settings.retryStrategy(retries -> retries.maxAttempts(1)))))
                .build();
        assertThatThrownBy(() -> client.transactWriteItems(resend))
                .isInstanceOf(InternalServerErrorException.class)
                .hasMessageContaining("cannot be compared");
        assertThat(readAccount(client, "member-0"))
                .containsEntry("balance", fromN(Integer.toString(OPENING_BALANCE - 1)));
    }

    @Test
    void acceptsAnAddedNodeAfterARestoreFromACopyWithoutARollback() throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive(2);
            runShell("cp -r a0/data copy");
            try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT)) {
                cluster.addNode("b");
                cluster.stop();
                runShell("rm -r a0/data && mv copy a0/data");
                // The copy's map lacks b1, which is the only running node with a later map.
                List.of("b1", "a0").forEach(cluster::startNode);
                try (AdminClient admin = new AdminClient(cluster.getClusterFile())) {
                    Predicate<ClusterStatus> hasEqualMapVersions =
                            status -> status.listReports().size() == 2
                                    && status.listReports().getFirst().mapVersion()
                                            == status.listReports().getLast().mapVersion();
                    waitForStatus(admin, hasEqualMapVersions);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void keepsThePlainWriteRecordsRevocationsAndMapOfFormat3(int dataFormat) throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive(dataFormat);
            // The second start reads the map that this release has written.
            for (int startCount = 0; startCount < 2; startCount++) {
                try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT);
                        AdminClient admin = new AdminClient(cluster.getClusterFile());
                        DynamoDbClient client = createClient(cluster.getClusterFile())) {
                    assertThat(resendIncrement(client, "counters", "in-store")).isEqualTo(fromN("1"));
                    assertThat(resendIncrement(client, "counters", "in-log")).isEqualTo(fromN("2"));
                    assertThat(client.scanPaginator(
                                            scan -> scan.tableName("counters").consistentRead(true))
                                    .items())
                            .containsExactly(Map.of("id", fromS("plain"), "n", fromN("2")));
                    assertThatThrownBy(() -> client.transactWriteItems(createPurchase("member-0", "revoked", 1)))
                            .isInstanceOf(DynamoDbException.class);
                    assertThat(readEventsAndCheckBalances(client)).doesNotContain("member-0 revoked");
                    assertThat(admin.callCluster("DescribeTransaction", Map.of("ClientRequestToken", "revoked"))
                                    .path("Revoked")
                                    .asBoolean())
                            .isTrue();
                    assertMapOfFormat3(admin, client);
                    admin.callCluster("CreateAccessKey", Map.of());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    @Timeout(300)
    void keepsTheIndexStreamPositionAndArchive(int dataFormat) throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive(dataFormat);
            try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT);
                    DynamoDbClient client = createClient(cluster.getClusterFile())) {
                assertItemsAndTokens(client);
                runCommand("cluster finalize --dir=.");
                client.transactWriteItems(createPurchase("member-0", "after-finalize", 1));
                List<String> events = readEventsAndCheckBalances(client);

                assertThat(scanEvents(client, "events", "by_event")).containsExactlyInAnyOrderElementsOf(events);

                // The readers end with the stream.
                client.updateTable(update ->
                        update.tableName("events").streamSpecification(stream -> stream.streamEnabled(false)));
                String readCommand = "stream read --cluster=cluster.json events";
                assertThat(parseEvents(runCommand(readCommand))).containsExactlyInAnyOrderElementsOf(events);
                String resumedOutput = runCommand(readCommand + " --position-file=position");
                assertThat(parseEvents(Files.readString(directory.resolve("read.jsonl")) + resumedOutput))
                        .containsExactlyInAnyOrderElementsOf(events);

                runCommand("restore --cluster=cluster.json --input=archive --to-time=latest --skip-token-wait"
                        + " --table=accounts:old_accounts --table=events:old_events");
                List<String> restoredEvents = readEventsAndCheckBalances(client, "old_");
                assertThat(restoredEvents)
                        .containsAll(readLines("archived.txt"))
                        .isSubsetOf(events);
                assertThat(scanEvents(client, "old_events", "by_event"))
                        .containsExactlyInAnyOrderElementsOf(restoredEvents);

                runCommand("table undelete --cluster=cluster.json dropped");
                assertThat(client.scanPaginator(scan -> scan.tableName("dropped"))
                                .items())
                        .containsExactly(Map.of("id", fromS("saved")));
            }
        }
    }

    /** At cluster version 4, a split closed its stream shard, and no index of the records' wall times was stored. */
    @Test
    void keepsTheStreamLineageAndWallTimesOfFormat4() throws Exception {
        try (FileChannel lock = FileChannel.open(LOCK_FILE, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            extractArchive(4);
            try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT);
                    AdminClient admin = new AdminClient(cluster.getClusterFile());
                    DynamoDbClient client = createClient(cluster.getClusterFile())) {
                var stream = new StreamApi(
                        admin,
                        client.describeTable(table -> table.tableName("events"))
                                .table()
                                .latestStreamArn());
                List<JsonNode> shards = stream.listShards();
                runCommand("shard split --cluster=cluster.json 1");
                waitForStatus(admin, status -> status.placement().ranges().size() == 10);
                assertItemsAndTokens(client);
                for (int index = 0; index < MEMBER_COUNT; index++) {
                    client.transactWriteItems(createPurchase("member-" + index, "new-" + index, 1));
                }

                assertThat(stream.listShards())
                        .isEqualTo(shards)
                        .filteredOn(shard -> shard.has("ParentShardId"))
                        .hasSize(2);
                List<String> events = new ArrayList<>();
                for (JsonNode shard : shards) {
                    List<JsonNode> records = stream.readRecords(shard, "TRIM_HORIZON", Map.of());
                    records.forEach(record -> events.add(formatEvent(record)));
                    ToLongFunction<JsonNode> getSeconds =
                            record -> record.requiredAt("/dynamodb/ApproximateCreationDateTime")
                                    .asLong();
                    records.stream()
                            .mapToLong(getSeconds)
                            .distinct()
                            .forEach(seconds -> assertThat(
                                            stream.readRecords(shard, "AT_TIMESTAMP", Map.of("Timestamp", seconds)))
                                    .isEqualTo(records.stream()
                                            .dropWhile(record -> getSeconds.applyAsLong(record) < seconds)
                                            .toList()));
                }
                assertThat(events).containsExactlyInAnyOrderElementsOf(readEventsAndCheckBalances(client));
            }
        }
    }

    private record StreamApi(AdminClient admin, String arn) {
        List<JsonNode> listShards() {
            return admin.callCluster("DescribeStream", Map.of("StreamArn", arn))
                    .requiredAt("/StreamDescription/Shards")
                    .valueStream()
                    .toList();
        }

        JsonNode createIterator(JsonNode shard, String type, Map<String, ?> position) {
            Map<String, Object> request = new HashMap<>(position);
            request.putAll(Map.of("StreamArn", arn, "ShardId", shard.required("ShardId"), "ShardIteratorType", type));
            return admin.callCluster("GetShardIterator", request).required("ShardIterator");
        }

        JsonNode readPage(JsonNode iterator) {
            return admin.callCluster("GetRecords", Map.of("ShardIterator", iterator));
        }

        List<JsonNode> readRecords(JsonNode shard, String type, Map<String, ?> position) {
            List<JsonNode> records = new ArrayList<>();
            JsonNode page = readPage(createIterator(shard, type, position));
            page.required("Records").forEach(records::add);
            while (page.required("HasMoreRecords").asBoolean()) {
                page = readPage(page.required("NextShardIterator"));
                page.required("Records").forEach(records::add);
            }
            return records;
        }
    }

    private static String formatEvent(JsonNode record) {
        return record.at("/dynamodb/Keys/id/S").asString() + " "
                + record.at("/dynamodb/Keys/event/S").asString();
    }

    /** Returns a "member token" line for each record in the output of {@code stream read}. */
    private static List<String> parseEvents(String output) {
        return output.lines()
                .flatMap(line ->
                        JsonMapper.shared().readTree(line).path("records").valueStream())
                .map(UpgradeTest::formatEvent)
                .toList();
    }

    /** Runs a command of {@code wold} in the cluster's directory, and returns its standard output. */
    private String runCommand(String arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        Collections.addAll(command, arguments.split(" ", -1));
        Path errorFile = directory.resolve("command-errors");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(errorFile.toFile())
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int exitCode = process.waitFor();
        assertThat(exitCode).as(Files.readString(errorFile)).isZero();
        return output;
    }

    private void assertMapOfFormat3(AdminClient admin, DynamoDbClient client) {
        assertThat(client.listTables().tableNames()).containsExactly("accounts", "counters", "events", "restored");
        assertThat(client.scanPaginator(scan -> scan.tableName("restored").consistentRead(true))
                        .items())
                .containsExactly(Map.of("id", fromS("saved")));
        assertThat(admin.callCluster("DescribeTable", Map.of("TableName", "restored"))
                        .toString())
                .contains("RestoreSummary");
        assertThat(admin.callCluster("DescribeTable", Map.of("TableName", "counters"))
                        .toString())
                .contains("\"ConflictMode\":\"PIPELINED\"", "\"DeletionProtectionEnabled\":true");
        assertThat(admin.callCluster("ListAccessKeys", Map.of()).toString())
                .contains(readKeyId("read-key.json"), "\"ReadOnly\":true")
                .doesNotContain(readKeyId("revoked-key.json"));
        assertThat(ClusterStatus.fetchStatus(admin).placement().nodes())
                .filteredOn(node -> node.state() == NodeEntry.State.REMOVED)
                .extracting(node -> node.name())
                .containsExactly("c1");
    }

    private String readKeyId(String fileName) {
        return JsonMapper.shared()
                .readTree(directory.resolve(fileName))
                .required("AccessKeyId")
                .asString();
    }

    /** Returns the counter's value in the response to a retry of the call {@code callId}. */
    @SuppressWarnings("deprecation") // Only a signer runs after the SDK has set these headers.
    private static AttributeValue resendIncrement(DynamoDbClient client, String tableName, String callId) {
        return client.updateItem(update -> update.tableName(tableName)
                        .key(Map.of("id", fromS("plain")))
                        .updateExpression("ADD n :one")
                        .expressionAttributeValues(Map.of(":one", fromN("1")))
                        .returnValues("ALL_NEW")
                        .overrideConfiguration(override -> override.signer((request, attributes) -> Aws4Signer.create()
                                .sign(
                                        request.toBuilder()
                                                .putHeader("amz-sdk-invocation-id", callId)
                                                .putHeader("amz-sdk-request", "attempt=2; max=3")
                                                .build(),
                                        attributes))))
                .attributes()
                .get("n");
    }

    private static void waitForStatus(AdminClient client, Predicate<ClusterStatus> isExpected)
            throws InterruptedException {
        for (int count = 0; count < 80 && !isExpected.test(ClusterStatus.fetchStatus(client)); count++) {
            Thread.sleep(200);
        }
        assertThat(ClusterStatus.fetchStatus(client)).matches(isExpected);
    }

    private void runShell(String command) throws IOException, InterruptedException {
        Process shell = new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .start();
        assertThat(shell.waitFor()).isZero();
    }

    private void checkUpgradedCluster() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, LocalClusterOptions.DEFAULT)) {
            try (DynamoDbClient client = createClient(cluster.getClusterFile())) {
                assertThat(readEventsAndCheckBalances(client)).containsAll(readLines("committed.txt"));
                assertItemsAndTokens(client);
                assertRetryUnderAnotherKeyAppliesOnce(cluster.getClusterFile(), client);
            }
            cluster.stop();
            cluster.startNodes(false);
            try (DynamoDbClient client = createClient(cluster.getClusterFile())) {
                assertItemsAndTokens(client);
                List<String> events = readEventsAndCheckBalances(client);
                for (int i = 0; i < MEMBER_COUNT; i++) {
                    client.transactWriteItems(createPurchase("member-" + i, "new-" + i, 1));
                }
                assertThat(readEventsAndCheckBalances(client)).hasSize(events.size() + MEMBER_COUNT);
                client.deleteTable(request -> request.tableName("events"));
                assertThat(resendPurchase(client, readLines("committed.txt").getFirst()))
                        .isTrue();
                assertThatThrownBy(() -> client.transactWriteItems(createPurchase("member-0", "member-0-0", 2)))
                        .isInstanceOf(IdempotentParameterMismatchException.class);
            }
        }
    }

    /** At cluster version 4, such a retry applied again. The upgrade is not finalized. */
    private static void assertRetryUnderAnotherKeyAppliesOnce(ClusterFile file, DynamoDbClient client) {
        try (AdminClient admin = new AdminClient(file)) {
            assertThat(ClusterStatus.fetchStatus(admin).formatText()).contains("Cluster version: 5.");
            JsonNode key = admin.callCluster("CreateAccessKey", Map.of("Rights", List.of("all")));
            try (DynamoDbClient otherClient = createClient(
                    file,
                    key.required("AccessKeyId").asString(),
                    key.required("SecretAccessKey").asString())) {
                assertThat(resendIncrement(client, "accounts", "rotated")).isEqualTo(fromN("1"));
                assertThat(resendIncrement(otherClient, "accounts", "rotated")).isEqualTo(fromN("1"));
            }
        }
    }

    private void assertItemsAndTokens(DynamoDbClient client) throws Exception {
        assertThat(readAccount(client, "deleted")).isEmpty();
        assertThat(readAccount(client, "all-types"))
                .isEqualTo(Map.of(
                        "id", fromS("all-types"),
                        "number", fromN("-1.5"),
                        "binary", AttributeValue.fromB(SdkBytes.fromByteArray(new byte[] {0, 1})),
                        "list",
                                AttributeValue.fromL(
                                        List.of(AttributeValue.fromBool(true), AttributeValue.fromNul(true))),
                        "map", AttributeValue.fromM(Map.of("set", AttributeValue.fromSs(List.of("x"))))));
        assertThat(client.describeTimeToLive(request -> request.tableName("events"))
                        .timeToLiveDescription()
                        .attributeName())
                .isEqualTo("expires_at");
        // The account was opened after this token was declined, so only the ledger can decline it again.
        assertThatThrownBy(() -> client.transactWriteItems(createPurchase("late-member", "declined", 1)))
                .isInstanceOf(TransactionCanceledException.class);
        assertThatThrownBy(() -> client.transactWriteItems(createPurchase("member-0", "member-0-0", 2)))
                .isInstanceOf(IdempotentParameterMismatchException.class);

        List<String> committedLines = Collections.synchronizedList(new ArrayList<>());
        try (ExecutorService executor = Executors.newFixedThreadPool(32)) {
            List<Future<Boolean>> results = new ArrayList<>();
            for (String line : readLines("sent.txt")) {
                results.add(executor.submit(() -> resendPurchase(client, line) && committedLines.add(line)));
            }
            for (Future<Boolean> result : results) {
                result.get();
            }
        }
        assertThat(committedLines).containsAll(readLines("committed.txt"));
        assertThat(readEventsAndCheckBalances(client)).containsExactlyInAnyOrderElementsOf(committedLines);
    }

    /** Returns whether the purchase of a "member token" line committed. */
    private static boolean resendPurchase(DynamoDbClient client, String line) {
        String[] fields = line.split(" ", 2);
        while (true) {
            try {
                client.transactWriteItems(createPurchase(fields[0], fields[1], 1));
                return true;
            } catch (TransactionCanceledException _) {
                return false;
            } catch (TransactionInProgressException | InternalServerErrorException unusedException) {
                // Recovery has yet to decide the token.
            }
        }
    }

    private static List<String> scanEvents(DynamoDbClient client, String tableName, String indexName) {
        return client
                .scanPaginator(
                        scan -> scan.tableName(tableName).indexName(indexName).consistentRead(indexName == null))
                .items()
                .stream()
                .map(item -> item.get("id").s() + " " + item.get("event").s())
                .toList();
    }

    private static List<String> readEventsAndCheckBalances(DynamoDbClient client) {
        return readEventsAndCheckBalances(client, "");
    }

    /** Returns a "member token" line for each event row, each of which must have moved exactly one point. */
    private static List<String> readEventsAndCheckBalances(DynamoDbClient client, String tablePrefix) {
        List<String> events = scanEvents(client, tablePrefix + "events", null);
        Map<String, AttributeValue> balances = new HashMap<>();
        client.scanPaginator(scan -> scan.tableName(tablePrefix + "accounts").consistentRead(true))
                .items()
                .forEach(item -> balances.put(item.get("id").s(), item.get("balance")));
        for (int i = 0; i < MEMBER_COUNT; i++) {
            String member = "member-" + i;
            long eventCount = events.stream()
                    .filter(line -> line.startsWith(member + " "))
                    .count();
            assertThat(balances)
                    .containsEntry(member, fromN(Long.toString(OPENING_BALANCE - eventCount)))
                    .containsEntry("merchant-of-" + member, fromN(Long.toString(eventCount)));
        }
        return events;
    }

    private static Map<String, AttributeValue> readAccount(DynamoDbClient client, String id) {
        return client.getItem(get ->
                        get.tableName("accounts").key(Map.of("id", fromS(id))).consistentRead(true))
                .item();
    }

    private static TransactWriteItemsRequest createPurchase(String member, String token, int amount) {
        Map<String, AttributeValue> values = Map.of(":amount", fromN(Integer.toString(amount)));
        return TransactWriteItemsRequest.builder()
                .clientRequestToken(token)
                .transactItems(
                        TransactWriteItem.builder()
                                .update(update -> update.tableName("accounts")
                                        .key(Map.of("id", fromS(member)))
                                        .updateExpression("SET balance = balance - :amount")
                                        .conditionExpression("balance >= :amount")
                                        .expressionAttributeValues(values))
                                .build(),
                        TransactWriteItem.builder()
                                .update(update -> update.tableName("accounts")
                                        .key(Map.of("id", fromS("merchant-of-" + member)))
                                        .updateExpression("ADD balance :amount")
                                        .expressionAttributeValues(values))
                                .build(),
                        TransactWriteItem.builder()
                                .put(put -> put.tableName("events")
                                        .item(Map.of("id", fromS(member), "event", fromS(token))))
                                .build())
                .build();
    }

    private static DynamoDbClient createClient(ClusterFile file) {
        return createClient(file, file.accessKeyId(), file.secretAccessKey());
    }

    private static DynamoDbClient createClient(ClusterFile file, String keyId, String secret) {
        return DynamoDbClient.builder()
                .endpointOverride(URI.create(file.getNode("a0").endpoint()))
                .region(Region.of(file.region()))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(keyId, secret)))
                .build();
    }

    private List<String> readLines(String name) throws IOException {
        return Files.readAllLines(directory.resolve(name));
    }

    private void extractArchive(int dataFormat) throws IOException, InterruptedException {
        extractArchive("format-" + dataFormat);
    }

    private void extractArchive(String archiveName) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder(
                        "tar",
                        "-xzf",
                        "src/test/resources/upgrade/" + archiveName + ".tar.gz",
                        "-C",
                        directory.toString())
                .start();
        assertThat(tar.waitFor()).isZero();
        // This deletes the markers of an earlier run.
        LocalCluster.open(directory).close();
    }
}
