package wold.tools.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.node.admin.OperatorApi;
import wold.node.config.NodeConfig;
import wold.tools.Main;

/** Rights of keys and the audit log, on real node processes. */
class AccessKeyClusterTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static ClusterFile readerFile;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
        ClusterFile file = cluster.getClusterFile();
        sendRequest(file, "CreateTable", """
                {"TableName": "accounts", "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
                 "AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "N"}]}""").requireSuccess();
        sendRequest(file, "PutItem", """
                {"TableName": "accounts", "Item": {"id": {"N": "1"}}}""").requireSuccess();
        readerFile = createKey("{\"Rights\": [\"read\", \"backup\"]}");
    }

    @AfterEach
    void restartStoppedNodes() {
        cluster.startNodes(false);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void backupKeyTakesBackupAndCannotWriteAfterRestart() {
        cluster.stop();
        cluster.startNodes(false);
        Path readerPath = directory.resolve("reader/cluster.json");
        readerFile.write(readerPath);
        assertThat(Main.createCommandLine()
                        .execute("backup", "--cluster=" + readerPath, "--output=" + directory.resolve("backup")))
                .isZero();
        try (AdminClient client = new AdminClient(readerFile)) {
            assertThat(ClusterStatus.fetchStatus(client).listReports()).hasSize(3);
            assertThat(client.callCluster("Scan", Map.of("TableName", "accounts"))
                            .get("Items"))
                    .hasSize(1);
            for (String operation : List.of("PutItem", "RemoveNode", "ResetShards")) {
                assertThatThrownBy(() -> client.callCluster(operation, Map.of()))
                        .hasMessageStartingWith("AccessDeniedException");
            }
        }
    }

    @Test
    void logsChangesAndDenialsWithoutSecrets() throws IOException {
        sendRequest(readerFile, "DeleteTable", "{" + " ".repeat(5000) + "\"TableName\": \"accounts\"}");
        String adminId = cluster.getClusterFile().accessKeyId();
        assertThat(Files.readString(cluster.getLogFile("a0")))
                .contains("operation=CreateTable caller=" + adminId + " TableName=\"accounts\" status=200")
                .contains("operation=CreateAccessKey caller=" + adminId + " status=200 AccessKeyId=\""
                        + readerFile.accessKeyId())
                .containsPattern("operation=DeleteTable caller=" + readerFile.accessKeyId()
                        + " TableName=\"accounts\" status=400 .*AccessDenied")
                .doesNotContain(readerFile.secretAccessKey(), "operation=PutItem");
    }

    @Test
    void escapesControlCharactersInLog() throws IOException {
        sendRequest(cluster.getClusterFile(), "RemoveNode", "{\"Name\": \"x\\\"\\nforged\\u001b\\u2028\"}\nforged");
        assertThat(Files.readString(cluster.getLogFile("a0")))
                .contains("Name=\"x\\\"\\nforged\\u001B\\u2028\" status=400")
                .doesNotContain("\nforged");
    }

    @Test
    void executesNoRequestWhoseTargetTheLogCannotName() throws IOException {
        String body = "{\"TableName\": \"other\", \"" + "x".repeat(60_000)
                + "\": null, \"TableName\": \"accounts\", \"DeletionProtectionEnabled\": false}";
        assertThat(sendRequest(cluster.getClusterFile(), "UpdateTable", body).getErrorType())
                .isEqualTo("SerializationException");
    }

    @Test
    void logsRightsThatFollowTheTruncatedBody() throws IOException {
        createKey("{" + " ".repeat(2000) + "\"AdminRights\": true, \"ReadOnly\": false}");
        assertThat(Files.readString(cluster.getLogFile("a0")))
                .contains("\\\"AdminRights\\\":true,\\\"ReadOnly\\\":false");
    }

    @Test
    void logsLittleOfAnOversizedTableChange() throws IOException {
        long logBytes = Files.size(cluster.getLogFile("a0"));
        String body = "{\"TableName\": \"accounts\", \"Unused\": [" + "0,".repeat(1 << 20) + "0]}";

        assertThatThrownBy(() -> sendRequest(cluster.getClusterFile(), "UpdateTable", body)
                        .requireSuccess())
                .hasMessageContaining("exceeds the limit of 524288 bytes");
        assertThat(Files.size(cluster.getLogFile("a0")) - logBytes).isLessThan(100_000);
    }

    @Test
    void logsEverySettingAfterAnyPadding() throws IOException {
        String padding = IntStream.range(0, 2000)
                .mapToObj("\"Unused%d\": null,"::formatted)
                .collect(Collectors.joining());
        sendRequest(
                        cluster.getClusterFile(),
                        "UpdateTable",
                        "{" + padding + "\"TableName\": \"accounts\", \"AccessLogEnabled\": false}")
                .requireSuccess();

        assertThat(Files.readAllLines(cluster.getLogFile("a0")).stream()
                        .filter(line -> line.contains("operation=UpdateTable") && line.contains("body_part="))
                        .map(line -> OperatorApi.MAPPER.readValue(line.split("body_part=", 2)[1], String.class))
                        .collect(Collectors.joining()))
                .endsWith("\"TableName\":\"accounts\",\"AccessLogEnabled\":false}");
    }

    @Test
    void logsTheStartTheReadsAndTheEndOfAContinuousBackup() throws IOException {
        String update =
                "{\"Action\": \"%s\", \"ArchiveId\": \"00000000-0000-0000-0000-000000000001\", \"RetentionDays\": 1, \"StreamId\": %d}";
        sendRequest(readerFile, "UpdateArchive", update.formatted("START", 0)).requireSuccess();
        JsonNode archive = sendRequest(readerFile, "DescribeArchive", "{}")
                .requireSuccess()
                .parseBody();
        String arn = archive.get("StreamArn").asString();
        JsonNode stream = sendRequest(readerFile, "DescribeStream", "{\"StreamArn\": \"" + arn + "\"}")
                .requireSuccess()
                .parseBody();
        JsonNode iterator = sendRequest(
                        readerFile,
                        "GetShardIterator",
                        "{\"StreamArn\": \"%s\", \"ShardId\": %s, \"ShardIteratorType\": \"TRIM_HORIZON\"}"
                                .formatted(arn, stream.at("/StreamDescription/Shards/0/ShardId")))
                .requireSuccess()
                .parseBody();
        sendRequest(readerFile, "GetRecords", iterator.toString()).requireSuccess();
        sendRequest(
                        readerFile,
                        "UpdateArchive",
                        update.formatted("REPORT", archive.get("StreamId").asInt()))
                .requireSuccess();
        sendRequest(
                        readerFile,
                        "UpdateArchive",
                        update.formatted("STOP", archive.get("StreamId").asInt()))
                .requireSuccess();

        assertThat(Files.readAllLines(cluster.getLogFile("a0")))
                .filteredOn(line -> line.contains(
                        "operation=UpdateArchive caller=" + readerFile.accessKeyId() + " status=received"))
                .satisfiesExactly(
                        line -> assertThat(line).contains("START"),
                        line -> assertThat(line).contains("STOP"));
        Path accessLog = NodeConfig.readFile(cluster.getConfigFile("a0"))
                .accessLogDirectory()
                .resolve("access-0.jsonl");
        waitUntil(() -> Stream.of("DescribeStream", "GetShardIterator", "GetRecords")
                .allMatch(PrivateFiles.readText(accessLog)::contains));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            RemoveNode | {'Name':null} | Name must be a string
            RemoveNode | {'Name':'a9','Member':{'Id':9,'Name':'a9','Site':'a','PeerAddress':'127.0.0.1','Endpoint':'http://127.0.0.1:1','GatewayOnly':false}} | PeerAddress
            RemoveNode | {'Name':'a9','Member':{'Id':9,'Name':'a9','Site':'a','PeerAddress':'127.0.0.1:1','Endpoint':'x','GatewayOnly':false}} | Endpoint
            ResetShards | {'Orders':[],'MapReset':{'MinVersion':0,'KeptKeyIds':[],'RemovedNames':[],'VotersByShard':{},'AddedMembers':[{'Id':9,'Name':'a9','Site':'a','PeerAddress':'127.0.0.1','Endpoint':'http://127.0.0.1:1','GatewayOnly':false}]}} | PeerAddress
            RotateDataKey | {'MinKeyVersion':1000000000} | MinKeyVersion
            """)
    void refusesAnInvalidMemberOfAnOperatorsRequest(String operation, String body, String expectedText)
            throws IOException {
        assertThat(sendRequest(cluster.getClusterFile(), operation, body.replace('\'', '"'))
                        .describeError())
                .startsWith("ValidationException")
                .contains(expectedText);
    }

    @Test
    void deniesSnapshotsToAKeyThatCannotReadItems() throws IOException {
        ClusterFile adminFile = createKey("{\"AdminRights\": true, \"DataRights\": false}");
        assertThat(sendRequest(adminFile, "DescribeNode", "{}").isSuccess()).isTrue();
        assertThat(sendRequest(adminFile, "ReadSnapshot", "{}").getErrorType()).isEqualTo("AccessDeniedException");
    }

    @Test
    void omitsItemKeysOfAttemptsForAKeyThatCannotReadItems() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        sendRequest(file, "CreateTable", """
                {"TableName": "members", "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
                 "AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}]}""").requireSuccess();
        // The logs keep the entries that a member lacks.
        cluster.stopNode("c0");
        sendRequest(file, "TransactWriteItems", """
                {"ClientRequestToken": "scanned", "TransactItems": [
                 {"Put": {"TableName": "members", "Item": {"id": {"S": "private-1"}}}},
                 {"Put": {"TableName": "members", "Item": {"id": {"S": "private-2"}}}}]}""").requireSuccess();
        ClusterFile adminFile = createKey("{\"AdminRights\": true, \"DataRights\": false}");
        // The last replica is that of the metadata group.
        int shardCount = sendRequest(file, "DescribeReplicas", "{}")
                        .parseBody()
                        .required("Replicas")
                        .size()
                - 1;
        List<Integer> shards = IntStream.range(0, shardCount).boxed().toList();
        String logEnds = shards.stream()
                .map("\"%1$d\": {\"Shard\": %1$d, \"Term\": 0, \"Index\": 0}"::formatted)
                .collect(Collectors.joining(","));
        String query = """
                {"Shards": %s, "Attempts": [], "LostEntries": {"LogEndsByShard": {%s}}}""".formatted(shards, logEnds);

        assertThat(sendRequest(file, "ScanAttempts", query)
                        .requireSuccess()
                        .parseBody()
                        .toString())
                .contains("private-");
        assertThat(sendRequest(adminFile, "ScanAttempts", query)
                        .requireSuccess()
                        .parseBody()
                        .toString())
                .contains("members")
                .doesNotContain("private-");
    }

    @Test
    void createsOneKeyForAResentRequest() throws IOException {
        String body = "{\"AccessKeyId\": \"WOLD0123456789ABCDEF\"}";
        createKey(body);
        assertThat(sendRequest(cluster.getClusterFile(), "CreateAccessKey", body)
                        .getErrorType())
                .isEqualTo("ResourceInUseException");
    }

    @Test
    void monitoringKeyReadsOnlyStatusAndIsReportedOnceRevoked() throws IOException {
        ClusterFile monitorFile = createKey("{\"Rights\": [\"monitor\"]}");
        for (String operation : List.of(
                "Scan",
                "ListTables",
                "CreateSnapshot",
                "DescribeSnapshot",
                "ReadSnapshot",
                "ReleaseSnapshot",
                "FoundShards",
                "ResetShards",
                "ScanAttempts",
                "FenceShards",
                "ListCachedKeyIds",
                "ReloadMasterKeys",
                "RotateDataKey",
                "RestartNode",
                "UpdateSite",
                "UpdateSetting",
                "FinalizeUpgrade",
                "RemoveNode")) {
            assertThat(sendRequest(monitorFile, operation, "{}").getErrorType())
                    .as(operation)
                    .isEqualTo("AccessDeniedException");
        }
        try (AdminClient monitor = new AdminClient(monitorFile);
                AdminClient admin = new AdminClient(cluster.getClusterFile())) {
            assertThat(ClusterStatus.fetchStatus(monitor).listReports()).hasSize(3);
            waitUntil(() -> admin.callCluster("ListAccessKeys", Map.of())
                    .get("AccessKeys")
                    .valueStream()
                    .anyMatch(key -> key.get("AccessKeyId").asString().equals(monitorFile.accessKeyId())
                            && key.has("LastUseTime")));
            admin.callCluster("DeleteAccessKey", Map.of("AccessKeyId", monitorFile.accessKeyId()));
            waitUntil(() -> ClusterStatus.fetchStatus(monitor).listReports().isEmpty());
            assertThat(ClusterStatus.fetchStatus(monitor).formatText())
                    .contains("The cluster refuses the access key")
                    .doesNotContain("No node answers", "unreachable");
        }
    }

    @Test
    void reportsAKeyThatIsRevokedBetweenTheRequestsOfOneStatus() throws IOException {
        byte[] report = sendRequest(cluster.getClusterFile(), "DescribeNode", "{}")
                .requireSuccess()
                .body();
        byte[] refusal = "{\"__type\": \"#UnrecognizedClientException\"}".getBytes(UTF_8);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                boolean isAccepted =
                        exchange.getRequestHeaders().getFirst("x-amz-target").endsWith("DescribeNode");
                exchange.sendResponseHeaders(isAccepted ? 200 : 400, 0);
                exchange.getResponseBody().write(isAccepted ? report : refusal);
            }
        });
        server.start();
        var node = new ClusterFile.Node(
                1, "a0", "a", "http://127.0.0.1:" + server.getAddress().getPort(), null, null, false);
        try (var client =
                new AdminClient(ClusterDirectory.createClusterFile(null, null).withNode(node))) {
            assertThat(ClusterStatus.fetchStatus(client).formatText()).contains("The cluster refuses the access key");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void keyWithTablesBacksUpAndListsOnlyThose() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        sendRequest(file, "CreateTable", """
                {"TableName": "cards", "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}],
                 "AttributeDefinitions": [{"AttributeName": "id", "AttributeType": "S"}]}""").requireSuccess();
        ClusterFile backupFile = createKey("{\"Rights\": [\"backup\"], \"TableNames\": [\"accounts\"]}");
        Path backupPath = directory.resolve("limited/cluster.json");
        backupFile.write(backupPath);
        assertThat(Main.createCommandLine()
                        .execute(
                                "backup", "--cluster=" + backupPath, "--output=" + directory.resolve("limited-backup")))
                .isZero();
        assertThat(sendRequest(backupFile, "ReadSnapshot", "{\"TableName\": \"cards\"}")
                        .getErrorType())
                .isEqualTo("AccessDeniedException");
        try (AdminClient admin = new AdminClient(file)) {
            admin.callCluster("DeleteTable", Map.of("TableName", "cards"));
            waitUntil(() ->
                    admin.callCluster("ListDeletedTables", Map.of()).toString().contains("cards"));
        }
        assertThat(sendRequest(backupFile, "ListDeletedTables", "{}")
                        .parseBody()
                        .required("DeletedTables"))
                .isEmpty();
    }

    @Test
    void addsKeyWithEveryOption() throws IOException {
        assertThat(Main.createCommandLine()
                        .execute(
                                "key",
                                "add",
                                "--cluster=" + directory.resolve("cluster.json"),
                                "--rights=get,put",
                                "--name=checkout",
                                "--table=orders",
                                "--table=accounts",
                                "--expires=2999-01-01T00:00:00Z"))
                .isZero();
        assertThat(sendRequest(cluster.getClusterFile(), "ListAccessKeys", "{}")
                        .parseBody()
                        .toString()
                        .replace('"', '\''))
                .contains(
                        "'Name':'checkout','Rights':['get','put'],'TableNames':['accounts','orders']",
                        "'ExpiryTime':'2999-01-01T00:00:00Z'");
    }

    private static void waitUntil(BooleanSupplier condition) {
        assertThat(Polling.waitUntil(Duration.ofSeconds(60), Duration.ofMillis(100), condition))
                .isTrue();
    }

    private static ClusterFile createKey(String body) throws IOException {
        ClusterFile file = cluster.getClusterFile();
        JsonNode key =
                sendRequest(file, "CreateAccessKey", body).requireSuccess().parseBody();
        return new ClusterFile(
                key.get("AccessKeyId").asString(),
                key.get("SecretAccessKey").asString(),
                file.region(),
                file.caFile(),
                null,
                file.nodes(),
                List.of());
    }

    static AdminClient.Response sendRequest(ClusterFile file, String operation, String body) throws IOException {
        try (AdminClient client = new AdminClient(file)) {
            return client.sendRequest(
                    file.getNode("a0"), operation, body.getBytes(UTF_8), AdminClient.OPERATION_TIMEOUT);
        }
    }
}
