package wold.metadata;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.item.ConflictMode;
import wold.item.TableDefinition;

/**
 * The final name and settings of a staging table.
 *
 * @param stagingTableId the {@link TableDefinition#computeUuid} that the staging table must have, or null for any
 * @param sourceTableId that of the table that was backed up, or null if it is unknown
 * @param epoch of the backup's snapshot, or 0 if that is not known to be in the cluster's history
 * @param replacedTableId that of the table that may have the name, and is then deleted in the same step
 */
public record TablePublication(
        String stagingName,
        @Nullable UUID stagingTableId,
        String name,
        boolean deletionProtected,
        @Nullable String timeToLiveAttribute,
        ConflictMode conflictMode,
        @Nullable UUID sourceTableId,
        int epoch,
        @Nullable UUID replacedTableId) {
    public boolean matchesTable(TableDefinition staging) {
        return stagingTableId == null || stagingTableId.equals(staging.computeUuid());
    }

    public @Nullable TableDefinition findReplacedTable(ClusterMap map) {
        TableDefinition table = map.tables().get(name);
        return table != null && table.isActive() && table.computeUuid().equals(replacedTableId) ? table : null;
    }

    public TableDefinition applyTo(TableDefinition staging) {
        return staging.withPublishedName(name).withSettings(deletionProtected, timeToLiveAttribute, conflictMode);
    }
}
