package wold.transaction.participant;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.RequestMemory;

/**
 * Appends records, and evaluates each one once it has committed and the earlier records of its items are resolved. Its result then
 * follows from the committed log, so {@link RecordResolver} can report it at once.
 */
public final class Recorder {
    private final LoopContext context;
    private final Admission admission;
    private final RequestMemory memory;
    private final TailItems items;
    private final IndexChanges indexChanges;
    private final WriteSetEvaluator writeSets;
    private final RecordResolver resolver;

    public Recorder(
            LoopContext context,
            Admission admission,
            RequestMemory memory,
            TailItems items,
            IndexChanges indexChanges,
            WriteSetEvaluator writeSets,
            RecordResolver resolver) {
        this.context = context;
        this.admission = admission;
        this.memory = memory;
        this.items = items;
        this.indexChanges = indexChanges;
        this.writeSets = writeSets;
        this.resolver = resolver;
    }

    /** Records the final Prepare of {@code task}, whose operations must pass {@link WriteSetEvaluator#admitRecord}. */
    void recordPrepare(PrepareTask task, Message.Delegation delegation, long timestamp) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        List<Operation> operations = prepare.operations();
        PendingRecord pending = appendRecord(
                leader,
                new OperationRecord(
                        prepare.attempt(),
                        null,
                        operations,
                        timestamp,
                        delegation.recordCount(),
                        Math.max(prepare.allowedBytes(), memory.getSmallWriteBytes()),
                        admission.getMaxDetailBytes(),
                        task.meter != null,
                        listStreams(leader, operations),
                        listDroppedIndexIds(leader, operations)));
        pending.coordinatorId = task.senderId;
        pending.writerId = prepare.writerId();
        pending.requestNanos = task.arrivalNanos;
        context.reachFaultPoint("participant.afterRecordAppended");
    }

    /** Records a plain write that no mark or fence rejects. {@code caller} gets its result. */
    void recordWrite(
            ShardLeader leader, Caller caller, Operation operation, OperationRecord.@Nullable LedgerKey ledgerKey) {
        List<Operation> operations = List.of(operation);
        PendingRecord pending = appendRecord(
                leader,
                new OperationRecord(
                        null,
                        ledgerKey,
                        operations,
                        leader.timestamps.assignTimestamp(),
                        0,
                        RequestMemory.MAX_TRANSACTION_BYTES,
                        Math.max(admission.getMaxDetailBytes(), TokenLedger.MAX_INLINE_BYTES),
                        false,
                        listStreams(leader, operations),
                        listDroppedIndexIds(leader, operations)));
        pending.caller = caller;
        context.reachFaultPoint("writer.afterRecordAppended");
    }

    /** Evaluates the records that earlier leaders have left without a result. */
    void recoverRecords(ShardLeader leader) {
        for (ShardState.StoredRecord stored : leader.state.listRecords()) {
            addRecord(new PendingRecord(leader, stored.term(), stored.index(), stored.record()));
            context.reachFaultPoint("participant.afterInheritedRecord");
        }
        RecordQueue.listRecords(leader).forEach(this::removeBlocker);
    }

    /** The leader's term has ended. */
    void discardRecords(ShardLeader leader) {
        for (PendingRecord pending : RecordQueue.listRecords(leader)) {
            removeRecord(pending);
            if (pending.caller != null) {
                leader.requestRetry(pending.caller, true);
            }
            pending.runListeners();
        }
    }

    private static List<Command.SetStream> listStreams(ShardLeader leader, List<Operation> operations) {
        return operations.stream()
                .map(operation -> leader.findOpenStream(operation.key()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private List<Integer> listDroppedIndexIds(ShardLeader leader, List<Operation> operations) {
        Set<Integer> indexIds = new TreeSet<>();
        for (Operation operation : operations) {
            if (KeyLayout.isGlobalEntry(operation.key())) {
                indexIds.add(KeyLayout.getTableId(operation.key()));
            }
            for (IndexSchema index : indexChanges.listIndexes(operation)) {
                if (index.getDefinition().isGlobal()) {
                    indexIds.add(index.getDefinition().id());
                }
            }
        }
        indexIds.removeIf(leader::hasEntries);
        return List.copyOf(indexIds);
    }

    private PendingRecord appendRecord(ShardLeader leader, OperationRecord record) {
        var pending = new PendingRecord(
                leader, leader.term, leader.appendCommand(new Command.RecordOperations(record), true), record);
        addRecord(pending);
        leader.awaitCommit(() -> handleCommit(pending));
        return pending;
    }

    private void addRecord(PendingRecord pending) {
        RecordQueue.addRecord(pending);
        pending.createdNanos = context.clock().getNanos();
        pending.reservedBytes = PayloadSizes.getOperationBytes(pending.record.operations());
        for (Operation operation : pending.record.operations()) {
            pending.reservedBytes += items.getKnownBytes(pending.leader, operation.key());
        }
        memory.getFinalVoteBudget().addBytes(pending.reservedBytes);
    }

    private void removeRecord(PendingRecord pending) {
        RecordQueue.removeRecord(pending);
        memory.getFinalVoteBudget().addBytes(-pending.reservedBytes);
    }

    /** Each record is postponed from its own commit, so that the delays of an item's records do not add up. */
    private void handleCommit(PendingRecord pending) {
        CollectedReads reads = pending.leader.collectedReads;
        OperationRecord record = pending.record;
        if (reads != null && !pending.isDisclosed() && reads.wouldFailRead(record.attempt(), record.operations())) {
            reads.postponeFinalVote(record.attempt(), record.operations(), () -> removeBlocker(pending));
            context.reachFaultPoint("participant.afterRecordPostponed");
        } else {
            removeBlocker(pending);
        }
    }

    private void removeBlocker(PendingRecord pending) {
        if (--pending.blockerCount == 0) {
            resolveRecords(pending);
        }
    }

    /** Resolves {@code first}, and each record that loses its last blocker as a result. */
    private void resolveRecords(PendingRecord first) {
        var unblocked = new ArrayDeque<>(List.of(first));
        while (!unblocked.isEmpty() && first.leader.isServing()) {
            PendingRecord pending = unblocked.remove();
            WriteSet writeSet = evaluateRecord(pending);
            if (writeSet == null) {
                continue;
            }
            removeRecord(pending);
            resolver.resolveRecord(pending, writeSet);
            context.reachFaultPoint("participant.afterRecordEvaluated");
            pending.runListeners();
            for (PendingRecord successor : pending.successors) {
                if (--successor.blockerCount == 0) {
                    unblocked.add(successor);
                }
            }
        }
    }

    /** Returns null if items are being loaded. The record is admitted already, so no budget refuses that. */
    private @Nullable WriteSet evaluateRecord(PendingRecord pending) {
        ShardLeader leader = pending.leader;
        OperationRecord record = pending.record;
        context.reachFaultPoint("participant.beforeRecordEvaluation");
        List<byte[]> missingKeys = appendBeforeImages(pending);
        if (missingKeys.isEmpty() && pending.meter != null) {
            missingKeys = pending.meter.measureOldItems(leader, items);
        }
        if (missingKeys.isEmpty()) {
            WriteSet writeSet = writeSets.evaluateRecord(leader, record);
            if (writeSet.status != WriteSet.Status.ITEM_MISSING) {
                return writeSet;
            }
            missingKeys = record.operations().stream()
                    .filter(operation -> ItemEvaluator.needsOldItem(record, operation))
                    .map(Operation::key)
                    .toList();
        }
        leader.store.load(missingKeys, () -> resolveRecords(pending));
        return null;
    }

    /** A record before the cut is in the snapshot, and needs no image. Returns the key of an item that must be loaded first, if any. */
    @SuppressWarnings("ReferenceEquality")
    private List<byte[]> appendBeforeImages(PendingRecord pending) {
        ShardLeader leader = pending.leader;
        List<Operation> operations = pending.record.operations();
        for (; leader.hasOpenSnapshot && pending.imageCount < operations.size(); pending.imageCount++) {
            Operation operation = operations.get(pending.imageCount);
            if (leader.getEpoch(pending.index) == 0) {
                leader.snapshot.discardEarlyImage(operation.key());
            } else if (!KeyLayout.isGlobalEntry(operation.key()) && WritePrograms.isWrite(operation.program())) {
                byte[] oldItem = items.getValue(leader, operation.key());
                if (oldItem == ShardStore.NOT_CACHED) {
                    return List.of(operation.key());
                }
                writeSets.appendBeforeImage(leader, operation.key(), oldItem);
            }
        }
        return List.of();
    }
}
