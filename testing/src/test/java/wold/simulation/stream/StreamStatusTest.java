package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.transaction.stream.StreamHost;

class StreamStatusTest {
    @Test
    void describesATableAsUpdatingUntilEveryShardRecords() {
        var scenario = new Scenario();
        var api = new SimulatedApi(scenario.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("changes"));
        Runnable deliverRequests = scenario.dropMessages(StreamHost.REQUEST_TYPE);
        var _ = api.startRequest(
                "UpdateTable",
                "{'TableName':'changes','StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'}}",
                0);
        scenario.scheduler.runFor(SECOND);

        JsonNode description = api.sendSuccessfulRequest("DescribeTable", "{'TableName':'changes'}");
        assertThat(description.at("/Table/LatestStreamArn").asString()).isNotEmpty();
        assertThat(description.at("/Table/TableStatus").asString()).isEqualTo("UPDATING");

        deliverRequests.run();
        scenario.scheduler.runFor(15 * SECOND);
        description = api.sendSuccessfulRequest("DescribeTable", "{'TableName':'changes'}");
        assertThat(description.at("/Table/TableStatus").asString()).isEqualTo("ACTIVE");
    }
}
