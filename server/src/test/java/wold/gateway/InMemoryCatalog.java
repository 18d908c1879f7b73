package wold.gateway;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import wold.catalog.Catalog;
import wold.item.KeyLayout;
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
import wold.routing.Topologies;
import wold.routing.Topology;

/** A catalog whose cache follows its stored state only at a refresh or at a change through this instance. */
final class InMemoryCatalog implements Catalog {
    final Map<String, AccessKey> storedKeys = new TreeMap<>();
    final Map<String, TableDefinition> storedTables = new TreeMap<>();
    boolean available = true;
    boolean mayHaveUnfencedKey;
    int keyUseCommandCount;
    int refreshCount;

    TableDeletions tableDeletions = TableDeletions.NONE;

    private Map<String, AccessKey> cachedKeys = Map.of();
    private Map<String, TableDefinition> cachedTables = Map.of();
    private int nextTableId = KeyLayout.FIRST_USER_TABLE_ID;

    /** Creates or replaces a table as another node would. */
    void storeTable(TableDefinition table) {
        storedTables.put(
                table.name(),
                new TableDefinition(
                                nextTableId++,
                                table.name(),
                                table.partitionKey(),
                                table.sortKey(),
                                table.creationMillis(),
                                table.deletionProtected(),
                                null,
                                false,
                                table.conflictMode())
                        .withOptions(table.options()));
    }

    @Override
    public Catalog bindRequester(Requester requester) {
        return this;
    }

    @Override
    public void resetDateFloors(Consumer<MapStatus> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getMedianWallMillis(long preferredMillis) {
        return preferredMillis;
    }

    @Override
    public TableDeletions getTableDeletions() {
        return tableDeletions;
    }

    @Override
    public boolean isVersion6Active() {
        return true;
    }

    @Override
    public long getVersion() {
        return 0;
    }

    @Override
    public void fenceShards(Consumer<MapStatus> callback) {
        callback.accept(MapStatus.OK);
    }

    @Override
    public TableDefinition getTable(String name) {
        return cachedTables.get(name);
    }

    @Override
    public DeletedTables getDeletedTables() {
        return DeletedTables.NONE;
    }

    @Override
    public void undeleteTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        finish(MapStatus.NOT_FOUND, callback);
    }

    @Override
    public void purgeTable(String name, UUID tableId, Consumer<MapStatus> callback) {
        finish(MapStatus.NOT_FOUND, callback);
    }

    @Override
    public Collection<TableDefinition> getTables() {
        return cachedTables.values();
    }

    @Override
    public AccessKey getAccessKey(String id) {
        return cachedKeys.get(id);
    }

    @Override
    public Collection<AccessKey> getAccessKeys() {
        return cachedKeys.values();
    }

    @Override
    public boolean mayHaveUnfencedKey() {
        return mayHaveUnfencedKey;
    }

    @Override
    public void refresh(Consumer<MapStatus> callback) {
        refreshCount++;
        finish(available ? MapStatus.OK : MapStatus.UNAVAILABLE, callback);
    }

    @Override
    public void recordCall(String errorType, IntConsumer onApplied, Consumer<MapStatus> callback) {
        refresh(callback);
    }

    @Override
    public void createTable(
            TableDefinition definition,
            StreamView streamView,
            Consumer<TableDefinition> onEvaluated,
            Consumer<MapStatus> callback) {
        boolean exists = storedTables.containsKey(definition.name());
        if (!exists) {
            storeTable(definition);
            onEvaluated.accept(storedTables.get(definition.name()));
        }
        finish(exists ? MapStatus.ALREADY_EXISTS : MapStatus.OK, callback);
    }

    @Override
    public void updateTable(
            TableDefinition target,
            TableUpdate update,
            Consumer<TableDefinition> onUpdated,
            Consumer<MapStatus> callback) {
        TableDefinition updated = storedTables.computeIfPresent(target.name(), (_, table) -> update.applyTo(table));
        if (updated != null) {
            onUpdated.accept(updated);
        }
        finish(updated == null ? MapStatus.NOT_FOUND : MapStatus.OK, callback);
    }

    @Override
    public void deleteTable(TableDefinition target, Consumer<MapStatus> callback) {
        String name = target.name();
        if (storedTables.get(name).deletionProtected()) {
            finish(MapStatus.PROTECTED, callback);
        } else {
            storedTables.remove(name);
            finish(MapStatus.OK, callback);
        }
    }

    @Override
    public void publishTables(List<TablePublication> publications, Consumer<MapStatus> callback) {
        publications.forEach(publication -> {
            TableDefinition table = publication.applyTo(storedTables.remove(publication.stagingName()));
            storedTables.put(table.name(), table);
        });
        finish(MapStatus.OK, callback);
    }

    @Override
    public void addAccessKey(AccessKey accessKey, Consumer<MapStatus> callback) {
        storedKeys.put(accessKey.id(), accessKey);
        finish(MapStatus.OK, callback);
    }

    @Override
    public void recordKeyUse(String id, long useMillis, Consumer<MapStatus> callback) {
        keyUseCommandCount++;
        storedKeys.computeIfPresent(id, (_, key) -> key.withUse(useMillis));
        finish(MapStatus.OK, callback);
    }

    @Override
    public void revokeAccessKey(String id, Consumer<MapStatus> callback) {
        finish(storedKeys.remove(id) == null ? MapStatus.NOT_FOUND : MapStatus.OK, callback);
    }

    private void finish(MapStatus status, Consumer<MapStatus> callback) {
        if (status != MapStatus.UNAVAILABLE) {
            cachedKeys = new TreeMap<>(storedKeys);
            cachedTables = new TreeMap<>(storedTables);
        }
        callback.accept(status);
    }

    @Override
    public Streams getStreams() {
        return Streams.NONE;
    }

    @Override
    public TableEvents getTableEvents() {
        return TableEvents.NONE;
    }

    @Override
    public int getNextTableId() {
        return nextTableId;
    }

    @Override
    public void updateArchive(MapCommand.UpdateArchive command, Consumer<MapStatus> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Backups getBackups() {
        return Backups.NONE;
    }

    @Override
    public Topology getTopology() {
        return Topology.createBootstrap(Topologies.createMembers(1), 1, 3);
    }

    @Override
    public void changeBackups(BackupCommand change, Consumer<MapStatus> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void fenceTimestamps(LongConsumer onFenced, Consumer<MapStatus> onFailure) {
        onFenced.accept(1);
    }

    @Override
    public void startStreamSegment(MapCommand.StartStreamSegment command, Consumer<MapStatus> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setStreamRetention(int retentionSeconds, Consumer<MapStatus> callback) {
        throw new UnsupportedOperationException();
    }
}
