package wold.catalog;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.CoalescingQueue;
import wold.metadata.ControlContext;
import wold.metadata.MapChange;
import wold.metadata.MapStatus;
import wold.metadata.MetadataClient;
import wold.transaction.client.Database;

/** Finishes the deletion of a table that is marked as deleting: drops it on every shard, then frees its name. */
public final class TableDropper {
    private final ControlContext context;
    private final Database database;
    private final MetadataClient metadata;
    private final Map<Integer, CoalescingQueue> queueByTableId = new HashMap<>();

    public TableDropper(ControlContext context, Database database, MetadataClient metadata) {
        this.context = context;
        this.database = database;
        this.metadata = metadata;
    }

    /** Answers UNAVAILABLE if no shard answers for the update timeout. Several nodes may run it for one table. */
    public void dropTable(TableDefinition table, Consumer<MapStatus> callback) {
        queueByTableId
                .computeIfAbsent(table.id(), _ -> new CoalescingQueue(onDone -> broadcastDrop(table, onDone)))
                .requestRun(status -> {
                    queueByTableId.computeIfPresent(table.id(), (_, queue) -> queue.isIdle() ? null : queue);
                    callback.accept(status);
                });
    }

    private void broadcastDrop(TableDefinition table, Consumer<MapStatus> callback) {
        new ShardBroadcast(context, (shard, onResult) -> database.dropTable(table.id(), shard, onResult), status -> {
                    if (status == MapStatus.OK) {
                        metadata.updateMap(map -> removeTable(map, table), callback);
                    } else {
                        callback.accept(status);
                    }
                })
                .startRequests();
    }

    private MapChange.Outcome removeTable(ClusterMap map, TableDefinition table) {
        TableDefinition current = map.tables().get(table.name());
        boolean present = current != null && current.id() == table.id();
        return MapChange.Outcome.accept(
                present
                        ? map.withoutTable(table.name())
                                .withTableDeletions(map.tableDeletions().withDeletion(table))
                        : map);
    }
}
