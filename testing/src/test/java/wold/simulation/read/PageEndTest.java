package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

/** Without a concurrent write, a page ends only at 1 MB, at its Limit or at the end of the data. */
class PageEndTest {
    private static final int PAGE_BYTES = 1 << 20;
    /** Three names of one byte, and two key values of five. */
    private static final int UNPADDED_ITEM_BYTES = 13;

    private final SimulatedApi api = createTable();

    @ParameterizedTest
    @CsvSource({
        "8, 2, 16000, 100000",
        "600, 600, 13, 100000",
        "900, 3, 20, 100000",
        "900, 30, 20, 400",
        "300, 7, 9000, 100000",
        "9, 9, 300000, 100000",
        "2200, 2200, 500, 100000"
    })
    void fillsEachScanPage(int itemCount, int partitionCount, int itemBytes, int limit) {
        putItems(itemCount, partitionCount, itemBytes);

        assertPages("Scan", "'Limit':" + limit, itemCount, Math.min(limit, Math.ceilDiv(PAGE_BYTES, itemBytes)));
    }

    @Test
    void measuresAQueryPageByItemSizes() {
        putItems(2200, 1, 500);

        assertPages(
                "Query",
                "'KeyConditionExpression':'k = :k','ExpressionAttributeValues':{':k':{'S':'00000'}}",
                2200,
                Math.ceilDiv(PAGE_BYTES, 500));
    }

    @Test
    void scansOnePageDirectlyAfterEachTransaction() {
        for (int itemCount = 1; itemCount <= 20; itemCount++) {
            String actions = IntStream.range(0, itemCount)
                    .mapToObj(index -> "{'Put':{'TableName':'pages','Item':" + formatItem(index, 20, 20) + "}}")
                    .collect(Collectors.joining(","));
            api.sendSuccessfulRequest("TransactWriteItems", "{'TransactItems':[" + actions + "]}");

            assertPages("Scan", "'Limit':100", itemCount, 100);
        }
    }

    private static SimulatedApi createTable() {
        var simulation = new Simulation(new Scheduler(1, null), SimulationSettings.createLarge(1, 0, 120));
        simulation.startCluster();
        var api = new SimulatedApi(simulation.cluster);
        api.sendSuccessfulRequest("CreateTable", """
                {'TableName': 'pages', 'BillingMode': 'PAY_PER_REQUEST',
                 'KeySchema': [{'AttributeName': 'k', 'KeyType': 'HASH'}, {'AttributeName': 's', 'KeyType': 'RANGE'}],
                 'AttributeDefinitions': [
                   {'AttributeName': 'k', 'AttributeType': 'S'}, {'AttributeName': 's', 'AttributeType': 'S'}]}""");
        return api;
    }

    private static String formatItem(int index, int partitionCount, int itemBytes) {
        return "{'k':{'S':'%05d'},'s':{'S':'%05d'},'p':{'S':'%s'}}"
                .formatted(index % partitionCount, index, "x".repeat(itemBytes - UNPADDED_ITEM_BYTES));
    }

    private void putItems(int itemCount, int partitionCount, int itemBytes) {
        IntStream.range(0, itemCount)
                .mapToObj(index ->
                        "{'Put':{'TableName':'pages','Item':" + formatItem(index, partitionCount, itemBytes) + "}}")
                .gather(Gatherers.windowFixed(Math.clamp(100_000 / itemBytes, 1, 100)))
                .forEach(actions -> api.sendSuccessfulRequest(
                        "TransactWriteItems", "{'TransactItems':[" + String.join(",", actions) + "]}"));
    }

    private void assertPages(String operation, String members, int itemCount, int expectedPageItemCount) {
        List<String> sortKeys = new ArrayList<>();
        String startMember = "";
        do {
            JsonNode page = api.sendRequest(operation, "{'TableName':'pages'," + members + startMember + "}");
            List<JsonNode> items = page.required("Items").valueStream().toList();
            assertThat(items.size()).isEqualTo(Math.min(expectedPageItemCount, itemCount - sortKeys.size()));
            items.forEach(item -> sortKeys.add(item.at("/s/S").asString()));
            assertThat(page.at("/LastEvaluatedKey/s/S").asString(""))
                    .isEqualTo(sortKeys.size() < itemCount ? sortKeys.getLast() : "");
            startMember = ",'ExclusiveStartKey':" + page.get("LastEvaluatedKey");
        } while (sortKeys.size() < itemCount);
        assertThat(sortKeys).doesNotHaveDuplicates();
    }
}
