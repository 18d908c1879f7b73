package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import wold.tools.cluster.AdminClient;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

class PointInTimeRestoreTest extends BackupTestBase {
    @Test
    void restoresTimesAcrossACrashOfTheArchiverAndSwapsTables() throws Exception {
        Path archive = directory.resolve("archive");
        String key = "--key-file " + cluster.getClusterFilePath().resolveSibling("archive.key");
        runCommand("encryption add-key %s", key.substring(key.indexOf(' ') + 1)).requireSuccess();
        createTable("accounts");
        createTable("dropped");
        client.callCluster(
                "UpdateTable",
                Map.of(
                        "TableName",
                        "accounts",
                        "StreamSpecification",
                        Map.of("StreamEnabled", true, "StreamViewType", "KEYS_ONLY")));
        List.of("kept", "changed", "deleted")
                .forEach(id -> putItem("accounts", id, "base").requireSuccess());
        Process archiver = startArchiver(archive, key);
        try {
            // A write during the base also installs a before-image, which must not be archived.
            for (int index = 0; !describeRecovery().has("LatestRestorableDateTime") && archiver.isAlive(); index++) {
                putItem("accounts", "kept", "base" + index).requireSuccess();
            }
            assertThat(runBackup(directory.resolve("other"), "--continuous").requireFailure())
                    .contains("in another directory");
            archiver.destroyForcibly().waitFor();
            checkArchiverRefusesAnotherKey(archive);

            putItem("accounts", "changed", "good").requireSuccess();
            client.callCluster(
                    "DeleteItem", Map.of("TableName", "accounts", "Key", Map.of("id", Map.of("S", "deleted"))));
            createTable("created");
            putItem("created", "new", "good").requireSuccess();
            putItem("dropped", "old", "good").requireSuccess();
            Map<String, List<JsonNode>> expectedItems = scanTables();
            Instant time = selectIdleTime();
            putItem("accounts", "changed", "bad").requireSuccess();
            client.callCluster("DeleteTable", Map.of("TableName", "dropped"));

            archiver = startArchiver(archive, key);
            awaitRestorableTime(archiver, Instant.now());
            assertThat(runRestore(archive, "--to-time " + time).requireFailure())
                    .contains("is encrypted");
            assertThat(runRestore(archive, key + " --to-time " + time.plusSeconds(3600))
                            .requireFailure())
                    .contains("does not cover");
            assertThat(runRestore(archive, key + " --to-time 2001-01-01T00:00:00+02:00")
                            .requireFailure())
                    .contains("does not cover");

            assertThat(runRestore(archive, key + " --replace --to-time " + time).requireSuccess())
                    .doesNotContain("Waiting");

            assertThat(scanTables()).isEqualTo(expectedItems);
            assertThat(putItem("accounts", "changed", "bad").describeError())
                    .contains("InternalServerError", "restored");
            assertThat(scanTables()).isEqualTo(expectedItems);
            assertThat(client.callCluster("DescribeTable", Map.of("TableName", "accounts"))
                            .at("/Table/StreamSpecification/StreamViewType")
                            .asString())
                    .isEqualTo("KEYS_ONLY");
            assertThat(client.callCluster("ListDeletedTables", Map.of()).toString())
                    .contains("accounts");

            checkStagedLatestIsPublished(new ArchiverProcess(archiver, archive), key);

            runCommand("backup --cluster %s --stop-continuous", cluster.getClusterFilePath())
                    .requireSuccess();
            assertThat(archiver.waitFor()).isOne();
            assertThat(describeRecovery().path("PointInTimeRecoveryStatus").asString())
                    .isEqualTo("DISABLED");
            checkSigtermDeletesMergedItems(archive, key + " --replace --to-time " + time);
            checkTruncatedIndexIsRefused(archive, key);
        } finally {
            archiver.destroyForcibly().waitFor();
        }
    }

    /** The proxy keeps the reader at a timestamp within its backlog. The cluster stops a recording whose last report has expired. */
    @Test
    void reportsItsProgressDuringACatchUp() throws Exception {
        Path archive = directory.resolve("archive");
        var retrying = new ClusterClient(client);
        try (var archiver = ArchiverProcess.startArchiver(this, cluster.getClusterFilePath(), archive, "")) {
            archiver.awaitBase();
        }
        long backlogTimestamp = retrying.fenceTimestamps();
        InterceptingProxy.Interceptor limitPages = (operation, body) -> {
            if (!operation.equals("GetRecords")) {
                return Optional.empty();
            }
            JsonNode response = retrying.callOperation(operation, JsonFiles.MAPPER.readTree(body));
            for (JsonNode page : response.required("Pages")) {
                long timestamp = Math.min(page.required("ResolvedTimestamp").asLong(), backlogTimestamp);
                ((ObjectNode) page).put("ResolvedTimestamp", Long.toString(timestamp));
            }
            return Optional.of(new AdminClient.Response(200, JsonFiles.MAPPER.writeValueAsBytes(response)));
        };
        long checkpointCount = ArchiverProcess.countCheckpoints(archive);
        try (var proxy = new InterceptingProxy(client, directory, limitPages);
                var archiver = ArchiverProcess.startArchiver(this, proxy.clusterFile, archive, "")) {
            archiver.waitUntil(() -> retrying.callOperation("DescribeArchive", Map.of())
                            .required("ArchivedTimestamp")
                            .asLong()
                    >= backlogTimestamp);

            assertThat(ArchiverProcess.countCheckpoints(archive)).isEqualTo(checkpointCount);
        } finally {
            runCommand("backup --cluster %s --stop-continuous", cluster.getClusterFilePath())
                    .requireSuccess();
        }
    }

    private void checkStagedLatestIsPublished(ArchiverProcess archiver, String key) throws Exception {
        putItem("created", "staged", "good").requireSuccess();
        List<JsonNode> expectedItems = scanTable("created");
        archiver.awaitCheckpoints(2);
        String options = key + " --to-time latest --table created --replace";
        runRestore(archiver.archive(), options + " --stage-only").requireSuccess();
        putItem("created", "later", "bad").requireSuccess();
        archiver.awaitCheckpoints(2);
        assertThat(runRestore(archiver.archive(), key + " --to-time latest --replace --stage-only")
                        .requireFailure())
                .contains("has an incomplete restore")
                .doesNotContain("Resuming");
        assertThat(runRestore(archiver.archive(), options).requireSuccess()).contains("Resuming an earlier run");
        assertThat(scanTable("created")).isEqualTo(expectedItems);
    }

    private void checkTruncatedIndexIsRefused(Path archive, String key) throws IOException {
        JsonNode head = JsonFiles.readValue(new FileLocation(archive.resolve("head.json")), JsonNode.class);
        Path index = archive.resolve(
                "%08d/index".formatted(head.required("periodNumber").asInt()));
        Files.write(
                index,
                Files.readAllLines(index).stream()
                        .takeWhile(line -> !line.contains("\"timestamp\":" + head.required("timestamp")))
                        .toList());
        assertThat(runRestore(archive, key + " --to-time latest --replace").requireFailure())
                .contains("fails authentication");
    }

    private void checkArchiverRefusesAnotherKey(Path archive) throws Exception {
        Path keyFile = directory.resolve("other.key");
        runCommand("encryption add-key %s", keyFile).requireSuccess();
        try (var archiver =
                ArchiverProcess.startArchiver(this, cluster.getClusterFilePath(), archive, "--key-file " + keyFile)) {
            assertThat(archiver.awaitExit().requireFailure()).contains("needs the keys with ids=");
        }
    }

    /** The cluster no longer records, so the restore waits for tokens after its merge. */
    private void checkSigtermDeletesMergedItems(Path archive, String options) throws Exception {
        Path workDirectory = Files.createDirectory(directory.resolve("work"));
        Process restore = startJava("wold.tools.Main restore --cluster %s --input %s --work-directory %s %s"
                .formatted(cluster.getClusterFilePath(), archive, workDirectory, options));
        try {
            assertThat(restore.inputReader().lines().anyMatch(line -> line.contains("--skip-token-wait")))
                    .isTrue();
            try (Stream<Path> paths = Files.walk(workDirectory)) {
                assertThat(paths.filter(Files::isRegularFile))
                        .isNotEmpty()
                        .allSatisfy(file -> assertThat(FileCipher.readKeyId(new FileLocation(file)))
                                .isNotNull());
            }
            restore.toHandle().destroy();
            restore.waitFor();
            assertThat(workDirectory).isEmptyDirectory();
        } finally {
            restore.destroyForcibly().waitFor();
        }
    }

    private Process startArchiver(Path archive, String options) throws IOException {
        return startJava("wold.tools.Main backup --continuous --cluster %s --output %s %s"
                .formatted(cluster.getClusterFilePath(), archive, options));
    }

    /** A resend of the same arguments has the same token. */
    private AdminClient.Response putItem(String table, String id, String value) {
        var item = Map.of("id", Map.of("S", id), "value", Map.of("S", value));
        var request = Map.of(
                "ClientRequestToken",
                id + value,
                "TransactItems",
                List.of(Map.of("Put", Map.of("TableName", table, "Item", item))));
        AdminClient.Response response;
        try {
            do {
                response = client.sendRequest(
                        client.getClusterFile().nodes().getFirst(),
                        "TransactWriteItems",
                        JsonFiles.MAPPER.writeValueAsBytes(request),
                        AdminClient.OPERATION_TIMEOUT);
            } while (response.isRetryable() && !response.describeError().contains("restore"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return response;
    }

    private Map<String, List<JsonNode>> scanTables() {
        return listTables().stream().collect(Collectors.toMap(name -> name, this::scanTable));
    }

    /** No write is near the result, since the mapping of times to timestamps is approximate. */
    private static Instant selectIdleTime() throws InterruptedException {
        Thread.sleep(1_000);
        return Instant.now().minusMillis(500);
    }

    private void awaitRestorableTime(Process archiver, Instant time) throws IOException, InterruptedException {
        while (describeRecovery().path("LatestRestorableDateTime").asDouble(0) * 1_000 < time.toEpochMilli()) {
            if (archiver.waitFor(100, TimeUnit.MILLISECONDS)) {
                throw new AssertionError(new String(archiver.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
            }
        }
    }

    private JsonNode describeRecovery() {
        return client.callCluster("DescribeContinuousBackups", Map.of("TableName", "accounts"))
                .at("/ContinuousBackupsDescription/PointInTimeRecoveryDescription");
    }
}
