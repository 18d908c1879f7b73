package wold.tools.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import wold.node.admin.EncryptionReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.Polling;

/** The tests share one cluster, in which the node c0 is plaintext from the second test to the third. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EncryptionClusterTest extends BackupTestBase {
    private static final String KEPT_CARD = "4111111111111111";
    private static final String DELETED_CARD = "5500000000000004";
    private static final Executor THREADS = Thread::startVirtualThread;

    @Test
    @Order(1)
    void storesNoItemOrSecretAsPlaintextByDefault() throws IOException {
        createTable("cards");
        putCard(KEPT_CARD);

        assertThat(findFiles(KEPT_CARD)).isEmpty();
        assertThat(hasPlaintextMap("a0")).isFalse();
        assertThat(runOnCluster("encryption status").requireSuccess()).contains("No plaintext remains");
    }

    @Test
    @Order(2)
    void stopsWithoutItsKeyAndPurgesPlaintextFiles() throws IOException {
        Path configFile = cluster.getConfigFile("c0");
        cluster.killNode("c0");
        Map<Path, String> files = readFiles("c0");
        Files.writeString(configFile, Files.readString(configFile).replace("master_key_file", "#master_key_file"));
        assertThatThrownBy(() -> cluster.startNode("c0"))
                .hasMessageContaining("neither master_key_file nor master_key_command is set");
        assertThat(readFiles("c0")).isEqualTo(files);

        Path quarantine =
                Files.move(configFile.resolveSibling("data/state"), configFile.resolveSibling("data/damaged"));
        cluster.startNode("c0");
        cluster.waitUntilServing();
        putCard(DELETED_CARD);
        assertThat(readPurgeMillis("c0")).isZero();
        assertThat(runOnCluster("purge").requireSuccess()).contains("Not purged: backups");
        assertThat(readPurgeMillis("c0")).isPositive();
        assertThat(findFiles(DELETED_CARD)).isNotEmpty();
        assertThat(quarantine).doesNotExist();

        createTable("obsolete");
        client.callCluster("DeleteTable", Map.of("TableName", "obsolete"));
        assertThat(describeEncryption("obsolete")).contains("obsolete");
        assertThat(describeEncryption("cards")).doesNotContain("obsolete");
        client.callCluster(
                "TransactWriteItems",
                Map.of(
                        "ClientRequestToken",
                        "deletion",
                        "TransactItems",
                        List.of(
                                Map.of(
                                        "Delete",
                                        Map.of("TableName", "cards", "Key", Map.of("id", Map.of("S", DELETED_CARD)))),
                                Map.of(
                                        "Delete",
                                        Map.of("TableName", "cards", "Key", Map.of("id", Map.of("S", "absent")))))));
        assertThat(runOnCluster("purge").requireSuccess())
                .contains("from 3 nodes", "token outcomes", "deleted table obsolete");
        assertThat(findFiles(DELETED_CARD)).isEmpty();
    }

    @Test
    @Order(3)
    void encryptsPlaintextNodeAndRotatesKeysDuringWritesAndAKill() throws IOException {
        assertThat(runOnCluster("encryption status").requireFailure()).contains("all files");
        putCard(KEPT_CARD);
        assertThat(findFiles(KEPT_CARD)).isNotEmpty();
        assertThat(hasPlaintextMap("c0")).isTrue();
        var isStopped = new AtomicBoolean();
        var writeCount = CompletableFuture.supplyAsync(
                () -> {
                    int count = 0;
                    while (!isStopped.get()) {
                        putCard(KEPT_CARD + count++);
                    }
                    return count;
                },
                THREADS);
        Path configFile = cluster.getConfigFile("c0");
        Files.writeString(
                configFile,
                Files.readString(configFile)
                        .replaceFirst("#master_key_file.*", "master_key_command = 'cat ../master.key'"));
        restartNode("c0");
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(2),
                        Duration.ofMillis(300),
                        () -> runOnCluster("encryption status").exitCode() == 0))
                .isTrue();
        assertThat(findFiles(KEPT_CARD)).isEmpty();
        assertThat(hasPlaintextMap("c0")).isFalse();

        Path keyFile = cluster.getClusterFilePath().resolveSibling("master.key");
        runCommand("encryption add-key %s", keyFile).requireSuccess();
        int logLength = Files.readString(cluster.getLogFile("b0")).length();
        var rotation = CompletableFuture.supplyAsync(() -> runOnCluster("encryption rotate"), THREADS);
        assertThat(Polling.waitUntil(
                        Duration.ofMinutes(2),
                        Duration.ofMillis(20),
                        () -> rotation.isDone()
                                || contentOf(cluster.getLogFile("b0").toFile()).indexOf("Rotating", logLength) > 0))
                .isTrue();
        restartNode("b0");
        String newKey = Files.readAllLines(keyFile).getFirst();
        assertThat(rotation.join().requireSuccess().lines())
                .filteredOn(line -> line.contains(newKey.replaceFirst(".* id ", "")))
                .hasSize(3);
        Files.writeString(keyFile, newKey);
        restartNode("b0");
        isStopped.set(true);

        int expectedCount = writeCount.join() + 1;
        assertThat(scanTable("cards")).hasSize(expectedCount);
        assertThat(cluster.getConfigFile("b0").resolveSibling("data/damaged")).doesNotExist();
    }

    @Test
    @Order(4)
    void restoresEncryptedBackupOnlyWithItsKey() throws IOException {
        Path backup = directory.resolve("backup");
        String options = "--table source:copy --skip-token-wait";
        importTable("source", createItems(200));
        runCommand("encryption add-key %s/right.key", directory).requireSuccess();
        runCommand("encryption add-key %s/wrong.key", directory).requireSuccess();
        runBackup(backup, "--table source --key-file " + directory + "/right.key")
                .requireSuccess();

        assertThat(runRestore(backup, options).requireFailure()).contains("pass --key-file");
        assertThat(runRestore(backup, options + " --key-file " + directory + "/wrong.key")
                        .requireFailure())
                .contains("but the keys have ids=");
        assertThat(listTables()).containsExactly("cards", "source");
        runRestore(backup, options + " --key-file " + directory + "/right.key").requireSuccess();
        assertThat(scanTable("copy")).containsExactlyInAnyOrderElementsOf(scanTable("source"));
    }

    private void putCard(String number) {
        client.callCluster(
                "PutItem",
                Map.of("TableName", "cards", "Item", Map.of("id", Map.of("S", number), "card", Map.of("S", number))));
    }

    private void restartNode(String name) {
        cluster.killNode(name);
        cluster.startNode(name);
        cluster.waitUntilServing();
    }

    private Run runOnCluster(String command) {
        return runCommand("%s --cluster %s", command, cluster.getClusterFilePath());
    }

    /** The map is compressed, so a search would not find its secrets. A plaintext record ends with its context of -1. */
    private boolean hasPlaintextMap(String nodeName) throws IOException {
        return readFiles(nodeName).entrySet().stream()
                .anyMatch(file -> file.getKey().toString().contains("cluster-map-")
                        && file.getValue().contains(Character.toString(0xFF).repeat(Long.BYTES)));
    }

    private List<Path> findFiles(String text) throws IOException {
        List<Path> paths = new ArrayList<>();
        for (var node : cluster.getClusterFile().nodes()) {
            Map<Path, String> files = readFiles(node.name());
            files.values().removeIf(content -> !content.contains(text));
            paths.addAll(files.keySet());
        }
        return paths;
    }

    private Map<Path, String> readFiles(String nodeName) throws IOException {
        Map<Path, String> contentByPath = new TreeMap<>();
        try (var paths =
                Files.newDirectoryStream(cluster.getConfigFile(nodeName).resolveSibling("data/state"))) {
            for (Path path : paths) {
                try {
                    contentByPath.put(path, Files.readString(path, ISO_8859_1));
                } catch (NoSuchFileException _) {
                    // The running node has deleted it.
                }
            }
        }
        return contentByPath;
    }

    /** Returns the report that a key gets which is limited to {@code tableName}. */
    private String describeEncryption(String tableName) {
        var key = client.callCluster(
                "CreateAccessKey", Map.of("Rights", List.of("read", "monitor"), "TableNames", List.of(tableName)));
        ClusterFile file = client.getClusterFile();
        try (var limitedClient = new AdminClient(new ClusterFile(
                key.path("AccessKeyId").asString(),
                key.path("SecretAccessKey").asString(),
                file.region(),
                file.caFile(),
                file.profile(),
                file.nodes(),
                List.of()))) {
            return limitedClient.callCluster("DescribeEncryption", Map.of()).toString();
        }
    }

    private long readPurgeMillis(String nodeName) throws IOException {
        return client.sendOperation(
                        client.getClusterFile().getNode(nodeName),
                        "DescribeEncryption",
                        Map.of(),
                        EncryptionReport.class)
                .keys()
                .purgeWallMillis();
    }
}
