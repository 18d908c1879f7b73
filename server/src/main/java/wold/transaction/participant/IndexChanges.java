package wold.transaction.participant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.IndexCodec;
import wold.item.IndexSchema;
import wold.item.IndexStatus;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.ValidationException;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.ShardCatalog;
import wold.transaction.support.RequestMemory;

/** Derives the changes of index entries from the change of their item. */
public final class IndexChanges {
    private static final int CACHE_SLOT_COUNT = 256;

    /** At least one of the values is present. */
    record EntryChange(IndexSchema index, byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
        int getWriteUnits() {
            return Math.max(Items.getWriteUnits(oldValue), Items.getWriteUnits(newValue));
        }
    }

    private record CachedIndexes(byte[] encoded, List<IndexSchema> indexes) {}

    /** Indexed by the low bits of the table id. */
    private final @Nullable CachedIndexes[] cache = new CachedIndexes[CACHE_SLOT_COUNT];

    private final ByteWriter scratch = new ByteWriter(256);

    /** Returns the indexes that {@code operation} carries. */
    public List<IndexSchema> listIndexes(Operation operation) {
        if (operation.indexes() == null) {
            return List.of();
        }
        int slot = KeyLayout.getTableId(operation.key()) % CACHE_SLOT_COUNT;
        CachedIndexes cached = cache[slot];
        if (cached == null || !Arrays.equals(cached.encoded(), operation.indexes())) {
            cached = new CachedIndexes(operation.indexes(), IndexCodec.decodeIndexes(operation.indexes()));
            cache[slot] = cached;
        }
        return cached.indexes();
    }

    /** Returns whether an operation maintains an index that {@code catalog} has dropped. Its entries must not decline a write as too large. */
    public boolean hasDroppedIndex(ShardCatalog catalog, List<Operation> operations) {
        return operations.stream()
                .flatMap(operation -> listIndexes(operation).stream())
                .map(IndexSchema::getDefinition)
                .anyMatch(
                        index -> index.isGlobal() && index.status().isMaintained() && !catalog.hasEntries(index.id()));
    }

    /** Returns the operations on global entries for a change of an item, or none if that is invalid. */
    public List<Operation> predictEntries(
            ShardCatalog catalog, Operation operation, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        try {
            List<EntryChange> changes = computeChanges(catalog, operation, oldItem, newItem, false);
            return changes == null ? List.of() : createGlobalOperations(changes);
        } catch (ValidationException _) {
            return List.of();
        }
    }

    /** Returns the {@link Operation#entryDigest} of {@code entries}. It also covers {@code returnedItem}, on which a plain write's result depends. */
    public long computeDigest(List<Operation> entries, byte @Nullable [] returnedItem) {
        if (entries.isEmpty()) {
            return 0;
        }
        scratch.truncate(0).writeNullableBytes(returnedItem);
        for (Operation entry : entries) {
            scratch.writeBytes(entry.key()).writeBytes(entry.program());
        }
        return Digest.compute(scratch.getArray(), 0, scratch.getLength()).high() | 1;
    }

    /**
     * Omits the entries that stay the same. Returns null if the others exceed the size limit of a transaction. Throws {@link
     * ValidationException} if {@code newItem} does not fit an index that {@code catalog} still has.
     */
    @Nullable
    List<EntryChange> computeChanges(
            ShardCatalog catalog,
            Operation operation,
            byte @Nullable [] oldItem,
            byte @Nullable [] newItem,
            boolean omitsGlobal) {
        List<EntryChange> changes = new ArrayList<>();
        int byteCount = 0;
        for (IndexSchema index : listIndexes(operation)) {
            if (!index.getDefinition().status().isMaintained()
                    || (omitsGlobal && index.getDefinition().isGlobal())) {
                continue;
            }
            IndexSchema.Entry oldEntry = index.findEntry(oldItem);
            IndexSchema.Entry newEntry = index.findEntry(newItem);
            // The gateway's catalog can still have a dropped index. Other shards may too, so its entries are
            // maintained.
            if (newItem != null
                    && (!index.getDefinition().isGlobal()
                            || (newEntry == null
                                    && catalog.hasEntries(index.getDefinition().id())))) {
                index.checkChange(oldItem, newItem);
            }
            byte[] oldValue = oldEntry == null ? null : oldEntry.value();
            if (oldEntry != null && (newEntry == null || !Arrays.equals(oldEntry.key(), newEntry.key()))) {
                changes.add(new EntryChange(index, oldEntry.key(), oldValue, null));
                byteCount += oldEntry.key().length;
                oldValue = null;
            }
            if (newEntry != null && !Arrays.equals(oldValue, newEntry.value())) {
                changes.add(new EntryChange(index, newEntry.key(), oldValue, newEntry.value()));
                byteCount += newEntry.key().length + PayloadSizes.getItemBytes(newEntry.value());
            }
            if (byteCount > RequestMemory.MAX_TRANSACTION_BYTES) {
                return null;
            }
        }
        return changes;
    }

    List<Operation> createGlobalOperations(List<EntryChange> changes) {
        List<Operation> operations = new ArrayList<>(changes.size());
        for (EntryChange change : changes) {
            if (change.index.getDefinition().isGlobal()) {
                byte[] item = Objects.requireNonNull(change.newValue == null ? change.oldValue : change.newValue);
                EntryWrite.Claim claim;
                if (change.oldValue == null) {
                    claim = EntryWrite.Claim.NONE;
                } else if (change.index.getDefinition().status().state() != IndexStatus.State.BACKFILLING) {
                    claim = EntryWrite.Claim.OWNED;
                } else {
                    claim = change.newValue == null ? EntryWrite.Claim.NONE : EntryWrite.Claim.KEPT;
                }
                operations.add(new Operation(
                        change.key,
                        EntryWrite.create(change.index, item, change.newValue, claim)
                                .encode(scratch)));
            }
        }
        return operations;
    }
}
