package wold.tools.bench.audit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.Parallel;
import wold.tools.bench.ShardClients;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.HistoryRow;

/** Scans one generator's shards of every table. No transaction may be running on those tables. */
public final class AuditScanner {
    /** Many more segments than threads, so that the threads finish together. */
    private static final int MIN_SEGMENT_COUNT = 1024;

    private static final String PROJECTION =
            "member_id, event_id, merchant_id, amount, created_at, balance, purchase_count, points_total, #status";

    private AuditScanner() {}

    /** {@code progress} receives the item count of each segment, from any thread. */
    public static Audit scanTables(
            ShardClients shards,
            Dataset dataset,
            int runTag,
            int concurrency,
            LongConsumer progress,
            @Nullable StreamAudit streamAudit) {
        List<Dataset.Table> tables = dataset.listTables();
        List<Integer> ownedShards = shards.getOwnedShards();
        int segmentsPerShard = Math.ceilDiv(MIN_SEGMENT_COUNT, shards.getShardCount());
        Audit total = Audit.createEmpty();
        Parallel.runTasks((long) ownedShards.size() * segmentsPerShard * tables.size(), concurrency, task -> {
            int shard = ownedShards.get((int) (task % ownedShards.size()));
            int shardTask = (int) (task / ownedShards.size());

            Map<String, Object> request = new HashMap<>(Map.of(
                    "TableName",
                    tables.get(shardTask % tables.size()).name(),
                    "Segment",
                    shard * segmentsPerShard + shardTask / tables.size(),
                    "TotalSegments",
                    segmentsPerShard * shards.getShardCount(),
                    "ConsistentRead",
                    true,
                    "ProjectionExpression",
                    PROJECTION,
                    "ExpressionAttributeNames",
                    Map.of("#status", "status")));
            if (dataset.historyRowsPerMember() > 0) {
                // The nodes count every history row, and return a sample of them.
                request.put("FilterExpression", "NOT created_at < :sample_start");
                request.put(
                        "ExpressionAttributeValues",
                        Map.of(":sample_start", Map.of("N", Long.toString(HistoryRow.SAMPLE_START_MILLIS))));
            }
            Audit audit = Audit.createEmpty();
            var reader = new PageReader(audit, dataset, runTag);
            reader.streamAudit = streamAudit;
            JsonNode lastKey;
            do {
                lastKey = reader.readPage(shards.getClient(shard)
                        .callRaw("Scan", BlockingClient.encodeRequest(request))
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
