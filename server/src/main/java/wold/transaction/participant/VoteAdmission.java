package wold.transaction.participant;

import static wold.transaction.participant.ItemEvaluator.isBlind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.load.AdmissionPolicy;
import wold.runtime.ShardStore;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.RequestMemory;

/**
 * Obtains what a vote needs: its items, its allowance and its memory. A method that returns false or null has started a load, sent a
 * SizeReport, or dropped the Prepare for a lack of memory, so the {@link PrepareTask} runs again or the coordinator repeats the Prepare.
 */
public final class VoteAdmission {
    private final AdmissionPolicy policy;
    private final Admission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final TailItems items;
    private final WriteSetEvaluator writeSets;

    public VoteAdmission(
            AdmissionPolicy policy,
            Admission admission,
            RequestMemory memory,
            MessageSender sender,
            TailItems items,
            WriteSetEvaluator writeSets) {
        this.policy = policy;
        this.admission = admission;
        this.memory = memory;
        this.sender = sender;
        this.items = items;
        this.writeSets = writeSets;
    }

    /** Returns an accepted or a rejected set. */
    @Nullable
    WriteSet evaluatePrepare(PrepareTask task) {
        ShardLeader leader = task.leader;
        List<Operation> operations = task.prepare.operations();
        if (!admitVote(task, Math.min(sumKnownBytes(leader, operations), RequestMemory.MAX_TRANSACTION_BYTES + 1))) {
            return null;
        }
        List<byte[]> unmeasuredKeys = task.meter == null ? List.of() : task.meter.measureOldItems(leader, items);
        if (!unmeasuredKeys.isEmpty()) {
            loadKeys(task, unmeasuredKeys);
            return null;
        }
        WriteSet writeSet = writeSets.evaluateOperations(leader, operations, task.getWriterKind());
        switch (writeSet.status) {
            case ACCEPTED, REJECTED -> {
                return admitVote(task, writeSet.itemBytes) && admitImages(task.prepare, writeSet.imageBytes)
                        ? writeSet
                        : null;
            }
            case ITEM_MISSING ->
                loadItems(task, operations, task.getWriterKind() != WriteSetEvaluator.WriterKind.NON_MARKING);
            case LOAD_EXCEEDED -> {
                if (admitImages(task.prepare, writeSet.imageBytes)) {
                    writeSets.appendEarlyImages(leader, operations, writeSet);
                    loadItems(task, operations, true);
                }
            }
        }
        return null;
    }

    /** Measures the items before a DelegationRequest, since the coordinator can throttle an attempt only until then. */
    @SuppressWarnings("ReferenceEquality")
    boolean admitDelegation(PrepareTask task) {
        ShardLeader leader = task.leader;
        List<Operation> operations = task.prepare.operations();
        int itemBytes = 0;
        for (int index = 0; index < operations.size() && itemBytes <= RequestMemory.MAX_TRANSACTION_BYTES; index++) {
            Operation operation = operations.get(index);
            byte[] value = !isBlind(leader, operation) && needsItem(leader, operation)
                    ? items.getValue(leader, operation.key())
                    : null;
            if (value == ShardStore.NOT_CACHED) {
                loadItems(task, operations, false);
                return false;
            }
            itemBytes += PayloadSizes.getItemBytes(value);
        }
        return admitVote(task, itemBytes);
    }

    /** A vote on items of {@code itemBytes} needs an allowance from the coordinator if they are large. */
    boolean admitVote(PrepareTask task, int itemBytes) {
        Message.Prepare prepare = task.prepare;
        List<Operation> operations = prepare.operations();
        int smallBytes = memory.getSmallVoteBytes(
                operations.size(),
                WritePrograms.getActionCount(operations.getFirst().program()));
        if (itemBytes > Math.max(smallBytes, prepare.allowedBytes())) {
            sendSizeReport(task, itemBytes);
            return false;
        }
        if (prepare.delegation() != null) {
            return hasFinalVoteMemory();
        }
        int budgetedBytes = prepare.allowedBytes() > 0 ? RequestMemory.MAX_TRANSACTION_BYTES : itemBytes;
        // The size limit counts a key as part of its item, but a mark holds a second copy.
        for (int index = 0; index < operations.size(); index++) {
            budgetedBytes += operations.get(index).key().length;
        }
        // An earlier leader admitted the lost vote, and its attempt may hold the budget without a timeout.
        return prepare.replacesVote() || admission.checkVoteMemory(memory.getWriteBudget(budgetedBytes)) == null;
    }

    /** Returns the reasons of the rejected {@code writeSet}. One whose detail exceeds the ledger's free capacity is THROTTLED. */
    List<Reason> admitReasons(WriteSet writeSet) {
        List<Reason> reasons = new ArrayList<>(writeSet.effects.size());
        for (WriteSet.Effect effect : writeSet.effects) {
            Reason reason = effect.reason();
            boolean isAdmitted = reason.detail() == null
                    || ((reason.code() != Reason.Code.CONDITION_FAILED || admission.canRecordItem(reason.detail()))
                            && admission.canRecordDetail());
            reasons.add(isAdmitted ? reason : Reason.THROTTLED);
        }
        return reasons;
    }

    boolean hasFinalVoteMemory() {
        return policy.checkVoteMemory(memory.getFinalVoteBudget(), 0) == null;
    }

    /** Loads only the items that the evaluation of {@code operations} reads, since a load has a size limit. */
    void loadItems(PrepareTask task, List<Operation> operations, boolean includesImages) {
        loadKeys(
                task,
                operations.stream()
                        .filter(operation -> (includesImages || !isBlind(task.leader, operation))
                                && needsItem(task.leader, operation))
                        .map(Operation::key)
                        .toList());
    }

    /**
     * A deposed leader's items may have shrunk, so only sizes from confirmed terms can cancel a token. That takes a round trip, which
     * a token's first attempt omits. A plain write without a request id has no second attempt.
     */
    static boolean confirmsSizes(Message.Prepare prepare) {
        return prepare.abandonedAttempt() != null || prepare.writerId() == (int) TailTokens.NO_PAYLOAD.low();
    }

    private int sumKnownBytes(ShardLeader leader, List<Operation> operations) {
        int knownBytes = 0;
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            knownBytes += isBlind(leader, operation) ? 0 : items.getKnownBytes(leader, operation.key());
        }
        return knownBytes;
    }

    private void sendSizeReport(PrepareTask task, int itemBytes) {
        ShardLeader leader = task.leader;
        List<Operation> operations = task.prepare.operations();
        operations.forEach(operation -> PredictionHolds.recordSizeReport(leader, operation));
        var report = new Message.SizeReport(task.prepare.attempt(), leader.shard, itemBytes);
        int senderId = task.senderId;
        Runnable sendReport =
                () -> sender.sendMessage(senderId, report.attempt().shard(), report);
        if (confirmsSizes(task.prepare) && !operations.stream().allMatch(operation -> isBlind(leader, operation))) {
            leader.awaitConfirmation(sendReport);
        } else {
            sendReport.run();
        }
    }

    /** An attempt that cannot time out must not wait for memory. */
    private boolean admitImages(Message.Prepare prepare, int imageBytes) {
        return imageBytes <= memory.getSmallWriteBytes()
                || prepare.delegation() != null
                || prepare.replacesVote()
                || admission.checkVoteMemory(memory.getWriteBudget(imageBytes)) == null;
    }

    private boolean needsItem(ShardLeader leader, Operation operation) {
        return WriteSetEvaluator.readsItem(leader, operation)
                && (!leader.isTableDropped(operation.key()) || KeyLayout.isGlobalEntry(operation.key()))
                && items.findConflictingMark(leader, operation) == null;
    }

    private void loadKeys(PrepareTask task, List<byte[]> keys) {
        Message.Prepare prepare = task.prepare;
        int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
        task.leader.observer.onPrepareDelayed(prepare.attempt());
        items.loadItems(
                task.leader,
                keys,
                requestBytes,
                prepare.delegation() != null || prepare.replacesVote()
                        ? memory.getFinalVoteBudget()
                        : memory.getWriteBudget(requestBytes),
                task);
    }
}
