package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;
import static wold.simulation.index.MemberTable.formatAction;
import static wold.simulation.index.MemberTable.formatKey;
import static wold.simulation.index.MemberTable.formatPut;
import static wold.simulation.index.MemberTable.formatTransaction;
import static wold.simulation.index.MemberTable.formatUpdate;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.gateway.api.RequestDigests;
import wold.item.IndexStatus;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** No index declines a valid write, or gives it a reason that does not hold. */
class FalseDeclineTest {
    /** The coordinator takes it for the condition of a new item. */
    private static final String UNFROZEN = ",'ConditionExpression':'attribute_not_exists(frozen)'";

    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);
    private final SimulatedApi api = table.api;

    @Test
    void ignoresADeletedIndexOfAnOutdatedGateway() {
        table.createWithIndex(true);
        TableDefinition outdated = table.getDefinition();
        table.deleteIndex();

        assertWritesIgnoreIndex(outdated);
    }

    @Test
    void ignoresAFailedIndexOnceItIsReportedAsFailed() {
        table.createWithoutIndex();
        table.putMember("first", "x");
        table.putMember("second", "x");
        table.startBackfill(true);
        scenario.waitUntil(
                "the node has the index", () -> !table.getDefinition().indexes().isEmpty());
        TableDefinition outdated = table.getDefinition();
        scenario.waitUntil(
                "the index fails",
                () -> table.getDefinition().indexes().getFirst().status().state() == IndexStatus.State.FAILED);

        api.staleTables.put("members", outdated);
        table.putMember("third", "x");
        assertWritesIgnoreIndex(outdated);
    }

    @Test
    void chargesNoCapacityForAFailedIndex() {
        table.createWithoutIndex();
        table.putMember("first", "x");
        table.putMember("second", "x");
        table.startBackfill(true);
        scenario.waitUntil(
                "the node has the index", () -> !table.getDefinition().indexes().isEmpty());
        TableDefinition outdated = table.getDefinition();
        assertThat(table.awaitBackfill().path("IndexStatus").asString()).isEqualTo("CREATION_FAILED");
        String capacity = "'ReturnConsumedCapacity':'INDEXES',";

        api.staleTables.put("members", outdated);
        JsonNode plain = table.sendSuccessfulRequest("PutItem", capacity + formatPut("a", "y"));
        JsonNode transaction = api.sendSuccessfulRequest(
                "TransactWriteItems",
                "{" + capacity + "'TransactItems':[" + formatAction("Put", formatPut("b", "z")) + "]}");

        assertThat(List.of(plain, transaction).toString()).doesNotContain("by-email");
        assertThat(plain.at("/ConsumedCapacity/CapacityUnits").asInt()).isOne();
        assertThat(transaction.at("/ConsumedCapacity/0/CapacityUnits").asInt()).isEqualTo(2);
    }

    private void assertWritesIgnoreIndex(TableDefinition outdated) {
        api.staleTables.put("members", outdated);
        String update = formatUpdate("a", "email", "5").replace("{'S':'5'}", "{'N':'5'}");
        table.sendSuccessfulRequest("UpdateItem", update);
        assertThat(listReasons(formatAction("Update", update.replace("'a'", "'b'"))))
                .isEmpty();
        assertThat(listReasons(formatAction("Put", formatPut("c", "y")), formatAction("Put", formatPut("d", "y"))))
                .isEmpty();
        assertThat(api.staleTables)
                .as("the gateway's catalog was not refreshed")
                .isNotEmpty();
    }

    @Test
    void reportsNoViolationForAKeyThatAConflictingActionGivesUp() {
        table.createWithIndex(true);
        Set<List<String>> reasonLists = new HashSet<>();
        for (int index = 0; index < 10; index++) {
            String owner = "owner" + index;
            table.putMember(owner, "email" + index);
            var holder = api.startRequest(
                    "TransactWriteItems",
                    formatTransaction(formatAction("Update", formatUpdate(owner, "note", "v"))),
                    0);
            scenario.scheduler.runFor(5 * MILLISECOND);
            reasonLists.add(listReasons(
                    formatAction("Put", "'Item':{'k':{'S':'" + owner + "'}}" + UNFROZEN),
                    formatAction("Put", formatPut("taker" + index, "email" + index) + UNFROZEN)));
            api.awaitResponse("TransactWriteItems", holder);
        }

        assertThat(reasonLists).containsExactly(List.of("TransactionConflict", "None"));
    }

    @Test
    void reportsAViolationBesideAFailedConditionOfAnotherTable() {
        table.createWithIndex(true);
        api.sendSuccessfulRequest(
                "CreateTable", MemberTable.formatDefinition(true).replace("members", "others"));
        table.putMember("owner", "x");
        String failingPut = formatAction("Put", formatPut("a", "y") + ",'ConditionExpression':'attribute_exists(k)'");

        assertThat(listReasons(failingPut.replace("members", "others"), formatAction("Put", formatPut("taker", "x"))))
                .containsExactly("ConditionalCheckFailed", "UniqueIndexViolation");
    }

    @Test
    void reportsNoConflictWithAReportedTransactionAfterAWrongPrediction() {
        table.createWithIndex(false);
        table.putMembers(50);
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.RESOLVE ? 50 * MILLISECOND : MessageFilter.PASS);
        String counterUpdate = formatAction("Update", formatUpdate("counter", "note", "v"));
        for (int index = 0; index < 30; index++) {
            assertThat(listReasons(counterUpdate)).isEmpty();
            assertThat(listReasons(counterUpdate, formatAction("Put", formatPut("member-" + index, "new") + UNFROZEN)))
                    .as("index=%d", index)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"RANGE", "HASH"})
    void validatesOnlyTheChangedKeysOfASkippedItem(String stateRole) {
        table.createWithoutIndex();
        table.sendSuccessfulRequest("PutItem", "'Item':{'k':{'S':'a'},'merchant':{'NULL':true},'phase':{'S':'open'}}");
        table.sendSuccessfulRequest("UpdateTable", """
                'AttributeDefinitions':[{'AttributeName':'merchant','AttributeType':'S'},{'AttributeName':'phase','AttributeType':'S'}],
                'GlobalSecondaryIndexUpdates':[{'Create':{'IndexName':'by-merchant','Projection':{'ProjectionType':'ALL'},
                    'KeySchema':[{'AttributeName':'merchant','KeyType':'HASH'},{'AttributeName':'phase','KeyType':'%s'}]}}]""".formatted(stateRole));
        assertThat(table.awaitBackfill().at("/BackfillSummary/SkippedItemCount").asInt())
                .isOne();

        table.sendSuccessfulRequest("UpdateItem", formatUpdate("a", "phase", "paid"));
        assertThat(getErrorType(table.sendRequest("UpdateItem", formatUpdate("a", "phase", "x".repeat(2_049)))))
                .isEqualTo("ValidationException");
        table.sendSuccessfulRequest("UpdateItem", formatUpdate("a", "merchant", "m"));
        assertThat(table.readItems("Scan", "'IndexName':'by-merchant'")).hasSize(1);
    }

    @Test
    void shrinksAndDeletesAnItemWhoseUniqueEntriesExceedTheTransactionLimit() {
        table.createWithoutIndex();
        for (String key : List.of("a", "b")) {
            table.sendSuccessfulRequest(
                    "PutItem", formatPut(key, key).replace("}}", "},'payload':{'S':'" + "x".repeat(400_000) + "'}}"));
        }
        addElevenIndexes(true);

        table.sendSuccessfulRequest("DeleteItem", formatKey("a"));
        assertThat(listReasons(formatAction("Update", formatKey("b") + ",'UpdateExpression':'REMOVE payload'")))
                .isEmpty();
        assertThat(table.readItems("Scan", "'IndexName':'by-email10'"))
                .isEqualTo(table.readItems("Scan", ""))
                .hasSize(1);
        table.putMember("c", "a");
        assertThat(getErrorType(table.sendRequest("PutItem", formatPut("d", "b"))))
                .isEqualTo("UniqueIndexViolationException");
    }

    @Test
    void ignoresTheEntrySizesOfADeposedLeader() {
        table.createWithoutIndex();
        var schema = new KeySchema(scenario.cluster
                .listLoops()
                .getFirst()
                .getNodeLoop()
                .getCatalog()
                .getTable("members"));
        List<String> keys = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(name -> scenario.cluster.ranges.getShardOfKey(schema.encodeKey(Items.encode(Map.of("k", name))))
                        == Scenario.REMOTE_SHARD)
                .limit(2)
                .toList();
        keys.forEach(key -> table.sendSuccessfulRequest(
                "PutItem", "'Item':{'k':{'S':'%s'},'payload':{'S':'%s'}}".formatted(key, "x".repeat(250_000))));
        addElevenIndexes(false);
        SimulatedMachine gateway = scenario.getLeader(Scenario.COORDINATOR_SHARD);
        scenario.electSuccessor(Scenario.REMOTE_SHARD, gateway);
        api.fixedLoop =
                scenario.getLeader(Scenario.REMOTE_SHARD).getProcess().loops.getFirst();
        keys.forEach(key ->
                table.sendSuccessfulRequest("UpdateItem", formatKey(key) + ",'UpdateExpression':'REMOVE payload'"));
        api.fixedLoop = gateway.getProcess().loops.getFirst();
        scenario.scheduler.scheduleTask(SECOND / 5, () -> {
            scenario.cluster.network.filters.clear();
            scenario.cluster.network.partitions.clear();
        });

        // Some of the tokens have their coordinator on the gateway.
        String updates = keys.stream()
                .map(key -> formatAction("Update", formatKey(key) + ",'UpdateExpression':'SET email = k'"))
                .collect(Collectors.joining(","));
        var responses = IntStream.range(0, 6)
                .mapToObj(index -> api.startRequest(
                        "TransactWriteItems",
                        "{'ClientRequestToken':'token%d','TransactItems':[%s]}".formatted(index, updates),
                        0))
                .toList();

        assertThat(responses)
                .map(response ->
                        api.awaitResponse("TransactWriteItems", response).toString())
                .noneMatch(response -> response.contains("4 MB"))
                .contains("{}");
    }

    /** The outdated entries exceed the limit only together with the other items, and only a later attempt is declined for its size. */
    @Test
    void ignoresThePredictionOfADeposedLeader() {
        table.createWithoutIndex();
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("others"));
        String indexedKey = table.findKey(Scenario.REMOTE_SHARD);
        List<String> actions = new ArrayList<>();
        actions.add(formatAction("Update", formatUpdate(indexedKey, "note", "v")));
        table.sendSuccessfulRequest(
                "PutItem",
                formatPut(indexedKey, table.findKey(Scenario.COORDINATOR_SHARD))
                        .replace("}}", "},'payload':{'S':'" + "x".repeat(340_000) + "'}}"));
        for (int index = 0; index < 2; index++) {
            String key = table.findKey(Scenario.REMOTE_SHARD);
            api.sendSuccessfulRequest(
                    "UpdateItem", "{'TableName':'others'," + formatUpdate(key, "payload", "x".repeat(300_000)) + "}");
            actions.add(formatAction("Update", formatUpdate(key, "note", "v")).replace("members", "others"));
        }
        addElevenIndexes(false);
        String token = IntStream.range(0, 100)
                .mapToObj(Integer::toString)
                .filter(name -> scenario.cluster.ranges.getShardOfToken(new RequestDigests().digestToken(name))
                        == Scenario.COORDINATOR_SHARD)
                .findFirst()
                .orElseThrow();
        String body = "{'ClientRequestToken':'%s','TransactItems':[%s]}".formatted(token, String.join(",", actions));
        Runnable passPrepares = scenario.dropMessages(Scenario.PREPARE);
        assertThat(getErrorType(api.sendRequest("TransactWriteItems", body)))
                .isEqualTo("TransactionInProgressException");
        scenario.scheduler.runFor(5 * SECOND);
        passPrepares.run();
        SimulatedMachine gateway = scenario.getLeader(Scenario.COORDINATOR_SHARD);
        scenario.electSuccessor(Scenario.REMOTE_SHARD, gateway);
        api.fixedLoop =
                scenario.getLeader(Scenario.REMOTE_SHARD).getProcess().loops.getFirst();
        table.sendSuccessfulRequest(
                "UpdateItem", formatKey(indexedKey) + ",'UpdateExpression':'REMOVE payload, email'");
        api.fixedLoop = gateway.getProcess().loops.getFirst();
        scenario.scheduler.scheduleTask(SECOND / 5, () -> {
            scenario.cluster.network.filters.clear();
            scenario.cluster.network.partitions.clear();
        });

        var _ = api.sendRequest("TransactWriteItems", body);
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(api.sendRequest("TransactWriteItems", body)).hasToString("{}");
    }

    /** The first report of each shard has the stored sizes, and the second those after the update. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsATransactionThatEnlargesItsItems(boolean hasLastAgent) {
        table.createWithIndex(false);
        List<String> actions = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            String key = "key" + index;
            table.sendSuccessfulRequest("UpdateItem", formatUpdate(key, "payload", "x".repeat(20_000)));
            actions.add(formatAction("Update", formatUpdate(key, "payload", "y".repeat(300_000))));
        }
        if (hasLastAgent) {
            api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("counters"));
            api.sendSuccessfulRequest("UpdateTable", "{'TableName':'counters','ConflictMode':'PIPELINED'}");
            scenario.scheduler.runFor(SECOND);
            String update = formatAction("Update", formatUpdate("counter", "payload", "x".repeat(10_000)))
                    .replace("members", "counters");
            for (int count = 0; count < 8; count++) {
                var _ = api.startRequest("TransactWriteItems", formatTransaction(update), 0);
            }
            actions.add(update.replace("SET payload", "SET note"));
        }
        scenario.scheduler.runFor(SECOND);
        IntStream.range(0, 9).forEach(index -> table.sendSuccessfulRequest("GetItem", formatKey("key" + index)));

        assertThat(api.sendRequest("TransactWriteItems", formatTransaction(actions.toArray(String[]::new))))
                .hasToString("{}");
    }

    /** The holder lacks a vote, and is abandoned. */
    @Test
    void declinesNoTransactionForTheSizeOfAPendingWrite() {
        table.createWithoutIndex();
        addElevenIndexes(false);
        String smallKey = table.findKey(Scenario.REMOTE_SHARD);
        String otherKey = table.findKey(Scenario.REMOTE_SHARD);
        table.putMember(smallKey, smallKey);
        table.sendSuccessfulRequest(
                "PutItem",
                formatPut(otherKey, otherKey).replace("}}", "},'payload':{'S':'" + "x".repeat(100_000) + "'}}"));
        scenario.dropReplication(scenario.getLeader(Scenario.NEIGHBOR_SHARD), Scenario.NEIGHBOR_SHARD);
        var _ = table.startTransaction(
                Scenario.COORDINATOR_SHARD,
                formatAction("Update", formatUpdate(smallKey, "payload", "x".repeat(340_000))) + ","
                        + formatAction("Update", formatUpdate(table.findKey(Scenario.NEIGHBOR_SHARD), "note", "v")));
        scenario.scheduler.runFor(200 * MILLISECOND);

        var response = table.startTransaction(
                Scenario.COORDINATOR_SHARD,
                formatAction("Update", formatUpdate(smallKey, "note", "v")) + ","
                        + formatAction("Update", formatUpdate(otherKey, "note", "v")));

        assertThat(api.awaitResponse("TransactWriteItems", response).toString())
                .matches("\\{}|.*\\[TransactionConflict, None].*");
    }

    /** Two deleted indexes exceed the limit: with one item's entries, with the item itself, or with two items' entries. */
    @ParameterizedTest
    @CsvSource({"390000, 1, true", "360000, 1, true", "390000, 1, false", "360000, 1, false", "195000, 2, false"})
    void countsNoEntryOfADeletedIndexTowardTheSizeLimit(int itemBytes, int itemCount, boolean isPlain) {
        table.createWithoutIndex();
        addElevenIndexes(false);
        TableDefinition outdated = table.getDefinition();
        for (String name : List.of("by-email0", "by-email1")) {
            table.sendSuccessfulRequest(
                    "UpdateTable", "'GlobalSecondaryIndexUpdates':[{'Delete':{'IndexName':'" + name + "'}}]");
            scenario.scheduler.runFor(5 * SECOND);
        }
        assertThat(table.getDefinition().indexes()).hasSize(9);
        List<String> puts = IntStream.range(0, itemCount)
                .mapToObj(index -> formatPut("key" + index, "x")
                        .replace("}}", "},'payload':{'S':'" + "x".repeat(itemBytes) + "'}}"))
                .toList();

        api.staleTables.put("members", outdated);
        if (isPlain) {
            table.sendSuccessfulRequest("PutItem", puts.getFirst());
        } else {
            assertThat(listReasons(
                            puts.stream().map(put -> formatAction("Put", put)).toArray(String[]::new)))
                    .isEmpty();
        }

        assertThat(table.readItems("Scan", "'IndexName':'by-email10'")).hasSize(itemCount);
    }

    /** Each has a copy of every attribute. */
    private void addElevenIndexes(boolean isUnique) {
        for (int index = 0; index < 11; index++) {
            table.sendSuccessfulRequest(
                    "UpdateTable",
                    MemberTable.formatCreation(isUnique)
                            .replace("by-email", "by-email" + index)
                            .replace("'INCLUDE','NonKeyAttributes':['tier']", "'ALL'"));
            scenario.waitUntil(
                    "every index is active",
                    () -> scenario.cluster.listLoops().stream()
                            .allMatch(loop -> loop.getNodeLoop().getCatalog().getTable("members").indexes().stream()
                                    .allMatch(definition -> definition.status().state() == IndexStatus.State.ACTIVE)));
            scenario.scheduler.runFor(SECOND);
        }
    }

    /** Returns no reason for a commit. */
    private List<String> listReasons(String... actions) {
        JsonNode response = api.sendRequest("TransactWriteItems", formatTransaction(actions));
        assertThat(getErrorType(response)).as(response.toString()).isIn("", "TransactionCanceledException");
        return response.path("CancellationReasons").findValuesAsString("Code");
    }
}
