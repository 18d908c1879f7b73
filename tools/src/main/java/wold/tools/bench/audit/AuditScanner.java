package wold.tools.bench.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.Generator;
import wold.tools.bench.Parallel;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;

/** Scans one generator's segments of every table. No transaction may be running on those tables. */
public final class AuditScanner {
    /** Many more segments than threads, so that the threads finish together. */
    private static final int MIN_SEGMENT_COUNT = 1024;

    /** The same for every generator, because all must use the same number of segments. */
    private static final int MIN_SEGMENTS_PER_GENERATOR = 64;

    private static final String PROJECTION =
            "member_id, event_id, merchant_id, amount, balance, purchase_count, points_total, #status";

    private AuditScanner() {}

    /** {@code progress} receives the item count of each segment, from any thread. */
    public static Audit scanTables(
            BlockingClient client,
            Dataset dataset,
            int runTag,
            Generator generator,
            int concurrency,
            LongConsumer progress) {
        List<Dataset.Table> tables = dataset.listTables();
        int segmentCount = Math.max(MIN_SEGMENT_COUNT, MIN_SEGMENTS_PER_GENERATOR * generator.count());
        Audit total = Audit.createEmpty();
        Parallel.runTasks(generator.countOwned(segmentCount) * tables.size(), concurrency, task -> {
            Map<String, Object> request = new HashMap<>(Map.of(
                    "TableName",
                    tables.get((int) (task % tables.size())).name(),
                    "Segment",
                    generator.getOwnedIndex(task / tables.size()),
                    "TotalSegments",
                    segmentCount,
                    "ConsistentRead",
                    true,
                    "ProjectionExpression",
                    PROJECTION,
                    "ExpressionAttributeNames",
                    Map.of("#status", "status")));
            Audit audit = Audit.createEmpty();
            var reader = new PageReader(audit, dataset.keyType(), runTag);
            JsonNode lastKey;
            do {
                lastKey = reader.readPage(client.callRaw("Scan", BlockingClient.encodeRequest(request))
                        .body());
                request.put("ExclusiveStartKey", lastKey);
            } while (lastKey != null);
            progress.accept(LongStream.of(audit.itemCounts()).sum());
            synchronized (total) {
                total.merge(audit);
            }
        });
        return total;
    }
}
