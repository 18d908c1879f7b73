package wold.placement.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.Consumer;
import wold.item.TableDefinition;
import wold.placement.map.ClusterMap;
import wold.placement.map.ControlContext;
import wold.placement.map.MapChange;
import wold.placement.map.MapStatus;
import wold.placement.map.MetadataClient;
import wold.transaction.client.Database;
import wold.transaction.protocol.Result;

/** Finishes the deletion of a table that is marked as deleting: drops it on every shard, then frees its name. */
public final class TableDropper {
    private static final int MAX_CONCURRENT_SHARDS = 256;
    private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final ControlContext context;
    private final Database database;
    private final MetadataClient metadata;

    public TableDropper(ControlContext context, Database database, MetadataClient metadata) {
        this.context = context;
        this.database = database;
        this.metadata = metadata;
    }

    /** Answers UNAVAILABLE if no shard answers for the update timeout. Several nodes may run it for one table. */
    public void dropTable(TableDefinition table, Consumer<MapStatus> callback) {
        Deletion deletion = new Deletion(table, callback);
        for (int count = 0; count < MAX_CONCURRENT_SHARDS; count++) {
            deletion.dropNextShard();
        }
    }

    private final class Deletion {
        private final TableDefinition table;
        private final Consumer<MapStatus> callback;
        private final int shardCount = context.getTopology().getShardCount();
        private long lastProgressNanos = context.getNanos();
        private int nextShard;
        private int droppedCount;
        private boolean failed;

        Deletion(TableDefinition table, Consumer<MapStatus> callback) {
            this.table = table;
            this.callback = callback;
        }

        void dropNextShard() {
            if (nextShard < shardCount) {
                dropShard(nextShard++);
            }
        }

        private void dropShard(int shard) {
            database.dropTable(table.id(), shard, result -> handleResult(shard, result));
        }

        private void handleResult(int shard, Result result) {
            if (failed) {
                return;
            }
            if (result instanceof Result.Committed) {
                lastProgressNanos = context.getNanos();
                dropNextShard();
                if (++droppedCount == shardCount) {
                    metadata.updateMap(this::removeTable, callback);
                }
            } else if (context.getNanos() - lastProgressNanos
                    < context.settings().updateTimeoutNanos()) {
                context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, () -> dropShard(shard));
            } else {
                failed = true;
                callback.accept(MapStatus.UNAVAILABLE);
            }
        }

        private MapChange.Outcome removeTable(ClusterMap map) {
            TableDefinition current = map.tables().get(table.name());
            boolean present = current != null && current.id() == table.id();
            return MapChange.Outcome.accept(present ? map.withoutTable(table.name()) : map);
        }
    }
}
