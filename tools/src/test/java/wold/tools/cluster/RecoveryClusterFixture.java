package wold.tools.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import wold.tools.Main;

/** Real node processes whose data directories are replaced. */
abstract class RecoveryClusterFixture {
    static final int SHARD_COUNT = 8;
    static final int COMMIT_COUNT = 30;

    @TempDir
    Path directory;

    LocalCluster cluster;
    AdminClient client;

    @BeforeEach
    void startCluster() {
        cluster = LocalCluster.start(
                directory,
                LocalClusterOptions.DEFAULT
                        .withNodesPerSite(1)
                        .withLoopCount(2)
                        .withMemoryMib(512)
                        .withShardCount(SHARD_COUNT)
                        .withProfile(NetworkProfile.NONE)
                        .withBasePort(FreePorts.findRange(8)));
        client = new AdminClient(cluster.getClusterFile());
        createTable("orders");
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    boolean hasLoggedFence() {
        return cluster.getClusterFile().nodes().stream()
                .flatMap(node ->
                        PrivateFiles.readText(cluster.getLogFile(node.name())).lines())
                .anyMatch(Pattern.compile("operation=FenceShards .*status=200").asPredicate());
    }

    int runRecovery(String... options) {
        return Main.createCommandLine()
                .execute(Stream.concat(
                                Stream.of("cluster", "recover", "--dir=" + directory, "--accept-data-loss"),
                                Stream.of(options))
                        .toArray(String[]::new));
    }

    /** Kills the nodes, and starts them on the directory {@code sourceName}, or on none if that is null. */
    void swapDisks(String backupName, String sourceName, String... names) throws IOException {
        Stream.of(names).forEach(cluster::killNode);
        for (String name : names) {
            Path dataDirectory = directory.resolve(name).resolve("data");
            Files.move(dataDirectory, dataDirectory.resolveSibling(backupName));
            if (sourceName != null) {
                Files.move(dataDirectory.resolveSibling(sourceName), dataDirectory);
            }
            cluster.launchNode(name, false);
        }
        Stream.of(names).forEach(cluster::startNode);
    }

    void createTable(String table) {
        client.callCluster(
                "CreateTable",
                Map.of(
                        "TableName",
                        table,
                        "BillingMode",
                        "PAY_PER_REQUEST",
                        "KeySchema",
                        List.of(Map.of("AttributeName", "id", "KeyType", "HASH")),
                        "AttributeDefinitions",
                        List.of(Map.of("AttributeName", "id", "AttributeType", "S"))));
    }

    void commitTransactions(String table, String prefix) {
        for (int index = 0; index < COMMIT_COUNT; index++) {
            String token = prefix + index;
            client.callCluster(
                    "TransactWriteItems",
                    Map.of(
                            "ClientRequestToken",
                            token,
                            "TransactItems",
                            Stream.of("debit", "event")
                                    .map(kind -> Map.of(
                                            "Put",
                                            Map.of(
                                                    "TableName",
                                                    table,
                                                    "Item",
                                                    Map.of("id", Map.of("S", token + kind)))))
                                    .toList()));
        }
    }

    int countItems(String table) {
        int itemCount = 0;
        var request = new HashMap<String, Object>(Map.of("TableName", table));
        while (true) {
            JsonNode page = client.callCluster("Scan", request);
            itemCount += page.path("Count").intValue();
            if (!page.has("LastEvaluatedKey")) {
                return itemCount;
            }
            request.put("ExclusiveStartKey", page.get("LastEvaluatedKey"));
        }
    }

    void waitForOutage(String expectedText) {
        waitUntil(status -> !status.isServing() && status.formatText().contains(expectedText));
    }

    void waitUntil(Predicate<ClusterStatus> isExpected) {
        LocalClusterTest.waitForStatus(cluster, isExpected);
    }

    static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
