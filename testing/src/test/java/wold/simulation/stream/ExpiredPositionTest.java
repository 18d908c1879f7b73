package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;

class ExpiredPositionTest {
    /** The second is that of a job with the option aws.dynamodbstreams.client.user-agent-prefix. */
    @ParameterizedTest
    @ValueSource(strings = {FlinkJob.USER_AGENT, "payments aws-sdk-java/2.59.7 md/io#sync"})
    void reportsTheGapToFlinkInGetRecords(String userAgent) {
        var scenario = new Scenario(1);
        var table = new StreamedTable(scenario);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        JsonNode shard = table.listShards().getFirst();
        table.putItems("key-", 2);
        String type = "'AFTER_SEQUENCE_NUMBER','SequenceNumber':"
                + table.readPage(table.createIterator(shard, "'TRIM_HORIZON'"), 1)
                        .requiredAt("/Records/0/dynamodb/SequenceNumber");
        scenario.scheduler.runFor(80 * SECOND);

        table.userAgent = "aws-sdk-java/2.59.7 md/io#sync";
        assertThat(getErrorType(table.requestIterator(shard, type))).isEqualTo("TrimmedDataAccessException");
        table.userAgent = userAgent;
        assertThat(getErrorType(table.readPage(table.createIterator(shard, type), 1)))
                .isEqualTo("TrimmedDataAccessException");
    }
}
