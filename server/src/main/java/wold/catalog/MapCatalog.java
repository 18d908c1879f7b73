package wold.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.item.TableHistory;
import wold.metadata.AccessKey;
import wold.metadata.BackupCommand;
import wold.metadata.Backups;
import wold.metadata.DeletedTables;
import wold.metadata.ExecutedCalls;
import wold.metadata.MapCommand;
import wold.metadata.MapResult;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.metadata.Streams;
import wold.metadata.TableDeletions;
import wold.metadata.TableEvents;
import wold.metadata.TablePublication;
import wold.metadata.TableUpdate;
import wold.metadata.distribution.CoalescingQueue;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MapCache;
import wold.metadata.distribution.MetadataClient;
import wold.routing.Topology;
import wold.transaction.client.Database;

/** The catalog as changes of the cluster map. */
public final class MapCatalog implements Catalog {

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
    public long getMedianWallMillis(long preferredMillis) {
        return siteClocks.getMedianWallMillis(preferredMillis);
    }

    @Override
    public void resetDateFloors(Consumer<MapStatus> callback) {
        long signedSeconds = Objects.requireNonNull(requester).signedSeconds();
        new ShardBroadcast(
                        context, (shard, onResult) -> database.resetDateFloor(signedSeconds, shard, onResult), callback)
                .startRequests();
    }

    @Override
    public TableDeletions getTableDeletions() {
        return cache.getMap().tableDeletions();
    }

    @Override
    public boolean isVersion6Active() {
        return cache.getMap().versions().isVersion6Active();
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
        return cache.isConfirmed() ? cache.getMap().findAccessKey(id) : null;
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
    public void recordCall(String errorType, IntConsumer onApplied, Consumer<MapStatus> callback) {
        sendCommand(MapCommand.RecordCall.createRefusal(errorType), status -> {
            ExecutedCalls.CallOutcome outcome = status == MapStatus.REPEATED
                    ? cache.getMap().executedCalls().findOutcome(Objects.requireNonNull(requester))
                    : null;
            if (outcome != null && outcome.status() == MapStatus.OK) {
                onApplied.accept(outcome.tableId());
            } else {
                callback.accept(status);
            }
        });
    }

    @Override
    public void createTable(
            TableDefinition definition,
            @Nullable StreamView streamView,
            Consumer<TableDefinition> onCreated,
            Consumer<MapStatus> callback) {
        activateTables(
                new MapCommand.CreateTable(definition, streamView),
                result -> reportResult(result, streamView != null, onCreated, callback));
    }

    @Override
    public Streams getStreams() {
        return cache.getMap().streams();
    }

    @Override
    public int getNextTableId() {
        return cache.getMap().nextTableId();
    }

    @Override
    public TableEvents getTableEvents() {
        return cache.getMap().tableEvents();
    }

    @Override
    public void updateArchive(MapCommand.UpdateArchive command, Consumer<MapStatus> callback) {
        sendCommand(command, status -> finishTransition(status, StreamDefinition.ALL_TABLES, callback));
    }

    @Override
    public Backups getBackups() {
        return cache.getMap().backups();
    }

    @Override
    public Topology getTopology() {
        return cache.getMap().topology();
    }

    @Override
    public void changeBackups(BackupCommand change, Consumer<MapStatus> callback) {
        sendCommand(new MapCommand.ChangeBackups(change), callback);
    }

    @Override
    public void fenceTimestamps(LongConsumer onFenced, Consumer<MapStatus> onFailure) {
        new TimestampRounds(context, database.getStreams(), onFailure).fenceTimestamps(onFenced);
    }

    @Override
    public void startStreamSegment(MapCommand.StartStreamSegment command, Consumer<MapStatus> callback) {
        sendCommand(command, callback);
    }

    @Override
    public void setStreamRetention(int retentionSeconds, Consumer<MapStatus> callback) {
        sendCommand(new MapCommand.SetStreamRetention(retentionSeconds), callback);
    }

    @Override
    public void updateTable(
            TableDefinition table,
            TableUpdate update,
            Consumer<TableDefinition> onUpdated,
            Consumer<MapStatus> callback) {
        metadata.sendCommand(
                requester,
                new MapCommand.UpdateTable(table.name(), table.computeUuid(), update),
                result -> reportResult(result, update instanceof TableUpdate.StreamChange, onUpdated, callback));
    }

    @Override
    public void deleteTable(TableDefinition table, Consumer<MapStatus> callback) {
        sendCommand(
                new MapCommand.DeleteTable(table.name(), table.computeUuid()),
                status -> finishTransition(status, table, finalStatus -> {
                    callback.accept(finalStatus);
                    // The deletion has started to disable the table's stream, if any.
                    finishTransition(finalStatus, table, _ -> {});
                }));
    }

    @Override
    public void undeleteTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        activateTables(
                new MapCommand.UndeleteTable(name, tableId),
                result -> finishTransition(result.status(), getTable(name), callback));
    }

    @Override
    public void purgeTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        sendCommand(
                new MapCommand.PurgeTable(name, tableId),
                status -> finishTransition(
                        status,
                        getDeletedTables()
                                .findEntry(name, tableId)
                                .map(DeletedTables.Entry::table)
                                .orElse(null),
                        callback));
    }

    @Override
    public void publishTables(List<TablePublication> publications, Consumer<MapStatus> callback) {
        activateTables(new MapCommand.PublishTables(publications), result -> {
            if (result.status() == MapStatus.OK) {
                transitions.finishReplacements(callback);
            } else {
                callback.accept(result.status());
            }
        });
    }

    @Override
    public void addAccessKey(AccessKey accessKey, Consumer<MapStatus> callback) {
        sendCommand(new MapCommand.AddAccessKey(accessKey), callback);
    }

    @Override
    public void revokeAccessKey(String id, Consumer<MapStatus> callback) {
        sendCommand(new MapCommand.RevokeAccessKey(id), callback);
    }

    @Override
    public void recordKeyUse(String id, long useMillis, Consumer<MapStatus> callback) {
        sendCommand(new MapCommand.RecordKeyUse(id, useMillis), callback);
    }

    private void sendCommand(MapCommand command, Consumer<MapStatus> callback) {
        metadata.sendCommand(requester, command, result -> callback.accept(result.status()));
    }

    private void reportResult(
            MapResult result, boolean changesStream, Consumer<TableDefinition> onTable, Consumer<MapStatus> callback) {
        TableDefinition table = result.table();
        finishTransition(result.status(), changesStream ? table : null, status -> {
            if (status == MapStatus.OK && table != null) {
                onTable.accept(table.withState(table.id(), TableDefinition.State.ACTIVE));
            }
            callback.accept(status);
        });
    }

    /** {@code table} is null if another node has finished the transition. */
    private void finishTransition(MapStatus status, @Nullable TableDefinition table, Consumer<MapStatus> callback) {
        if (status == MapStatus.OK && table != null) {
            transitions.finishTransition(table.id(), callback);
        } else {
            callback.accept(status);
        }
    }

    /** A request whose stamp or date does not follow a table's activation cannot change it, so the answer waits until both have advanced. */
    private void activateTables(MapCommand command, Consumer<MapResult> callback) {
        long startMillis = database.getClusterMillis();
        metadata.sendCommand(requester, command, result -> {
            TableHistory history =
                    result.table() == null ? null : result.table().history();
            if (requester != null && history != null && history.activationSignedSeconds() < requester.signedSeconds()) {
                // An earlier attempt created the table. Waiting again would exceed the timeout that caused this one.
                awaitLaterRequestTime(
                        history.activationMillis(), history.activationSignedSeconds(), () -> callback.accept(result));
            } else if (requester != null && result.status() == MapStatus.OK) {
                awaitLaterRequestTime(
                        Math.max(startMillis, result.clusterMillis() + CatalogChanges.ACTIVATION_LEAD_MILLIS),
                        requester.signedSeconds(),
                        () -> callback.accept(result));
            } else {
                callback.accept(result);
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
            // After a suspension, this node's cluster time can lag the leader's by any amount, until it jumps.
            context.timers()
                    .scheduleTask(
                            Math.min(delayMillis, ACTIVATION_DELAY_MILLIS),
                            () -> awaitLaterRequestTime(activationMillis, signedSeconds, task));
        } else {
            task.run();
        }
    }
}
