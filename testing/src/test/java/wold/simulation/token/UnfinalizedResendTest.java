package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

/** Resends in a cluster whose version is still 4. */
class UnfinalizedResendTest {
    private final SimulatedApi api = new SimulatedApi(new Scenario(ShardRanges.createEqual(3), 4).cluster);

    @Test
    @ExpectedToFail(
            value = "the map of cluster version 4 lacks the keys of deleted tables",
            withExceptions = AssertionError.class)
    void appliesNoResendToATableThatIsRecreatedWithAnotherKey() {
        String put = "{'TableName':'orders','Item':{'k':{'S':'a'},'other':{'S':'b'}}}";
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        api.invocationId = "put";
        api.sendSuccessfulRequest("PutItem", put);
        api.invocationId = null;
        api.sendSuccessfulRequest("DeleteTable", "{'TableName':'orders'}");
        api.sendSuccessfulRequest(
                "CreateTable", SimulatedApi.formatDefinition("orders").replace("'k'", "'other'"));

        api.invocationId = "put";
        api.sendRequest("PutItem", put);
        api.invocationId = null;

        assertThat(api.sendSuccessfulRequest("Scan", "{'TableName':'orders'}").get("Items"))
                .isEmpty();
    }
}
