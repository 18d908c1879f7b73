package wold.tools.bench.audit;

import java.util.Arrays;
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
        List<Map<String, Object>> sources = dataset.listTables().stream()
                .map(table -> Map.<String, Object>of(
                        "TableName",
                        table.name(),
                        "ProjectionExpression",
                        PROJECTION,
                        "ExpressionAttributeNames",
                        Map.of("#status", "status")))
                .toList();
        return scanSources(shards, dataset, runTag, concurrency, sources, progress, streamAudit);
    }

    /** Adds a violation to {@code scanned}, which has only the result of the tables' scan, unless the index has the same event rows. */
    public static void compareEventIndex(
            ShardClients shards, Dataset dataset, int runTag, int concurrency, String indexName, Audit scanned) {
        Map<String, Object> source =
                Map.of("TableName", dataset.getTable(Dataset.Entity.EVENT).name(), "IndexName", indexName);
        Audit indexed = scanSources(shards, dataset, runTag, concurrency, List.of(source), _ -> {}, null);
        indexed.violations().forEach(scanned::recordViolation);
        if (!Arrays.equals(indexed.events().sums(), scanned.events().sums())
                || indexed.countItems(Dataset.Entity.EVENT) != scanned.countItems(Dataset.Entity.EVENT)
                || indexed.countHistoryRows() != scanned.countHistoryRows()) {
            scanned.recordViolation("the event rows in the index " + indexName + " differ from those of the table");
        }
    }

    /** Each of {@code sources} has the members of a Scan that select a table or index. */
    private static Audit scanSources(
            ShardClients shards,
            Dataset dataset,
            int runTag,
            int concurrency,
            List<Map<String, Object>> sources,
            LongConsumer progress,
            @Nullable StreamAudit streamAudit) {
        List<Integer> ownedShards = shards.getOwnedShards();
        int segmentsPerShard = Math.ceilDiv(MIN_SEGMENT_COUNT, shards.getShardCount());
        Audit total = Audit.createEmpty();
        Parallel.runTasks((long) ownedShards.size() * segmentsPerShard * sources.size(), concurrency, task -> {
            int shard = ownedShards.get((int) (task % ownedShards.size()));
            int shardTask = (int) (task / ownedShards.size());

            Map<String, Object> request = new HashMap<>(sources.get(shardTask % sources.size()));
            request.putAll(Map.of(
                    "Segment",
                    shard * segmentsPerShard + shardTask / sources.size(),
                    "TotalSegments",
                    segmentsPerShard * shards.getShardCount(),
                    "ConsistentRead",
                    true));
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
