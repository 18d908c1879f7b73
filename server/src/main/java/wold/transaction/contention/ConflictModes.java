package wold.transaction.contention;

import java.util.Collection;
import org.agrona.collections.IntHashSet;
import wold.item.ConflictMode;
import wold.item.KeyLayout;
import wold.item.TableDefinition;

/** The conflict modes of the tables, as of this node's cluster map. Serializability holds even if nodes disagree. */
public final class ConflictModes {
    private final IntHashSet pipelinedTableIds = new IntHashSet();

    public void setTables(Collection<TableDefinition> tables) {
        pipelinedTableIds.clear();
        for (TableDefinition table : tables) {
            if (table.conflictMode() == ConflictMode.PIPELINED) {
                pipelinedTableIds.add(table.id());
            }
        }
    }

    public boolean isPipelined(byte[] key) {
        return !pipelinedTableIds.isEmpty() && pipelinedTableIds.contains(KeyLayout.getTableId(key));
    }
}
