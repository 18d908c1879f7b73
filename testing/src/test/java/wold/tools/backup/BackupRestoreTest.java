package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import wold.api.SmallCluster;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.NetworkProfile;

/** Runs both commands against real nodes. Asserts on contents and messages, never on speed. */
@Timeout(300)
class BackupRestoreTest {
    private static final String BENCH =
            "bench --cluster %s --rate %d --seconds %d --warmup-seconds 0 --members 2000 --load-concurrency 128";

    private static final String ALL_TYPES_ITEM = """
            {"id":{"S":"line\\n\\u0000 \\"\\ud83d\\ude00"},"rank":{"N":"-1.5"},"b":{"B":"AAE="},"t":{"BOOL":true},\
            "z":{"NULL":true},"ss":{"SS":["a","b"]},"ns":{"NS":["1","2"]},"bs":{"BS":["AA=="]},\
            "l":{"L":[{"M":{"e":{"S":""}}}]},"large":{"S":"%s"}}\
            """.formatted("x".repeat(390_000));

    private static LocalCluster cluster;
    private static AdminClient client;

    @TempDir
    Path directory;

    private record Run(int exitCode, String output) {
        String requireSuccess() {
            assertThat(exitCode).as(output).isZero();
            return output;
        }

        String requireFailure() {
            assertThat(exitCode).as(output).isOne();
            assertThat(output).doesNotContain("\tat ");
            return output;
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) {
        cluster = LocalCluster.start(
                clusterDirectory,
                SmallCluster.createOptions()
                        .withProfile(NetworkProfile.NONE)
                        .withShardCount(5)
                        .withTls(true));
        client = new AdminClient(ClusterFile.read(cluster.getClusterFilePath()));
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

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
    void keepsEveryAttributeTypeAndTableSettingAndRefusesToOverwrite() throws IOException {
        List<String> items = Stream.concat(Stream.of(ALL_TYPES_ITEM), createItems(3000).stream())
                .toList();
        importTable("typed", items);
        client.callCluster("UpdateTable", Map.of("TableName", "typed", "DeletionProtectionEnabled", true));
        client.callCluster("UpdateTable", Map.of("TableName", "typed", "ConflictMode", "PIPELINED"));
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
        runRestore(backup, "--table typed:typed_copy").requireSuccess();
        assertThat(new HashSet<>(scanTable("typed_copy")))
                .isEqualTo(items.stream().map(JsonFiles.MAPPER::readTree).collect(Collectors.toSet()));
        assertThat(client.callCluster("DescribeTable", Map.of("TableName", "typed_copy"))
                        .toString())
                .contains("\"DeletionProtectionEnabled\":true", "PIPELINED");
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
        assertThat(runRestore(backup, "--table shared:shared_copy").requireFailure())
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
        runRestore(backup, "--table shared:shared_copy").requireSuccess();
        assertThat(scanTable("shared_copy")).isEqualTo(expectedItems);
    }

    @Test
    void resumesAKilledRestore() throws Exception {
        importTable("resumed", createItems(3000));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table resumed").requireSuccess();
        Process restore =
                startRestore(backup, "--table resumed:resumed_copy --concurrency 1 --max-mib-per-second 0.01");
        try {
            // The state has two items before the first file is loaded.
            while (restore.isAlive()
                    && (!listTables().contains("resumed_copy")
                            || scanTable("resumed_copy.restoring").size() < 3)) {
                Thread.sleep(50);
            }
        } finally {
            restore.destroyForcibly().waitFor();
        }
        assertThat(scanTable("resumed_copy")).hasSizeBetween(1, 2999);
        assertThat(runImport(writeExport("other", List.of()), "--table other:resumed_copy")
                        .requireFailure())
                .contains("incomplete restore from another backup");
        assertThat(runRestore(backup, "--table resumed:resumed_copy").requireSuccess())
                .doesNotContain("Loaded 3000 ");
        assertThat(scanTable("resumed_copy")).isEqualTo(scanTable("resumed"));
    }

    @Test
    void createsNoTableWhileATokenOfTheBackupCanBeResent() throws Exception {
        importTable("recent", createItems(1));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table recent").requireSuccess();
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

    /** Half of the items share a partition key, so that one shard has several pages. */
    private static List<String> createItems(int count) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> "{\"id\":{\"S\":\"m%d\"},\"rank\":{\"N\":\"%d\"}}".formatted(index % 2 * index, index))
                .toList();
    }

    private void importTable(String name, List<String> items) throws IOException {
        runImport(writeExport(name, items), "").requireSuccess();
    }

    /** Writes a copy of an export as DynamoDB lays it out under a bucket's prefix. */
    private Path writeExport(String name, List<String> items) throws IOException {
        Path export = directory.resolve(name);
        Path dataDirectory = Files.createDirectories(export.resolve("AWSDynamoDB/01/data"));
        Path dataFile = dataDirectory.resolve("abc.json.gz");
        try (var output = new GZIPOutputStream(Files.newOutputStream(dataFile))) {
            for (String item : items) {
                output.write(("{ \"Item\": " + item + " }\r\n").getBytes(UTF_8));
            }
        }
        String checksum =
                Base64.getEncoder().encodeToString(DataFile.createMd5().digest(Files.readAllBytes(dataFile)));
        Files.writeString(dataDirectory.resolveSibling("manifest-files.json"), """
                {"itemCount":%d,"md5Checksum":"%s","etag":"0-1","dataFileS3Key":"prefix/AWSDynamoDB/01/data/abc.json.gz"}
                """.formatted(items.size(), checksum));
        Files.writeString(dataDirectory.resolveSibling("manifest-summary.json"), """
                {"version": "2020-06-30", "tableArn": "arn:aws:dynamodb:us-east-1:123456789012:table/%s",
                 "exportTime": "2024-01-02T03:04:05.678Z", "s3Bucket": "exports", "s3SseKmsKeyId": null,
                 "itemCount": %d, "outputFormat": "DYNAMODB_JSON"}
                """.formatted(name, items.size()));
        return export;
    }

    private static List<JsonNode> scanTable(String name) {
        List<JsonNode> items = new ArrayList<>();
        Map<String, Object> request = new HashMap<>(Map.of("TableName", name));
        do {
            JsonNode page = client.callCluster("Scan", request);
            page.path("Items").forEach(items::add);
            request.put("ExclusiveStartKey", page.get("LastEvaluatedKey"));
        } while (request.get("ExclusiveStartKey") != null);
        return items;
    }

    private static List<String> listTables() {
        return TableSchema.listTableNames(new ClusterClient(client));
    }

    private static Run runBackup(Path output, String options) {
        return runCommand("backup --cluster %s --output %s %s", cluster.getClusterFilePath(), output, options);
    }

    private static Run runImport(Path input, String options) {
        return runRestore(input, "--partition-key id:S --sort-key rank:N " + options);
    }

    private static Run runRestore(Path input, String options) {
        return runCommand("restore --cluster %s --input %s %s", cluster.getClusterFilePath(), input, options);
    }

    @FormatMethod
    private static Run runCommand(String format, Object... arguments) {
        var output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(format.formatted(arguments).trim().split(" ", -1));
        return new Run(exitCode, output.toString());
    }

    private static Process startRestore(Path input, String options) throws IOException {
        return startJava("wold.tools.Main restore --cluster %s --input %s %s"
                .formatted(cluster.getClusterFilePath(), input, options));
    }

    private static Run runExample(Path earlier, Path later) throws IOException, InterruptedException {
        Process process = startJava("../examples/java/Reconcile.java " + earlier + " " + later);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), output);
    }

    private static Process startJava(String arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/java", "-cp", System.getProperty("java.class.path")));
        Collections.addAll(command, arguments.trim().split(" ", -1));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }
}
