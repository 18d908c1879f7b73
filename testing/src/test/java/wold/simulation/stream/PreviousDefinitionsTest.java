package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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

    @Test
    void evictsTheOldestDefinitionsBeyondTheirSizeLimit() {
        assertThat(fetchEventIndexesAfterUpdates(8)).containsExactly(5, 6, 7, 8);
    }

    @Test
    void returnsEveryUnarchivedDefinitionWithinTheSizeLimit() {
        assertThat(fetchEventIndexesAfterUpdates(4)).containsExactly(1, 2, 3, 4);
    }

    /** ArchiveTest.restoresTheSettingsBetweenTwoUpdates shows that a restore refuses the time of an evicted definition. */
    @Test
    @ExpectedToFail(
            value = "the map keeps only 64 KiB of the definitions that no checkpoint has stored",
            withExceptions = AssertionError.class)
    void returnsEveryUnarchivedDefinitionBeyondTheSizeLimit() {
        assertThat(fetchEventIndexesAfterUpdates(8)).containsExactly(1, 2, 3, 4, 5, 6, 7, 8);
    }

    /** Each update sets about 13 KB of tags. */
    private List<Integer> fetchEventIndexesAfterUpdates(int updateCount) {
        for (int version = 1; version <= updateCount; version++) {
            String value = String.valueOf(version).repeat(256);
            String tags = IntStream.range(0, 50)
                    .mapToObj(index -> "{'Key':'k" + index + "','Value':'" + value + "'}")
                    .collect(Collectors.joining(","));
            String arn = api.sendSuccessfulRequest("DescribeTable", "{'TableName':'orders'}")
                    .at("/Table/TableArn")
                    .asString();
            api.sendSuccessfulRequest("TagResource", "{'ResourceArn':'" + arn + "','Tags':[" + tags + "]}");
        }
        return fetchDefinitions(0).stream()
                .map(definition -> definition.path("EventIndex").asInt())
                .toList();
    }

    private List<JsonNode> fetchDefinitions(int knownEventCount) {
        return api.sendSuccessfulRequest(
                        "DescribeArchive", "{'IncludeTables':true,'KnownEventCount':'" + knownEventCount + "'}")
                .path("PreviousDefinitions")
                .valueStream()
                .toList();
    }
}
