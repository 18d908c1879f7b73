package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.ShardCatalog;
import wold.transaction.replica.ShardLeader;

/**
 * Measures the capacity units of one Prepare. It reads the stored items apart from the evaluation, and in several loads if
 * necessary, so that those of blind writes do not count against the transaction's size limit.
 */
final class CapacityMeter {
    private final List<Operation> operations;

    /** 0 until the operation's stored item has been read. */
    private final int[] oldItemUnits;

    CapacityMeter(List<Operation> operations) {
        this.operations = operations;
        oldItemUnits = new int[operations.size()];
    }

    /** Removes the request for units from the programs of {@code operations}. Returns null if they have none. */
    static @Nullable CapacityMeter extractRequest(List<Operation> operations) {
        if (!WritePrograms.measuresOldItem(operations.getFirst().program())) {
            return null;
        }
        operations.forEach(operation -> WritePrograms.omitOldItemSize(operation.program()));
        return new CapacityMeter(operations);
    }

    /** Returns the keys that must be loaded first. An item may have changed since an earlier call, so it is read again. */
    @SuppressWarnings("ReferenceEquality")
    List<byte[]> measureOldItems(ShardLeader leader, TailItems items) {
        List<byte[]> missingKeys = new ArrayList<>();
        int readBytes = 0;
        for (int index = 0; index < oldItemUnits.length; index++) {
            byte[] key = operations.get(index).key();
            boolean isMeasured = oldItemUnits[index] > 0;
            byte[] item = isMeasured && readBytes > ShardStore.MAX_LOAD_BYTES
                    ? ShardStore.NOT_CACHED
                    : items.getValue(leader, key);
            if (item != ShardStore.NOT_CACHED) {
                oldItemUnits[index] = Items.getWriteUnits(item);
                readBytes += PayloadSizes.getItemBytes(item);
            } else if (!isMeasured) {
                missingKeys.add(key);
            }
        }
        return missingKeys;
    }

    /** A gateway's outdated catalog can have a failed or deleted index, whose entries are not installed and count nothing. */
    static boolean isDroppedEntry(ShardCatalog catalog, byte[] key) {
        return KeyLayout.isGlobalEntry(key) && !catalog.hasEntries(KeyLayout.getTableId(key));
    }

    /** Adds the units to the changes of a yes vote's {@code effects}, and returns them as {@link Vote#writeUnits}. */
    List<Integer> addUnits(ShardCatalog catalog, List<WriteSet.Effect> effects) {
        List<ItemChange> changes = new ArrayList<>();
        for (int index = 0; index < effects.size(); index++) {
            WriteSet.Effect effect = effects.get(index);
            ItemChange change = Objects.requireNonNull(effect.change());
            int units = isDroppedEntry(catalog, change.key())
                    ? 0
                    : Math.max(
                            index < oldItemUnits.length ? oldItemUnits[index] : Items.getWriteUnits(effect.oldItem()),
                            Items.getWriteUnits(change.value()));
            changes.add(change.withWriteUnits(KeyLayout.isIndexEntry(change.key()) ? units + 1 : units));
            effects.set(
                    index, new WriteSet.Effect(changes.getLast(), effect.reason(), effect.oldItem(), effect.keyHash()));
        }
        return ItemChange.listWriteUnits(changes);
    }
}
