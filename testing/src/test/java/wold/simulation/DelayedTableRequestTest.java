package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request waits in a paused gateway while its table is deleted and created again. */
class DelayedTableRequestTest {
    private static final String TABLE = "{'TableName':'orders'}";
    private static final String DEFINITION = "{'TableName':'orders','BillingMode':'PAY_PER_REQUEST',"
            + "'KeySchema':[{'AttributeName':'k','KeyType':'HASH'}],"
            + "'AttributeDefinitions':[{'AttributeName':'k','AttributeType':'N'}]}";

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);

    @Test
    void keepsNewerTableAfterThreeSecondPause() {
        assertNewerTableRemains(3, 3);
    }

    @Test
    void keepsNewerTableAfterSevenSecondPause() {
        assertNewerTableRemains(7, 7);
    }

    @Test
    @ExpectedToFail(
            value = "L17: a DeleteTable that the network delayed is identical to a new one from a lagging clock",
            withExceptions = AssertionError.class)
    void keepsNewerTableAfterNetworkDelay() {
        assertNewerTableRemains(7, 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DeleteTable | {'TableName':'orders'}
            UpdateTable | {'TableName':'orders','ConflictMode':'PIPELINED'}
            UpdateTimeToLive | {'TableName':'orders','TimeToLiveSpecification':{'Enabled':true,'AttributeName':'t'}}
            """)
    void changesARestoredTableOnlyAfterItsPublication(String operation, String body) {
        String stagingName = "orders.restoring-0123456789abcdef";
        sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition(stagingName));
        long arrivalNanos = scenario.scheduler.getNanos();
        sendSuccessfulRequest(
                "PublishTables", "{'Tables':[{'TableName':'orders','StagingTableName':'" + stagingName + "'}]}");
        var response = api.sendDelayedRequest(
                operation, body, (scenario.scheduler.getNanos() - arrivalNanos) / Scheduler.MILLISECOND);
        assertThat(response.toString()).contains("was not started");
        assertThat(api.sendRequest("DescribeTable", TABLE)
                        .requiredAt("/Table/SettingsVersion")
                        .asInt())
                .isZero();
        sendSuccessfulRequest(operation, body);
    }

    @Test
    void deletesANewTableDespiteTheLagOfAConnectionsStamp() {
        sendSuccessfulRequest("CreateTable", DEFINITION);
        assertThat(SimulatedApi.getErrorType(api.sendDelayedRequest("DeleteTable", TABLE, 300)))
                .isEmpty();
    }

    /** The request spends {@code pauseSeconds} of its {@code delaySeconds} in the gateway. */
    private void assertNewerTableRemains(long delaySeconds, long pauseSeconds) {
        sendSuccessfulRequest("CreateTable", DEFINITION);
        long resumeNanos = scenario.scheduler.getNanos() + delaySeconds * SECOND;
        sendSuccessfulRequest("DeleteTable", TABLE);
        sendSuccessfulRequest("CreateTable", DEFINITION);
        sendSuccessfulRequest("PutItem", "{'TableName':'orders','Item':{'k':{'N':'1'}}}");
        assertThat(scenario.scheduler.getNanos()).isLessThan(resumeNanos);
        scenario.scheduler.runFor(resumeNanos - scenario.scheduler.getNanos());

        var response = api.sendDelayedRequest("DeleteTable", TABLE, pauseSeconds * 1000);

        assertThat(api.sendRequest("Scan", TABLE).path("Items").size())
                .as("item count after response=%s", response)
                .isOne();
    }

    private void sendSuccessfulRequest(String operation, String body) {
        assertThat(SimulatedApi.getErrorType(api.sendRequest(operation, body)))
                .as(operation)
                .isEmpty();
    }
}
