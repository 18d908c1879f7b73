package wold.catalog;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import wold.item.HashRange;
import wold.item.IndexDefinition;
import wold.item.IndexSchema;
import wold.item.IndexStatus;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.Value;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MapWriter;
import wold.transaction.client.Database;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.IndexResult;
import wold.transaction.protocol.Result;

/** The controller's work on global indexes: rounds over all shards that continue a backfill and sum its progress, or drop an index. */
final class IndexMaintenance {
    /** Every node processes every version of the map. */
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long PAUSE_NANOS_PER_SHARD = TimeUnit.MILLISECONDS.toNanos(1);

    /** Identifies the round of {@link #dropOldIndexes}. */
    private static final int OLD_INDEXES_ID = 0;

    private final ControlContext context;
    private final MapWriter writer;
    private final Database database;
    private final Set<Integer> busyIndexIds = new HashSet<>();
    private final Set<Integer> recentlyReportedIds = new HashSet<>();
    private final Set<Integer> emptiedIndexIds = new HashSet<>();
    private int broadcastMinIndexId;

    IndexMaintenance(ControlContext context, MapWriter writer, Database database) {
        this.context = context;
        this.writer = writer;
        this.database = database;
    }

    void runStep() {
        dropOldIndexes();
        Set<Integer> failedIds = new HashSet<>();
        for (TableDefinition table : context.getMap().tables().values()) {
            for (IndexDefinition index : table.indexes()) {
                if (index.status().state() == IndexStatus.State.FAILED) {
                    failedIds.add(index.id());
                }
                if (table.isActive() && index.status().isDeleting() && busyIndexIds.add(index.id())) {
                    runRound(
                            index.id(),
                            (shard, onResult) -> database.dropTable(index.id(), shard, onResult),
                            () -> updateTable(
                                    table, index.id(), current -> GlobalIndexChanges.removeIndex(current, index.id())));
                } else if (table.isActive() && index.status().isFailing() && busyIndexIds.add(index.id())) {
                    finishFailure(table, index);
                } else if (table.isActive()
                        && index.status().state() == IndexStatus.State.BACKFILLING
                        && busyIndexIds.add(index.id())) {
                    pollBackfill(table, index);
                } else if (index.status().state() == IndexStatus.State.FAILED
                        && !emptiedIndexIds.contains(index.id())
                        && busyIndexIds.add(index.id())) {
                    dropFailedIndex(index.id());
                }
            }
        }
        emptiedIndexIds.retainAll(failedIds);
    }

    /** Each controller of a recovered cluster does this once. */
    private void dropOldIndexes() {
        int minIndexId = GlobalIndexChanges.findMinIndexId(context.getMap());
        if (minIndexId > broadcastMinIndexId && busyIndexIds.add(OLD_INDEXES_ID)) {
            runRound(
                    OLD_INDEXES_ID,
                    (shard, onResult) ->
                            database.sendIndexRequest(new IndexRequest.DropIndexes(minIndexId), shard, onResult),
                    () -> {
                        broadcastMinIndexId = minIndexId;
                        finishRound(OLD_INDEXES_ID);
                    });
        }
    }

    /** The failure is reported only once no shard enforces the index for a gateway with an older map. */
    private void finishFailure(TableDefinition table, IndexDefinition index) {
        runRound(index.id(), (shard, onResult) -> database.dropTable(index.id(), shard, onResult), () -> {
            IndexStatus failed = index.status().withState(IndexStatus.State.FAILED);
            updateTable(table, index.id(), current -> GlobalIndexChanges.recordBackfill(current, index.id(), failed));
        });
    }

    /** No write maintains its entries, so they would outlast their items. Each controller does this once. */
    private void dropFailedIndex(int indexId) {
        runRound(indexId, (shard, onResult) -> database.dropTable(indexId, shard, onResult), () -> {
            emptiedIndexIds.add(indexId);
            finishRound(indexId);
        });
    }

    private void pollBackfill(TableDefinition table, IndexDefinition index) {
        IndexSchema schema = new KeySchema(table).resolveIndex(index.name());
        var progressByStart = new TreeMap<Long, IndexResult.Progress>();
        runRound(
                index.id(),
                (shard, onResult) -> database.sendIndexRequest(new IndexRequest.Backfill(schema), shard, result -> {
                    if (result instanceof Result.Index(IndexResult.Progress progress)) {
                        progressByStart.put(progress.range().start(), progress);
                        onResult.accept(new Result.Committed());
                    } else {
                        onResult.accept(result);
                    }
                }),
                () -> reportStatus(table, index, sumProgress(progressByStart.values())));
    }

    /** {@code reports} are in hash order. A split during the round leaves a gap or an overlap, so that the round proves nothing. */
    private static IndexStatus sumProgress(Collection<IndexResult.Progress> reports) {
        long remainingHashCount = 0;
        long endHash = 0;
        long indexedCount = 0;
        long skippedCount = 0;
        Value duplicateKey = null;
        for (IndexResult.Progress report : reports) {
            remainingHashCount +=
                    report.remainingHashCount() + Math.abs(report.range().start() - endHash);
            endHash = report.range().end();
            indexedCount += report.status().indexedCount();
            skippedCount += report.status().skippedCount();
            duplicateKey = duplicateKey == null ? report.status().duplicateKey() : duplicateKey;
        }
        long copiedHashCount = Math.max(0, endHash - remainingHashCount);
        IndexStatus.State state = duplicateKey != null
                ? IndexStatus.State.FAILED
                : copiedHashCount == HashRange.HASH_COUNT ? IndexStatus.State.ACTIVE : IndexStatus.State.BACKFILLING;
        return new IndexStatus(
                state, (int) (100 * copiedHashCount / HashRange.HASH_COUNT), indexedCount, skippedCount, duplicateKey);
    }

    private void reportStatus(TableDefinition table, IndexDefinition index, IndexStatus status) {
        if (status.state() != IndexStatus.State.BACKFILLING
                || (!status.equals(index.status()) && recentlyReportedIds.add(index.id()))) {
            context.scheduleOnce(PROGRESS_INTERVAL_NANOS, () -> recentlyReportedIds.remove(index.id()));
            IndexStatus recorded = status.state() == IndexStatus.State.FAILED
                    ? status.withState(IndexStatus.State.BACKFILLING)
                    : status;
            updateTable(table, index.id(), current -> GlobalIndexChanges.recordBackfill(current, index.id(), recorded));
        } else {
            finishRound(index.id());
        }
    }

    private void runRound(int indexId, BiConsumer<Integer, Consumer<Result>> request, Runnable onSuccess) {
        new ShardBroadcast(context, request, status -> {
                    if (status == MapStatus.OK) {
                        onSuccess.run();
                    } else {
                        finishRound(indexId);
                    }
                })
                .startRequests();
    }

    private void finishRound(int indexId) {
        context.scheduleOnce(
                PAUSE_NANOS_PER_SHARD * context.getTopology().getRanges().getGroupCount(),
                () -> busyIndexIds.remove(indexId));
    }

    private void updateTable(TableDefinition table, int indexId, UnaryOperator<TableDefinition> change) {
        writer.updateMap(
                map -> {
                    TableDefinition current = map.tables().get(table.name());
                    if (current == null || current.id() != table.id() || !current.isActive()) {
                        return Outcome.accept(map);
                    }
                    TableDefinition changed = change.apply(current);
                    return Outcome.accept(map.withTable(changed)
                            .withTableDeletions(map.tableDeletions().withRemovedIndexes(current, changed)));
                },
                _ -> finishRound(indexId));
    }
}
