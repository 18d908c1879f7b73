package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;
import wold.transaction.snapshot.SnapshotResult;

/** Resends to the cluster in which the table {@code accounts} was backed up, deleted and restored. */
class RestoredTableResendTest {
    private static final String STAGING_NAME = "accounts.restoring-0123456789abcdef";
    private static final String KEY = "'TableName':'%s','Key':{'k':{'S':'a'}}";
    private static final String UPDATE =
            "{" + KEY + ",'UpdateExpression':'ADD n :n','ExpressionAttributeValues':{':n':{'N':'1'}}}";

    private record Backup(int epoch, String lineageId, int writeCount) {}

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);

    @BeforeEach
    void createTables() {
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("accounts"));
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("merchants"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UpdateItem", "TransactWriteItems"})
    void leavesEachResentWriteInTheRestoredTableOnce(String operation) {
        sendWrite(operation, "first");
        Backup earlier = createBackup();
        sendWrite(operation, "second");
        Backup later = createBackup();

        restoreBackup(earlier);
        assertThat(sendWrite(operation, "first")).as("a write of the backup").isEqualTo(1);
        assertThat(sendWrite(operation, "second")).as("a reverted write").isEqualTo(2);
        assertThat(sendWrite(operation, "second")).as("its next resend").isEqualTo(2);
        assertThat(sendWrite(operation, "third")).isEqualTo(3);
        assertThat(sendWrite(operation, "third"))
                .as("a write after the restore")
                .isEqualTo(3);

        restoreBackup(createBackup());
        assertThat(sendWrite(operation, "first")).isEqualTo(3);
        assertThat(sendWrite(operation, "second")).isEqualTo(3);
        assertThat(sendWrite(operation, "third")).isEqualTo(3);

        restoreBackup(later);
        assertThat(sendWrite(operation, "second"))
                .as("its first execution is in this backup")
                .isEqualTo(2);
        assertThat(sendWrite(operation, "third")).isEqualTo(3);
    }

    @Test
    void appliesAPlainWriteOnceAfterEachRestoreThatRevertsIt() {
        Backup backup = createBackup();
        sendWrite("UpdateItem", "call");
        for (int restoreCount = 0; restoreCount < 3; restoreCount++) {
            restoreBackup(backup);
            assertThat(sendWrite("UpdateItem", "call")).isOne();
            assertThat(sendWrite("UpdateItem", "call")).isOne();
        }
    }

    @Test
    void replaysTheEvaluationOfAPlainWriteThatTheRestoredBackupReflects() {
        Backup earlier = createBackup();
        assertThat(sendConditionalUpdate()).isEmpty();
        Backup later = createBackup();
        // The restore creates the item, so the condition fails.
        restoreBackup(earlier);
        assertThat(sendConditionalUpdate()).isEqualTo("ConditionalCheckFailedException");

        restoreBackup(createBackup());
        assertThat(sendConditionalUpdate()).isEqualTo("ConditionalCheckFailedException");

        restoreBackup(earlier);
        api.sendSuccessfulRequest("DeleteItem", "{" + KEY.formatted("accounts") + "}");
        assertThat(sendConditionalUpdate()).isEqualTo("ConditionalCheckFailedException");

        restoreBackup(later);
        assertThat(sendConditionalUpdate()).isEmpty();
        assertThat(readWriteCount("accounts")).isOne();
    }

    @Test
    void replaysTheSecondEvaluationOfAPlainWriteAfterTheFirstHasExpired() {
        Backup backup = createBackup();
        sendWrite("UpdateItem", "call");
        scenario.scheduler.runFor(100 * Scheduler.SECOND);
        restoreBackup(backup);
        sendWrite("UpdateItem", "call");
        scenario.scheduler.runFor(590 * Scheduler.SECOND);
        assertThat(sendWrite("UpdateItem", "call")).isOne();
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
    }

    @Test
    @ExpectedToFail(value = "L8: a ledger record does not name its tables", withExceptions = AssertionError.class)
    void describesARevertedTransactionAsNotCommitted() {
        Backup backup = createBackup();
        sendTransaction("token", formatCheck("attribute_not_exists(n)"));
        restoreBackup(backup);
        assertThat(api.sendSuccessfulRequest("DescribeTransaction", "{'ClientRequestToken':'token'}")
                        .toString())
                .doesNotContain("COMMITTED");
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

    /** Returns the item's write count afterwards. */
    private int sendWrite(String operation, String id) {
        api.invocationId = id;
        assertThat(
                        operation.equals("UpdateItem")
                                ? api.sendRequest(operation, UPDATE.formatted("accounts"))
                                : sendTransaction(id, formatCheck("attribute_not_exists(n)")))
                .hasToString("{}");
        api.invocationId = null;
        return readWriteCount("accounts");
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
                        .formatted(token, UPDATE.formatted("accounts"), secondAction));
    }

    private int readWriteCount(String tableName) {
        return api.sendSuccessfulRequest("GetItem", "{" + KEY.formatted(tableName) + "}")
                .at("/Item/n/N")
                .asInt(0);
    }

    private Backup createBackup() {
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
                api.sendRequest("DescribeTable", "{'TableName':'accounts'}")
                        .at("/Table/LineageId")
                        .asString(),
                readWriteCount("accounts"));
    }

    private void restoreBackup(Backup backup) {
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'accounts'}");
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(STAGING_NAME));
        api.sendSuccessfulRequest(
                "PutItem",
                "{'TableName':'%s','Item':{'k':{'S':'a'},'n':{'N':'%d'}}}"
                        .formatted(STAGING_NAME, backup.writeCount()));
        api.sendSuccessfulRequest(
                "PublishTables",
                "{'Tables':[{'TableName':'accounts','StagingTableName':'%s','LineageId':'%s','Epoch':%d}]}"
                        .formatted(STAGING_NAME, backup.lineageId(), backup.epoch()));
    }
}
