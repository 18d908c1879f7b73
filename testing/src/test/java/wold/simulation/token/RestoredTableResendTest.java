package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.MapStatus;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.transaction.backup.SnapshotResult;

/** Resends to the cluster in which the table {@code accounts} was backed up, deleted and restored. */
class RestoredTableResendTest {
    private static final String STAGING_NAME = "accounts.restoring-0123456789abcdef";
    private static final String KEY = "'TableName':'%s','Key':{'k':{'S':'a'}}";
    private static final String UPDATE =
            "{" + KEY + ",'UpdateExpression':'ADD n :n','ExpressionAttributeValues':{':n':{'N':'1'}}}";

    private static final String UNKNOWN = "InternalServerError";

    private record Backup(int epoch, String tableId, int writeCount) {}

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);
    private int increment = 1;

    @BeforeEach
    void createTables() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("merchants"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UpdateItem", "TransactWriteItems"})
    void confirmsOnlyTheWritesThatTheRestoredTableHas(String operation) {
        assertThat(sendWrite(operation, "first")).isEmpty();
        Backup backup = createBackup();
        assertThat(sendWrite(operation, "second")).isEmpty();
        restoreBackup(backup);

        assertThat(sendWrite(operation, "first")).isEmpty();
        assertThat(sendWrite(operation, "second")).isEqualTo(UNKNOWN);
        assertThat(readWriteCount("accounts")).isOne();
        assertThat(sendWrite(operation, "third")).isEmpty();
        assertThat(sendWrite(operation, "third")).isEmpty();
        assertThat(readWriteCount("accounts")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UpdateItem", "TransactWriteItems"})
    void refusesARevertedWriteUntilItsOutcomeExpires(String operation) {
        long startNanos = scenario.scheduler.getNanos();
        sendWrite(operation, "restored");
        Backup backup = createBackup();
        sendWrite(operation, "reverted");
        scenario.scheduler.runFor(100 * Scheduler.SECOND);
        restoreBackup(backup);
        assertThat(sendWrite(operation, "reverted")).isEqualTo(UNKNOWN);
        assertThat(sendWrite(operation, "later")).isEmpty();

        scenario.scheduler.runFor(startNanos + 599 * Scheduler.SECOND - scenario.scheduler.getNanos());
        assertThat(sendWrite(operation, "restored")).isEmpty();
        assertThat(sendWrite(operation, "reverted")).isEqualTo(UNKNOWN);
        assertThat(readWriteCount("accounts")).isEqualTo(2);

        // Only the outcomes from before the restore have expired.
        scenario.scheduler.runFor(91 * Scheduler.SECOND);
        assertThat(sendWrite(operation, "later")).isEmpty();
        assertThat(readWriteCount("accounts")).isEqualTo(2);
        assertThat(sendWrite(operation, "reverted")).isEmpty();
        assertThat(sendWrite(operation, "reverted")).isEmpty();
        assertThat(readWriteCount("accounts")).isEqualTo(3);
    }

    @Test
    void appliesNoRetryToATableThatIsRestoredAfterItsTombstoneWasEvicted() {
        sendWrite("UpdateItem", "call");
        Backup backup = createBackup();
        deleteTableAndEvictTombstone("accounts");
        publishBackup(backup, "accounts");

        assertThat(sendWrite("UpdateItem", "call")).isEqualTo(UNKNOWN);
        assertThat(readWriteCount("accounts")).isOne();
    }

    /** The hashes of the two names have equal low 30 bits. */
    @Test
    void appliesNoRetryToATableThatIsRecreatedAfterItsTombstoneWasEvicted() {
        List<String> names = List.of("table11218", "table55413");
        for (String name : names) {
            api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(name));
            sendUpdate(name);
            assertThat(readWriteCount(name)).isOne();
        }
        deleteTableAndEvictTombstone(names.getLast());
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(names.getLast()));

        sendUpdate(names.getLast());
        assertThat(readWriteCount(names.getLast())).isZero();
    }

    private void sendUpdate(String tableName) {
        api.invocationId = "call";
        api.sendSuccessfulRequest("UpdateItem", UPDATE.formatted(tableName));
        api.invocationId = null;
    }

    private void deleteTableAndEvictTombstone(String tableName) {
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'" + tableName + "'}");
        for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
            List<String> names = IntStream.range(128 * batchIndex, 128 * (batchIndex + 1))
                    .mapToObj(index -> "other" + index)
                    .toList();
            sendConcurrentRequests("CreateTable", names.stream().map(SimulatedApi::formatDefinition));
            sendConcurrentRequests("DeleteTable", names.stream().map("{'TableName':'%s'}"::formatted));
        }
    }

    private void sendConcurrentRequests(String operation, Stream<String> bodies) {
        for (var response :
                bodies.map(body -> api.startRequest(operation, body, 0)).toList()) {
            assertThat(SimulatedApi.getErrorType(api.awaitResponse(operation, response)))
                    .isEmpty();
        }
    }

    /** Each write adds 1 to its own decimal digit of the item. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void neitherRepeatsNorMisreportsAWriteInARandomSequenceOfRestores(int seed) {
        var random = new Random(seed);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("copy"));
        List<Backup> backups = new ArrayList<>(List.of(createBackup()));
        for (int writeCount = 1; writeCount <= 8; writeCount++) {
            for (int index = 0; index < writeCount; index++) {
                increment = (int) Math.pow(10, index);
                String errorType =
                        sendWrite((index + seed) % 2 == 0 ? "UpdateItem" : "TransactWriteItems", "id" + index);
                int applicationCount = readWriteCount("accounts") / increment % 10;
                assertThat(errorType).isIn(index == writeCount - 1 ? List.of("") : List.of("", UNKNOWN));
                assertThat(applicationCount)
                        .as("index=%d of writeCount=%d", index, writeCount)
                        .isBetween(errorType.isEmpty() ? 1 : 0, 1);
            }
            backups.add(createBackup());
            do {
                String tableName = random.nextInt(3) == 0 ? "copy" : "accounts";
                restoreBackup(backups.get(random.nextInt(backups.size())), tableName);
                backups.add(createBackup(tableName));
            } while (random.nextBoolean());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"renamed", "recreated", "unidentified"})
    void appliesAPlainWriteOnceIfTheBackupIsNotOfTheLastDeletedTable(String variant) {
        sendWrite("UpdateItem", "call");
        Backup backup = createBackup();
        switch (variant) {
            case "renamed" -> {
                restoreBackup(backup, "merchants");
                backup = createBackup("merchants");
            }
            case "recreated" -> {
                api.sendSuccessfulRequest("DeleteTable", "{'TableName':'accounts'}");
                api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
            }
            // As a backup of release 0.2.0.
            default -> backup = new Backup(0, null, backup.writeCount());
        }
        restoreBackup(backup);
        assertThat(sendWrite("UpdateItem", "call")).isIn("", UNKNOWN);
        assertThat(readWriteCount("accounts")).isOne();
    }

    @Test
    @ExpectedToFail(
            value = "N18: without a snapshot's epoch, the ledger cannot tell which writes a restore has kept",
            withExceptions = AssertionError.class)
    void confirmsAWriteThatARestoreToATimeHasKept() {
        sendWrite("TransactWriteItems", "kept");
        restoreBackup(new Backup(0, createBackup().tableId(), 1));

        assertThat(sendWrite("TransactWriteItems", "kept")).isEmpty();
    }

    @Test
    void neverRejectsTheRetryOfAnAppliedWrite() {
        Backup earlier = createBackup();
        assertThat(sendConditionalUpdate()).isEmpty();
        Backup later = createBackup();
        // The restore creates the item, so a second evaluation of the condition would fail.
        restoreBackup(earlier);
        String revertedResult = sendConditionalUpdate();
        restoreBackup(later);
        restoreBackup(createBackup());
        assertThat(sendConditionalUpdate()).isIn("", UNKNOWN);
        assertThat(revertedResult).isEqualTo(UNKNOWN);
        assertThat(readWriteCount("accounts")).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UpdateItem", "TransactWriteItems"})
    void confirmsNoRevertedWriteThroughAGatewayThatMissedTheDeletion(String operation) {
        Backup backup = createBackup();
        sendWrite(operation, "reverted");
        TableDefinition deleted = scenario.cluster.awaitResult(
                () -> "the catalog was not read",
                callback -> scenario.cluster.connectClient(
                        0,
                        Scenario.selectSite(Scenario.SITE_A),
                        loop -> callback.accept(loop.getNodeLoop().getCatalog().getTable("accounts"))));
        restoreBackup(backup);
        api.staleTables.put("accounts", deleted);
        assertThat(sendWrite(operation, "reverted")).isEqualTo(UNKNOWN);

        api.staleTables.put("accounts", deleted);
        assertThat(sendWrite(operation, "new")).isEmpty();
        assertThat(readWriteCount("accounts")).isOne();
    }

    @Test
    void reportsNoRevertedWriteOfABatchAsProcessedOrUnprocessed() {
        Backup backup = createBackup();
        String batch = "{'RequestItems':{'accounts':[%1$s],'merchants':[%1$s]}}"
                .formatted("{'PutRequest':{'Item':{'k':{'S':'b'}}}}");
        api.invocationId = "batch";
        api.sendSuccessfulRequest("BatchWriteItem", batch);
        api.invocationId = null;
        restoreBackup(backup);
        api.invocationId = "batch";
        assertThat(api.sendRequest("BatchWriteItem", batch).toString()).contains(UNKNOWN, "restored");
    }

    @Test
    void neitherConfirmsNorRepeatsAPartlyRevertedTransaction() {
        Backup backup = createBackup();
        String action = "{'Update':" + UPDATE.formatted("merchants") + "}";
        assertThat(sendTransaction("token", action)).hasToString("{}");
        restoreBackup(backup);
        assertThat(sendTransaction("token", action).toString()).contains("InternalServerError", "restored");
        assertThat(readWriteCount("accounts")).isZero();
        assertThat(readWriteCount("merchants")).isOne();

        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'merchants'}");
        assertThat(sendTransaction("token", action).toString()).contains(UNKNOWN, "restored");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DescribeTransaction", "CancelTransaction"})
    void describesARevertedTransactionAsNotCommitted(String operation) {
        sendWrite("TransactWriteItems", "restored");
        Backup backup = createBackup();
        sendWrite("TransactWriteItems", "reverted");
        restoreBackup(backup);
        sendWrite("TransactWriteItems", "later");
        assertThat(api.sendRequest(operation, "{'ClientRequestToken':'reverted'}")
                        .toString())
                .contains(UNKNOWN, "restored");
        for (String token : List.of("restored", "later")) {
            assertThat(api.sendRequest(operation, "{'ClientRequestToken':'" + token + "'}")
                            .toString())
                    .contains("COMMITTED");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DescribeTransaction", "CancelTransaction"})
    void reportsACommitWithoutTheMetadataGroup(String operation) {
        restoreBackup(createBackup());
        scenario.scheduler.runFor(Scheduler.SECOND);
        api.failsRefresh = true;
        assertThat(sendWrite("TransactWriteItems", "token")).isEmpty();
        assertThat(api.sendRequest(operation, "{'ClientRequestToken':'token'}").toString())
                .contains("COMMITTED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoRevertedCommitThroughAGatewayThatMissedThePublication(boolean hasStagingTable) {
        sendWrite("TransactWriteItems", "reverted");
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'accounts'}");
        ClusterMap mapWithoutStagingTable = waitForMap();
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(STAGING_NAME));
        ClusterMap mapWithStagingTable = waitForMap();
        ClusterMap staleMap = hasStagingTable ? mapWithStagingTable : mapWithoutStagingTable;
        MapStatus status = scenario.cluster.awaitResult(
                () -> "the shards were not fenced",
                callback -> scenario.cluster.connectClient(
                        0,
                        Scenario.selectSite(Scenario.SITE_A),
                        loop -> loop.getNodeLoop().getCatalog().fenceShards(callback)));
        assertThat(status).isEqualTo(MapStatus.OK);
        api.sendSuccessfulRequest(
                "PublishTables", "{'Tables':[{'TableName':'accounts','StagingTableName':'" + STAGING_NAME + "'}]}");

        api.staleVersion = staleMap.version();
        api.staleTables.putAll(staleMap.tables());
        assertThat(SimulatedApi.getErrorType(
                        api.sendRequest("DescribeTransaction", "{'ClientRequestToken':'reverted'}")))
                .isIn(UNKNOWN, "ServiceUnavailable");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UpdateItem", "TransactWriteItems"})
    void confirmsNoRevertedWriteAfterAReplacement(String operation) {
        sendWrite(operation, "reverted");
        ClusterMap staleMap = waitForMap();
        api.sendSuccessfulRequest("PublishTables", stageReplacement());

        api.staleVersion = staleMap.version();
        api.staleTables.putAll(staleMap.tables());
        assertThat(sendWrite(operation, "reverted")).isIn(UNKNOWN, "ServiceUnavailable");
        api.staleVersion = 0;
        api.staleTables.clear();
        assertThat(sendWrite(operation, "reverted")).isEqualTo(UNKNOWN);
        assertThat(sendWrite(operation, "later")).isEmpty();
        assertThat(sendWrite(operation, "later")).isEmpty();
        assertThat(readWriteCount("accounts")).isOne();
    }

    @Test
    void completesAReplacementAfterACrashOfAllNodes() {
        api.sendSuccessfulRequest(
                "UpdateTable",
                "{'TableName':'accounts','StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'}}");
        sendWrite("UpdateItem", "reverted");
        TableDefinition replaced = waitForMap().tables().get("accounts");
        var _ = api.startRequest("PublishTables", stageReplacement(), 0);
        while (scenario.cluster
                .machines
                .getFirst()
                .getProcess()
                .getNode()
                .getMap()
                .tables()
                .containsKey(STAGING_NAME)) {
            scenario.scheduler.runFor(Scheduler.SECOND / 100);
        }
        scenario.cluster.machines.forEach(Scenario::killMachine);
        scenario.cluster.machines.forEach(machine -> machine.startProcess());
        scenario.scheduler.runFor(2 * Scheduler.SECOND);
        assertThat(sendWrite("UpdateItem", "early")).isEqualTo("ServiceUnavailable");
        assertThat(SimulatedApi.getErrorType(api.sendRequest("DeleteTable", "{'TableName':'accounts'}")))
                .isEqualTo("ResourceInUseException");

        scenario.scheduler.runFor(60 * Scheduler.SECOND);
        assertThat(readWriteCount("accounts")).isZero();
        assertThat(sendWrite("UpdateItem", "reverted")).isEqualTo(UNKNOWN);
        ClusterMap map = waitForMap();
        assertThat(map.streams().entries())
                .extracting(StreamDefinition::state)
                .containsExactly(StreamDefinition.State.DISABLED, StreamDefinition.State.ENABLED);
        assertThat(map.deletedTables().findEntry("accounts", replaced.computeUuid()))
                .isPresent();
    }

    /** Returns the request that replaces {@code accounts} with an empty table. */
    private String stageReplacement() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(STAGING_NAME));
        return "{'Tables':[{'TableName':'accounts','StagingTableName':'%s','ReplacedTableId':'%s'}]}"
                .formatted(STAGING_NAME, waitForMap().tables().get("accounts").computeUuid());
    }

    private ClusterMap waitForMap() {
        scenario.scheduler.runFor(Scheduler.SECOND);
        return scenario.cluster.machines.getFirst().getProcess().getNode().getMap();
    }

    @Test
    void replaysACancellationFromAfterTheSnapshot() {
        Backup backup = createBackup();
        String check = formatCheck("attribute_exists(n)");
        JsonNode cancellation = sendTransaction("token", check);
        api.sendSuccessfulRequest("UpdateItem", UPDATE.formatted("merchants"));
        restoreBackup(backup);
        assertThat(sendTransaction("token", check)).isEqualTo(cancellation);
        assertThat(readWriteCount("accounts")).isZero();
    }

    /** Returns the error type. */
    private String sendWrite(String operation, String id) {
        api.invocationId = id;
        JsonNode response = operation.equals("UpdateItem")
                ? api.sendRequest(operation, formatUpdate())
                : sendTransaction(id, formatCheck("attribute_not_exists(n)"));
        api.invocationId = null;
        return SimulatedApi.getErrorType(response);
    }

    private String formatUpdate() {
        return UPDATE.formatted("accounts").replace("'1'", "'" + increment + "'");
    }

    /** Returns the error type. */
    private String sendConditionalUpdate() {
        api.invocationId = "conditional";
        JsonNode response = api.sendRequest(
                "UpdateItem",
                "{'ConditionExpression':'attribute_not_exists(k)',"
                        + UPDATE.formatted("accounts").substring(1));
        api.invocationId = null;
        return SimulatedApi.getErrorType(response);
    }

    private static String formatCheck(String condition) {
        return "{'ConditionCheck':{" + KEY.formatted("merchants") + ",'ConditionExpression':'" + condition + "'}}";
    }

    private JsonNode sendTransaction(String token, String secondAction) {
        return api.sendRequest(
                "TransactWriteItems",
                "{'ClientRequestToken':'%s','TransactItems':[{'Update':%s},%s]}"
                        .formatted(token, formatUpdate(), secondAction));
    }

    private int readWriteCount(String tableName) {
        return api.sendSuccessfulRequest("GetItem", "{" + KEY.formatted(tableName) + "}")
                .at("/Item/n/N")
                .asInt(0);
    }

    private Backup createBackup() {
        return createBackup("accounts");
    }

    private Backup createBackup(String tableName) {
        var token = RecordingClient.computeDigest("snapshot-" + scenario.scheduler.getNanos());
        SnapshotResult result = scenario.cluster.awaitResult(
                () -> "the snapshot was not created",
                callback -> scenario.cluster.connectClient(
                        0,
                        Scenario.selectSite(Scenario.SITE_A),
                        loop -> loop.getNodeLoop()
                                .getTransactions()
                                .getSnapshots()
                                .createSnapshot(token, 1_000, callback)));
        // The lease ends.
        scenario.scheduler.runFor(3 * Scheduler.SECOND);
        return new Backup(
                ((SnapshotResult.Created) result).epoch(),
                api.sendRequest("DescribeTable", "{'TableName':'" + tableName + "'}")
                        .at("/Table/TableId")
                        .asString(),
                readWriteCount(tableName));
    }

    private void restoreBackup(Backup backup) {
        restoreBackup(backup, "accounts");
    }

    private void restoreBackup(Backup backup, String tableName) {
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'" + tableName + "'}");
        publishBackup(backup, tableName);
    }

    private void publishBackup(Backup backup, String tableName) {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(STAGING_NAME));
        api.sendSuccessfulRequest(
                "PutItem",
                "{'TableName':'%s','Item':{'k':{'S':'a'},'n':{'N':'%d'}}}"
                        .formatted(STAGING_NAME, backup.writeCount()));
        String source = backup.tableId() == null
                ? ""
                : ",'SourceTableId':'%s','Epoch':%d".formatted(backup.tableId(), backup.epoch());
        api.sendSuccessfulRequest(
                "PublishTables",
                "{'Tables':[{'TableName':'%s','StagingTableName':'%s'%s}]}".formatted(tableName, STAGING_NAME, source));
    }
}
