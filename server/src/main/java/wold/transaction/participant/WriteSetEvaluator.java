package wold.transaction.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.IndexSchema;
import wold.item.IndexStatus;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;
import wold.time.TimerWheel;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.participant.ItemMarks.Item;
import wold.transaction.participant.WriteSet.Effect;
import wold.transaction.participant.WriteSet.Status;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.ShardCatalog;
import wold.transaction.replica.LeaderLog;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Checks the operations of votes and plain writes against a leader's marks and fences, and passes their items to {@link ItemEvaluator}. */
@SuppressWarnings("ReferenceEquality")
public final class WriteSetEvaluator {
    /** Decides what conflicts with a writer, besides the marks of ordinary votes. */
    enum WriterKind {
        /** Unresolved records and conflict windows. */
        VOTE,
        /** Nothing, since the marks of earlier records can end before its evaluation. */
        RECORD,
        /** Unresolved records. Its first Prepare has passed the conflict windows. */
        FINAL_VOTE,
        /** The marks of records. Its result is never installed. */
        NON_MARKING,
        /** The marks of records, and conflict windows. If its item has an unresolved record, the result is only a prediction. */
        PLAIN_WRITE
    }

    private final ContentionTracker contention;
    private final ConflictWindows windows;

    private final ConflictModes conflictModes;
    private final TailItems items;
    private final RequestMemory memory;
    private final TimerWheel timers;
    private final ItemEvaluator evaluator;
    private final IndexChanges indexChanges;

    public WriteSetEvaluator(
            TimerWheel timers,
            ContentionTracker contention,
            ConflictWindows windows,
            RequestMemory memory,
            ConflictModes conflictModes,
            TailItems items,
            IndexChanges indexChanges) {
        this.indexChanges = indexChanges;
        evaluator = new ItemEvaluator(indexChanges, items::hashKey);
        this.contention = contention;
        this.windows = windows;

        this.conflictModes = conflictModes;
        this.items = items;
        this.memory = memory;
        this.timers = timers;
    }

    /** Changes no mark, and appends only the first entry of an added index. */
    WriteSet evaluateOperations(ShardLeader leader, List<Operation> operations, WriterKind kind) {
        var writeSet = new WriteSet(operations.size());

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
            int hash = items.hashKey(operation.key());
            Item item = ItemMarks.findItem(leader.marks, operation.key(), hash);
            Reason rejection = findRejection(leader, operation, kind, hash, item);
            if (rejection != null) {
                ItemEvaluator.addEffect(leader, operation, new Effect(null, rejection, null, hash), writeSet);
                continue;
            }
            byte[] oldItem = (kind == WriterKind.NON_MARKING
                            ? ItemEvaluator.needsOldItem(leader, operation)
                            : readsItem(leader, operation))
                    ? items.getValue(leader, operation.key(), item)
                    : null;
            if (oldItem == ShardStore.NOT_CACHED) {
                writeSet.status = Status.ITEM_MISSING;
                break;
            }
            requireIndexes(leader, operation);
            evaluator.evaluateOperation(leader, operation, oldItem, hash, kind != WriterKind.PLAIN_WRITE, writeSet);
        }
        writeSet.appendLocalEntries();
        return writeSet;
    }

    /** Returns whether no mark or fence rejects {@code operations}. If so, it appends the fences that their record needs. */
    boolean admitRecord(ShardLeader leader, List<Operation> operations) {
        for (Operation operation : operations) {
            int hash = items.hashKey(operation.key());
            Item item = ItemMarks.findItem(leader.marks, operation.key(), hash);
            if (findRejection(leader, operation, WriterKind.RECORD, hash, item) != null) {
                return false;
            }
        }
        operations.forEach(operation -> requireIndexes(leader, operation));
        return true;
    }

    /** Takes nothing from {@code leader} but the items. The status of the result is never LOAD_EXCEEDED. */
    WriteSet evaluateRecord(ShardLeader leader, OperationRecord record) {
        var writeSet = new WriteSet(record.operations().size());
        for (Operation operation : record.operations()) {
            byte[] key = operation.key();
            byte[] oldItem = ItemEvaluator.needsOldItem(record, operation) ? items.getValue(leader, key) : null;
            if (oldItem == ShardStore.NOT_CACHED) {
                writeSet.status = Status.ITEM_MISSING;
                return writeSet;
            }
            evaluator.evaluateOperation(
                    record, operation, oldItem, items.hashKey(key), record.attempt() != null, writeSet);
            if (record.attempt() != null && writeSet.itemBytes > record.allowedBytes()) {
                // Peers have only shares of the allowance, which the token's next attempt does not divide.
                return WriteSet.createRejection(
                        record.operations().size(), record.peers().isEmpty() ? Reason.TOO_LARGE : Reason.WRONG_SHARD);
            }
        }
        writeSet.appendLocalEntries();
        return writeSet;
    }

    /** Returns the result of a plain write with {@code effect}. */
    Result createResult(ShardCatalog catalog, Operation operation, Effect effect) {
        return evaluator.createResult(catalog, operation, effect);
    }

    /** Returns the reason of a mark or a fence that rejects {@code operation}, whatever its item's value is. */
    private @Nullable Reason findRejection(
            ShardLeader leader, Operation operation, WriterKind kind, int hash, @Nullable Item item) {
        byte[] key = operation.key();
        Mark mark = items.findConflictingMark(leader, operation, hash, item);
        boolean isMarked = switch (kind) {
            case VOTE -> mark != null || leader.hasRecord(key) || windows.findHolder(key) != null;
            case RECORD ->
                mark != null
                        && !(mark.isRecorded()
                                && ItemMarks.listSharedMarks(leader.marks, key, hash).stream()
                                        .allMatch(Mark::isRecorded));
            case FINAL_VOTE -> mark != null || leader.hasRecord(key);
            case NON_MARKING -> mark != null;
            case PLAIN_WRITE -> mark != null || windows.findHolder(key) != null;
        };
        if (KeyLayout.isGlobalEntry(key)) {
            // The item's participant rejects a deleted table, and a change of a dropped index is not installed.
            if (isMarked) {
                return getConflictReason(leader, key);
            }
            return claimsKeyOfLostIndex(leader, operation) ? Reason.STALE_ENTRIES : null;
        }
        if (leader.isTableDropped(key)
                || (WritePrograms.isWrite(operation.program())
                        && leader.requiresOtherIndex(key, indexChanges.listIndexes(operation)))) {
            return Reason.TABLE_DELETED;
        }
        return isMarked || applyReservation(operation) ? Reason.CONFLICT : null;
    }

    /** Another writer of a non-unique entry has had the same item, so that item's participant reports any conflict. */
    static Reason getConflictReason(ShardLeader leader, byte[] key) {
        return KeyLayout.isGlobalEntry(key) && !ItemEvaluator.isUniqueEntry(leader, key)
                ? Reason.STALE_ENTRIES
                : Reason.CONFLICT;
    }

    /** The key's owner is then unknown, so the write gets no outcome until it is sent with the rebuilt index. */
    private static boolean claimsKeyOfLostIndex(ShardLeader leader, Operation entry) {
        if (!KeyLayout.isUniqueEntry(entry.key()) || !leader.precedesRecovery(KeyLayout.getTableId(entry.key()))) {
            return false;
        }
        EntryWrite write = EntryWrite.decode(entry.program());
        return write.claim() == EntryWrite.Claim.NONE && write.value() != null;
    }

    /** Fences the indexes that are being backfilled: a writer without one would not remove the entry of {@code operation}. */
    private void requireIndexes(ShardLeader leader, Operation operation) {
        if (operation.indexes() == null) {
            return;
        }
        for (IndexSchema index : indexChanges.listIndexes(operation)) {
            if (index.getDefinition().status().state() == IndexStatus.State.BACKFILLING) {
                leader.requireIndex(index);
            }
        }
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

    static boolean readsItem(ShardLeader leader, Operation operation) {
        return ItemEvaluator.needsOldItem(leader, operation)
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
                appendBeforeImage(leader, effect.change().key(), effect.oldItem());
            }
        }
    }

    /** A record that the open snapshot can still include has the image of a vote before the cut. */
    void appendRecordImage(PendingRecord pending, byte[] key, byte @Nullable [] oldItem) {
        ShardLeader leader = pending.leader;
        if (pending.getEpoch() == leader.snapshot.getState().epoch()) {
            appendBeforeImage(leader, key, oldItem);
        } else {
            leader.snapshot.appendPreCutImage(key, oldItem);
            reserveImageMemory(leader, PayloadSizes.getItemBytes(oldItem));
        }
    }

    private void appendBeforeImage(ShardLeader leader, byte[] key, byte @Nullable [] oldItem) {
        leader.snapshot.appendBeforeImage(key, oldItem);
        reserveImageMemory(leader, PayloadSizes.getItemBytes(oldItem));
    }

    /** For {@link Status#LOAD_EXCEEDED}: the before-images are appended in several steps. */
    void appendEarlyImages(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        for (int index = 0; index < writeSet.effects.size(); index++) {
            byte[] oldItem = writeSet.effects.get(index).oldItem();
            if (oldItem != null && ItemEvaluator.isBlind(leader, operations.get(index))) {
                leader.snapshot.appendEarlyImage(operations.get(index).key(), oldItem);
                reserveImageMemory(leader, PayloadSizes.getItemBytes(oldItem));
            }
        }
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
