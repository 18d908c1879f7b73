package wold.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.item.TableDefinition.State;
import wold.item.TableHistory;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.CoalescingQueue;
import wold.metadata.ControlContext;
import wold.metadata.DeletedTables;
import wold.metadata.MapCache;
import wold.metadata.MapChange;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapStatus;
import wold.metadata.MetadataClient;
import wold.metadata.Requester;
import wold.transaction.client.Database;

/** The catalog as changes of the cluster map. */
public final class MapCatalog implements Catalog {
    /** No table or key is added beyond this map size, so that nodes can still be added. */
    private static final int MAX_MAP_BYTES = 256 << 10;

    /** Exceeds the lag of a running node's arrival stamps: their interval, and the delay of cluster time between sites. */
    private static final long ACTIVATION_DELAY_MILLIS = 400;

    private final MapCache cache;
    private final MetadataClient metadata;
    private final TableTransitions transitions;
    private final SiteClocks siteClocks;
    private final ControlContext context;
    private final Database database;
    private final CoalescingQueue fenceQueue;
    private final @Nullable Requester requester;

    public MapCatalog(
            ControlContext context,
            Database database,
            MetadataClient metadata,
            TableTransitions transitions,
            SiteClocks siteClocks,
            @Nullable Requester requester) {
        this(context, database, metadata, transitions, siteClocks, createFenceQueue(context, database), requester);
    }

    private MapCatalog(
            ControlContext context,
            Database database,
            MetadataClient metadata,
            TableTransitions transitions,
            SiteClocks siteClocks,
            CoalescingQueue fenceQueue,
            @Nullable Requester requester) {
        this.fenceQueue = fenceQueue;
        this.context = context;
        this.database = database;
        this.metadata = metadata;
        this.transitions = transitions;
        this.siteClocks = siteClocks;
        this.requester = requester;
        cache = context.cache();
    }

    @Override
    public Catalog bindRequester(Requester boundRequester) {
        return new MapCatalog(context, database, metadata, transitions, siteClocks, fenceQueue, boundRequester);
    }

    @Override
    public long getMedianWallMillis() {
        return siteClocks.getMedianWallMillis();
    }

    @Override
    public void resetDateFloors(Consumer<MapStatus> callback) {
        long signedSeconds = Objects.requireNonNull(requester).signedSeconds();
        new ShardBroadcast(
                        context, (shard, onResult) -> database.resetDateFloor(signedSeconds, shard, onResult), callback)
                .startRequests();
    }

    @Override
    public int getDeletionCount() {
        return cache.getMap().tableDeletions().count();
    }

    @Override
    public long getVersion() {
        return cache.getMap().version();
    }

    @Override
    public boolean mayHaveUnfencedKey() {
        return cache.mayHaveUnfencedKey();
    }

    @Override
    public void fenceShards(Consumer<MapStatus> callback) {
        fenceQueue.requestRun(callback);
    }

    private static CoalescingQueue createFenceQueue(ControlContext context, Database database) {
        return new CoalescingQueue(callback -> {
            long version = context.getMap().version();
            new ShardBroadcast(context, (shard, onResult) -> database.fenceMap(version, shard, onResult), callback)
                    .startRequests();
        });
    }

    @Override
    public @Nullable TableDefinition getTable(String name) {
        return cache.getMap().tables().get(name);
    }

    @Override
    public DeletedTables getDeletedTables() {
        return cache.getMap().deletedTables();
    }

    @Override
    public Collection<TableDefinition> getTables() {
        return cache.getMap().tables().values();
    }

    @Override
    public @Nullable AccessKey getAccessKey(String id) {
        return cache.isConfirmed() ? cache.getMap().accessKeys().get(id) : null;
    }

    @Override
    public Collection<AccessKey> getAccessKeys() {
        return cache.getMap().accessKeys().values();
    }

    @Override
    public void refresh(Consumer<MapStatus> callback) {
        metadata.refreshMap(callback);
    }

    @Override
    public void recordCall(Consumer<MapStatus> callback) {
        metadata.updateMap(requester, Outcome::accept, callback);
    }

    @Override
    public void createTable(
            TableDefinition definition, Consumer<TableDefinition> onEvaluated, Consumer<MapStatus> callback) {
        activateTables(
                map -> {
                    if (map.tables().containsKey(definition.name())) {
                        // Many clients create their tables at each start, and a delayed creation destroys nothing.
                        return new Outcome(map, MapStatus.ALREADY_EXISTS, /* recordsCall= */ false);
                    }
                    TableDefinition table = stampActivation(
                            map, definition.withState(map.nextTableId(), State.ACTIVE), RestorePoint.NONE);
                    onEvaluated.accept(table);
                    return Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withTable(table));
                },
                callback);
    }

    @Override
    public void updateTable(
            TableDefinition target, UnaryOperator<TableDefinition> change, Consumer<MapStatus> callback) {
        metadata.updateMap(
                requester,
                map -> {
                    TableDefinition table = map.tables().get(target.name());
                    if (table == null || !table.computeUuid().equals(target.computeUuid()) || !table.isActive()) {
                        return new Outcome(map, MapStatus.NOT_FOUND);
                    }
                    TableDefinition changed = change.apply(table);

                    // A full map must still allow clearing the protection, and removing tags.
                    return (table.timeToLiveAttribute() == null && changed.timeToLiveAttribute() != null)
                                    || changed.options().sumTagBytes()
                                            > table.options().sumTagBytes()
                            ? Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withTable(changed))
                            : Outcome.accept(map.withTable(changed));
                },
                callback);
    }

    @Override
    public void deleteTable(TableDefinition target, Consumer<MapStatus> callback) {
        metadata.updateMap(
                requester, map -> markDeleting(map, target), status -> finishTransition(status, target, callback));
    }

    @Override
    public void undeleteTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        activateTables(
                map -> markUndeleting(map, name, tableId),
                status -> finishTransition(status, getTable(name), callback));
    }

    @Override
    public void purgeTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        metadata.updateMap(
                requester,
                map -> map.deletedTables()
                        .findEntry(name, tableId)
                        .map(entry -> Outcome.accept(
                                map.withDeletedTables(map.deletedTables().withoutRetention(entry::equals))))
                        .orElse(new Outcome(map, MapStatus.NOT_FOUND)),
                status -> finishTransition(
                        status,
                        getDeletedTables()
                                .findEntry(name, tableId)
                                .map(DeletedTables.Entry::table)
                                .orElse(null),
                        callback));
    }

    /** {@code table} is null if another node has finished the transition. */
    private void finishTransition(MapStatus status, @Nullable TableDefinition table, Consumer<MapStatus> callback) {
        if (status == MapStatus.OK && table != null) {
            transitions.finishTransition(table.id(), callback);
        } else {
            callback.accept(status);
        }
    }

    private Outcome markUndeleting(ClusterMap map, String name, UUID tableId) {
        TableDefinition current = map.tables().get(name);
        if (current != null && current.state() != State.DELETING && current.isUndeletionOf(tableId)) {
            return Outcome.accept(map);
        }
        TableDefinition table = map.deletedTables()
                .findEntry(name, tableId)
                .filter(DeletedTables.Entry::isRetained)
                .map(DeletedTables.Entry::table)
                .orElse(null);
        if (table == null || current != null) {
            return new Outcome(map, table == null ? MapStatus.NOT_FOUND : MapStatus.ALREADY_EXISTS);
        }
        TableDefinition undeleted = stampActivation(
                map,
                table.withState(table.id(), State.UNDELETING)
                        .withHistory(table.history().withUndeletion()),
                table.history().restorePoint());
        return Outcome.acceptIfSmallerThan(
                MAX_MAP_BYTES,
                map,
                map.withTable(undeleted).withDeletedTables(map.deletedTables().withoutTable(table.id())));
    }

    @Override
    public void publishTables(List<TablePublication> publications, Consumer<MapStatus> callback) {
        activateTables(map -> renameTables(map, publications), callback);
    }

    /** A request whose stamp or date does not follow a table's activation cannot change it, so the answer waits until both have advanced. */
    private void activateTables(MapChange change, Consumer<MapStatus> callback) {
        long[] activationMillis = {0};
        metadata.updateMap(
                requester,
                map -> {
                    activationMillis[0] = database.getClusterMillis();
                    return change.applyTo(map);
                },
                status -> {
                    if (requester != null && status == MapStatus.OK) {
                        awaitLaterRequestTime(
                                activationMillis[0], requester.signedSeconds(), () -> callback.accept(status));
                    } else {
                        callback.accept(status);
                    }
                });
    }

    /** The wall clock only shortens the wait, for clients with a timeout of 1 s. If it is ahead of the client's, a change needs a retry. */
    private void awaitLaterRequestTime(long activationMillis, long signedSeconds, Runnable task) {
        long ageMillis = database.getClusterMillis() - activationMillis;
        long dateDelayMillis = Math.min(
                TableHistory.DATE_RESOLUTION_MILLIS - ageMillis,
                SECONDS.toMillis(signedSeconds + 1) - context.loop().clock().getWallMillis());
        long delayMillis = Math.max(ACTIVATION_DELAY_MILLIS - ageMillis, dateDelayMillis);
        if (delayMillis > 0) {
            context.timers()
                    .scheduleTask(delayMillis, () -> awaitLaterRequestTime(activationMillis, signedSeconds, task));
        } else {
            task.run();
        }
    }

    private TableDefinition stampActivation(ClusterMap map, TableDefinition table, RestorePoint restorePoint) {
        return table.withHistory(table.history()
                .withLegacyTableId(map.tableDeletions().findLegacyTableId(table.name()))
                .withActivation(
                        database.getClusterMillis(), requester == null ? 0 : requester.signedSeconds(), restorePoint));
    }

    private Outcome renameTables(ClusterMap map, List<TablePublication> publications) {
        ClusterMap changed = map;
        for (TablePublication publication : publications) {
            TableDefinition table = map.tables().get(publication.stagingName());
            if (table == null || !table.isActive() || !publication.matchesTable(table)) {
                return new Outcome(map, MapStatus.NOT_FOUND);
            }
            if (changed.tables().containsKey(publication.name())) {
                return new Outcome(map, MapStatus.ALREADY_EXISTS);
            }

            RestorePoint restorePoint = map.tableDeletions()
                    .createPointForRestoredTable(publication.name(), publication.sourceTableId(), publication.epoch());
            changed = changed.withoutTable(table.name())
                    .withTable(stampActivation(map, publication.applyTo(table), restorePoint));
        }
        return Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, changed);
    }

    @Override
    public void addAccessKey(AccessKey accessKey, Consumer<MapStatus> callback) {
        metadata.updateMap(
                requester,
                // A node compares the first key's secret with its configuration at each start.
                map -> map.accessKeys().containsKey(accessKey.id())
                                || cache.getBootstrapMap().accessKeys().containsKey(accessKey.id())
                        ? new Outcome(map, MapStatus.ALREADY_EXISTS)
                        : Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withAccessKey(accessKey)),
                callback);
    }

    @Override
    public void revokeAccessKey(String id, Consumer<MapStatus> callback) {
        metadata.updateMap(
                requester,
                map -> {
                    if (!map.accessKeys().containsKey(id)) {
                        return new Outcome(map, MapStatus.NOT_FOUND);
                    }
                    ClusterMap changed = map.withoutAccessKey(id);
                    return changed.accessKeys().values().stream().anyMatch(AccessKey::adminRights)
                            ? Outcome.accept(changed)
                            : new Outcome(map, MapStatus.PROTECTED);
                },
                callback);
    }

    private static Outcome markDeleting(ClusterMap map, TableDefinition target) {
        TableDefinition table = map.tables().get(target.name());
        if (table == null || !table.computeUuid().equals(target.computeUuid())) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        return table.deletionProtected()
                ? new Outcome(map, MapStatus.PROTECTED)
                : Outcome.accept(map.withTable(table.withState(
                        table.id(),
                        table.state() == State.PURGING || TableDefinition.isStagingName(table.name())
                                ? State.PURGING
                                : State.DELETING)));
    }
}
