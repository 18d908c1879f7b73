package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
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
    @ExpectedToFail(value = "L17: the request selects its table after the pause", withExceptions = AssertionError.class)
    void keepsNewerTableAfterThreeSecondPause() {
        assertNewerTableRemains(3);
    }

    @Test
    void keepsNewerTableAfterSevenSecondPause() {
        assertNewerTableRemains(7);
    }

    private void assertNewerTableRemains(long pauseSeconds) {
        sendSuccessfulRequest("CreateTable", DEFINITION);
        long resumeNanos = scenario.scheduler.getNanos() + pauseSeconds * SECOND;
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
