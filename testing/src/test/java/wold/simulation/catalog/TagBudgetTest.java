package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

class TagBudgetTest {
    /** 19,200 bytes, so the budget holds the tags of six tables. */
    private static final String TAGS = IntStream.range(0, 50)
            .mapToObj(index -> "{'Key':'%0128d','Value':'%0256d'}".formatted(index, index))
            .collect(Collectors.joining(",", "'Tags':[", "]"));

    private final SimulatedApi api = new SimulatedApi(new Scenario().cluster);

    @Test
    void refusesTagsBeyondTheBudgetAndReclaimsThoseOfDeletedTables() {
        for (int index = 0; index < 6; index++) {
            assertThat(createTaggedTable("table" + index)).isEmpty();
        }
        assertThat(createTaggedTable("table6")).isEqualTo("LimitExceededException");
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("table6"));
        String tagRequest = "{" + formatArn("table6") + "," + TAGS + "}";
        assertThat(api.sendRequest("TagResource", tagRequest).toString()).contains("LimitExceededException", "131072");

        api.sendSuccessfulRequest("UndeleteTable", deleteTable("table0"));
        assertThat(listTags("table0")).hasSize(50);

        String undeleteRequest = deleteTable("table1");
        api.sendSuccessfulRequest("TagResource", tagRequest);
        api.sendSuccessfulRequest("UndeleteTable", undeleteRequest);
        assertThat(listTags("table6")).isEqualTo(listTags("table0"));
        assertThat(listTags("table1")).isEmpty();
    }

    private String createTaggedTable(String name) {
        return SimulatedApi.getErrorType(api.sendRequest(
                "CreateTable",
                "{" + TAGS + "," + SimulatedApi.formatDefinition(name).substring(1)));
    }

    /** Returns the request that undeletes the table. */
    private String deleteTable(String name) {
        JsonNode response = api.sendSuccessfulRequest("DeleteTable", "{'TableName':'" + name + "'}");
        return "{'TableName':'" + name + "','TableId':" + response.findValue("TableId") + "}";
    }

    private JsonNode listTags(String name) {
        return api.sendSuccessfulRequest("ListTagsOfResource", "{" + formatArn(name) + "}")
                .required("Tags");
    }

    private static String formatArn(String name) {
        return "'ResourceArn':'arn:aws:dynamodb:wold-1:000000000000:table/" + name + "'";
    }
}
