package wold.transaction.participant;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.ledger.TokenLedger;
import wold.runtime.LoopContext;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Peers;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Appends records with the inputs of their evaluation, and passes them to {@link RecordScheduler}. */
public final class Recorder {
    private final LoopContext context;
    private final Admission admission;
    private final RequestMemory memory;
    private final IndexChanges indexChanges;
    private final RecordScheduler scheduler;

    public Recorder(
            LoopContext context,
            Admission admission,
            RequestMemory memory,
            IndexChanges indexChanges,
            RecordScheduler scheduler) {
        this.context = context;
        this.admission = admission;
        this.memory = memory;

        this.indexChanges = indexChanges;
        this.scheduler = scheduler;
    }

    /** Records the final Prepare of {@code task}, whose operations must pass {@link WriteSetEvaluator#admitRecord}. */
    void recordPrepare(
            PrepareTask task, Message.Delegation delegation, long timestamp, Consumer<List<Reason>> appendRejection) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        List<Operation> operations = prepare.operations();
        PendingRecord pending = appendRecord(
                leader,
                new OperationRecord(
                        prepare.attempt(),
                        delegation.peers(),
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
        pending.task = task;
        pending.appendRejection = appendRejection;
        context.reachFaultPoint("participant.afterRecordAppended");
    }

    /** Records a plain write that no mark or fence rejects. {@code caller} gets its result. */
    void recordWrite(
            ShardLeader leader,
            Caller caller,
            Operation operation,
            OperationRecord.@Nullable LedgerKey ledgerKey,
            Consumer<List<Reason>> appendRejection) {
        List<Operation> operations = List.of(operation);
        PendingRecord pending = appendRecord(
                leader,
                new OperationRecord(
                        null,
                        Peers.NONE,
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
        pending.appendRejection = appendRejection;
        context.reachFaultPoint("writer.afterRecordAppended");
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
        scheduler.addRecord(pending);
        leader.awaitCommit(() -> scheduler.handleCommit(pending));
        return pending;
    }
}
