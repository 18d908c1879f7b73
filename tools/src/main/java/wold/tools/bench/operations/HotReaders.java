package wold.tools.bench.operations;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.bench.Parallel;
import wold.tools.bench.driver.LoadPlan;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.operations.ClosedLoop.Operation;
import wold.tools.bench.report.Report;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.RequestWriter;

/** Reads the hot merchants' counters with every read operation while purchases write them, to expose starvation. */
public final class HotReaders {
    public static final int DEFAULT_CLIENT_COUNT = 8;

    private static final int[] KEY_COUNTS = {2, 4, 25};

    /** Each segment of the counters table is then a few shards. */
    private static final int SEGMENT_COUNT = 256;

    private final String tableName;
    /** The hot counters, and then enough others for the largest read. */
    private final List<JsonNode> keys;

    private final int hotKeyCount;
    private final int clientCount;
    private final Map<String, ClosedLoop> loopByName = new LinkedHashMap<>();

    /** Starts {@code clientCount} readers for each operation and size. */
    public HotReaders(BlockingClient client, LoadPlan plan, int clientCount) {
        this.clientCount = clientCount;
        hotKeyCount = plan.mix().hotMerchantCount();
        int keyCount = Math.clamp(
                KEY_COUNTS[KEY_COUNTS.length - 1],
                hotKeyCount,
                Math.max(hotKeyCount, plan.dataset().merchantCount() / 2));
        tableName = plan.dataset().getTable(Entity.COUNTER).name();
        var writer = new RequestWriter(plan.dataset());
        keys = IntStream.range(0, keyCount)
                .mapToObj(rank ->
                        JsonMapper.shared().readTree(writer.writeKey(Entity.COUNTER, Dataset.getActiveMerchant(rank))))
                .toList();
        startLoop(
                client,
                new Operation(
                        "GetItem",
                        "1",
                        _ -> createGet(drawKeys(1).getFirst()),
                        response -> SampleTable.countPresent(List.of(response))));
        startLoop(
                client,
                new Operation(
                        "Query",
                        "1",
                        _ -> createQuery(),
                        response ->
                                SampleTable.requireCount(response.path("Items").size(), 1)));
        startLoop(
                client,
                new Operation(
                        "Scan",
                        "page",
                        _ -> createScan(),
                        response -> response.path("Items").size()));
        IntStream.of(KEY_COUNTS)
                .map(count -> Math.min(count, keys.size()))
                .distinct()
                .forEach(count -> {
                    String size = Integer.toString(count);
                    startLoop(
                            client,
                            new Operation(
                                    "BatchGetItem",
                                    size,
                                    _ -> Map.of("RequestItems", Map.of(tableName, Map.of("Keys", drawKeys(count)))),
                                    response -> response.path("Responses")
                                            .path(tableName)
                                            .size()));
                    startLoop(
                            client,
                            new Operation(
                                    "TransactGetItems",
                                    size,
                                    _ -> Map.of(
                                            "TransactItems",
                                            drawKeys(count).stream()
                                                    .map(key -> Map.of("Get", createGet(key)))
                                                    .toList()),
                                    response -> SampleTable.countPresent(List.copyOf(
                                            response.path("Responses").values()))));
                });
    }

    private void startLoop(BlockingClient client, Operation operation) {
        loopByName.put(
                "hot_" + operation.name() + "_" + operation.size(), new ClosedLoop(client, operation, clientCount));
    }

    public void stopReaders(Report report) {
        loopByName.forEach((name, loop) -> loop.addFigures(report.addLine(name)));
        Parallel.runTasks(
                loopByName.size(),
                loopByName.size(),
                index -> List.copyOf(loopByName.values()).get((int) index).stopClients());
    }

    private List<JsonNode> drawKeys(int count) {
        return ThreadLocalRandom.current()
                .ints(0, Math.max(count, hotKeyCount))
                .distinct()
                .limit(count)
                .mapToObj(keys::get)
                .toList();
    }

    private Object createGet(JsonNode key) {
        return Map.of("TableName", tableName, "Key", key);
    }

    private Object createQuery() {
        return Map.of(
                "TableName",
                tableName,
                "KeyConditionExpression",
                "merchant_id = :id",
                "ExpressionAttributeValues",
                Map.of(":id", drawKeys(1).getFirst().path("merchant_id")));
    }

    private Object createScan() {
        return Map.of(
                "TableName", tableName,
                "Segment", ThreadLocalRandom.current().nextInt(SEGMENT_COUNT),
                "TotalSegments", SEGMENT_COUNT);
    }
}
