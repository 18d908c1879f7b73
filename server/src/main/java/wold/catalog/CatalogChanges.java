package wold.catalog;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.item.RestorePoint;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.item.TableDefinition.State;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.DeletedTables;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.metadata.TablePublication;
import wold.metadata.TableUpdate;
import wold.metadata.distribution.ControlContext;

/** The rules for changing tables and access keys, as functions of the map, for one request at {@code clusterMillis}. */
public record CatalogChanges(
        ControlContext context, @Nullable Requester requester, long clusterMillis) {
    /** No table or key is added beyond this map size, so that nodes can still be added. */
    static final int MAX_MAP_BYTES = 256 << 10;

    /** Another site's cluster time can lead this node's by the delay between them, and so can the stamp of an earlier request. */
    static final long ACTIVATION_LEAD_MILLIS = 50;

    public Outcome createTable(ClusterMap map, TableDefinition definition, @Nullable StreamView streamView) {
        if (map.tables().containsKey(definition.name())
                || map.backups().findReservation(definition.name()).isPresent()) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        if (map.nextTableId() + definition.listGlobalIndexes().size() > KeyLayout.MAX_TABLE_ID) {
            return new Outcome(map, MapStatus.LIMIT_EXCEEDED);
        }
        TableDefinition table = stampActivation(
                map,
                GlobalIndexChanges.assignIds(
                        definition.withState(map.nextTableId(), streamView == null ? State.ACTIVE : State.CREATING)),
                RestorePoint.NONE);
        return Outcome.acceptIfSmallerThan(
                MAX_MAP_BYTES, map, streamView == null ? map.withTable(table) : addStream(map, table, streamView));
    }

    public Outcome updateTable(ClusterMap map, String name, UUID tableId, TableUpdate update) {
        TableDefinition table = findTable(map, name, tableId);
        if (table == null || !table.isActive()) {
            return refuseInactiveTable(map, table);
        }
        TableDefinition changed = update.applyTo(table);
        if (update instanceof TableUpdate.IndexChange change) {
            changed = GlobalIndexChanges.applyChange(changed, change, map.nextTableId());
            if (changed == null || changed.listStorageIds().getLast() > KeyLayout.MAX_TABLE_ID) {
                return new Outcome(map, changed == null ? MapStatus.ALREADY_EXISTS : MapStatus.LIMIT_EXCEEDED);
            }
        }
        if (!changed.equals(table)) {
            changed = changed.withHistory(table.history().withNextSettingsVersion());
        }
        if (update instanceof TableUpdate.StreamChange(StreamView view, var _)) {
            if (!StreamChanges.canChangeStream(map, table.id(), view != null)) {
                return new Outcome(map, map.streams().getRefusalStatus(table.id()));
            }
            return view == null
                    ? Outcome.accept(StreamChanges.markDisabling(map.withTable(changed), table))
                    : Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, addStream(map, changed, view));
        }
        // A full map must still allow clearing the protection, and removing tags.
        return (table.timeToLiveAttribute() == null && changed.timeToLiveAttribute() != null)
                        || changed.indexes().size() > table.indexes().size()
                        || changed.options().sumTagBytes() > table.options().sumTagBytes()
                ? Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withTable(changed))
                : Outcome.accept(map.withTable(changed));
    }

    private static Outcome refuseInactiveTable(ClusterMap map, @Nullable TableDefinition table) {
        return new Outcome(map, table != null ? MapStatus.IN_TRANSITION : MapStatus.NOT_FOUND);
    }

    public ClusterMap completeTransition(ClusterMap map, String name, UUID tableId, State state) {
        TableDefinition table = findTable(map, name, tableId);
        // Another node may have finished this transition, and started a further one.
        if (table == null || table.state() != state) {
            return map;
        }
        if (table.state() == State.UNDELETING) {
            return map.withTable(table.withState(table.id(), State.ACTIVE));
        }
        if (table.state() == State.REPLACING) {
            return StreamChanges.disableReplacedStreams(
                    map.withTable(table.withState(table.id(), State.ACTIVE)), table);
        }
        return removeTable(StreamChanges.markDisabling(map, table), table);
    }

    public ClusterMap completeReplacements(ClusterMap map, List<UUID> tableIds) {
        Set<UUID> ids = Set.copyOf(tableIds);
        ClusterMap changed = map;
        for (TableDefinition table : map.tables().values()) {
            if (ids.contains(table.computeUuid())) {
                changed = completeTransition(changed, table.name(), table.computeUuid(), State.REPLACING);
            }
        }
        return changed;
    }

    private ClusterMap removeTable(ClusterMap map, TableDefinition table) {
        ClusterMap changed = map.withoutTable(table.name())
                .withTableDeletions(map.tableDeletions().withDeletion(table));
        return table.state() == State.PURGING
                ? changed
                : changed.withDeletedTables(map.deletedTables()
                        .withEntry(new DeletedTables.Entry(
                                table, context.loop().clock().getWallMillis(), RetentionTimer.RETENTION_MINUTES)));
    }

    public Outcome markPurging(ClusterMap map, String name, UUID tableId) {
        return map.deletedTables()
                .findEntry(name, tableId)
                .map(entry ->
                        Outcome.accept(map.withDeletedTables(map.deletedTables().withoutRetention(entry::equals))))
                .orElse(new Outcome(map, MapStatus.NOT_FOUND));
    }

    public Outcome addAccessKey(ClusterMap map, AccessKey accessKey) {
        // A node compares the first key's secret with its configuration at each start.
        return map.accessKeys().containsKey(accessKey.id())
                        || context.cache().getBootstrapMap().accessKeys().containsKey(accessKey.id())
                ? new Outcome(map, MapStatus.ALREADY_EXISTS)
                : Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, map.withAccessKey(accessKey));
    }

    public Outcome revokeAccessKey(ClusterMap map, String id) {
        if (!map.accessKeys().containsKey(id)) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        ClusterMap changed = map.withoutAccessKey(id);
        return changed.accessKeys().values().stream().anyMatch(AccessKey::isUnlimitedAdmin)
                ? Outcome.accept(changed)
                : new Outcome(map, MapStatus.PROTECTED);
    }

    public Outcome recordKeyUse(ClusterMap map, String id, long useMillis) {
        AccessKey key = map.accessKeys().get(id);
        return Outcome.accept(key == null ? map : map.withAccessKey(key.withUse(useMillis)));
    }

    public Outcome markDeleting(ClusterMap map, String name, UUID tableId) {
        TableDefinition table = findTable(map, name, tableId);
        if (table == null || table.state() == State.REPLACING) {
            return refuseInactiveTable(map, table);
        }
        if (table.isActive()
                && !TableDefinition.isStagingName(name)
                && map.tableDeletions().predecessors().isFull()) {
            return new Outcome(map, MapStatus.LIMIT_EXCEEDED);
        }
        return table.deletionProtected()
                ? new Outcome(map, MapStatus.PROTECTED)
                : Outcome.accept(map.withTable(table.withState(
                        table.id(),
                        table.state() == State.PURGING || TableDefinition.isStagingName(table.name())
                                ? State.PURGING
                                : State.DELETING)));
    }

    public Outcome markUndeleting(ClusterMap map, String name, UUID tableId) {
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
                StreamChanges.resumeStream(
                                map.withTable(undeleted),
                                table,
                                context.loop().clock().getWallMillis())
                        .withDeletedTables(map.deletedTables().withoutTable(table.id())));
    }

    /** If {@code publications} replace a table, all their tables accept requests only once no node can use the replaced ones. */
    public Outcome renameTables(ClusterMap map, List<TablePublication> publications) {
        boolean replacesTable =
                publications.stream().anyMatch(publication -> publication.findReplacedTable(map) != null);
        ClusterMap changed = map;
        for (TablePublication publication : publications) {
            TableDefinition table = map.tables().get(publication.stagingName());
            if (table == null || !table.isActive() || !publication.matchesTable(table)) {
                return new Outcome(map, MapStatus.NOT_FOUND);
            }
            TableDefinition replaced = publication.findReplacedTable(changed);
            if (replaced != null) {
                if (replaced.deletionProtected()) {
                    return new Outcome(map, MapStatus.PROTECTED);
                }
                changed = removeTable(changed, replaced.withState(replaced.id(), State.DELETING));
            }
            if (changed.tables().containsKey(publication.name())) {
                return new Outcome(map, MapStatus.ALREADY_EXISTS);
            }

            RestorePoint restorePoint = changed.tableDeletions()
                    .createPointForRestoredTable(publication.name(), publication.sourceTableId(), publication.epoch());
            TableDefinition published = stampActivation(changed, publication.applyTo(table), restorePoint)
                    .withState(table.id(), replacesTable ? State.REPLACING : State.ACTIVE);
            if (replaced != null) {
                published = published.withOptions(published.options().withSafeguardsOf(replaced.options()));
            }
            changed = BackupChanges.recordPublication(
                    changed.withoutTable(table.name()).withTable(published), requester, published, replaced);
            if (changed == null) {
                return new Outcome(map, MapStatus.NOT_FOUND);
            }
            StreamDefinition stream = replaced == null
                    ? null
                    : map.streams()
                            .findLatestStream(replaced.id())
                            .filter(StreamDefinition::isOpen)
                            .orElse(null);
            if (stream != null) {
                changed = addStream(changed, published, stream.view());
            }
        }
        return Outcome.acceptIfSmallerThan(MAX_MAP_BYTES, map, changed);
    }

    private ClusterMap addStream(ClusterMap map, TableDefinition table, StreamView view) {
        return StreamChanges.addStream(
                map.withTable(table), table, view, context.loop().clock().getWallMillis());
    }

    private TableDefinition stampActivation(ClusterMap map, TableDefinition table, RestorePoint restorePoint) {
        return table.withHistory(table.history()
                .withLegacyTableId(map.tableDeletions().findLegacyTableId(table.name()))
                .withActivation(
                        clusterMillis + ACTIVATION_LEAD_MILLIS,
                        requester == null ? 0 : requester.signedSeconds(),
                        restorePoint));
    }

    private static @Nullable TableDefinition findTable(ClusterMap map, String name, UUID tableId) {
        TableDefinition table = map.tables().get(name);
        return table != null && table.computeUuid().equals(tableId) ? table : null;
    }
}
