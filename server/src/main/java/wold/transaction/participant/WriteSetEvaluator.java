package wold.transaction.participant;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.item.IndexSchema;
import wold.item.IndexStatus;
import wold.item.KeyLayout;
import wold.item.ValidationException;
import wold.runtime.ShardStore;
import wold.time.TimerWheel;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.loop.Admission;
import wold.transaction.participant.ItemMarks.Item;
import wold.transaction.participant.WriteSet.Effect;
import wold.transaction.participant.WriteSet.Status;
import wold.transaction.protocol.Capture;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.LeaderLog;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Evaluates the operations of votes and plain writes against a leader's tail state. */
@SuppressWarnings("ReferenceEquality")
public final class WriteSetEvaluator {
    private final ContentionTracker contention;
    private final Admission admission;
    private final ConflictModes conflictModes;
    private final TailItems items;
    private final RequestMemory memory;
    private final TimerWheel timers;
    private final WriteEvaluator evaluator = new WriteEvaluator();
    private final IndexChanges indexChanges;

    public WriteSetEvaluator(
            TimerWheel timers,
            ContentionTracker contention,
            Admission admission,
            RequestMemory memory,
            ConflictModes conflictModes,
            TailItems items,
            IndexChanges indexChanges) {
        this.indexChanges = indexChanges;
        this.contention = contention;
        this.admission = admission;
        this.conflictModes = conflictModes;
        this.items = items;
        this.memory = memory;
        this.timers = timers;
    }

    /**
     * Changes no mark, and appends only the first entry of an added index.
     *
     * @param isVote whether the global entries are predicted already, instead of being a result
     */
    WriteSet evaluateOperations(ShardLeader leader, List<Operation> operations, boolean isVote) {
        var writeSet = new WriteSet(operations.size());
        List<Effect> localEntries = null;
        for (int index = 0; index < operations.size(); index++) {
            if (writeSet.itemBytes > RequestMemory.MAX_TRANSACTION_BYTES) {
                writeSet.status = Status.REJECTED;
                break;
            }
            if (writeSet.itemBytes + writeSet.imageBytes > ShardStore.MAX_LOAD_BYTES) {
                writeSet.status = Status.LOAD_EXCEEDED;
                break;
            }
            Operation operation = operations.get(index);
            Effect effect = evaluateOperation(leader, operation);
            if (effect == null) {
                writeSet.status = Status.ITEM_MISSING;
                break;
            }
            if (operation.indexes() != null) {
                localEntries = localEntries == null ? new ArrayList<>() : localEntries;
                effect = deriveEntries(leader, operation, effect, isVote, writeSet, localEntries);
            } else if (KeyLayout.isGlobalEntry(operation.key())) {
                writeSet.itemBytes += operation.key().length;
            }
            int oldItemBytes = PayloadSizes.getItemBytes(effect.oldItem());
            if (isBlind(leader, operation)) {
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
        if (localEntries != null && writeSet.status == Status.ACCEPTED) {
            writeSet.effects.addAll(localEntries);
        }
        return writeSet;
    }

    /** Adds the local entries that {@code effect} changes to {@code localEntries}. Returns it, or a rejection if its item does not fit an index or the prediction. */
    private Effect deriveEntries(
            ShardLeader leader,
            Operation operation,
            Effect effect,
            boolean isVote,
            WriteSet writeSet,
            List<Effect> localEntries) {
        if (effect.change() == null) {
            return effect;
        }
        for (IndexSchema index : indexChanges.listIndexes(operation)) {
            if (index.getDefinition().status().state() == IndexStatus.State.BACKFILLING) {
                // A writer without the index would not remove the entry of this one.
                leader.requireIndex(index);
            }
        }
        // The global entries of a put follow from its program alone if it creates the item.
        boolean isPredicted = operation.entryDigest() == Operation.ASSUMES_NEW_ITEM && effect.oldItem() == null;
        List<IndexChanges.EntryChange> changes;
        try {
            changes = computeEntryChanges(leader, operation, effect, isPredicted);
        } catch (ValidationException e) {
            Reason reason = e.getMessage().equals(RequestMemory.TRANSACTION_TOO_LARGE)
                            && indexChanges.hasDroppedIndex(leader, List.of(operation))
                    ? Reason.TABLE_DELETED
                    : Reason.createInvalid(e.getMessage());
            return new Effect(null, reason, effect.oldItem(), effect.keyHash());
        }
        for (IndexChanges.EntryChange change : changes) {
            if (!change.index().getDefinition().isGlobal()) {
                writeSet.itemBytes += change.key().length + PayloadSizes.getItemBytes(change.newValue());
                localEntries.add(new Effect(
                        new ItemChange(change.key(), true, change.newValue()),
                        Reason.NONE,
                        change.oldValue(),
                        items.hashKey(change.key())));
            }
        }
        boolean returnsItem =
                WritePrograms.returnsOldItem(operation.program()) || WritePrograms.returnsNewItem(operation.program());
        writeSet.globalEntries = indexChanges.createGlobalOperations(leader, changes);
        writeSet.entryDigest =
                indexChanges.computeDigest(writeSet.globalEntries, returnsItem ? effect.oldItem() : null);
        return isVote && !isPredicted && writeSet.entryDigest != operation.entryDigest()
                ? new Effect(null, Reason.STALE_ENTRIES, effect.oldItem(), effect.keyHash())
                : effect;
    }

    private List<IndexChanges.EntryChange> computeEntryChanges(
            ShardLeader leader, Operation operation, Effect effect, boolean omitsGlobal) {
        return effect.change() != null && effect.change().isWrite()
                ? indexChanges.computeChanges(
                        leader, operation, effect.oldItem(), effect.change().value(), omitsGlobal)
                : List.of();
    }

    /** Returns the {@link wold.transaction.protocol.Result.Written#indexUnits} of an accepted plain write. */
    List<Integer> listIndexUnits(ShardLeader leader, Operation operation, Effect effect) {
        return operation.indexes() == null || !WritePrograms.measuresOldItem(operation.program())
                ? List.of()
                : computeEntryChanges(leader, operation, effect, false).stream()
                        .filter(change -> !CapacityMeter.isDroppedEntry(leader, change.key()))
                        .flatMap(change -> Stream.of(change.index().getKeySpaceId(), change.getWriteUnits()))
                        .toList();
    }

    /** Returns the mark of a non-unique entry if only such marks prevent a yes vote. */
    @Nullable
    Mark findEntryMark(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        Mark mark = null;
        for (int index = 0; index < writeSet.effects.size(); index++) {
            Reason.Code code = writeSet.effects.get(index).reason().code();
            if (code == Reason.Code.STALE_ENTRIES
                    && KeyLayout.isGlobalEntry(operations.get(index).key())) {
                mark = items.findConflictingMark(leader, operations.get(index));
            } else if (code != Reason.Code.NONE) {
                return null;
            }
        }
        return mark;
    }

    /** The old item of a blind write does not count against the transaction's size limit. No write with a stream is blind. */
    static boolean isBlind(ShardLeader leader, Operation operation) {
        return !operation.readsItem() && leader.findOpenStream(operation.key()) == null;
    }

    static boolean readsItem(ShardLeader leader, Operation operation) {
        return !isBlind(leader, operation)
                || (leader.hasOpenSnapshot
                        && !KeyLayout.isGlobalEntry(operation.key())
                        && !leader.snapshot.hasEarlyImage(operation.key()));
    }

    /** Returns a lower bound of the key and item bytes of {@code operation}, without evaluating it. */
    int getKnownBytes(ShardLeader leader, Operation operation) {
        return operation.key().length
                + (readsItem(leader, operation) ? items.getKnownBytes(leader, operation.key()) : 0);
    }

    /** Must precede the entry that holds the changes of {@code writeSet}. It appends nothing unless a snapshot is open. */
    void appendBeforeImages(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        for (int index = 0; leader.hasOpenSnapshot && index < operations.size(); index++) {
            Effect effect = writeSet.effects.get(index);
            if (effect.change() != null
                    && effect.change().isWrite()
                    && !KeyLayout.isGlobalEntry(effect.change().key())) {
                leader.snapshot.appendBeforeImage(effect.change().key(), effect.oldItem());
                reserveImageMemory(leader, PayloadSizes.getItemBytes(effect.oldItem()));
            }
        }
    }

    /** For {@link Status#LOAD_EXCEEDED}: the before-images are appended in several steps. */
    void appendEarlyImages(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        for (int index = 0; index < writeSet.effects.size(); index++) {
            byte[] oldItem = writeSet.effects.get(index).oldItem();
            if (oldItem != null && isBlind(leader, operations.get(index))) {
                leader.snapshot.appendEarlyImage(operations.get(index).key(), oldItem);
                reserveImageMemory(leader, PayloadSizes.getItemBytes(oldItem));
            }
        }
    }

    /** Returns null if the item must be loaded first. */
    private @Nullable Effect evaluateOperation(ShardLeader leader, Operation operation) {
        byte[] key = operation.key();
        if (KeyLayout.isGlobalEntry(key)) {
            return evaluateEntry(leader, operation);
        }
        if (leader.isTableDropped(key)
                || (WritePrograms.isWrite(operation.program())
                        && leader.requiresOtherIndex(key, indexChanges.listIndexes(operation)))) {
            return new Effect(null, Reason.TABLE_DELETED, null, 0);
        }
        int hash = items.hashKey(key);
        Item item = ItemMarks.findItem(leader.marks, key, hash);
        if (items.findConflictingMark(leader, operation, hash, item) != null || applyReservation(operation)) {
            return new Effect(null, Reason.CONFLICT, null, hash);
        }
        byte[] value = readsItem(leader, operation) ? items.getValue(leader, key, item) : null;
        if (value == ShardStore.NOT_CACHED) {
            return null;
        }
        return switch (evaluator.evaluate(operation.program(), value)) {
            case Evaluation.Write write ->
                new Effect(
                        new ItemChange(
                                key, true, write.newItem(), 1, captureWrite(leader, operation, value, write.newItem())),
                        Reason.NONE,
                        value,
                        hash);
            case Evaluation.Unchanged _ -> new Effect(new ItemChange(key, false, null), Reason.NONE, value, hash);
            case Evaluation.ConditionFailed failed ->
                new Effect(
                        null,
                        admission.canRecordItem(failed.oldItem())
                                ? new Reason(Reason.Code.CONDITION_FAILED, failed.oldItem())
                                : Reason.THROTTLED,
                        value,
                        hash);
            case Evaluation.Invalid invalid -> new Effect(null, Reason.createInvalid(invalid.message()), value, hash);
        };
    }

    /** Like {@link #evaluateOperation}. The item's participant rejects a deleted table, and a change of a dropped index is not installed. */
    private @Nullable Effect evaluateEntry(ShardLeader leader, Operation operation) {
        byte[] key = operation.key();
        int hash = items.hashKey(key);
        Item item = ItemMarks.findItem(leader.marks, key, hash);
        boolean isUnique = KeyLayout.isUniqueEntry(key) && leader.hasEntries(KeyLayout.getTableId(key));
        if (items.findConflictingMark(leader, operation, hash, item) != null) {
            return new Effect(null, isUnique ? Reason.CONFLICT : Reason.STALE_ENTRIES, null, hash);
        }
        byte[] stored = isUnique && operation.readsItem() ? items.getValue(leader, key, item) : null;
        if (stored == ShardStore.NOT_CACHED) {
            return null;
        }
        EntryWrite write = EntryWrite.decode(operation.program());
        if (KeyLayout.isUniqueEntry(key)
                && leader.precedesRecovery(KeyLayout.getTableId(key))
                && write.claim() == EntryWrite.Claim.NONE
                && write.value() != null) {
            // The key's owner is unknown, so the write gets no outcome until it is sent with the rebuilt index.
            return new Effect(null, Reason.STALE_ENTRIES, null, hash);
        }
        boolean isOwner = !isUnique || (!write.isClaimedTwice() && (stored == null || write.ownsEntry(stored)));
        if (!isOwner && write.value() != null) {
            return new Effect(
                    null,
                    new Reason(Reason.Code.DUPLICATE_KEY, write.indexName().getBytes(StandardCharsets.UTF_8)),
                    stored,
                    hash);
        }
        // During a backfill, an item can give up a unique key whose entry belongs to a duplicate.
        return new Effect(new ItemChange(key, isOwner, write.value()), Reason.NONE, stored, hash, write.ownerKeys());
    }

    /** Returns null if the write has no stream record. Items are canonical, so equal ones have equal bytes. */
    private static @Nullable Capture captureWrite(
            ShardLeader leader, Operation operation, byte @Nullable [] oldItem, byte @Nullable [] newItem) {
        Command.SetStream stream = leader.findOpenStream(operation.key());
        return stream == null || Arrays.equals(oldItem, newItem)
                ? null
                : new Capture(
                        stream.streamId(),
                        oldItem == null,
                        WritePrograms.isExpiry(operation.program()),
                        stream.view().hasNewImage(),
                        stream.view().hasOldImage() ? oldItem : null);
    }

    /** Returns whether a reservation for a writer rejects {@code operation}. A write ends the reservation. */
    private boolean applyReservation(Operation operation) {
        Contention hotItem =
                conflictModes.isPipelined(operation.key()) ? contention.findHotItem(operation.key()) : null;
        if (hotItem != null && WritePrograms.isWrite(operation.program())) {
            hotItem.pipelined.endReservation();
        }
        return hotItem != null && hotItem.pipelined.isReserved(timers.getNowMillis());
    }

    private void reserveImageMemory(ShardLeader leader, int imageBytes) {
        if (imageBytes > memory.getSmallWriteBytes()) {
            long index = leader.getTailPosition().index();
            memory.reserveWrite(imageBytes);
            timers.repeatUntil(LeaderLog.CLEANUP_MILLIS, () -> {
                boolean isFinished = !leader.isServing() || leader.isApplied(index);
                if (isFinished) {
                    memory.releaseWrite(imageBytes);
                }
                return isFinished;
            });
        }
    }
}
