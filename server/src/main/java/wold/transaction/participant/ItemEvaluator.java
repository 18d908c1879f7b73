package wold.transaction.participant;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.item.ValidationException;
import wold.transaction.participant.WriteSet.Effect;
import wold.transaction.participant.WriteSet.Status;
import wold.transaction.protocol.Capture;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.ShardCatalog;

/**
 * Computes the effects of operations from their old items and a {@link ShardCatalog}. It reads no clock, setting, budget or other
 * state, so every leader computes the same effects from the same arguments.
 */
final class ItemEvaluator {
    private final WriteEvaluator evaluator = new WriteEvaluator();
    private final IndexChanges indexChanges;
    private final ToIntFunction<byte[]> hashKey;

    /** {@code hashKey} computes the {@link Effect#keyHash} of local index entries. */
    ItemEvaluator(IndexChanges indexChanges, ToIntFunction<byte[]> hashKey) {
        this.indexChanges = indexChanges;
        this.hashKey = hashKey;
    }

    /** The old item of a blind write does not count against the transaction's size limit. No write with a stream is blind. */
    static boolean isBlind(ShardCatalog catalog, Operation operation) {
        return !operation.readsItem() && catalog.findOpenStream(operation.key()) == null;
    }

    /** Returns whether the effect of {@code operation} depends on its old item. */
    static boolean needsOldItem(ShardCatalog catalog, Operation operation) {
        return KeyLayout.isGlobalEntry(operation.key())
                ? isUniqueEntry(catalog, operation.key()) && operation.readsItem()
                : !isBlind(catalog, operation);
    }

    /** Returns false for the entry of a dropped index, which no longer rejects duplicates. */
    static boolean isUniqueEntry(ShardCatalog catalog, byte[] key) {
        return KeyLayout.isUniqueEntry(key) && catalog.hasEntries(KeyLayout.getTableId(key));
    }

    /**
     * Adds the effect of {@code operation} to {@code writeSet}.
     *
     * @param oldItem can be null for an existing item unless {@link #needsOldItem}
     * @param isPredicted whether {@code operation} has the digest of its global entries, which are otherwise a result
     */
    void evaluateOperation(
            ShardCatalog catalog,
            Operation operation,
            byte @Nullable [] oldItem,
            int keyHash,
            boolean isPredicted,
            WriteSet writeSet) {
        Effect effect = KeyLayout.isGlobalEntry(operation.key())
                ? evaluateEntry(catalog, operation, oldItem, keyHash)
                : evaluateItem(catalog, operation, oldItem, keyHash);
        if (operation.indexes() != null && effect.change() != null) {
            effect = deriveEntries(catalog, operation, effect, isPredicted, writeSet);
        }
        addEffect(catalog, operation, effect, writeSet);
    }

    static void addEffect(ShardCatalog catalog, Operation operation, Effect effect, WriteSet writeSet) {
        if (KeyLayout.isGlobalEntry(operation.key())) {
            writeSet.itemBytes += operation.key().length;
        }
        int oldItemBytes = PayloadSizes.getItemBytes(effect.oldItem());
        if (isBlind(catalog, operation)) {
            writeSet.itemBytes += effect.getNewItemBytes();
            writeSet.imageBytes += oldItemBytes;
        } else {
            writeSet.itemBytes += Math.max(oldItemBytes, effect.getNewItemBytes());
        }
        writeSet.effects.add(effect);
        if (effect.change() == null) {
            writeSet.status = Status.REJECTED;
        } else if (effect.change().capture() != null) {
            writeSet.recordCount++;
        }
    }

    /** Returns the result of a plain write with {@code effect}. */
    Result createResult(ShardCatalog catalog, Operation operation, Effect effect) {
        if (effect.change() == null) {
            return new Result.Cancelled(List.of(effect.reason()), -1);
        }
        byte[] program = operation.program();
        byte[] newItem = effect.change().value();
        List<Integer> indexUnits = operation.indexes() == null || !WritePrograms.measuresOldItem(program)
                ? List.of()
                : Objects.requireNonNull(computeEntryChanges(catalog, operation, effect, false)).stream()
                        .filter(change -> !CapacityMeter.isDroppedEntry(catalog, change.key()))
                        .flatMap(change -> Stream.of(change.index().getKeySpaceId(), change.getWriteUnits()))
                        .toList();
        byte[] attributes = evaluator.selectReturnValues(program, effect.oldItem(), newItem);
        int writeUnits = WritePrograms.getWriteUnits(program, effect.oldItem(), newItem);
        return WritePrograms.returnsOldItem(program)
                ? new Result.Written(attributes, null, writeUnits, indexUnits)
                : new Result.Written(null, attributes, writeUnits, indexUnits);
    }

    private Effect evaluateItem(ShardCatalog catalog, Operation operation, byte @Nullable [] oldItem, int keyHash) {
        byte[] key = operation.key();
        return switch (evaluator.evaluate(operation.program(), oldItem)) {
            case Evaluation.Write write ->
                new Effect(
                        new ItemChange(
                                key,
                                true,
                                write.newItem(),
                                1,
                                captureWrite(catalog, operation, oldItem, write.newItem())),
                        Reason.NONE,
                        oldItem,
                        keyHash);
            case Evaluation.Unchanged _ -> new Effect(new ItemChange(key, false, null), Reason.NONE, oldItem, keyHash);
            case Evaluation.ConditionFailed failed ->
                new Effect(null, new Reason(Reason.Code.CONDITION_FAILED, failed.oldItem()), oldItem, keyHash);
            case Evaluation.Invalid invalid ->
                new Effect(null, Reason.createInvalid(invalid.message()), oldItem, keyHash);
        };
    }

    private static Effect evaluateEntry(
            ShardCatalog catalog, Operation operation, byte @Nullable [] stored, int keyHash) {
        byte[] key = operation.key();
        EntryWrite write = EntryWrite.decode(operation.program());
        boolean isOwner = !isUniqueEntry(catalog, key)
                || (!write.isClaimedTwice() && (stored == null || write.ownsEntry(stored)));
        if (!isOwner && write.value() != null) {
            return new Effect(
                    null,
                    new Reason(Reason.Code.DUPLICATE_KEY, write.indexName().getBytes(StandardCharsets.UTF_8)),
                    stored,
                    keyHash);
        }
        // During a backfill, an item can give up a unique key whose entry belongs to a duplicate.
        return new Effect(new ItemChange(key, isOwner, write.value()), Reason.NONE, stored, keyHash, write.ownerKeys());
    }

    /** Adds the index entries of {@code effect} to {@code writeSet}. Returns it, or a rejection if its item does not fit an index or the prediction. */
    private Effect deriveEntries(
            ShardCatalog catalog, Operation operation, Effect effect, boolean isPredicted, WriteSet writeSet) {
        // The global entries of a put follow from its program alone if it creates the item.
        boolean isNewItem = operation.entryDigest() == Operation.ASSUMES_NEW_ITEM && effect.oldItem() == null;
        List<IndexChanges.EntryChange> changes;
        try {
            changes = computeEntryChanges(catalog, operation, effect, isNewItem);
        } catch (ValidationException e) {
            return effect.withRejection(Reason.createInvalid(e.getMessage()));
        }
        if (changes == null) {
            return effect.withRejection(
                    indexChanges.hasDroppedIndex(catalog, List.of(operation))
                            ? Reason.TABLE_DELETED
                            : Reason.TOO_LARGE);
        }
        for (IndexChanges.EntryChange change : changes) {
            if (!change.index().getDefinition().isGlobal()) {
                writeSet.itemBytes += change.key().length + PayloadSizes.getItemBytes(change.newValue());
                writeSet.localEntries = Objects.requireNonNullElseGet(writeSet.localEntries, ArrayList::new);
                writeSet.localEntries.add(new Effect(
                        new ItemChange(change.key(), true, change.newValue()),
                        Reason.NONE,
                        change.oldValue(),
                        hashKey.applyAsInt(change.key())));
            }
        }
        boolean returnsItem =
                WritePrograms.returnsOldItem(operation.program()) || WritePrograms.returnsNewItem(operation.program());
        writeSet.globalEntries = indexChanges.createGlobalOperations(changes);
        writeSet.entryDigest =
                indexChanges.computeDigest(writeSet.globalEntries, returnsItem ? effect.oldItem() : null);
        return isPredicted && !isNewItem && writeSet.entryDigest != operation.entryDigest()
                ? effect.withRejection(Reason.STALE_ENTRIES)
                : effect;
    }

    private @Nullable List<IndexChanges.EntryChange> computeEntryChanges(
            ShardCatalog catalog, Operation operation, Effect effect, boolean omitsGlobal) {
        return effect.change() != null && effect.change().isWrite()
                ? indexChanges.computeChanges(
                        catalog, operation, effect.oldItem(), effect.change().value(), omitsGlobal)
                : List.of();
    }

    /** Returns null if the write has no stream record. Items are canonical, so equal ones have equal bytes. */
    private static @Nullable Capture captureWrite(
            ShardCatalog catalog, Operation operation, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        Command.SetStream stream = catalog.findOpenStream(operation.key());
        return stream == null || Arrays.equals(oldItem, newItem)
                ? null
                : new Capture(
                        stream.streamId(),
                        oldItem == null,
                        WritePrograms.isExpiry(operation.program()),
                        stream.view().hasNewImage(),
                        stream.view().hasOldImage() ? oldItem : null);
    }
}
