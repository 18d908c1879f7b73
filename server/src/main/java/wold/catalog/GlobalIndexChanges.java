package wold.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.IndexDefinition;
import wold.item.IndexStatus;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.ledger.RecordOrigin;
import wold.metadata.ClusterMap;
import wold.metadata.DeletedTables;
import wold.metadata.TableUpdate;

/** The rules for changing a table's global indexes, as functions of the map. */
public final class GlobalIndexChanges {
    private GlobalIndexChanges() {}

    /** Gives the global indexes of a new table the ids that follow its own. */
    static TableDefinition assignIds(TableDefinition table) {
        List<IndexDefinition> indexes = new ArrayList<>();
        int lastId = table.id();
        for (IndexDefinition index : table.indexes()) {
            indexes.add(index.withStatus(index.isGlobal() ? ++lastId : 0, IndexStatus.ACTIVE));
        }
        return table.withIndexes(List.copyOf(indexes));
    }

    /** Returns null if the indexes have changed since the gateway validated {@code change}. */
    static @Nullable TableDefinition applyChange(TableDefinition original, TableUpdate.IndexChange change, int nextId) {
        TableDefinition table = change.otherUpdate() instanceof TableUpdate.IndexChange other
                ? applyChange(original, other, nextId)
                : original;
        if (table == null || !table.listStorageIds().equals(change.expectedStorageIds())) {
            return null;
        }
        IndexDefinition index = change.index();
        return switch (change.action()) {
            case CREATE ->
                table.withIndexes(Stream.concat(
                                table.indexes().stream(),
                                Stream.of(index.withStatus(nextId, new IndexStatus(IndexStatus.State.BACKFILLING))))
                        .toList());
            case UPDATE ->
                replaceIndex(
                        table,
                        index.id(),
                        current ->
                                current.withProvisioning(current.provisioning().withChanges(index.provisioning())));
            case DELETE ->
                replaceIndex(
                        table,
                        index.id(),
                        current -> current.withStatus(
                                current.id(),
                                new IndexStatus(
                                        current.status().isMaintained()
                                                ? IndexStatus.State.DELETING
                                                : IndexStatus.State.DISCARDING)));
        };
    }

    /** Changes nothing if the backfill has ended meanwhile. A failing index can only fail. */
    static TableDefinition recordBackfill(TableDefinition table, int indexId, IndexStatus status) {
        TableDefinition changed = replaceIndex(
                table,
                indexId,
                index -> index.status().state() == IndexStatus.State.BACKFILLING
                                && (!index.status().isFailing() || status.state() == IndexStatus.State.FAILED)
                        ? index.withStatus(
                                indexId,
                                status.withRefusalOfNewKeys(index.status().refusesNewKeys()))
                        : index);
        return status.state() == IndexStatus.State.BACKFILLING || changed.equals(table)
                ? changed
                : raiseVersion(changed);
    }

    private static TableDefinition raiseVersion(TableDefinition table) {
        return table.withHistory(table.history().withNextSettingsVersion());
    }

    /** Returns the first id of tables and indexes that a recovery of {@code generation} assigns. */
    public static int getFirstId(int generation) {
        return generation * RecordOrigin.IDS_PER_GENERATION;
    }

    /** A recovery can lose items and their entries separately. So it gives each global index a new id, and a backfill. Idempotent. */
    public static ClusterMap rebuildIndexes(ClusterMap map, int generation) {
        if (map.nextTableId() >= getFirstId(generation)) {
            return map;
        }
        var nextId = new AtomicInteger(getFirstId(generation));
        ClusterMap rebuilt = map;
        for (TableDefinition table : map.tables().values()) {
            rebuilt = rebuilt.withTable(restartBackfills(table, nextId));
        }
        List<DeletedTables.Entry> deleted = map.deletedTables().entries().stream()
                .map(entry -> new DeletedTables.Entry(
                        restartBackfills(entry.table(), nextId), entry.deletionWallMillis(), entry.remainingMinutes()))
                .toList();
        return rebuilt.withDeletedTables(new DeletedTables(deleted)).withMinNextTableId(nextId.get());
    }

    private static TableDefinition restartBackfills(TableDefinition table, AtomicInteger nextId) {
        return table.listGlobalIndexes().isEmpty()
                ? table
                : raiseVersion(table.withIndexes(table.indexes().stream()
                        .filter(index -> !index.status().isDeleting())
                        .map(index -> restartBackfill(index, nextId))
                        .toList()));
    }

    private static IndexDefinition restartBackfill(IndexDefinition index, AtomicInteger nextId) {
        if (!index.isGlobal() || !index.status().isMaintained()) {
            return index;
        }
        boolean wasEnforced = index.isUnique()
                && (index.status().state() == IndexStatus.State.ACTIVE
                        || index.status().refusesNewKeys());
        return nextId.get() > KeyLayout.MAX_TABLE_ID
                ? index.withStatus(index.id(), new IndexStatus(IndexStatus.State.FAILED))
                : index.withStatus(
                        nextId.getAndIncrement(),
                        new IndexStatus(IndexStatus.State.BACKFILLING).withRefusalOfNewKeys(wasEnforced));
    }

    /** Returns the first id of the oldest generation whose global indexes {@code map} can still use. It is 0 before the first recovery. */
    static int findMinIndexId(ClusterMap map) {
        if (map.nextTableId() < getFirstId(1)) {
            return 0;
        }
        int minId = Stream.concat(
                        map.tables().values().stream(),
                        map.deletedTables().entries().stream().map(DeletedTables.Entry::table))
                .flatMap(table -> table.listGlobalIndexes().stream())
                .filter(index -> index.status().isMaintained())
                .mapToInt(IndexDefinition::id)
                .reduce(map.nextTableId(), Math::min);
        return getFirstId(minId / RecordOrigin.IDS_PER_GENERATION);
    }

    static TableDefinition removeIndex(TableDefinition table, int indexId) {
        return table.withIndexes(
                table.indexes().stream().filter(index -> index.id() != indexId).toList());
    }

    private static TableDefinition replaceIndex(
            TableDefinition table, int indexId, UnaryOperator<IndexDefinition> change) {
        return table.withIndexes(table.indexes().stream()
                .map(index -> index.id() == indexId ? change.apply(index) : index)
                .toList());
    }
}
