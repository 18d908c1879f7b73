package wold.tools.bench.operations;

import static wold.tools.bench.TableSetup.defineAttribute;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.BenchException;
import wold.tools.bench.Parallel;
import wold.tools.bench.TableSetup;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.operations.ClosedLoop.Operation;

/**
 * A table of equally sized items, and every item operation on it.
 *
 * @param batchSize the items in each batch, transaction, Query page or Scan page; at most 25
 * @param indexKind of an index whose sort key is the payload, and whose entry each put moves and no update touches
 */
record SampleTable(String name, String size, int itemCount, int itemBytes, int batchSize, IndexKind indexKind) {
    enum IndexKind {
        NONE,
        LOCAL,
        GLOBAL
    }

    private static final String INDEX_NAME = "by-payload";
    private static final int PARTITION_ITEMS = 25;
    private static final int SEGMENT_COUNT = 64;

    void fillTable(BlockingClient client, int concurrency) {
        TableSetup.createTable(client, describeSchema());
        Parallel.runTasks(itemCount / PARTITION_ITEMS, concurrency, partition -> {
            List<?> puts = LongStream.range(0, PARTITION_ITEMS)
                    .mapToObj(row -> createPutRequest(partition + row * (itemCount / PARTITION_ITEMS)))
                    .toList();
            TableSetup.writeBatch(client, BlockingClient.encodeRequest(Map.of("RequestItems", Map.of(name, puts))));
        });
    }

    List<Operation> listOperations() {
        return List.of(
                new Operation("GetItem", size, this::createKeyRequest, response -> countPresent(List.of(response))),
                new Operation(
                        "BatchGetItem",
                        size,
                        number -> Map.of(
                                "RequestItems", Map.of(name, Map.of("Keys", createBatch(number, this::createKey)))),
                        response -> requireCount(
                                response.path("Responses").path(name).size(),
                                batchSize
                                        - response.path("UnprocessedKeys")
                                                .path(name)
                                                .path("Keys")
                                                .size())),
                new Operation(
                        "TransactGetItems",
                        size,
                        number -> Map.of(
                                "TransactItems", createBatch(number, index -> Map.of("Get", createKeyRequest(index)))),
                        response -> requireCount(
                                countPresent(
                                        List.copyOf(response.path("Responses").values())),
                                batchSize)),
                new Operation(
                        "Query",
                        size,
                        this::createQuery,
                        response -> requireCount(response.path("Items").size(), batchSize)),
                new Operation(
                        "Scan",
                        size,
                        number -> Map.of(
                                "TableName",
                                name,
                                "Limit",
                                batchSize,
                                "Segment",
                                number % SEGMENT_COUNT,
                                "TotalSegments",
                                SEGMENT_COUNT),
                        response -> requireCount(
                                response.path("Items").size(),
                                response.path("Count").asInt())),
                new Operation("PutItem", size, this::createItemRequest, _ -> 1),
                new Operation("UpdateItem", size, this::createUpdate, _ -> 1),
                new Operation(
                        "BatchWriteItem",
                        size,
                        number -> Map.of("RequestItems", Map.of(name, createBatch(number, this::createPutRequest))),
                        response -> batchSize
                                - response.path("UnprocessedItems").path(name).size()),
                new Operation(
                        "TransactWriteItems",
                        size,
                        number -> Map.of(
                                "ClientRequestToken", UUID.randomUUID().toString(),
                                "TransactItems", createBatch(number, index -> Map.of("Put", createItemRequest(index)))),
                        _ -> batchSize),
                createDeletion());
    }

    /** Returns the reads of the index, and the operations on the table to compare with those of a table without one. */
    List<Operation> listIndexOperations() {
        Set<String> comparedNames = Set.of("Query", "PutItem", "UpdateItem", "TransactWriteItems");
        return Stream.concat(
                        Stream.of(
                                        createIndexQuery("entries", "ALL_PROJECTED_ATTRIBUTES"),
                                        createIndexQuery("fetch", "ALL_ATTRIBUTES"))
                                .limit(indexKind == IndexKind.LOCAL ? 2 : 1),
                        listOperations().stream().filter(operation -> comparedNames.contains(operation.name())))
                .toList();
    }

    private Operation createIndexQuery(String label, String select) {
        return new Operation(
                "Query",
                size + "_" + label,
                number -> {
                    var request = new HashMap<>(createQuery(number));
                    request.putAll(Map.of("IndexName", INDEX_NAME, "Select", select));
                    return request;
                },
                response -> requireCount(response.path("Items").size(), batchSize));
    }

    private Map<String, Object> describeSchema() {
        var request = new HashMap<>(TableSetup.describeSchema(name, List.of("pk", "sk"), "S"));
        if (indexKind != IndexKind.NONE) {
            request.put(
                    "AttributeDefinitions",
                    List.of(defineAttribute("pk", "S"), defineAttribute("sk", "S"), defineAttribute("payload", "B")));
            request.put(
                    indexKind == IndexKind.LOCAL ? "LocalSecondaryIndexes" : "GlobalSecondaryIndexes",
                    List.of(TableSetup.describeIndex(INDEX_NAME, List.of("pk", "payload"), "KEYS_ONLY")));
        }
        return request;
    }

    /** Deletions would empty any table within a second, so each one follows the PutItem of a new item. */
    private Operation createDeletion() {
        LongFunction<Map<String, Object>> keys =
                number -> Map.of("pk", Map.of("S", "deleted-" + number), "sk", Map.of("S", "row"));
        return new Operation(
                "DeleteItem",
                size,
                number -> Map.of(
                        "TableName", name, "Key", keys.apply(number), "ConditionExpression", "attribute_exists(pk)"),
                _ -> 1,
                new Operation(
                        "PutItem",
                        size,
                        number -> Map.of("TableName", name, "Item", createItem(keys.apply(number))),
                        _ -> 1));
    }

    /** Returns the number of items that a request of {@code operation} covers. */
    int getRequestWeight(Operation operation) {
        return operation.name().endsWith("Item") && !operation.name().startsWith("Batch") ? 1 : batchSize;
    }

    /** Consecutive requests use different items, so that they do not conflict. */
    private List<Object> createBatch(long number, LongFunction<Object> element) {
        return LongStream.range(number * batchSize, (number + 1) * batchSize)
                .mapToObj(element)
                .toList();
    }

    /** Consecutive indexes are in different partitions. */
    private Map<String, Object> createKey(long index) {
        int partitionCount = itemCount / PARTITION_ITEMS;
        return Map.of(
                "pk", Map.of("S", "partition-" + index % partitionCount),
                "sk", Map.of("S", "row-" + index % itemCount / partitionCount));
    }

    private Map<String, Object> createItem(Map<String, Object> key) {
        byte[] payload = new byte[itemBytes];
        ThreadLocalRandom.current().nextBytes(payload);
        Map<String, Object> item = new HashMap<>(key);
        item.put("payload", Map.of("B", payload));
        return item;
    }

    private Object createKeyRequest(long index) {
        return Map.of("TableName", name, "Key", createKey(index));
    }

    private Object createItemRequest(long index) {
        return Map.of("TableName", name, "Item", createItem(createKey(index)));
    }

    private Object createPutRequest(long index) {
        return Map.of("PutRequest", Map.of("Item", createItem(createKey(index))));
    }

    private Object createUpdate(long index) {
        return Map.of(
                "TableName",
                name,
                "Key",
                createKey(index),
                "UpdateExpression",
                "ADD update_count :one",
                "ExpressionAttributeValues",
                Map.of(":one", Map.of("N", "1")));
    }

    private Map<String, Object> createQuery(long index) {
        return Map.of(
                "TableName",
                name,
                "Limit",
                batchSize,
                "KeyConditionExpression",
                "pk = :pk",
                "ExpressionAttributeValues",
                Map.of(":pk", Map.of("S", "partition-" + index % (itemCount / PARTITION_ITEMS))));
    }

    /** Returns the size of {@code holders}, each of which must have an {@code Item}. */
    static int countPresent(List<JsonNode> holders) {
        return requireCount(
                (int) holders.stream().filter(holder -> holder.has("Item")).count(), holders.size());
    }

    static int requireCount(int count, int expectedCount) {
        if (count != expectedCount) {
            throw new BenchException("a response has %d items, expected %d".formatted(count, expectedCount));
        }
        return count;
    }
}
