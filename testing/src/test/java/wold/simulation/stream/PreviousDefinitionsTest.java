package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

/** The definitions of tables that DescribeArchive returns for the times between two updates. */
class PreviousDefinitionsTest {
    private final SimulatedApi api = new SimulatedApi(new Scenario(1).cluster);

    @BeforeEach
    void startArchive() {
        api.sendSuccessfulRequest(
                "UpdateArchive", "{'Action':'START','RetentionDays':1,'ArchiveId':'" + new UUID(1, 1) + "'}");
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
    }

    @Test
    void returnsTheDefinitionBeforeEachUnknownUpdate() {
        for (String mode : List.of("PIPELINED", "EXCLUSIVE", "PIPELINED")) {
            api.sendSuccessfulRequest("UpdateTable", "{'TableName':'orders','ConflictMode':'" + mode + "'}");
        }

        assertThat(fetchDefinitions(2))
                .map(definition -> definition.path("EventIndex") + " "
                        + definition.at("/Table/ConflictMode").asString())
                .containsExactly("2 PIPELINED", "3 EXCLUSIVE");
    }

    @Test
    void returnsTheLastDefinitionOfAPurgedTable() {
        String tableId = api.sendSuccessfulRequest("DeleteTable", "{'TableName':'orders'}")
                .at("/TableDescription/TableId")
                .asString();
        api.sendSuccessfulRequest("PurgeTable", "{'TableName':'orders','TableId':'" + tableId + "'}");

        assertThat(fetchDefinitions(0))
                .map(definition -> definition.path("EventIndex") + " "
                        + definition.at("/Table/TableId").asString())
                .containsExactly("1 " + tableId);
    }

    /** Each definition has about 13 KB of tags. */
    @Test
    void evictsTheOldestDefinitionsBeyondTheirSizeLimit() {
        for (int version = 1; version <= 8; version++) {
            String value = String.valueOf(version).repeat(256);
            String tags = IntStream.range(0, 50)
                    .mapToObj(index -> "{'Key':'k" + index + "','Value':'" + value + "'}")
                    .collect(Collectors.joining(","));
            String arn = api.sendSuccessfulRequest("DescribeTable", "{'TableName':'orders'}")
                    .at("/Table/TableArn")
                    .asString();
            api.sendSuccessfulRequest("TagResource", "{'ResourceArn':'" + arn + "','Tags':[" + tags + "]}");
        }

        assertThat(fetchDefinitions(0))
                .map(definition -> definition.path("EventIndex").asInt())
                .containsExactly(5, 6, 7, 8);
    }

    private List<JsonNode> fetchDefinitions(int knownEventCount) {
        return api.sendSuccessfulRequest(
                        "DescribeArchive", "{'IncludeTables':true,'KnownEventCount':'" + knownEventCount + "'}")
                .path("PreviousDefinitions")
                .valueStream()
                .toList();
    }
}
