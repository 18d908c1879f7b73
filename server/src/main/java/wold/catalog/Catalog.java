package wold.catalog;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.BackupCommand;
import wold.metadata.Backups;
import wold.metadata.DeletedTables;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.metadata.Streams;
import wold.metadata.TableDeletions;
import wold.metadata.TableEvents;
import wold.metadata.TablePublication;
import wold.metadata.TableUpdate;
import wold.routing.Topology;

/** Tables and access keys as one loop sees them. Getters read the node's cache; callbacks run later on the loop. */
public interface Catalog {
    /** Returns a view whose changes answer UNAUTHORIZED once the requester's key is revoked, and never apply once they are stale. */
    Catalog bindRequester(Requester requester);

    /** Returns the number of the last table deletion that the cached map has. */
    default int getDeletionCount() {
        return getTableDeletions().count();
    }

    TableDeletions getTableDeletions();

    boolean isVersion6Active();

    /** Returns a time that clocks in two sites have passed, by their last readings, or 0 without a reading of another site. */
    default long getMedianWallMillis() {
        return getMedianWallMillis(0);
    }

    /** Returns the time from the lower to the upper median that is nearest to {@code preferredMillis}. They differ if only two sites are known. */
    long getMedianWallMillis(long preferredMillis);

    /** Lowers each shard's date floor that is ahead of both the sites' median clock and the requester's date. */
    void resetDateFloors(Consumer<MapStatus> callback);

    /** Returns the cached map's version. Every later call of a getter sees that version or a newer one. */
    long getVersion();

    /** Makes every shard refuse the requests that only a map before the cached one authorizes. */
    void fenceShards(Consumer<MapStatus> callback);

    /** Returns whether the cache needs a {@link #refresh}, because shards might accept a revoked key that it has. */
    boolean mayHaveUnfencedKey();

    @Nullable
    TableDefinition getTable(String name);

    DeletedTables getDeletedTables();

    Streams getStreams();

    int getNextTableId();

    TableEvents getTableEvents();

    void updateArchive(MapCommand.UpdateArchive command, Consumer<MapStatus> callback);

    /** Finds a commit timestamp that no write from before this call exceeds, and that every write from after {@code onFenced} does. */
    void fenceTimestamps(LongConsumer onFenced, Consumer<MapStatus> onFailure);

    void startStreamSegment(MapCommand.StartStreamSegment command, Consumer<MapStatus> callback);

    Backups getBackups();

    Topology getTopology();

    void changeBackups(BackupCommand change, Consumer<MapStatus> callback);

    void setStreamRetention(int retentionSeconds, Consumer<MapStatus> callback);

    /** Returns the tables in name order. */
    Collection<TableDefinition> getTables();

    @Nullable
    AccessKey getAccessKey(String id);

    Collection<AccessKey> getAccessKeys();

    /** Brings the cache up to date with a strong read that starts after this call. Concurrent calls share reads. */
    void refresh(Consumer<MapStatus> callback);

    /**
     * Ensures that no attempt of the requester's call changes anything from now on. Every change does that too. Answers OK only if no
     * attempt has applied, or got another error than {@code errorType}. If one is known to have, {@code onApplied} gets the id of its table, or 0, instead.
     */
    void recordCall(String errorType, IntConsumer onApplied, Consumer<MapStatus> callback);

    /** Creates the table under a new id, ignoring {@code definition.id()}. */
    default void createTable(TableDefinition definition, Consumer<MapStatus> callback) {
        createTable(definition, null, _ -> {}, callback);
    }

    /** {@code onCreated} gets the new table before {@code callback} gets OK. */
    void createTable(
            TableDefinition definition,
            @Nullable StreamView streamView,
            Consumer<TableDefinition> onCreated,
            Consumer<MapStatus> callback);

    /** {@code onUpdated} gets the table as of this update, which the cache may have passed, before {@code callback} gets OK. */
    void updateTable(
            TableDefinition table,
            TableUpdate update,
            Consumer<TableDefinition> onUpdated,
            Consumer<MapStatus> callback);

    /** Deletes the table, and no other of its name. Its name stays taken until every shard rejects its id. Only a staging table loses its rows at once. */
    void deleteTable(TableDefinition table, Consumer<MapStatus> callback);

    /** Makes a deleted table active again, with a new {@link TableDefinition#computeUuid}. Repeating it succeeds. */
    void undeleteTable(String name, UUID tableId, Consumer<MapStatus> callback);

    /** Discards the rows of a deleted table. */
    void purgeTable(String name, UUID tableId, Consumer<MapStatus> callback);

    /** Renames all staging tables in one atomic step. Changes nothing if one is missing or a new name is taken by a table that it does not replace. */
    void publishTables(List<TablePublication> publications, Consumer<MapStatus> callback);

    void addAccessKey(AccessKey accessKey, Consumer<MapStatus> callback);

    void revokeAccessKey(String id, Consumer<MapStatus> callback);

    /** See {@link AccessKey#withUse}. */
    void recordKeyUse(String id, long useMillis, Consumer<MapStatus> callback);
}
