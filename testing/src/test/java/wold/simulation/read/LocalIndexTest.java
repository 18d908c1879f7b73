package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedApi.getErrorType;

import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.simulation.ClusterInspector;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;

/** The API of local indexes, on a table {@code events} with the keys {@code p} and {@code s}. */
class LocalIndexTest {
    private static final String TABLE = "'TableName':'events'";
    private static final String BY_AMOUNT = formatIndex("by-amount", "amount", "'INCLUDE','NonKeyAttributes':['memo']");
    private static final String DEFINITION = "{" + TABLE + ",'KeySchema':" + formatKeys("s")
            + ",'AttributeDefinitions':[{'AttributeName':'p','AttributeType':'S'},{'AttributeName':'s','AttributeType':'N'},"
            + "{'AttributeName':'amount','AttributeType':'N'},{'AttributeName':'code','AttributeType':'B'}],"
            + "'LocalSecondaryIndexes':[" + BY_AMOUNT + "," + formatIndex("by-code", "code", "'ALL'") + "]}";
    private static final String AMOUNTS = "'IndexName':'by-amount'";
    private static final String QUERY =
            AMOUNTS + ",'KeyConditionExpression':'p = :p','ExpressionAttributeValues':{':p':{'S':'a'}}";

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);

    @BeforeEach
    void createTable() {
        api.sendSuccessfulRequest("CreateTable", DEFINITION);
    }

    @Test
    void refusesInvalidDefinitions() {
        assertInvalidDefinition(BY_AMOUNT, BY_AMOUNT + "," + BY_AMOUNT, "Duplicate index name: by-amount");
        assertInvalidDefinition(BY_AMOUNT, (BY_AMOUNT + ",").repeat(4) + BY_AMOUNT, "limit of 5");
        assertInvalidDefinition(BY_AMOUNT + ",", "", "Some AttributeDefinitions are not used");
        assertInvalidDefinition("by-code", "b", "localSecondaryIndexes.2.member.indexName");
        assertInvalidDefinition(formatKeys("code"), formatKeys("other"), "not defined in AttributeDefinitions");
        assertInvalidDefinition(formatKeys("code"), formatKeys("code").replace("'p'", "'s'"), "same leading hash key");
        assertInvalidDefinition(
                ",{'AttributeName':'s','KeyType':'RANGE'}", "", "Table KeySchema does not have a range key");
        assertInvalidDefinition(",{'AttributeName':'code','KeyType':'RANGE'}", "", "range key for index: by-code");
        assertInvalidDefinition("'ALL'", "'INCLUDE'", "NonKeyAttributes is not specified");
        assertInvalidDefinition("'INCLUDE'", "'ALL'", "NonKeyAttributes is specified");
        assertInvalidDefinition("'memo'", "'memo','memo'", "Duplicate element");
    }

    @Test
    void refusesInvalidReads() {
        assertInvalid("Scan", "'IndexName':'missing'", "does not have the specified index: missing");
        assertInvalid(
                "Query", QUERY + ",'FilterExpression':'attribute_exists(amount)'", "Primary key attribute: amount");
        assertInvalid("Query", QUERY + ",'FilterExpression':'attribute_exists(note)'", "filter attributes: [note]");
        assertInvalid("Query", QUERY.replace("p = :p", "p = :p AND s = :p"), "missed key schema element: amount");
        assertInvalid("Query", QUERY + ",'ExclusiveStartKey':" + formatItem("a", 1, ""), "starting key is invalid");
        assertInvalid(
                "Query",
                QUERY + ",'ExclusiveStartKey':" + formatItem("b", 1, ",'amount':{'N':'1'}"),
                "outside query boundaries");
    }

    /** Hexadecimal strings sort as their bytes do. The values include those that resemble the terminator and the escape of a key. */
    @Test
    void paginatesEachKeyConditionInBothDirections() {
        List<String> codes =
                List.of("00", "00", "0000", "0001", "00ff", "01", "01", "0100", "ff", "ff", "ff00", "ffff");
        for (int index = 0; index < codes.size(); index++) {
            putItem("a", index, ",'code':" + formatBinary(codes.get(index)));
        }
        putItem("a", codes.size(), "");
        putItem("b", 0, ",'code':" + formatBinary("01"));

        for (String bound : List.of("00", "01", "ff")) {
            Map<String, Predicate<String>> conditions = Map.of(
                    "code = :v", bound::equals,
                    "code < :v", code -> code.compareTo(bound) < 0,
                    "code <= :v", code -> code.compareTo(bound) <= 0,
                    "code > :v", code -> code.compareTo(bound) > 0,
                    "code >= :v", code -> code.compareTo(bound) >= 0,
                    "code BETWEEN :v AND :v", bound::equals,
                    "begins_with(code, :v)", code -> code.startsWith(bound));
            for (String condition : conditions.keySet().stream().sorted().toList()) {
                String query =
                        "'IndexName':'by-code','Limit':3,'KeyConditionExpression':'p = :p AND %s','ExpressionAttributeValues':{':p':{'S':'a'},':v':%s}"
                                .formatted(condition, formatBinary(bound));
                List<Integer> expected = IntStream.range(0, codes.size())
                        .filter(index -> conditions.get(condition).test(codes.get(index)))
                        .boxed()
                        .toList();
                assertThat(readSortKeys("Query", query)).as(query).isEqualTo(expected);
                assertThat(readSortKeys("Query", query + ",'ScanIndexForward':false"))
                        .as(query)
                        .isEqualTo(expected.reversed());
            }
        }
    }

    @Test
    void scansSegmentsAndCountsEntries() {
        IntStream.range(0, 20)
                .forEach(index -> putItem("p" + index % 7, index, index < 15 ? ",'amount':{'N':'1'}" : ""));
        List<Integer> sortKeys = new ArrayList<>();
        for (int segment = 0; segment < 2; segment++) {
            sortKeys.addAll(readSortKeys(
                    "Scan", AMOUNTS + ",'Select':'ALL_ATTRIBUTES','Limit':4,'TotalSegments':2,'Segment':" + segment));
        }
        assertThat(sortKeys)
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 15).boxed().toList());
        JsonNode table = sendRequest("DescribeTable", "").get("Table");
        assertThat(table.get("ItemCount").asInt()).isEqualTo(20);
        assertThat(table.at("/LocalSecondaryIndexes/0/ItemCount").asInt()).isEqualTo(15);
        assertThat(table.get("AttributeDefinitions")).hasSize(4);
    }

    @Test
    void fetchesUnprojectedAttributesWhoseWritesLeaveTheEntry() {
        putItem("a", 1, ",'amount':{'N':'5'},'memo':{'S':'m'},'note':{'S':'old'}");
        sendRequest("UpdateItem", formatUpdate(1, "note", "{'S':'new'}"));
        assertThat(countEntryWrites()).isOne();

        assertThat(sendRequest("Query", QUERY).at("/Items/0").propertyNames())
                .containsExactly("amount", "memo", "p", "s");
        JsonNode page =
                sendRequest("Query", QUERY + ",'ProjectionExpression':'note','ReturnConsumedCapacity':'INDEXES'");
        assertThat(page.get("Items")).hasToString("[{\"note\":{\"S\":\"new\"}}]");
        assertThat(page.at("/ConsumedCapacity/Table/CapacityUnits").asDouble()).isEqualTo(0.5);
        assertThat(page.at("/ConsumedCapacity/LocalSecondaryIndexes/by-amount/CapacityUnits")
                        .asDouble())
                .isEqualTo(0.5);

        sendRequest("UpdateItem", formatUpdate(1, "memo", "{'S':'new'}"));
        assertThat(countEntryWrites()).isEqualTo(2);
        assertThat(sendRequest("Query", QUERY).at("/Items/0/memo/S").asString()).isEqualTo("new");
    }

    @Test
    void refusesAnInvalidIndexKeyOnEachWritePath() {
        for (String value : List.of("{'NULL':true}", "{'N':'1'}", "{'B':''}", formatBinary("01".repeat(1025)))) {
            String validPut = "'Item':" + formatItem("b", 1, ",'amount':{'N':'1'}");
            String put = "'Item':" + formatItem("a", 1, ",'code':" + value);
            String update = formatUpdate(1, "code", value);
            assertInvalid("PutItem", put, "IndexName: by-code");
            String updateError = value.equals("{'B':''}") ? "an empty binary value" : "IndexName: by-code";
            assertInvalid("UpdateItem", update, updateError);
            assertThat(api.sendRequest(
                                    "BatchWriteItem",
                                    "{'RequestItems':{'events':[{'PutRequest':{%s}},{'PutRequest':{%s}}]}}"
                                            .formatted(validPut, put))
                            .toString())
                    .contains("ValidationException", "IndexName: by-code");
            for (String action : List.of("'Put':{" + put, "'Update':{" + update)) {
                assertThat(api.sendRequest(
                                        "TransactWriteItems",
                                        "{'TransactItems':[{'Put':{%s,%s}},{%s,%s}}]}"
                                                .formatted(validPut, TABLE, action, TABLE))
                                .toString())
                        .contains("Validation", action.endsWith(update) ? updateError : "IndexName: by-code");
            }
        }
        assertThat(listStoredRows()).isEmpty();
    }

    @Test
    void countsEntriesAgainstTheSizeLimits() {
        String code = formatBinary("01");
        putItem("a", 1, ",'note':{'S':'%s'}".formatted("x".repeat(210_000)));
        assertInvalid("UpdateItem", formatUpdate(1, "code", code), "its entry in the index by-code");

        String attributes = ",'code':%s,'note':{'S':'%s'}".formatted(code, "x".repeat(200_000));
        assertThat(api.sendRequest("TransactWriteItems", formatPuts(11, attributes, ""))
                        .toString())
                .contains("4 MB");
        assertThat(readSortKeys("Scan", "'IndexName':'by-code'")).isEmpty();
        api.sendSuccessfulRequest("TransactWriteItems", formatPuts(10, attributes, ""));
        assertThat(readSortKeys("Scan", "'IndexName':'by-code'")).hasSize(10);
    }

    @Test
    void reportsTheUnitsOfATransactionsItemsAndEntries() {
        String attributes = ",'amount':{'N':'1'},'note':{'S':'%s'}".formatted("x".repeat(1500));
        JsonNode response = api.sendSuccessfulRequest(
                "TransactWriteItems", formatPuts(3, attributes, ",'ReturnConsumedCapacity':'TOTAL'"));
        assertThat(response.at("/ConsumedCapacity/0/CapacityUnits").asDouble()).isEqualTo(18);
    }

    @Test
    void reportsEachWrittenItemCollectionOnRequest() {
        String collection = "{'ItemCollectionKey':{'p':{'S':'%s'}},'SizeEstimateRangeGB':[0.0,1.0]}".replace('\'', '"');
        String option = ",'ReturnItemCollectionMetrics':'SIZE'";

        assertThat(sendRequest("PutItem", "'Item':" + formatItem("a", 1, "") + option)
                        .get("ItemCollectionMetrics"))
                .hasToString(collection.formatted("a"));
        assertThat(api.sendSuccessfulRequest("TransactWriteItems", formatPuts(2, "", option))
                        .at("/ItemCollectionMetrics/events"))
                .map(JsonNode::toString)
                .containsExactly(collection.formatted("p0"), collection.formatted("p1"));
        assertThat(sendRequest("DeleteItem", "'Key':" + formatItem("a", 1, ""))).isEmpty();
    }

    @Test
    void commitsConcurrentTransactionsWithOneIndexKey() {
        var responses = IntStream.range(0, 10)
                .mapToObj(index -> api.startRequest(
                        "TransactWriteItems",
                        "{'TransactItems':[{'Update':{%s,%s}}]}"
                                .formatted(TABLE, formatUpdate(index, "amount", "{'N':'7'}")),
                        0))
                .toList();
        scenario.scheduler.runFor(SECOND);
        assertThat(responses)
                .allSatisfy(response -> assertThat(response.getNow(null)).hasToString("{}"));
        assertThat(readSortKeys("Query", QUERY)).hasSize(10);
    }

    @Test
    void removesEntriesAtUnconditionalWritesAndAtExpiry() {
        long pastSeconds = sendRequest("DescribeTable", "")
                        .at("/Table/CreationDateTime")
                        .decimalValue()
                        .longValue()
                - 100;
        IntStream.range(0, 3).forEach(index -> putItem("a", index, ",'amount':{'N':'1'}"));
        putItem("a", 3, ",'amount':{'N':'1'},'expiry':{'N':'%d'}".formatted(pastSeconds));
        putItem("a", 0, "");
        sendRequest("DeleteItem", "'Key':" + formatItem("a", 1, ""));
        assertThat(readSortKeys("Query", QUERY)).containsExactly(2, 3);

        sendRequest("UpdateTimeToLive", "'TimeToLiveSpecification':{'Enabled':true,'AttributeName':'expiry'}");
        scenario.scheduler.runFor(25 * SECOND);
        assertThat(readSortKeys("Query", QUERY)).containsExactly(2);
    }

    @Test
    void keepsEntriesForAnUndeletionAndDiscardsThemAtAPurge() {
        putItem("a", 1, ",'amount':{'N':'1'}");
        var table = getSchema().getTable();
        String tableId = deleteTable();
        api.staleTables.put("events", table);
        assertThat(getErrorType(api.sendRequest("Query", formatBody(QUERY)))).isEqualTo("ResourceNotFoundException");
        sendRequest("UndeleteTable", tableId);
        assertThat(readSortKeys("Query", QUERY)).containsExactly(1);
        assertThat(listStoredRows()).anyMatch(row -> KeyLayout.isIndexEntry(row.key()));

        sendRequest("PurgeTable", deleteTable());
        scenario.scheduler.runFor(70 * SECOND);
        assertThat(listStoredRows()).isEmpty();
    }

    /** Returns the member TableId. */
    private String deleteTable() {
        return "'TableId':'%s'"
                .formatted(sendRequest("DeleteTable", "")
                        .at("/TableDescription/TableId")
                        .asString());
    }

    private KeySchema getSchema() {
        scenario.scheduler.runFor(SECOND);
        return new KeySchema(scenario.cluster
                .listLoops()
                .getFirst()
                .getNodeLoop()
                .getCatalog()
                .getTable("events"));
    }

    private int countEntryWrites() {
        byte[] entryKey =
                getSchema().resolveIndex("by-amount").encodeKey(Items.encode(Map.of("p", "a", "s", 1, "amount", 5)));
        return scenario.cluster.timestamps.listWrites(entryKey).size();
    }

    /** Returns the items and entries of all replicas. */
    private List<Row> listStoredRows() {
        scenario.scheduler.runFor(SECOND);
        var keys =
                new KeyRange(KeyLayout.createBound(KeyLayout.FIRST_USER_TABLE_ID, 0, 1), new byte[] {Byte.MAX_VALUE});
        List<Row> rows = new ArrayList<>();
        for (int shard : scenario.cluster.ranges.streamDataShards().toArray()) {
            for (ClusterInspector.Replica replica : scenario.simulation.inspector.listReplicas(shard)) {
                var store = replica.loop().getNodeLoop().getStorage().getStore(shard);
                rows.addAll(scenario.cluster.<List<Row>>awaitResult(
                        () -> "no rows from shard=" + shard,
                        callback -> replica.loop()
                                .execute(() ->
                                        store.scan(keys, false, Integer.MAX_VALUE, Integer.MAX_VALUE, callback))));
            }
        }
        return rows;
    }

    /** Reads all pages. */
    private List<Integer> readSortKeys(String operation, String members) {
        List<Integer> sortKeys = new ArrayList<>();
        JsonNode lastKey = null;
        do {
            JsonNode page =
                    sendRequest(operation, members + (lastKey == null ? "" : ",'ExclusiveStartKey':" + lastKey));
            page.get("Items").forEach(item -> sortKeys.add(item.at("/s/N").asInt()));
            lastKey = page.get("LastEvaluatedKey");
        } while (lastKey != null);
        return sortKeys;
    }

    private void putItem(String partition, int sortKey, String attributes) {
        sendRequest("PutItem", "'Item':" + formatItem(partition, sortKey, attributes));
    }

    private JsonNode sendRequest(String operation, String members) {
        return api.sendSuccessfulRequest(operation, formatBody(members));
    }

    private void assertInvalid(String operation, String members, String expectedMessage) {
        assertThat(api.sendRequest(operation, formatBody(members)).toString())
                .contains("ValidationException", expectedMessage);
    }

    private void assertInvalidDefinition(String text, String replacement, String expectedMessage) {
        assertThat(api.sendRequest("CreateTable", DEFINITION.replace(text, replacement))
                        .toString())
                .contains("ValidationException", expectedMessage);
    }

    private static String formatBody(String members) {
        return "{" + TABLE + (members.isEmpty() ? "" : ",") + members + "}";
    }

    private static String formatPuts(int count, String attributes, String members) {
        return IntStream.range(0, count)
                .mapToObj(
                        index -> "{'Put':{%s,'Item':%s}}".formatted(TABLE, formatItem("p" + index, index, attributes)))
                .collect(Collectors.joining(",", "{'TransactItems':[", "]" + members + "}"));
    }

    private static String formatUpdate(int sortKey, String attribute, String value) {
        return "'Key':%s,'UpdateExpression':'SET %s = :v','ExpressionAttributeValues':{':v':%s}"
                .formatted(formatItem("a", sortKey, ""), attribute, value);
    }

    private static String formatItem(String partition, int sortKey, String attributes) {
        return "{'p':{'S':'%s'},'s':{'N':'%d'}%s}".formatted(partition, sortKey, attributes);
    }

    private static String formatBinary(String hexadecimal) {
        return "{'B':'%s'}"
                .formatted(Base64.getEncoder().encodeToString(HexFormat.of().parseHex(hexadecimal)));
    }

    private static String formatIndex(String name, String sortKey, String projection) {
        return "{'IndexName':'%s','KeySchema':%s,'Projection':{'ProjectionType':%s}}"
                .formatted(name, formatKeys(sortKey), projection);
    }

    private static String formatKeys(String sortKey) {
        return "[{'AttributeName':'p','KeyType':'HASH'},{'AttributeName':'%s','KeyType':'RANGE'}]".formatted(sortKey);
    }
}
