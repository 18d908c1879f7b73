package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;
import wold.node.admin.OperatorApi;
import wold.runtime.Generations;
import wold.tools.cluster.AdminClient;
import wold.tools.location.FileLocation;

/** Restores that a proxy stops or delays at a chosen request. */
class RestoreInterruptionTest extends BackupTestBase {
    private static final String KEYS = "--partition-key id:S --sort-key rank:N --skip-token-wait";
    private static final String LAST_ID = "m299";
    private static final Map<String, Object> LAST_KEY = Map.of("id", Map.of("S", LAST_ID), "rank", Map.of("N", "299"));

    @Test
    void supersededRestoreDoesNotUndoADeletion() throws Exception {
        Path export = writeExport("vouchers", createItems(300));
        Run superseded = runWithLastBatchDelayed(export, () -> {
            runImport(export, "").requireSuccess();
            client.callCluster(
                    "DeleteItem",
                    Map.of("TableName", "vouchers", "Key", LAST_KEY, "ConditionExpression", "attribute_exists(id)"));
        });
        assertThat(scanTable("vouchers").size()).isEqualTo(299);
        assertThat(superseded.requireFailure()).contains("another run completed this restore");
    }

    @Test
    void abandonedRestoreWritesNothingToALaterTableOfItsName() throws Exception {
        Path other = writeExport("other", createItems(1));
        Run abandoned = runWithLastBatchDelayed(writeExport("abandoned", createItems(300)), () -> {
            listTables().stream()
                    .filter(name -> name.startsWith("abandoned"))
                    .forEach(name -> client.callCluster("DeleteTable", Map.of("TableName", name)));
            runImport(other, "--table other:abandoned").requireSuccess();
        });
        assertThat(scanTable("abandoned").size()).isOne();
        abandoned.requireFailure();
    }

    @Test
    void clientsGetNoAnswerFromAnIncompleteTable() throws Exception {
        runWithLastBatchDelayed(writeExport("hidden", createItems(300)), () -> {
                    var retrying = new ClusterClient(client);
                    Map.of("GetItem", "Key", "PutItem", "Item")
                            .forEach((operation, member) -> assertThat(retrying.sendRequest(
                                                    operation,
                                                    Map.of("TableName", "hidden", member, LAST_KEY),
                                                    retrying.getNodes())
                                            .getErrorType())
                                    .isEqualTo("ResourceNotFoundException"));
                })
                .requireSuccess();
        assertThat(scanTable("hidden")).hasSize(300);
    }

    @Test
    void leavesATableThatWasCreatedDuringTheRestoreUnchanged() throws Exception {
        Path export = writeExport("contested", createItems(300));
        assertThat(runWithLastBatchDelayed(export, () -> createTable("contested"))
                        .requireFailure())
                .contains("contested was created during the restore");
        assertThat(scanTable("contested")).isEmpty();
        client.callCluster("DeleteTable", Map.of("TableName", "contested"));
        runImport(export, "").requireSuccess();
        assertThat(scanTable("contested")).hasSize(300);
    }

    @Test
    void publishesNoOtherTableWithTheNameOfItsStagingTable() throws Exception {
        Path export = writeExport("replaced", createItems(300));
        var replacement = new FutureTask<>(() -> {
            var retrying = new ClusterClient(client);
            String name = findStagingName("replaced");
            TableSchema schema = TableSchema.fetchSchema(retrying, name).orElseThrow();
            retrying.callOperation("DeleteTable", Map.of("TableName", name));
            schema.createTable(retrying, name);
            return name;
        });
        Run run = runThroughProxy(export, KEYS, (operation, _) -> {
            if (operation.equals("PublishTables")) {
                // A resend also waits for the one replacement.
                synchronized (replacement) {
                    replacement.run();
                }
            }
            return Optional.empty();
        });
        assertThat(run.requireFailure()).contains(replacement.get() + " was deleted");
        runImport(export, "").requireSuccess();
        assertThat(scanTable("replaced")).hasSize(300);
        assertThat(listTables()).doesNotContain(replacement.get());
    }

    @Test
    void publishesNoStagingTableThatHasLostAnItem() throws Exception {
        Path export = writeExport("damaged", createItems(300));
        runThroughProxy(export, KEYS, (operation, _) -> InterceptingProxy.refuseIf(operation.equals("PublishTables")))
                .requireFailure();
        String stagingName = findStagingName("damaged");
        client.callCluster("DeleteItem", Map.of("TableName", stagingName, "Key", LAST_KEY));
        assertThat(runImport(export, "").requireFailure()).contains(stagingName + " has 299 items, expected 300");
        client.callCluster("DeleteTable", Map.of("TableName", stagingName));
        runImport(export, "").requireSuccess();
        assertThat(scanTable("damaged")).hasSize(300);
    }

    @Test
    void fencesTheShardsBetweenTheCreationAndThePublicationOfItsStagingTable() throws Exception {
        runThroughProxy(
                        writeExport("unfenced", createItems(1)),
                        KEYS,
                        (operation, _) -> InterceptingProxy.refuseIf(operation.equals("FenceShards")))
                .requireFailure();
        assertThat(listTables())
                .anyMatch(name -> RestoreTables.isStagingNameOf(name, "unfenced"))
                .doesNotContain("unfenced");
    }

    /** The proxy reports a later generation from the first {@code recoveryOperation} on. */
    @ParameterizedTest
    @CsvSource({"Scan,false", "PublishTables,true"})
    void failsIfARecoveryFollowsTheStartOfTheCount(String recoveryOperation, boolean isPublished) throws Exception {
        String name = "recovered_" + recoveryOperation;
        var inventory = (ObjectNode) client.callCluster("DescribeReplicas", Map.of());
        ((ObjectNode) inventory.requiredAt("/Replicas/0")).put("Term", Generations.getFirstTerm(1));
        var response = new AdminClient.Response(200, OperatorApi.MAPPER.writeValueAsBytes(inventory));
        var isRecovered = new AtomicBoolean();
        Run run = runThroughProxy(writeExport(name, createItems(1)), KEYS, (operation, body) -> {
            if (operation.equals(recoveryOperation) && body.contains(name + ".restoring-")) {
                isRecovered.set(true);
            }
            return Optional.of(response).filter(_ -> isRecovered.get() && operation.equals("DescribeReplicas"));
        });
        assertThat(run.requireFailure()).contains("`cluster recover`");
        assertThat(listTables().contains(name)).isEqualTo(isPublished);
    }

    @Test
    void failsToResumeAfterARecoveryThatFollowedThePublication() throws IOException {
        Path export = writeExport("resumed", createItems(1));
        runThroughProxy(export, KEYS, (operation, _) -> InterceptingProxy.refuseIf(operation.equals("PutItem")))
                .requireFailure();
        var inventory = (ObjectNode) client.callCluster("DescribeReplicas", Map.of());
        ((ObjectNode) inventory.requiredAt("/Replicas/0")).put("Term", Generations.getFirstTerm(1));
        var response = new AdminClient.Response(200, OperatorApi.MAPPER.writeValueAsBytes(inventory));

        Run run = runThroughProxy(
                export,
                KEYS,
                (operation, _) -> Optional.of(response).filter(_ -> operation.equals("DescribeReplicas")));

        assertThat(run.requireFailure()).contains("the published tables resumed may be incomplete");
    }

    private String findStagingName(String targetName) {
        return listTables().stream()
                .filter(name -> RestoreTables.isStagingNameOf(name, targetName))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void backupOmitsAnIncompleteTable() throws Exception {
        Path backup = directory.resolve("backup");
        createTable("complete");
        runWithLastBatchDelayed(
                        writeExport("loading", createItems(300)),
                        () -> runBackup(backup, "").requireSuccess())
                .requireSuccess();
        assertThat(TableExport.readExports(new FileLocation(backup), List.of()))
                .map(export -> export.schema().name())
                .contains("complete")
                .noneMatch(name -> name.startsWith("loading"));
    }

    @Test
    void backupOmitsATableWhoseLastBatchFollowsItsSnapshot() throws Exception {
        Path export = writeExport("racing", createItems(300));
        runThroughProxy(export, KEYS, (_, body) -> InterceptingProxy.refuseIf(body.contains(LAST_ID)))
                .requireFailure();
        var isSnapshotRequested = new AtomicBoolean();
        var isResumeStarted = new AtomicBoolean();
        var resumeEnd = new CountDownLatch(1);
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
            if (operation.equals("CreateSnapshot")) {
                isSnapshotRequested.set(true);
            } else if (operation.equals("DescribeSnapshot") && isSnapshotRequested.get()) {
                if (!isResumeStarted.getAndSet(true)) {
                    runImport(export, "");
                    resumeEnd.countDown();
                }
                resumeEnd.await();
            }
            return Optional.empty();
        })) {
            runCommand("backup --cluster %s --output %s", proxy.clusterFile, directory.resolve("backup"))
                    .requireSuccess();
        }
        assertThat(listTables()).contains("racing");
        assertThat(TableExport.readExports(new FileLocation(directory.resolve("backup")), List.of()))
                .noneMatch(backedUp -> backedUp.schema().name().startsWith("racing"));
    }

    @ParameterizedTest
    @CsvSource({"CreateTable, 2", "TransactWriteItems, 2", "PublishTables, 1", "DeleteTable, 1", "DeleteTable, 2"})
    void resumesAfterAnInterruptionAtEachStep(String failedOperation, int callNumber) throws IOException {
        String name = failedOperation + callNumber;
        importTable("source" + name, createItems(20));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table source" + name).requireSuccess();
        String options = "--skip-token-wait --table source%1$s:%1$s_a --table source%1$s:%1$s_b".formatted(name);
        var callCount = new AtomicInteger();
        Run interrupted = runThroughProxy(
                backup,
                options,
                (operation, _) -> InterceptingProxy.refuseIf(
                        operation.equals(failedOperation) && callCount.incrementAndGet() >= callNumber));
        if (failedOperation.equals("DeleteTable")) {
            assertThat(interrupted.requireSuccess()).contains("its cleanup failed");
        } else {
            interrupted.requireFailure();
        }
        runRestore(backup, options).requireSuccess();
        assertThat(listTables())
                .filteredOn(table -> table.startsWith(name))
                .containsExactly(name + "_a", name + "_b")
                .allSatisfy(table -> assertThat(scanTable(table)).isEqualTo(scanTable("source" + name)));
    }

    @Test
    void resumesWhileTheLedgerHasNoRoomForReturnedItems() throws IOException {
        Path export = writeExport("throttled", createItems(300));
        runThroughProxy(export, KEYS, (_, body) -> InterceptingProxy.refuseIf(body.contains(LAST_ID)))
                .requireFailure();
        var transactionCount = new AtomicInteger();
        runThroughProxy(export, KEYS, (operation, body) -> {
                    if (!operation.equals("TransactWriteItems")
                            || (transactionCount.incrementAndGet() > 1 && !body.contains("ALL_OLD"))) {
                        return Optional.empty();
                    }
                    var reasons = Collections.nCopies(
                            JsonFiles.MAPPER
                                    .readTree(body)
                                    .path("TransactItems")
                                    .size(),
                            Map.of("Code", "ThrottlingError"));
                    return Optional.of(new AdminClient.Response(
                            400,
                            JsonFiles.MAPPER.writeValueAsBytes(
                                    Map.of("__type", "TransactionCanceledException", "CancellationReasons", reasons))));
                })
                .requireSuccess();
        assertThat(scanTable("throttled")).hasSize(300);
    }

    /** The delayed request stands for the reading of a large input. */
    @Test
    void replacesNoTableThatAnotherRunHasRestoredSinceItsStart() throws IOException {
        Path export = writeExport("twice", createItems(1));
        runImport(export, "").requireSuccess();
        var isRepeated = new AtomicBoolean();
        Run earlier = runThroughProxy(export, KEYS + " --replace", (operation, _) -> {
            if (operation.equals("DescribeTable") && !isRepeated.getAndSet(true)) {
                runImport(export, "--replace").requireSuccess();
                client.callCluster("PutItem", Map.of("TableName", "twice", "Item", LAST_KEY));
            }
            return Optional.empty();
        });
        assertThat(scanTable("twice")).hasSize(2);
        assertThat(earlier.requireFailure()).contains("another run may have completed this restore");
    }

    @Test
    void deletesAStagingTableThatItCreatedAfterAnotherRunHasCompleted() throws IOException {
        Path export = writeExport("superseded", createItems(1));
        var isRepeated = new AtomicBoolean();
        Run earlier = runThroughProxy(export, KEYS, (operation, body) -> {
            if (operation.equals("CreateTable")
                    && body.contains("superseded.restoring-")
                    && !isRepeated.getAndSet(true)) {
                runImport(export, "").requireSuccess();
            }
            return Optional.empty();
        });

        earlier.requireFailure();
        assertThat(listTables())
                .filteredOn(name -> name.startsWith("superseded"))
                .containsExactly("superseded");
    }

    @Test
    void printsItsResultBeforeItDeletesItsState() throws IOException {
        Run run = runThroughProxy(
                writeExport("reported", createItems(1)),
                KEYS,
                (operation, _) -> InterceptingProxy.refuseIf(operation.equals("DeleteTable")));
        assertThat(run.requireSuccess()).containsSubsequence("Restored reported.", "its cleanup failed");
    }

    @Test
    void replacesAgainAfterARunThatPrintedItsResultAndKeptItsState() throws IOException {
        String options = interruptReplacement("printed", (_, _) -> false);
        client.callCluster("PutItem", Map.of("TableName", "printed_a", "Item", LAST_KEY));

        runRestore(directory.resolve("backup"), options).requireSuccess();

        assertThat(scanTable("printed_a")).hasSize(1);
    }

    @Test
    void keepsTheStagedTablesOfALaterRestoreAfterAPauseAtItsPublication() throws Exception {
        Path export = writeExport("paused", createItems(1));
        var laterRuns = new FutureTask<>(() -> {
            runImport(export, "").requireSuccess();
            return runImport(export, "--replace --stage-only").requireSuccess();
        });
        runThroughProxy(export, KEYS, (operation, _) -> {
            if (operation.equals("PublishTables")) {
                synchronized (laterRuns) {
                    laterRuns.run();
                }
            }
            return Optional.empty();
        });

        String stagingName = findStagingName("paused");
        assertThat(laterRuns.get()).contains(stagingName);
        assertThat(runImport(export, "--replace --stage-only").requireSuccess()).contains(stagingName);
    }

    @Test
    void completesNoRestoreWhoseStateWasCreatedSinceItsStart() throws IOException {
        Path export = writeExport("overlapping", createItems(1));
        var laterRun = new FutureTask<>(() -> runThroughProxy(
                export, KEYS, (operation, _) -> InterceptingProxy.refuseIf(operation.equals("PutItem"))));

        assertThat(runWithFirstCallDelayed(export, "--replace", "DescribeTable", laterRun)
                        .requireFailure())
                .contains("since this command started");

        assertThat(runImport(export, "--replace").requireSuccess()).contains("An earlier run has published");
        assertThat(listTables())
                .filteredOn(name -> name.startsWith("overlapping"))
                .containsExactly("overlapping");
    }

    @Test
    void ignoresADelayedPublicationRecordOfAnEarlierRestore() throws Exception {
        Path export = writeExport("delayed", createItems(1));
        var laterRuns = new FutureTask<>(() -> {
            runImport(export, "").requireSuccess();
            return runImport(export, "--replace --stage-only").requireSuccess();
        });
        var _ = runWithFirstCallDelayed(export, "", "\"publication/", laterRuns);
        laterRuns.get();
        client.callCluster("PutItem", Map.of("TableName", "delayed", "Item", LAST_KEY));

        runImport(export, "--replace").requireSuccess();

        assertThat(scanTable("delayed")).hasSize(1);
    }

    /** The other run records no completion, or the delayed one finds the staged tables of a later restore. */
    @ParameterizedTest
    @CsvSource({"true,An earlier run has published", "false,Loaded 0 items"})
    void keepsTheStateOfOtherRunsIfItsTargetWasReplaced(boolean isInterrupted, String expectedText) throws IOException {
        Path export = writeExport("late_" + isInterrupted, createItems(DataFileReader.MAX_BATCH_ITEMS + 1));
        var laterRuns = new FutureTask<>(() -> {
            Run run = runThroughProxy(
                    export,
                    KEYS,
                    (operation, _) -> InterceptingProxy.refuseIf(isInterrupted && operation.equals("PutItem")));
            return isInterrupted ? run : runImport(export, "--replace --stage-only");
        });

        runWithFirstCallDelayed(export, "--replace", "CreateTable", laterRuns).requireFailure();

        assertThat(runImport(export, "--replace").requireSuccess()).contains(expectedText);
        assertThat(listTables()).noneMatch(name -> name.startsWith("late_" + isInterrupted + "."));
    }

    @Test
    void leavesNoStateIfAnotherRunHasCompletedBeforeItsFirstChange() throws IOException {
        Path export = writeExport("completed", createItems(1));

        runWithFirstCallDelayed(export, "", "CreateTable", new FutureTask<>(() -> runImport(export, "")))
                .requireFailure();

        assertThat(listTables())
                .filteredOn(name -> name.startsWith("completed"))
                .containsExactly("completed");
    }

    /** {@code trigger} is an operation's name, or a part of a transaction's body. */
    private Run runWithFirstCallDelayed(Path export, String options, String trigger, FutureTask<?> duringDelay)
            throws IOException {
        return runThroughProxy(export, KEYS + " " + options, (operation, body) -> {
            if (operation.equals(trigger) || (operation.equals("TransactWriteItems") && body.contains(trigger))) {
                synchronized (duringDelay) {
                    duringDelay.run();
                }
            }
            return Optional.empty();
        });
    }

    /** Only the first and the last target have a state table. */
    @Test
    void recordsTheCompletionOfMoreNamesThanOneItemHolds() {
        List<String> names = IntStream.range(1_000, 3_001)
                .mapToObj(index -> "n".repeat(251) + index)
                .toList();
        var retrying = new ClusterClient(client);
        List<String> stateNames =
                List.of(RestoreTables.getStateName(names.getFirst()), RestoreTables.getStateName(names.getLast()));
        stateNames.forEach(name -> new StateTable(retrying, name).createTable());
        InitialTables tables = InitialTables.fetchTables(retrying);
        Runnable failingPrint = () -> {
            throw new CancellationException();
        };

        assertThatThrownBy(() -> RestoreCompletion.completeRestore(
                        retrying, tables, names, failingPrint, new PrintWriter(Writer.nullWriter())))
                .isInstanceOf(CancellationException.class);

        var restores = RestoreCompletion.findCompletedRestores(retrying, tables, Set.of(names.getLast()), true);
        assertThat(restores).containsExactly(new RestoreCompletion.CompletedRestore(names, false));
        assertThatThrownBy(() -> restores.getFirst().discardStates(retrying, tables))
                .hasMessageContaining("has completed");
        assertThat(listTables()).doesNotContainAnyElementsOf(stateNames);
    }

    /** The proxy refuses the entry {@code key}, which precedes or follows the result line. */
    @ParameterizedTest
    @CsvSource({"completion,true", "report,false"})
    void replacesNothingAfterACompleteRunThatMayNotHavePrintedItsResult(String key, boolean deletesTable)
            throws IOException {
        String options = interruptReplacement(
                key, (operation, body) -> operation.equals("PutItem") && body.contains("\"" + key + "/"));
        client.callCluster("PutItem", Map.of("TableName", key + "_a", "Item", LAST_KEY));
        if (deletesTable) {
            client.callCluster("DeleteTable", Map.of("TableName", key + "_b"));
        }

        assertThat(runRestore(directory.resolve("backup"), options).requireFailure())
                .contains("has completed");

        assertThat(scanTable(key + "_a")).hasSize(2);
        assertThat(listTables()).noneMatch(name -> name.startsWith(key) && name.contains(".restoring"));
    }

    /** That run exits with status 1 after its publication, so its caller repeats it. */
    @Test
    void revertsNoWriteWhenItRepeatsARunThatCouldNotRecordItsCompletion() throws IOException {
        String options = interruptReplacement(
                "repeated_completion",
                (operation, body) -> operation.equals("PutItem") && body.contains("\"completion/"));
        client.callCluster("PutItem", Map.of("TableName", "repeated_completion_a", "Item", LAST_KEY));

        runRestore(directory.resolve("backup"), options).requireSuccess();

        assertThat(scanTable("repeated_completion_a")).hasSize(2);
    }

    @Test
    void keepsTheCompletionOfTablesThatItsInputLacks() throws IOException {
        String options = interruptReplacement(
                "unrelated", (operation, body) -> operation.equals("PutItem") && body.contains("\"report/"));

        runImport(writeExport("separate", createItems(1)), "--replace").requireSuccess();

        assertThat(runRestore(directory.resolve("backup"), options).requireFailure())
                .contains("has completed");
    }

    /** Restores {@code prefix}_a and {@code prefix}_b with one item each, without the deletion of the states, and returns the options of that command. */
    private String interruptReplacement(String prefix, BiPredicate<String, String> isRefused) throws IOException {
        importTable(prefix + "_source", createItems(1));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table " + prefix + "_source").requireSuccess();
        String options =
                "--skip-token-wait --replace --table %1$s_source:%1$s_a --table %1$s_source:%1$s_b".formatted(prefix);
        Run run = runThroughProxy(
                backup,
                options,
                (operation, body) ->
                        InterceptingProxy.refuseIf(operation.equals("DeleteTable") || isRefused.test(operation, body)));
        if (prefix.endsWith("completion")) {
            assertThat(run.requireFailure()).contains("AccessDeniedException").doesNotContain("Restored");
        } else {
            assertThat(run.requireSuccess()).contains("its cleanup failed");
        }
        return options;
    }

    @Test
    void publishesAStagedTableWithAnItemThatItsIndexSkipsAndNamesAnOmittedIndex() throws IOException {
        importTable("skipping", List.of("{\"id\":{\"S\":\"a\"},\"rank\":{\"N\":\"1\"},\"city\":{\"S\":\"\"}}"));
        addIndex("skipping", "city");
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table skipping").requireSuccess();
        addIndex("skipping", "street");
        runRestore(backup, "--replace --stage-only").requireSuccess();
        assertThat(runRestore(backup, "--replace").requireSuccess())
                .contains("lacks the index by_street")
                .doesNotContain("by_city");
        assertThat(scanTable("skipping")).hasSize(1);
    }

    /** The proxy answers as a node without a master key does. */
    @Test
    void namesTheTableAndTheOptionIfTheClusterRefusesItsEncryptionSetting() throws IOException {
        createTable("sealed");
        client.callCluster("UpdateTable", Map.of("TableName", "sealed", "SSESpecification", Map.of("Enabled", true)));
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table sealed").requireSuccess();
        var refusal = new AdminClient.Response(
                400,
                JsonFiles.MAPPER.writeValueAsBytes(
                        Map.of("__type", "ValidationException", "message", "SSESpecification requests encryption")));
        InterceptingProxy.Interceptor interceptor =
                (_, body) -> Optional.of(refusal).filter(_ -> body.contains("SSESpecification"));
        assertThat(runThroughProxy(backup, "--table sealed:unsealed", interceptor)
                        .requireFailure())
                .contains("staging table for unsealed", "--omit-sse");
        runThroughProxy(backup, "--table sealed:unsealed --omit-sse", interceptor)
                .requireSuccess();
        assertThat(listTables()).filteredOn(name -> name.startsWith("unsealed")).containsExactly("unsealed");
    }

    @Test
    void namesTheCauseForAnIrregularExport() throws IOException {
        Path export = writeExport("irregular", createItems(3));
        assertThat(runRestore(export, "--partition-key id:S").requireFailure()).contains("pass --sort-key");
        String options = "--table irregular:irregular_copy";
        Path dataFile = export.resolve("AWSDynamoDB/01/data/abc.json.gz");
        Files.writeString(dataFile, "{}");
        assertThat(runImport(export, options).requireFailure()).contains("unpacked", "gzip");
        Files.writeString(dataFile, "");
        assertThat(runImport(export, options).requireFailure()).contains("it has 0 bytes");
        Files.delete(dataFile);
        assertThat(runImport(export, options).requireFailure()).contains("stay compressed");
        Path summary = export.resolve("AWSDynamoDB/01/manifest-summary.json");
        Files.writeString(summary, Files.readString(summary).replace("tableArn", "other"));
        assertThat(runImport(export, options).requireFailure()).contains("member \"tableArn\" is missing");
    }

    private void addIndex(String tableName, String attribute) {
        var retrying = new ClusterClient(client);
        retrying.callOperation("UpdateTable", JsonFiles.MAPPER.readTree("""
                {"TableName": "%1$s", "AttributeDefinitions": [{"AttributeName": "%2$s", "AttributeType": "S"}],
                 "GlobalSecondaryIndexUpdates": [{"Create": {"IndexName": "by_%2$s", "Projection": {"ProjectionType": "ALL"},
                   "KeySchema": [{"AttributeName": "%2$s", "KeyType": "HASH"}]}}]}""".formatted(tableName, attribute)));
        GlobalIndexes.awaitBackfills(retrying, tableName, new PrintWriter(Writer.nullWriter()));
    }

    private Run runWithLastBatchDelayed(Path export, Runnable duringDelay) throws Exception {
        var arrival = new CountDownLatch(1);
        var release = new CountDownLatch(1);
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            var run = executor.submit(() -> runThroughProxy(export, KEYS + " --concurrency 1", (_, body) -> {
                if (body.contains(LAST_ID)) {
                    arrival.countDown();
                    release.await();
                }
                return Optional.empty();
            }));
            try {
                arrival.await();
                duringDelay.run();
            } finally {
                release.countDown();
            }
            return run.get();
        }
    }
}
