package wold.transaction.participant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.IndexCodec;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;

/**
 * Derives the changes of local index entries from the change of their item. An entry's key identifies its item, so only the writer that holds the item can
 * change or mark the entry.
 */
final class IndexChanges {
    private static final int CACHE_SLOT_COUNT = 256;

    private record CachedIndexes(byte[] encoded, List<IndexSchema> indexes) {}

    /** Indexed by the low bits of the table id. */
    private final @Nullable CachedIndexes[] cache = new CachedIndexes[CACHE_SLOT_COUNT];

    /** Omits the entries that stay the same. Throws {@link wold.item.ValidationException} if {@code newItem} does not fit an index. */
    List<ItemChange> computeChanges(Operation operation, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        if (operation.indexes() == null) {
            return List.of();
        }
        List<ItemChange> changes = new ArrayList<>();
        for (IndexSchema index : decodeIndexes(KeyLayout.getTableId(operation.key()), operation.indexes())) {
            if (newItem != null) {
                index.checkItem(newItem);
            }
            byte[] oldKey = index.findEntryKey(oldItem);
            byte[] newKey = index.findEntryKey(newItem);
            boolean keepsKey = Arrays.equals(oldKey, newKey);
            if (oldKey != null && !keepsKey) {
                changes.add(new ItemChange(oldKey, true, null));
            }
            if (newItem != null && newKey != null) {
                byte[] entry = index.projectItem(newItem);
                if (!keepsKey || oldItem == null || !Arrays.equals(entry, index.projectItem(oldItem))) {
                    changes.add(new ItemChange(newKey, true, entry));
                }
            }
        }
        return changes;
    }

    private List<IndexSchema> decodeIndexes(int tableId, byte[] encoded) {
        CachedIndexes cached = cache[tableId % CACHE_SLOT_COUNT];
        if (cached == null || !Arrays.equals(cached.encoded(), encoded)) {
            cached = new CachedIndexes(encoded, IndexCodec.decodeIndexes(encoded));
            cache[tableId % CACHE_SLOT_COUNT] = cached;
        }
        return cached.indexes();
    }
}
