package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;
import static wold.simulation.index.MemberTable.INDEX;
import static wold.simulation.index.MemberTable.formatAction;
import static wold.simulation.index.MemberTable.formatCreation;
import static wold.simulation.index.MemberTable.formatIncrement;
import static wold.simulation.index.MemberTable.formatKey;
import static wold.simulation.index.MemberTable.formatPut;
import static wold.simulation.index.MemberTable.formatQuery;
import static wold.simulation.index.MemberTable.formatTransaction;
import static wold.simulation.index.MemberTable.formatUpdate;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.workload.StreamConsumer;

class GlobalIndexTest {
    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);
    private final SimulatedApi api = table.api;

    @BeforeEach
    void createTable() {
        table.createWithIndex(false);
    }

    @Test
    void followsEachWritePath() {
        table.putMember("a", "x");
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("b", "email", "x"));
        api.sendSuccessfulRequest(
                "BatchWriteItem",
                "{'RequestItems':{'members':[{'PutRequest':{%s}},{'DeleteRequest':{%s}}]}}"
                        .formatted(formatPut("c", "x"), formatKey("a")));
        assertThat(table.queryKeys("x")).containsExactly("b", "c");

        api.sendSuccessfulRequest(
                "TransactWriteItems",
                formatTransaction(
                        formatAction("Update", formatUpdate("b", "email", "y")),
                        formatAction("Delete", formatKey("c")),
                        formatAction("Put", formatPut("d", "y"))));
        assertThat(table.queryKeys("x")).isEmpty();
        assertThat(table.readItems("Query", formatQuery("y") + ",'Limit':1,'ScanIndexForward':false"))
                .map(item -> item.at("/k/S").asString())
                .containsExactly("d", "b");

        table.sendSuccessfulRequest("UpdateItem", formatKey("b") + ",'UpdateExpression':'REMOVE email'");
        assertThat(table.queryKeys("y")).containsExactly("d");
    }

    @Test
    void writesTheEntryOnlyIfItsProjectionChanges() {
        table.putMember("a", "x");
        table.putMember("a", "x");
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("a", "note", "new"));
        assertThat(countEntryWrites("a", "x")).isOne();

        JsonNode response = table.sendSuccessfulRequest(
                "UpdateItem", formatUpdate("a", "tier", "gold") + ",'ReturnConsumedCapacity':'INDEXES'");
        assertThat(countEntryWrites("a", "x")).isEqualTo(2);
        assertThat(response.at("/ConsumedCapacity/CapacityUnits").asDouble()).isEqualTo(2);
        assertThat(response.at("/ConsumedCapacity/GlobalSecondaryIndexes/by-email/CapacityUnits")
                        .asDouble())
                .isEqualTo(1);
        assertThat(table.readItems("Scan", INDEX).getFirst().propertyNames()).containsExactly("email", "k", "tier");
        assertThat(table.sendRequest("Scan", INDEX + ",'ProjectionExpression':'note'")
                        .toString())
                .contains("does not project [note]");
    }

    @Test
    void repeatsATransactionWhoseConditionWronglySuggestsANewItem() {
        table.putMember("a", "old");
        api.sendSuccessfulRequest(
                "TransactWriteItems",
                formatTransaction(formatAction(
                        "Put", formatPut("a", "new") + ",'ConditionExpression':'attribute_not_exists(note)'")));

        assertThat(scenario.countAbandonedAttempts()).isOne();
        table.assertIndexMatchesTable();
    }

    @Test
    void commitsConcurrentTransactionsWithOneIndexKey() {
        var responses = IntStream.range(0, 20)
                .mapToObj(index -> api.startRequest(
                        "TransactWriteItems",
                        formatTransaction(formatAction("Put", formatPut("member-" + index, "x"))),
                        0))
                .toList();
        scenario.scheduler.runFor(200 * MILLISECOND);

        assertThat(responses)
                .allSatisfy(response -> assertThat(response.getNow(null)).hasToString("{}"));
        assertThat(table.queryKeys("x")).hasSize(20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXCLUSIVE", "PIPELINED"})
    void appliesConcurrentPlainWritesOfOneItemInTurn(String conflictMode) {
        table.sendSuccessfulRequest("UpdateTable", "'ConflictMode':'" + conflictMode + "'");
        table.putMember("a", "x");
        var responses = IntStream.range(0, 10)
                .mapToObj(_ -> table.startRequest("UpdateItem", formatIncrement("a") + ",'ReturnValues':'UPDATED_NEW'"))
                .toList();
        scenario.scheduler.runFor(2 * SECOND);

        assertThat(responses)
                .map(response -> response.getNow(null).at("/Attributes/tier/N").asInt(0))
                .containsExactlyInAnyOrder(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
        table.assertIndexMatchesTable();
    }

    @Test
    void keepsTheEntryOfAHotPipelinedItemCurrent() {
        table.sendSuccessfulRequest("UpdateTable", "'ConflictMode':'PIPELINED'");
        table.putMember("a", "x");
        List<CompletableFuture<JsonNode>> responses = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            String update = index % 10 == 0 ? formatIncrement("a") : formatUpdate("a", "note", "note-" + index);
            responses.add(api.startRequest("TransactWriteItems", formatTransaction(formatAction("Update", update)), 0));
            scenario.scheduler.runFor(20 * MILLISECOND);
        }
        scenario.scheduler.runFor(5 * SECOND);

        long commitCount = IntStream.range(0, 20)
                .filter(index -> responses.get(10 * index).getNow(null).isEmpty())
                .count();
        assertThat(commitCount).isPositive();
        assertThat(table.readItems("Scan", INDEX).getFirst().at("/tier/N").asLong())
                .isEqualTo(commitCount);
        table.assertIndexMatchesTable();
    }

    @Test
    void countsLargeEntriesAgainstTheTransactionLimit() {
        String[] updates = IntStream.range(0, 8)
                .mapToObj(index -> formatAction("Update", formatUpdate("member-" + index, "email", "new")))
                .toArray(String[]::new);
        for (int index = 0; index < updates.length; index++) {
            table.sendSuccessfulRequest("UpdateItem", formatUpdate("member-" + index, "tier", "x".repeat(380_000)));
            table.sendSuccessfulRequest("UpdateItem", formatUpdate("member-" + index, "email", "old"));
        }
        assertThat(api.sendRequest("TransactWriteItems", formatTransaction(updates))
                        .toString())
                .contains("4 MB");
        assertThat(table.queryKeys("new")).isEmpty();

        api.sendSuccessfulRequest(
                "TransactWriteItems", formatTransaction(updates[0], updates[1], updates[2], updates[3]));
        assertThat(table.queryKeys("new")).hasSize(4);
    }

    @Test
    void removesTheEntryOfAnExpiredItem() {
        long pastSeconds = table.sendSuccessfulRequest("DescribeTable", "")
                        .at("/Table/CreationDateTime")
                        .decimalValue()
                        .longValue()
                - 100;
        table.putMember("a", "x");
        table.sendSuccessfulRequest(
                "PutItem", "'Item':{'k':{'S':'b'},'email':{'S':'x'},'expiry':{'N':'%d'}}".formatted(pastSeconds));

        table.sendSuccessfulRequest(
                "UpdateTimeToLive", "'TimeToLiveSpecification':{'Enabled':true,'AttributeName':'expiry'}");
        scenario.scheduler.runFor(25 * SECOND);
        assertThat(table.queryKeys("x")).containsExactly("a");
    }

    @Test
    void streamsItemsButNoEntries() {
        String arn = table.sendSuccessfulRequest(
                        "UpdateTable", "'StreamSpecification':{'StreamEnabled':true,'StreamViewType':'KEYS_ONLY'}")
                .at("/TableDescription/LatestStreamArn")
                .asString();
        table.putMember("a", "x");
        api.sendSuccessfulRequest("TransactWriteItems", formatTransaction(formatAction("Put", formatPut("a", "y"))));
        table.sendSuccessfulRequest("DeleteItem", formatKey("a"));
        scenario.scheduler.runFor(SECOND);

        List<JsonNode> records =
                new StreamConsumer(scenario.cluster, arn.replace("wold-1", "simulation")).drainStream();
        assertThat(records)
                .map(record -> record.path("eventName").asString())
                .containsExactly("INSERT", "MODIFY", "REMOVE");
        assertThat(records)
                .allMatch(record -> record.at("/transaction/RecordCount").asInt(1) == 1);
    }

    @Test
    void keepsEntriesForAnUndeletionAndDiscardsThemAtAPurge() {
        table.putMember("a", "x");
        TableDefinition definition = table.getDefinition();
        String tableId = deleteTable();
        api.staleTables.put("members", definition);
        assertThat(getErrorType(table.sendRequest("Query", formatQuery("x")))).isEqualTo("ResourceNotFoundException");

        table.sendSuccessfulRequest("UndeleteTable", tableId);
        assertThat(table.queryKeys("x")).containsExactly("a");
        assertThat(table.listStoredIndexIds()).hasSize(1);

        table.sendSuccessfulRequest("PurgeTable", deleteTable());
        assertThat(table.listStoredIndexIds()).isEmpty();
    }

    @Test
    void refusesADeletedIndexToAGatewayWithAnOldCatalog() {
        table.putMember("a", "x");
        TableDefinition definition = table.getDefinition();
        table.deleteIndex();
        table.putMember("a", "y");

        api.staleTables.put("members", definition);
        table.putMember("b", "x");
        assertThat(table.sendRequest("Query", formatQuery("x")).toString())
                .contains("does not have the specified index");
        assertThat(table.listStoredIndexIds()).isEmpty();
    }

    /** Returns the member TableId. */
    private String deleteTable() {
        return "'TableId':'%s'"
                .formatted(table.sendSuccessfulRequest("DeleteTable", "")
                        .at("/TableDescription/TableId")
                        .asString());
    }

    @Test
    void describesTheThroughputOfEachUpdatedIndex() {
        String units = "'ProvisionedThroughput':{'ReadCapacityUnits':%d,'WriteCapacityUnits':1}";
        String creation = formatCreation(false).replace("by-email'", "second'," + units.formatted(3));
        JsonNode response = table.sendSuccessfulRequest(
                "UpdateTable",
                units.formatted(1) + ","
                        + creation.replace("}}}]", "}}},{'Update':{" + INDEX + "," + units.formatted(2) + "}}]"));

        assertThat(response.at("/TableDescription/GlobalSecondaryIndexes").findValuesAsString("ReadCapacityUnits"))
                .containsExactly("2", "3");
    }

    private int countEntryWrites(String key, String email) {
        scenario.scheduler.runFor(SECOND);
        byte[] entryKey = new KeySchema(table.getDefinition())
                .resolveIndex("by-email")
                .encodeKey(Items.encode(Map.of("k", key, "email", email)));
        return scenario.cluster.timestamps.listWrites(entryKey).size();
    }
}
