package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import wold.api.SmallCluster;
import wold.tools.cluster.LocalCluster;

/** Runs both commands against real nodes. Asserts on contents and messages, never on speed. */
class BackupRestoreTest extends BackupTestBase {
    private static final String BENCH =
            "bench --cluster %s --rate %d --seconds %d --warmup-seconds 0 --members 2000 --load-concurrency 128";

    private static final String ALL_TYPES_ITEM = """
            {"id":{"S":"line\\n\\u0000 \\"\\ud83d\\ude00"},"rank":{"N":"-1.5"},"b":{"B":"AAE="},"t":{"BOOL":true},\
            "z":{"NULL":true},"ss":{"SS":["a","b"]},"ns":{"NS":["1","2"]},"bs":{"BS":["AA=="]},\
            "l":{"L":[{"M":{"e":{"S":""}}}]},"large":{"S":"%s"}}\
            """.formatted("x".repeat(390_000));

    @Test
    void passesTheAuditAfterABackupUnderTrafficWithAKilledLeader() throws Exception {
        Path earlier = directory.resolve("earlier");
        Path later = directory.resolve("later");
        try (var source = LocalCluster.start(directory.resolve("source"), SmallCluster.createOptions());
                ExecutorService executor = Executors.newCachedThreadPool()) {
            Path sourceFile = source.getClusterFilePath();
            runCommand(BENCH + " --load-only", sourceFile, 1, 1).requireSuccess();
            var bench = executor.submit(() -> runCommand(BENCH, sourceFile, 200, 15));
            runCommand("backup --cluster %s --output %s --max-mib-per-second 0.5", sourceFile, earlier)
                    .requireSuccess();
            var backup = executor.submit(() -> runCommand(
                    "backup --cluster %s --output %s --max-mib-per-second 0.2 --concurrency 2", sourceFile, later));
            while (!backup.isDone() && Files.notExists(later.resolve("AWSDynamoDB/accounts/data/00002.json.gz"))) {
                Thread.sleep(10);
            }
            source.killNode("a0");
            assertThat(later.resolve("backup.json")).doesNotExist();
            backup.get().requireSuccess();
            bench.get().requireSuccess();
        }
        runRestore(later, "--skip-token-wait").requireSuccess();
        assertThat(scanTable("events")).isNotEmpty();
        assertThat(runCommand(BENCH, cluster.getClusterFilePath(), 10, 1).requireSuccess())
                .contains("load: skipped", "status=passed");
        assertThat(runExample(earlier, later).requireSuccess()).contains("2000 accounts, 0 mismatches");

        client.callCluster(
                "UpdateItem",
                Map.of(
                        "TableName",
                        "accounts",
                        "Key",
                        Map.of("member_id", scanTable("accounts").getFirst().get("member_id")),
                        "UpdateExpression",
                        "ADD balance :seven",
                        "ExpressionAttributeValues",
                        Map.of(":seven", Map.of("N", "7"))));
        Path altered = directory.resolve("altered");
        runBackup(altered, "--table accounts --table events").requireSuccess();
        assertThat(runExample(later, altered).requireFailure()).contains("event rows by 7", "1 mismatches");
    }

    @Test
    void rebuildsLocalAndGlobalIndexes() {
        client.callCluster("CreateTable", JsonFiles.MAPPER.readValue("""
        {"TableName":"indexed",
         "KeySchema":[{"AttributeName":"p","KeyType":"HASH"},{"AttributeName":"s","KeyType":"RANGE"}],
         "AttributeDefinitions":[{"AttributeName":"p","AttributeType":"N"},
           {"AttributeName":"s","AttributeType":"N"},{"AttributeName":"i","AttributeType":"N"},
           {"AttributeName":"b","AttributeType":"N"}],
         "GlobalSecondaryIndexes":[{"IndexName":"by-b","Unique":true,
           "KeySchema":[{"AttributeName":"b","KeyType":"HASH"}],"Projection":{"ProjectionType":"KEYS_ONLY"}}],
         "LocalSecondaryIndexes":[{"IndexName":"by-i",
           "KeySchema":[{"AttributeName":"p","KeyType":"HASH"},{"AttributeName":"i","KeyType":"RANGE"}],
           "Projection":{"ProjectionType":"INCLUDE","NonKeyAttributes":["a"]}}]}
        """, new TypeReference<Map<String, Object>>() {}));
        Map<String, String> one = Map.of("N", "1");
        client.callCluster(
                "PutItem",
                Map.of("TableName", "indexed", "Item", Map.of("p", one, "s", one, "i", one, "a", one, "b", one)));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table indexed").requireSuccess();

        runRestore(backup, "--skip-token-wait --table indexed:indexed_copy").requireSuccess();

        assertThat(client.callCluster("Scan", Map.of("TableName", "indexed_copy", "IndexName", "by-i"))
                        .at("/Items/0")
                        .propertyNames())
                .containsExactlyInAnyOrder("p", "s", "i", "a");
        assertThat(client.callCluster("Scan", Map.of("TableName", "indexed_copy", "IndexName", "by-b"))
                        .at("/Items/0")
                        .propertyNames())
                .containsExactlyInAnyOrder("p", "s", "b");
        assertThat(client.callCluster("DescribeTable", Map.of("TableName", "indexed_copy"))
                        .findValue("Unique")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void keepsEveryAttributeTypeAndTableSettingAndRefusesToOverwrite() throws IOException {
        List<String> items = Stream.concat(Stream.of(ALL_TYPES_ITEM), createItems(3000).stream())
                .toList();
        importTable("typed", items);
        client.callCluster("UpdateTable", Map.of("TableName", "typed", "DeletionProtectionEnabled", true));
        client.callCluster("UpdateTable", Map.of("TableName", "typed", "ConflictMode", "PIPELINED"));
        runCommand("table require-invocation-id --cluster %s typed true", cluster.getClusterFilePath())
                .requireSuccess();
        client.callCluster(
                "TagResource",
                Map.of(
                        "ResourceArn",
                        "arn:aws:dynamodb:us-east-1:000000000000:table/typed",
                        "Tags",
                        List.of(Map.of("Key", "team", "Value", "payments"))));
        client.callCluster(
                "UpdateTimeToLive",
                Map.of(
                        "TableName",
                        "typed",
                        "TimeToLiveSpecification",
                        Map.of("Enabled", true, "AttributeName", "expiry")));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table typed").requireSuccess();

        assertThat(runBackup(backup, "--table typed").requireFailure()).contains("is not empty");
        assertThat(runRestore(backup, "").requireFailure()).contains("table typed already exists");
        runRestore(backup, "--skip-token-wait --table typed:typed_copy").requireSuccess();
        assertThat(new HashSet<>(scanTable("typed_copy")))
                .isEqualTo(items.stream().map(JsonFiles.MAPPER::readTree).collect(Collectors.toSet()));
        assertThat(client.callCluster("DescribeTable", Map.of("TableName", "typed_copy"))
                        .toString())
                .contains(
                        "\"DeletionProtectionEnabled\":true", "PIPELINED", "\"InvocationIdRequired\":true", "payments");
        assertThat(client.callCluster("DescribeTimeToLive", Map.of("TableName", "typed_copy"))
                        .toString())
                .contains("expiry");
        assertThat(listTables()).doesNotContain("typed_copy.restoring");
    }

    @Test
    void completesABackupOnlyWithEveryWorkersPart() throws IOException {
        importTable("shared", createItems(500));
        Path backup = directory.resolve("backup");
        String worker = "--table shared --name nightly --workers 2 --worker-index ";
        assertThat(runBackup(backup, worker + 1).requireSuccess()).contains("incomplete");
        assertThat(runRestore(backup, "--skip-token-wait --table shared:shared_copy")
                        .requireFailure())
                .contains("is incomplete");
        assertThat(backup.resolve("AWSDynamoDB/shared/manifest-summary.json")).doesNotExist();

        List<JsonNode> expectedItems = scanTable("shared");
        for (int index = 0; index < expectedItems.size(); index += 25) {
            JsonNode item = expectedItems.get(index);
            client.callCluster("DeleteItem", Map.of("TableName", "shared", "Key", item));
            client.callCluster(
                    "PutItem",
                    Map.of("TableName", "shared", "Item", Map.of("id", item.get("id"), "rank", Map.of("N", "-1"))));
        }
        assertThat(runBackup(backup, worker + 0).requireSuccess()).contains("is complete");
        runRestore(backup, "--skip-token-wait --table shared:shared_copy").requireSuccess();
        assertThat(scanTable("shared_copy")).isEqualTo(expectedItems);
    }

    @Test
    void resumesAKilledRestore() throws Exception {
        importTable("resumed", createItems(3000));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table resumed").requireSuccess();
        Process restore = startRestore(
                backup, "--skip-token-wait --table resumed:resumed_copy --concurrency 1 --max-mib-per-second 0.01");
        try {
            // Unlike the key of a batch, that of a loaded file ends with the file's index.
            while (restore.isAlive()
                    && (!listTables().contains("resumed_copy.restoring")
                            || scanTable("resumed_copy.restoring").stream()
                                    .noneMatch(item -> item.at("/wold_restore_key/S")
                                            .asString()
                                            .matches("resumed_copy[^/]+/\\d+")))) {
                Thread.sleep(50);
            }
        } finally {
            restore.destroyForcibly().waitFor();
        }
        assertThat(scanTable(listTables().stream()
                        .filter(name -> name.startsWith("resumed_copy.restoring-"))
                        .findFirst()
                        .orElseThrow()))
                .hasSizeBetween(1, 2999);
        assertThat(runImport(writeExport("other", List.of()), "--table other:resumed_copy")
                        .requireFailure())
                .contains("incomplete restore from another backup");
        assertThat(runRestore(backup, "--skip-token-wait --table resumed:resumed_copy")
                        .requireSuccess())
                .doesNotContain("Loaded 3000 ");
        assertThat(scanTable("resumed_copy")).isEqualTo(scanTable("resumed"));
    }

    @Test
    void createsNoTableWhileATokenOfTheBackupCanBeResent() throws Exception {
        importTable("recent", createItems(1));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table recent").requireSuccess();
        // The cluster recognizes only its latest snapshot.
        runBackup(directory.resolve("later"), "--table recent").requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", "recent"));
        Process restore = startRestore(backup, "");
        try {
            assertThat(restore.inputReader(UTF_8)
                            .lines()
                            .filter(line -> line.startsWith("Waiting"))
                            .findFirst())
                    .isPresent();
            assertThat(restore.waitFor(Duration.ofSeconds(2))).isFalse();
            assertThat(listTables()).doesNotContain("recent");
        } finally {
            restore.destroyForcibly().waitFor();
        }
    }

    @Test
    void refusesDamagedInputBeforeCreatingATable() throws IOException {
        Path export = writeExport("damaged", createItems(10));
        assertThat(runRestore(export, "").requireFailure()).contains("--partition-key");
        Path dataFile = export.resolve("AWSDynamoDB/01/data/abc.json.gz");
        Files.write(dataFile, new byte[1], StandardOpenOption.APPEND);
        assertThat(runImport(export, "").requireFailure()).contains("abc.json.gz is damaged");
        Files.delete(dataFile);
        assertThat(runImport(export, "").requireFailure()).contains("cannot read data file");
        Path fileList = export.resolve("AWSDynamoDB/01/manifest-files.json");
        Files.writeString(fileList, Files.readString(fileList).replaceFirst("\"prefix.*\"", "null"));
        assertThat(runImport(export, "").requireFailure()).contains("null", "dataFileS3Key");
        Files.writeString(fileList, "");
        assertThat(runImport(export, "").requireFailure()).contains("lists 0 items, expected itemCount=10");
        assertThat(listTables()).noneMatch(name -> name.startsWith("damaged"));
    }

    @Test
    void namesAMalformedLineAndAKeyThatIsNotUnique() throws IOException {
        assertThat(runImport(writeExport("malformed", List.of(createItems(1).getFirst(), "7")), "")
                        .requireFailure())
                .contains("abc.json.gz, line 2");
        List<String> items = new ArrayList<>(createItems(200));
        items.add(items.getFirst().replace("}}", "},\"extra\":{\"N\":\"1\"}}"));
        assertThat(runImport(writeExport("duplicate", items), "").requireFailure())
                .contains("another item with key");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void restoresABackupOfAnEarlierReleaseExceptItsIncompleteTable(int archiveNumber) throws Exception {
        String tableName = "released" + archiveNumber;
        assertThat(new ProcessBuilder(
                                "tar",
                                "-xzf",
                                "src/test/resources/upgrade/backup-" + archiveNumber + ".tar.gz",
                                "-C",
                                directory.toString())
                        .start()
                        .waitFor())
                .isZero();
        runRestore(directory, "--table released:" + tableName + " --skip-token-wait")
                .requireSuccess();
        assertThat(scanTable(tableName))
                .containsExactlyInAnyOrderElementsOf(createItems(200).stream()
                        .map(JsonFiles.MAPPER::readTree)
                        .toList());
        assertThat(TableSchema.fetchSchema(new ClusterClient(client), tableName).orElseThrow())
                .extracting(TableSchema::conflictMode, TableSchema::timeToLiveAttribute, TableSchema::deletionProtected)
                .containsExactly("PIPELINED", "expiry", true);
        // Release 0.3.0 omits such a table from its backups.
        assertThat(runRestore(directory, "--table partial:partial_copy").requireFailure())
                .contains(archiveNumber == 1 ? "incompletely restored" : "has no table");
    }
}
