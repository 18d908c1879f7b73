package wold.tools.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import wold.tools.bench.Parallel;

/** Counts the items of a table by a parallel scan. */
record ItemCounter(ClusterClient cluster, int concurrency, Throttle throttle) {
    /** Each page holds up to 1 MB of a node's read memory. */
    private static final int MAX_SEGMENT_COUNT = 16;

    private static final int BYTES_PER_READ_UNIT = 4_096;

    /** The count ends early if the table is deleted or renamed. */
    long countItems(String tableName) {
        int segmentCount = Math.min(concurrency, MAX_SEGMENT_COUNT);
        var itemCount = new LongAdder();
        Parallel.runTasks(segmentCount, segmentCount, segment -> {
            Map<String, Object> request = new HashMap<>(Map.of(
                    "TableName",
                    tableName,
                    "Select",
                    "COUNT",
                    "ConsistentRead",
                    true,
                    "ReturnConsumedCapacity",
                    "TOTAL",
                    "Segment",
                    segment,
                    "TotalSegments",
                    segmentCount));
            JsonNode page;
            do {
                page = cluster.callUnlessError("Scan", request, "ResourceNotFoundException")
                        .orElse(MissingNode.getInstance());
                itemCount.add(page.path("Count").asLong(0));
                throttle.acquireBytes(page.at("/ConsumedCapacity/CapacityUnits").asLong(0) * BYTES_PER_READ_UNIT);
                request.put("ExclusiveStartKey", page.path("LastEvaluatedKey"));
            } while (page.has("LastEvaluatedKey"));
        });
        return itemCount.sum();
    }
}
