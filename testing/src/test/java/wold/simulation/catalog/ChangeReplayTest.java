package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedProcess;
import wold.simulation.fault.UpgradeDriver;
import wold.transaction.protocol.ResendContext;

/** Several attempts of one call that changes the table {@code orders} or a key. */
class ChangeReplayTest {
    private static final String TABLE = "{'TableName':'orders'}";
    private static final String KEY = "{'AccessKeyId':'WOLDFFFFFFFFFFFFFFFF'}";
    private static final String CREATE_INDEX =
            "{'TableName':'orders','AttributeDefinitions':[{'AttributeName':'g','AttributeType':'S'}],"
                    + "'GlobalSecondaryIndexUpdates':[{'Create':{'IndexName':'by-g','Projection':{'ProjectionType':'ALL'},'KeySchema':[{'AttributeName':'g','KeyType':'HASH'}]}}]}";
    private static final String DELETE_INDEX =
            "{'TableName':'orders','GlobalSecondaryIndexUpdates':[{'Delete':{'IndexName':'by-g'}}]}";
    private static final String EXPIRY =
            "{'TableName':'orders','TimeToLiveSpecification':{'Enabled':%s,'AttributeName':'%s'}}";
    private static final String UNKNOWN = "InternalServerError";

    private Scenario scenario;
    private SimulatedApi api;
    private int callCount;

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void confirmsEveryAppliedCallAgain(int version) {
        startCluster(version);
        String stream =
                "{'TableName':'orders','StreamSpecification':{'StreamEnabled':%s,'StreamViewType':'KEYS_ONLY'}}";
        String firstId = assertReplay("CreateTable", SimulatedApi.formatDefinition("orders"));
        assertReplay("UpdateTable", stream.formatted(true));
        assertReplay("UpdateTable", stream.formatted(false));
        assertReplay("UpdateTable", CREATE_INDEX);
        assertReplay("UpdateTable", DELETE_INDEX);
        assertThat(assertReplay("DeleteTable", TABLE)).isEqualTo(firstId);
        assertReplay("UndeleteTable", "{'TableName':'orders','TableId':'" + firstId + "'}");
        String secondId = assertReplay("DeleteTable", TABLE);
        String deletionId = "call" + callCount;
        assertReplay("PurgeTable", "{'TableName':'orders','TableId':'" + secondId + "'}");
        assertThat(sendAttempt(deletionId, "DeleteTable", TABLE)
                        .at("/TableDescription/TableStatus")
                        .asString())
                .isEqualTo("DELETING");

        String stagingName = "orders.restoring-0123456789abcdef";
        assertReplay("CreateTable", SimulatedApi.formatDefinition(stagingName));
        assertReplay("PublishTables", "{'Tables':[{'TableName':'orders','StagingTableName':'" + stagingName + "'}]}");
        sendCall("CreateAccessKey", KEY);
        assertReplay("DeleteAccessKey", KEY);
    }

    @Test
    void repeatsTheRefusalOfTheMetadataLeaderAfterTheTablesDeletion() {
        startCluster(6);
        String protection = "{'TableName':'orders','DeletionProtectionEnabled':%s}";
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        sendCall("UpdateTable", protection.formatted(true));
        assertThat(sendAttemptForError("protected", "DeleteTable", TABLE)).isEqualTo("ValidationException");
        sendCall("UpdateTable", protection.formatted(false));
        sendCall("DeleteTable", TABLE);

        assertThat(sendAttemptForError("protected", "DeleteTable", TABLE)).isEqualTo("ValidationException");
    }

    @Test
    void reportsNoExistingTableForARefusedStreamChangeAfterTheDeletion() {
        startCluster(6);
        String disabling = "{'TableName':'orders','StreamSpecification':{'StreamEnabled':false}}";
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        assertThat(sendAttemptForError("stream", "UpdateTable", disabling)).isEqualTo("ValidationException");
        sendCall("DeleteTable", TABLE);

        assertThat(sendAttemptForError("stream", "UpdateTable", disabling)).isEqualTo("ValidationException");
    }

    @Test
    void repeatsTheRefusalOfAStreamThatWasBeingEnabled() {
        startCluster(6);
        String enabling =
                "{'TableName':'orders','StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'}}";
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        scenario.scheduler.runFor(SECOND);
        var _ = new SimulatedApi(scenario.cluster).startRequest("UpdateTable", enabling, 0);
        scenario.scheduler.runFor(SECOND / 20);
        String firstError = sendAttemptForError("second", "UpdateTable", enabling);
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(firstError).isEqualTo("ResourceInUseException");
        assertThat(sendAttemptForError("second", "UpdateTable", enabling)).isEqualTo(firstError);
    }

    @Test
    void repeatsTheRefusalOfATableThatWasBeingCreated() {
        startCluster(6);
        String definition = SimulatedApi.formatDefinition("orders")
                .replaceFirst("\\{", "{'StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'},");
        var _ = new SimulatedApi(scenario.cluster).startRequest("CreateTable", definition, 0);
        JsonNode table;
        do {
            table = api.sendRequest("DescribeTable", TABLE).path("Table");
        } while (table.isMissingNode());
        String update = "{'TableName':'orders','TableId':'%s','DeletionProtectionEnabled':true}"
                .formatted(table.get("TableId").asString());
        assertThat(sendAttemptForError("early", "UpdateTable", update)).isEqualTo("ResourceInUseException");
        sendCall("UpdateTable", update);

        assertThat(sendAttemptForError("early", "UpdateTable", update)).isEqualTo("ResourceInUseException");
    }

    @Test
    void repeatsARefusalFromBeforeTheFinalization() {
        startCluster(5);
        assertThat(sendAttemptForError("missing", "DeleteTable", TABLE)).isEqualTo("ResourceNotFoundException");
        UpgradeDriver.finalizeUpgrade(scenario.cluster);
        scenario.scheduler.runFor(10 * SECOND);

        assertThat(sendAttemptForError("missing", "DeleteTable", TABLE)).isEqualTo("ResourceNotFoundException");
    }

    @Test
    void givesNoOtherRefusalToAnotherAttemptOfARefusedCall() {
        startCluster(6);
        assertThat(sendAttemptForError("missing", "UpdateTimeToLive", EXPIRY.formatted(true, "b")))
                .isEqualTo("ResourceNotFoundException");
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        sendCall("UpdateTable", CREATE_INDEX);
        sendCall("UpdateTimeToLive", EXPIRY.formatted(true, "a"));
        scenario.scheduler.runFor(10 * SECOND);
        assertThat(sendAttemptForError("missing", "UpdateTimeToLive", EXPIRY.formatted(true, "b")))
                .isEqualTo(UNKNOWN);
        for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
            assertThat(sendAttemptForError("index", "UpdateTable", CREATE_INDEX))
                    .isEqualTo("ValidationException");
            assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", EXPIRY.formatted(true, "b")))
                    .isEqualTo("ValidationException");
        }

        sendCall("DeleteTable", TABLE);

        assertThat(sendAttemptForError("index", "UpdateTable", CREATE_INDEX)).isEqualTo(UNKNOWN);
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", EXPIRY.formatted(true, "b")))
                .isEqualTo(UNKNOWN);
        assertThat(sendAttemptForError("missing", "UpdateTimeToLive", EXPIRY.formatted(true, "b")))
                .isEqualTo("ResourceNotFoundException");
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void changesNoIndexForAnotherAttemptOfARefusedCall(int version) {
        startCluster(version);
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        assertThat(sendAttemptForError("delete", "UpdateTable", DELETE_INDEX)).isEqualTo("ResourceNotFoundException");
        assertThat(sendAttemptForError("delete", "UpdateTable", DELETE_INDEX)).isEqualTo("ResourceNotFoundException");
        sendCall("UpdateTable", CREATE_INDEX);

        assertThat(sendAttemptForError("delete", "UpdateTable", DELETE_INDEX)).isEqualTo(UNKNOWN);
        assertThat(listIndexStates()).containsExactly("ACTIVE");

        assertThat(sendAttemptForError("create", "UpdateTable", CREATE_INDEX)).isEqualTo("ValidationException");
        sendCall("UpdateTable", DELETE_INDEX);
        assertThat(sendAttemptForError("create", "UpdateTable", CREATE_INDEX)).isEqualTo(UNKNOWN);
        assertThat(listIndexStates()).isEmpty();
    }

    @Test
    void createsNoTableForAnotherAttemptOfARefusedCreation() {
        startCluster(6);
        String definition = SimulatedApi.formatDefinition("orders");
        sendCall("CreateTable", definition);
        assertThat(sendAttemptForError("create", "CreateTable", definition)).isEqualTo("ResourceInUseException");
        assertThat(sendAttemptForError("create", "CreateTable", definition)).isEqualTo("ResourceInUseException");
        sendCall("DeleteTable", TABLE);

        assertThat(sendAttemptForError("create", "CreateTable", definition)).isEqualTo(UNKNOWN);
        assertThat(getErrorType(api.sendRequest("DescribeTable", TABLE))).isEqualTo("ResourceNotFoundException");
    }

    @Test
    void neitherRefusesAnAppliedCallNorConfirmsItWithAnotherTarget() {
        startCluster(6);
        String definition = SimulatedApi.formatDefinition("orders");
        assertThat(sendAttemptForError("create", "CreateTable", definition)).isEmpty();
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", EXPIRY.formatted(true, "t")))
                .isEmpty();
        assertThat(sendAttemptForError("key", "CreateAccessKey", KEY)).isEmpty();
        sendCall("UpdateTimeToLive", EXPIRY.formatted(false, "t"));
        sendCall("UpdateTimeToLive", EXPIRY.formatted(true, "other"));

        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", EXPIRY.formatted(true, "t")))
                .isEqualTo(UNKNOWN);
        assertThat(sendAttemptForError("key", "CreateAccessKey", KEY)).isEqualTo("ResourceInUseException");
        sendCall("DeleteTable", TABLE);
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", EXPIRY.formatted(true, "t")))
                .isEqualTo(UNKNOWN);
        sendCall("CreateTable", definition);
        assertThat(sendAttemptForError("create", "CreateTable", definition)).isEqualTo(UNKNOWN);
    }

    @Test
    void repeatsTheRefusalOfAnUpdateThatDoesNotFitItsTable() {
        startCluster(6);
        sendCall("CreateTable", SimulatedApi.formatDefinition("orders"));
        sendCall("UpdateTimeToLive", EXPIRY.formatted(true, "t"));
        String update = EXPIRY.formatted(true, "other");

        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", update)).isEqualTo("ValidationException");
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", update)).isEqualTo("ValidationException");

        sendCall("UpdateTimeToLive", EXPIRY.formatted(false, "t"));
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", update)).isEqualTo(UNKNOWN);
        sendCall("UpdateTimeToLive", update);
        assertThat(sendAttemptForError("expiry", "UpdateTimeToLive", update)).isEqualTo(UNKNOWN);
    }

    @Test
    void answersTheResendOfACreationWithoutAnotherDelay() {
        startCluster(6);
        sendAttempt("create", "CreateTable", SimulatedApi.formatDefinition("orders"));
        long startNanos = scenario.scheduler.getNanos();
        api.resendContext = new ResendContext(api.resendContext.signedSeconds() + 4);
        api.invocationId = "create";

        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));

        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(SECOND / 3);
    }

    private void startCluster(int version) {
        scenario = new Scenario(ShardRanges.createEqual(3), version);
        api = new SimulatedApi(scenario.cluster);
    }

    /** Resends a call at once, and after another call has made the map forget its request. Returns the TableId of all responses. */
    private String assertReplay(String operation, String body) {
        String invocationId = "call" + ++callCount;
        List<JsonNode> responses = new ArrayList<>(
                List.of(sendAttempt(invocationId, operation, body), sendAttempt(invocationId, operation, body)));
        scenario.scheduler.runFor(15 * SECOND);
        sendAttempt("other" + callCount, "CreateAccessKey", "{}");
        responses.add(sendAttempt(invocationId, operation, body));

        String tableId = responses.getFirst().at("/TableDescription/TableId").asString("");
        assertThat(responses).allSatisfy(response -> {
            assertThat(getErrorType(response))
                    .as("%s %s: %s", operation, body, response)
                    .isEmpty();
            assertThat(response.at("/TableDescription/TableId").asString("")).isEqualTo(tableId);
        });
        return tableId;
    }

    private void sendCall(String operation, String body) {
        assertThat(sendAttemptForError("call" + ++callCount, operation, body)).isEmpty();
    }

    private String sendAttemptForError(String invocationId, String operation, String body) {
        return getErrorType(sendAttempt(invocationId, operation, body));
    }

    /** Returns once a backfill or a deletion of an index has ended. */
    private JsonNode sendAttempt(String invocationId, String operation, String body) {
        api.resendContext =
                new ResendContext(SimulatedProcess.WALL_EPOCH_MILLIS / 1000 + scenario.scheduler.getNanos() / SECOND);
        api.invocationId = invocationId;
        JsonNode response = api.sendRequest(operation, body);
        api.invocationId = null;
        scenario.scheduler.runFor(3 * SECOND);
        return response;
    }

    private List<String> listIndexStates() {
        return api.sendSuccessfulRequest("DescribeTable", TABLE).findValuesAsString("IndexStatus");
    }
}
