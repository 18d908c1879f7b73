package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import wold.api.SmallCluster;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.tools.Main;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.NetworkProfile;

/** A cluster of real nodes for each subclass, and the commands that its tests run. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class BackupTestBase {
    LocalCluster cluster;
    AdminClient client;

    @TempDir
    Path directory;

    record Run(int exitCode, String output) {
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
    void startCluster(@TempDir Path clusterDirectory) {
        cluster = LocalCluster.start(
                clusterDirectory,
                SmallCluster.createOptions()
                        .withProfile(NetworkProfile.NONE)
                        .withShardCount(5)
                        .withTls(true));
        client = new AdminClient(ClusterFile.read(cluster.getClusterFilePath()));
    }

    @AfterAll
    void stopCluster() {
        client.close();
        cluster.close();
    }

    /** Half of the items share a partition key, so that one shard has several pages. */
    List<String> createItems(int count) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> "{\"id\":{\"S\":\"m%d\"},\"rank\":{\"N\":\"%d\"}}".formatted(index % 2 * index, index))
                .toList();
    }

    void importTable(String name, List<String> items) throws IOException {
        runImport(writeExport(name, items), "").requireSuccess();
    }

    /** Writes a copy of an export as DynamoDB lays it out under a bucket's prefix. */
    Path writeExport(String name, List<String> items) throws IOException {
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

    List<JsonNode> scanTable(String name) {
        List<JsonNode> items = new ArrayList<>();
        Map<String, Object> request = new HashMap<>(Map.of("TableName", name));
        do {
            JsonNode page = client.callCluster("Scan", request);
            page.path("Items").forEach(items::add);
            request.put("ExclusiveStartKey", page.get("LastEvaluatedKey"));
        } while (request.get("ExclusiveStartKey") != null);
        return items;
    }

    List<String> listTables() {
        return TableSchema.listTableNames(new ClusterClient(client));
    }

    Run runBackup(Path output, String options) {
        return runCommand("backup --cluster %s --output %s %s", cluster.getClusterFilePath(), output, options);
    }

    Run runImport(Path input, String options) {
        return runRestore(input, "--partition-key id:S --sort-key rank:N --skip-token-wait " + options);
    }

    Run runRestore(Path input, String options) {
        return runCommand("restore --cluster %s --input %s %s", cluster.getClusterFilePath(), input, options);
    }

    @FormatMethod
    Run runCommand(String format, Object... arguments) {
        var output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(format.formatted(arguments).trim().split(" ", -1));
        return new Run(exitCode, output.toString());
    }

    Process startRestore(Path input, String options) throws IOException {
        return startJava("wold.tools.Main restore --cluster %s --input %s %s"
                .formatted(cluster.getClusterFilePath(), input, options));
    }

    Run runExample(Path earlier, Path later) throws IOException, InterruptedException {
        Process process = startJava("../examples/java/Reconcile.java " + earlier + " " + later);
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Run(process.waitFor(), output);
    }

    void createTable(String name) {
        TableSchema.createWithKeys(name, List.of(new KeyAttribute("id", KeyType.S)))
                .createTable(new ClusterClient(client), name);
    }

    void undeleteOldestTable(String name) {
        var retrying = new ClusterClient(client);
        JsonNode table = retrying.callOperation("ListDeletedTables", Map.of())
                .path("DeletedTables")
                .valueStream()
                .filter(deleted -> deleted.path("TableName").asString().equals(name))
                .findFirst()
                .orElseThrow();
        retrying.callOperation("UndeleteTable", Map.of("TableName", name, "TableId", table.path("TableId")));
    }

    Process startJava(String arguments) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/java", "-cp", System.getProperty("java.class.path")));
        Collections.addAll(command, arguments.trim().split(" ", -1));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    Run runThroughProxy(Path input, String options, InterceptingProxy.Interceptor interceptor) throws IOException {
        try (var proxy = new InterceptingProxy(client, directory, interceptor)) {
            return runCommand("restore --cluster %s --input %s %s", proxy.clusterFile, input, options);
        }
    }
}
