package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.node.config.NodeConfig;
import wold.node.recovery.ResetPlan;
import wold.placement.MapReset;
import wold.raft.recovery.ResetOrder;
import wold.tools.Main;

/** Real node processes whose data directories are replaced. */
class DisasterRecoveryTest {
    private static final int SHARD_COUNT = 8;
    private static final int COMMIT_COUNT = 30;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private AdminClient client;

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

    @Test
    void waitsForUnmountedDisksAndLosesNothing() throws IOException {
        cluster.killNode("c0");
        commitTransactions("orders", "order");
        swapDisks("original", null, "a0", "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");

        swapDisks("original", null, "c0");
        waitForOutage("c0 cannot prove that every commit survives");

        swapDisks("empty", "original", "a0", "b0", "c0");
        cluster.waitUntilServing();
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
        assertThat(new DisasterRecovery(new ClusterDirectory(directory), client)
                        .createPlan()
                        .orders())
                .isEmpty();
    }

    @Test
    void refusesAnOrderWithANullVoter() {
        var order = Map.of("Shard", 0, "Generation", 1, "SourceId", 1, "Voters", Arrays.asList(1, 2, null));

        assertThatThrownBy(() -> client.callCluster("ResetShards", Map.of("Orders", List.of(order))))
                .hasMessageStartingWith("ValidationException");
    }

    @Test
    void distrustsADiskThatWasRestoredWithItsMarker() throws IOException {
        cluster.isolateNodes("c");
        cluster.killNode("b0");
        copyTree(directory.resolve("b0/data"), directory.resolve("b0/copy"));
        byte[] marker = Files.readAllBytes(cluster.getMarkerFile("b0"));
        cluster.startNode("b0");
        waitUntil(ClusterStatus::isServing);
        commitTransactions("orders", "order");
        cluster.killNode("a0");
        cluster.killNode("b0");
        Files.write(cluster.getMarkerFile("b0"), marker);
        Files.delete(NodeConfig.readFile(cluster.getConfigFile("b0")).getWitnessFile());
        swapDisks("original", "copy", "b0");
        cluster.endIsolation();
        waitForOutage("b0 cannot prove that its disk is current, and waits for a0");

        cluster.startNodes(false);
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
    }

    @Test
    void servesTheSurvivingDataAfterARecoveryAndRefusesOlderDisks() throws IOException {
        commitTransactions("orders", "kept");
        waitUntil(status ->
                status.isSettled() && status.listReports().stream().allMatch(report -> report.maxLagEntries() == 0));
        cluster.stopNode("c0");
        createTable("refunds");
        commitTransactions("orders", "lost");
        swapDisks("original", null, "a0", "b0");
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);
        assertThatThrownBy(recovery::createPlan).hasMessageContaining("c0");

        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");
        ResetPlan plan = recovery.createPlan();
        assertThat(plan.orders()).hasSize(SHARD_COUNT + 1);
        assertThat(recovery.describePlan(plan, List.of())).contains("Restart from the data of c0");
        assertThat(Main.createCommandLine()
                        .execute("cluster", "recover", "--dir=" + directory, "--accept-data-loss", "--skip-token-wait"))
                .isZero();
        cluster.waitUntilServing();
        createTable("invoices");
        commitTransactions("invoices", "new");
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);

        swapDisks("recovered", "original", "a0", "b0");
        waitForOutage("a0 refuses a disk from before");
        swapDisks("original", "recovered", "a0", "b0");
        cluster.waitUntilServing();
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
        assertThatThrownBy(() -> countItems("refunds")).hasMessageContaining("ResourceNotFoundException");
        assertThat(countItems("invoices")).isEqualTo(2 * COMMIT_COUNT);
    }

    @Test
    void neitherFoundsTheClusterAgainNorReusesAGenerationAfterAllStateIsLost() throws IOException {
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);
        for (int expectedGeneration = 1; expectedGeneration <= 2; expectedGeneration++) {
            cluster.stop();
            for (String name : List.of("a0", "b0", "c0")) {
                Files.delete(NodeConfig.readFile(cluster.getConfigFile(name)).getWitnessFile());
            }
            swapDisks("lost-" + expectedGeneration, null, "a0", "b0", "c0");
            waitForOutage("a0 is empty, as are the other replicas");
            assertThatThrownBy(() -> new ClusterBootstrap(new ClusterDirectory(directory)).bootstrapCluster(() -> {}))
                    .hasMessageContaining("has been founded already");
            ResetPlan plan = recovery.createPlan();
            assertThat(plan.orders()).extracting(ResetOrder::generation).containsOnly(expectedGeneration);
            recovery.executePlan(plan, List.of());
        }
    }

    @Test
    void revokesEveryKeyThatTheOperatorDoesNotKeep() throws IOException {
        String keptId = createAccessKey("WOLD0000000000000001");
        String revokedId = createAccessKey("WOLD0000000000000002");
        waitUntil(ClusterStatus::isSettled);
        cluster.stopNode("c0");
        client.callCluster("DeleteAccessKey", Map.of("AccessKeyId", revokedId));
        swapDisks("original", null, "a0", "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThat(runRecovery("--skip-token-wait", "--keep-key=unknown")).isNotZero();
        assertThat(runRecovery("--skip-token-wait", "--keep-key=" + keptId)).isZero();

        assertThat(client.callCluster("ListAccessKeys", Map.of()).findValuesAsString("AccessKeyId"))
                .containsExactlyInAnyOrder(keptId, cluster.getClusterFile().accessKeyId());
        assertThat(hasLoggedFence()).isTrue();
    }

    @Test
    void refusesTheOrdersOfAKeyWhoseRevocationIsLostWithTheWitnesses() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        String revokedId = "WOLD0000000000000002";
        String secret = client.callCluster(
                        "CreateAccessKey", Map.of("AccessKeyId", revokedId, "DataRights", true, "AdminRights", true))
                .findValuesAsString("SecretAccessKey")
                .getFirst();
        waitUntil(ClusterStatus::isSettled);
        cluster.stopNode("c0");
        client.callCluster("DeleteAccessKey", Map.of("AccessKeyId", revokedId));
        for (String name : List.of("a0", "b0")) {
            cluster.killNode(name);
            Files.delete(NodeConfig.readFile(cluster.getConfigFile(name)).getWitnessFile());
        }
        swapDisks("original", null, "a0", "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that every commit survives");
        var recovery = new DisasterRecovery(new ClusterDirectory(directory), client);
        List<ResetOrder> orders = List.of(recovery.createPlan().orders().getLast());
        Map<String, Object> signedRequest = recovery.createSignedRequest(orders, MapReset.DEFAULT);
        var alteredRequest = new HashMap<>(signedRequest);
        alteredRequest.put("MapReset", MapReset.DEFAULT.withKeptKeyIds(List.of(revokedId)));

        try (var revokedClient = new AdminClient(new ClusterFile(
                revokedId,
                secret,
                file.region(),
                null,
                null,
                List.of(file.nodes().getLast()),
                List.of()))) {
            for (Map<String, Object> request : List.of(Map.<String, Object>of("Orders", orders), signedRequest)) {
                assertThatThrownBy(() -> revokedClient.callCluster("ResetShards", request))
                        .hasMessageContaining("needs the Signature");
            }
        }
        assertThatThrownBy(() -> client.callCluster("ResetShards", alteredRequest))
                .hasMessageContaining("needs the Signature");
        assertThat(runRecovery("--skip-token-wait")).isZero();
    }

    @Test
    void completesARecoveryThatWasInterruptedAfterItsResets() {
        markRecoveryAsInterrupted();
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isOne();
        assertThat(hasLoggedFence()).isFalse();
        assertThat(runRecovery()).isZero();
        assertThat(hasLoggedFence()).isTrue();
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isZero();
    }

    @Test
    void requiresNoCompletionOfARecoveryThatResetNoShard() {
        new ClusterDirectory(directory).recordUsedGeneration(1);
        assertThat(Main.createCommandLine().execute("cluster", "recover", "--dir=" + directory))
                .isZero();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isOne();
    }

    @Test
    void returnsOnlyOnceEveryVoterIsComplete() throws Exception {
        markRecoveryAsInterrupted();
        cluster.isolateNodes("c");
        swapDisks("original", null, "c0");
        var exitCode = new FutureTask<Integer>(this::runRecovery);
        Thread command = Thread.ofPlatform().start(exitCode);
        waitUntil(_ -> hasLoggedFence());
        boolean hasEnded = command.join(Duration.ofSeconds(2));
        cluster.endIsolation();
        assertThat(exitCode.get()).isZero();
        assertThat(hasEnded).isFalse();
    }

    @Test
    void changesNothingWhileLostTokensCanBeResent() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        Thread command = Thread.ofPlatform().start(this::runRecovery);
        boolean hasEnded = command.join(Duration.ofSeconds(8));
        command.interrupt();
        command.join();

        assertThat(hasEnded).isFalse();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
    }

    @Test
    void waitsAgainIfTheDisksCommitDuringTheWaitAndAreLostAgain() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        int exitCode = runRecoveryWithWaits(
                () -> {
                    swapDisks("first-empty", "original", "a0", "b0");
                    cluster.waitUntilServing();
                    waitUntil(status -> status.listProblems().isEmpty());
                    cluster.isolateNodes("c");
                    waitUntil(ClusterStatus::isServing);
                    commitTransactions("orders", "order");
                    swapDisks("original", null, "a0", "b0");
                    cluster.endIsolation();
                    waitForOutage("a0 cannot prove that every commit survives");
                },
                () -> {
                    swapDisks("second-empty", "original", "a0", "b0");
                    cluster.waitUntilServing();
                });

        assertThat(exitCode).isZero();
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
    }

    @Test
    void changesNothingIfTheLastDiskIsLostDuringTheWait() throws IOException {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThatThrownBy(() -> runRecoveryWithWaits(() -> {
                    swapDisks("original", null, "c0");
                    waitForOutage("c0 cannot prove that every commit survives");
                }))
                .hasMessageContaining("more replicas were lost during the wait");
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
    }

    @Test
    void changesNothingIfOnlyAnOlderReplicaRemainsAfterTheWait() throws IOException {
        commitTransactions("orders", "earlier");
        cluster.killNode("b0");
        copyTree(directory.resolve("b0/data"), directory.resolve("b0/copy"));
        cluster.startNode("b0");
        commitTransactions("orders", "later");
        cluster.killNode("c0");
        swapDisks("original", "copy", "b0");
        swapDisks("original", null, "c0");
        waitForOutage("c0 cannot prove that every commit survives");

        assertThatThrownBy(() -> runRecoveryWithWaits(() -> {
                    swapDisks("original", null, "a0");
                    waitForOutage("a0 cannot prove that every commit survives");
                }))
                .hasMessageContaining("more replicas were lost during the wait");
    }

    @Test
    void refusesASecondRecoveryWhileTheFirstRuns() throws Exception {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");

        assertThatThrownBy(() -> DisasterRecovery.recoverCluster(
                        new ClusterDirectory(directory), new DisasterRecovery.Options(true, List.of(), false), _ -> {
                            assertThat(runRecovery("--skip-token-wait")).isOne();
                            throw new InterruptedException();
                        }))
                .isInstanceOf(InterruptedException.class);
        assertThat(new ClusterDirectory(directory).readUsedGeneration()).isZero();
        assertThat(runRecovery("--skip-token-wait")).isZero();
    }

    @Test
    void readsTheClusterFileAgainAfterTheWait() throws IOException {
        swapDisks("original", null, "a0", "b0");
        waitForOutage("a0 cannot prove that every commit survives");
        var addedNode =
                new ClusterFile.Node(4, "b1", "b", "http://127.0.0.1:" + FreePorts.findRange(2), null, null, false);
        ClusterFile original = cluster.getClusterFile();
        try {
            assertThatThrownBy(() -> runRecoveryWithWaits(
                            () -> original.withNode(addedNode).write(cluster.getClusterFilePath())))
                    .hasMessageContaining("nodes [b1] do not answer");
        } finally {
            original.write(cluster.getClusterFilePath());
        }
    }

    /** A node whose clock is wrong by over five minutes gives the same error type. */
    @Test
    @Timeout(60)
    void reportsAtOnceThatAStartedNodeRefusesTheSignature() throws IOException {
        Path file = cluster.getClusterFilePath();
        Files.writeString(
                file, Files.readString(file).replace(cluster.getClusterFile().secretAccessKey(), "x".repeat(40)));

        assertThatThrownBy(() -> cluster.startNode("a0")).hasMessageContaining("InvalidSignatureException");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromASiteThatMissedARemoval(boolean missesAddition) throws IOException {
        String removedName = missesAddition ? "b0" : "b1";
        if (!missesAddition) {
            cluster.addNode("b");
        }
        commitTransactions("orders", "order");
        waitUntil(status ->
                status.isSettled() && status.listReports().stream().allMatch(report -> report.maxLagEntries() == 0));
        cluster.stopNode("c0");
        if (missesAddition) {
            cluster.addNode("b");
        }
        cluster.removeNode(removedName);
        Files.deleteIfExists(cluster.getMarkerFile(removedName));
        swapDisks("original", null, "a0", missesAddition ? "b1" : "b0");
        cluster.startNode("c0");
        waitForOutage("a0 cannot prove that");

        assertThat(runRecovery("--skip-token-wait")).isZero();
        waitUntil(ClusterStatus::isSettled);
        assertThat(countItems("orders")).isEqualTo(2 * COMMIT_COUNT);
    }

    /** The replicas have the generation of a first run. The orders of a second one were refused. */
    private void markRecoveryAsInterrupted() {
        new ClusterDirectory(directory).recordUsedGeneration(0);
        new ClusterDirectory(directory).recordUsedGeneration(1);
    }

    private boolean hasLoggedFence() {
        return cluster.getClusterFile().nodes().stream()
                .flatMap(node ->
                        PrivateFiles.readText(cluster.getLogFile(node.name())).lines())
                .anyMatch(Pattern.compile("operation=FenceShards .*status=200").asPredicate());
    }

    private int runRecovery(String... options) {
        return Main.createCommandLine()
                .execute(Stream.concat(
                                Stream.of("cluster", "recover", "--dir=" + directory, "--accept-data-loss"),
                                Stream.of(options))
                        .toArray(String[]::new));
    }

    /** Runs the next of {@code actions} instead of each wait for tokens. */
    private int runRecoveryWithWaits(Executable... actions) throws InterruptedException {
        Iterator<Executable> remainingActions = List.of(actions).iterator();
        return DisasterRecovery.recoverCluster(
                new ClusterDirectory(directory),
                new DisasterRecovery.Options(true, List.of(), false),
                _ -> assertDoesNotThrow(remainingActions.next()));
    }

    private String createAccessKey(String id) {
        client.callCluster("CreateAccessKey", Map.of("AccessKeyId", id, "DataRights", true, "AdminRights", true));
        return id;
    }

    /** Kills the nodes, and starts them on the directory {@code sourceName}, or on none if that is null. */
    private void swapDisks(String backupName, String sourceName, String... names) throws IOException {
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

    private void createTable(String table) {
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

    private void commitTransactions(String table, String prefix) {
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

    private int countItems(String table) {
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

    private void waitForOutage(String expectedText) {
        waitUntil(status -> !status.isServing() && status.formatText().contains(expectedText));
    }

    private void waitUntil(Predicate<ClusterStatus> isExpected) {
        LocalClusterTest.waitForStatus(cluster, isExpected);
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
