package wold.catalog;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import wold.item.KeyLayout;
import wold.item.StreamDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.DeletedTables;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.runtime.IdRuns;
import wold.transaction.client.Database;

/**
 * The controller's rounds that make every shard forget the tables, indexes and streams that the map no longer lists. No later map
 * lists such an id again, so a round is safe after any delay. Each names all of them, so it makes up for any lost round.
 */
public final class IdRetirement {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final ControlContext context;
    private final Database database;
    private IdRuns retiredIds = new IdRuns();
    private long nextRoundNanos = Long.MIN_VALUE;

    IdRetirement(ControlContext context, Database database) {
        this.context = context;
        this.database = database;
    }

    void runStep() {
        ClusterMap map = context.getMap();
        if (context.getNanos() < nextRoundNanos) {
            return;
        }
        IdRuns ids = findRetiredIds(map);
        if (ids.equals(retiredIds)) {
            scheduleRound();
            return;
        }
        nextRoundNanos = Long.MAX_VALUE;
        new ShardBroadcast(context, (shard, onResult) -> database.retireIds(ids, shard, onResult), status -> {
                    retiredIds = status == MapStatus.OK ? ids : retiredIds;
                    scheduleRound();
                })
                .startRequests();
    }

    private void scheduleRound() {
        nextRoundNanos = context.getNanos() + INTERVAL_NANOS;
    }

    /** Returns the ids that {@code map} has assigned and no longer uses. Staging tables and unfinished deletions are among its tables. */
    public static IdRuns findRetiredIds(ClusterMap map) {
        var ids = new IdRuns();
        // Streams can have higher ids, which would denote the key spaces of other tables.
        ids.addIds(KeyLayout.FIRST_USER_TABLE_ID, Math.min(map.nextTableId(), KeyLayout.MAX_TABLE_ID + 1));
        IntStream storageIds = Stream.concat(
                        map.tables().values().stream(),
                        map.deletedTables().entries().stream().map(DeletedTables.Entry::table))
                .flatMap(table -> table.listStorageIds().stream())
                .mapToInt(Integer::intValue);
        IntStream.concat(storageIds, map.streams().entries().stream().mapToInt(StreamDefinition::id))
                .sorted()
                .forEach(id -> ids.updateValues(id, id + 1, _ -> 0));
        return ids;
    }
}
