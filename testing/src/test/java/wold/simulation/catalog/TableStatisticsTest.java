package wold.simulation.catalog;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;

/** The sizes of tables and the capacity units of transactions, from the API to the store. */
class TableStatisticsTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);

    @BeforeEach
    void createTables() {
        for (String name : new String[] {"events", "orders"}) {
            sendRequest("CreateTable", """
                    {'TableName':'%s','BillingMode':'PAY_PER_REQUEST',
                    'KeySchema':[{'AttributeName':'p','KeyType':'HASH'},{'AttributeName':'s','KeyType':'RANGE'}],
                    'AttributeDefinitions':[{'AttributeName':'p','AttributeType':'S'},{'AttributeName':'s','AttributeType':'S'}]}
                    """.formatted(name));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_500, 6_000})
    void estimatesTableWhoseOtherItemsShareOnePartition(int smallPartitionCount) {
        for (int count = 0; count < 6_000; count += 100) {
            sendTransaction(
                    "token-" + count,
                    joinActions(
                            count,
                            count + 100,
                            index -> formatPut("events", Math.min(index, smallPartitionCount), index, 20)));
        }

        JsonNode table = sendRequest("DescribeTable", "{'TableName':'events'}").get("Table");

        assertThat(table.get("ItemCount").asLong()).isCloseTo(6_000, withinPercentage(10));
        assertThat(table.get("TableSizeBytes").asLong()).isCloseTo(120_000, withinPercentage(10));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAndReplaysTheUnitsOfStoredItems(boolean isRecovered) {
        sendTransaction(
                "first",
                joinActions(
                        0, 8, index -> formatPut(index % 2 == 0 ? "events" : "orders", index, 0, 1024 * (index + 1))));
        String actions = joinActions(0, 5, index -> formatDelete(index % 2 == 0 ? "events" : "orders", index, 0))
                + "," + formatPut("orders", 5, 0, 20)
                + ",{'Update':{'TableName':'events','Key':{%s},'UpdateExpression':'SET w = v'}}"
                        .formatted(formatKey(6, 0))
                + ",{'ConditionCheck':{'TableName':'orders','Key':{%s},'ConditionExpression':'attribute_exists(v)'}}"
                        .formatted(formatKey(7, 0));
        if (isRecovered) {
            // The votes commit, and only the next leaders learn of them.
            Runnable passReports = scenario.dropMessages(Scenario.VOTE_REPORT);
            scenario.scheduler.scheduleTask(
                    200 * Scheduler.MILLISECOND, () -> scenario.cluster.isolateSite(Scenario.SITE_A));
            api.sendRequest("TransactWriteItems", formatTransaction("second", actions));
            passReports.run();
            scenario.cluster.network.partitions.clear();
            scenario.scheduler.runFor(10 * Scheduler.SECOND);
            assertThat(sendRequest("GetItem", "{'TableName':'events','Key':{%s}}".formatted(formatKey(0, 0)))
                            .has("Item"))
                    .isFalse();
        }

        for (int count = 0; count < 2; count++) {
            assertThat(sendTransaction("second", actions).findValues("CapacityUnits"))
                    .map(JsonNode::asDouble)
                    .containsExactly(2.0 * (1 + 3 + 5 + 14), 2.0 * (2 + 4 + 6 + 8));
            scenario.scheduler.runFor(Scheduler.SECOND);
        }
    }

    @Test
    void countsReplacedItemsThatExceedTheTransactionLimit() {
        for (int index = 0; index < 25; index++) {
            sendTransaction("token-" + index, formatPut("events", 0, index, 390 * 1024));
        }

        JsonNode response = sendTransaction("deletes", joinActions(0, 25, index -> formatDelete("events", 0, index)));

        assertThat(response.findValue("CapacityUnits").asDouble()).isEqualTo(2 * 25 * 390);
    }

    private JsonNode sendTransaction(String token, String actions) {
        return sendRequest("TransactWriteItems", formatTransaction(token, actions));
    }

    private JsonNode sendRequest(String operation, String body) {
        JsonNode response = api.sendRequest(operation, body);
        assertThat(SimulatedApi.getErrorType(response)).as(response::toString).isEmpty();
        return response;
    }

    private static String formatTransaction(String token, String actions) {
        return "{'ClientRequestToken':'%s','TransactItems':[%s],'ReturnConsumedCapacity':'TOTAL'}"
                .formatted(token, actions);
    }

    private static String joinActions(int startIndex, int endIndex, IntFunction<String> formatAction) {
        return IntStream.range(startIndex, endIndex).mapToObj(formatAction).collect(joining(","));
    }

    /** The names and the key's values take 11 bytes. */
    private static String formatPut(String tableName, int partitionIndex, int sortIndex, int itemBytes) {
        return "{'Put':{'TableName':'%s','Item':{%s,'v':{'S':'%s'}}}}"
                .formatted(tableName, formatKey(partitionIndex, sortIndex), "x".repeat(itemBytes - 11));
    }

    private static String formatDelete(String tableName, int partitionIndex, int sortIndex) {
        return "{'Delete':{'TableName':'%s','Key':{%s}}}".formatted(tableName, formatKey(partitionIndex, sortIndex));
    }

    private static String formatKey(int partitionIndex, int sortIndex) {
        return "'p':{'S':'%04d'},'s':{'S':'%04d'}".formatted(partitionIndex, sortIndex);
    }
}
