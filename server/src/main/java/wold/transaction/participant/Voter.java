package wold.transaction.participant;

import static wold.transaction.participant.WriteSetEvaluator.isBlind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.load.AdmissionPolicy;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.time.TimestampClock;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/** Answers Prepare. {@link #castVote} is the only place where a yes vote is cast. */
public final class Voter {
    private static final WriteSet.Effect TOO_LARGE =
            new WriteSet.Effect(null, Reason.createInvalid(RequestMemory.TRANSACTION_TOO_LARGE), null, 0);

    private static final Comparator<Position> ATTEMPT_ORDER = Comparator.comparingInt(Position::shard)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    private final LoopContext context;
    private final BatchClock markClock;
    private final AdmissionPolicy policy;
    private final Admission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final TailItems items;
    private final WriteSetEvaluator writeSets;
    private final VoteReporter reporter;
    private final VoteResolver resolver;
    private final HotItemPolicy hotItems;
    private final OutcomeQueries outcomeQueries;
    private final MarkWaiters waiters;

    public Voter(
            LoopContext context,
            BatchClock markClock,
            AdmissionPolicy policy,
            Admission admission,
            RequestMemory memory,
            MessageSender sender,
            TailItems items,
            VoteReporter reporter,
            VoteResolver resolver,
            HotItemPolicy hotItems,
            WriteSetEvaluator writeSets,
            OutcomeQueries outcomeQueries,
            MarkWaiters waiters) {
        this.waiters = waiters;
        this.context = context;
        this.markClock = markClock;
        this.policy = policy;
        this.admission = admission;
        this.memory = memory;
        this.sender = sender;
        this.items = items;
        this.writeSets = writeSets;
        this.reporter = reporter;
        this.resolver = resolver;
        this.hotItems = hotItems;
        this.outcomeQueries = outcomeQueries;
    }

    void handlePrepare(ShardLeader leader, int senderId, Message.Prepare prepare) {
        CapacityMeter meter = CapacityMeter.extractRequest(prepare.operations());
        CollectedReads reads = leader.collectedReads;
        if (reads != null && prepare.delegation() != null && reads.wouldFailRead(prepare) && hasFinalVoteMemory()) {
            int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
            memory.getFinalVoteBudget().addBytes(requestBytes);
            reads.postponePrepare(prepare, () -> {
                memory.getFinalVoteBudget().addBytes(-requestBytes);
                resumePrepare(leader, senderId, prepare, meter);
            });
            context.reachFaultPoint("participant.afterFinalPreparePostponed");
        } else if (!hotItems.deferPrepare(leader, prepare, () -> resumePrepare(leader, senderId, prepare, meter))) {
            answerPrepare(leader, senderId, prepare, meter);
        }
    }

    private void answerPrepare(
            ShardLeader leader, int senderId, Message.Prepare prepare, @Nullable CapacityMeter meter) {
        Vote abandonedVote =
                prepare.abandonedAttempt() == null ? null : VoteTable.findVote(leader, prepare.abandonedAttempt());
        if (abandonedVote != null) {
            resolver.releaseVote(abandonedVote);
        }
        Vote vote = VoteTable.findVote(leader, prepare.attempt());
        boolean isRepeated = vote != null;
        if (vote == null && !ownsOperations(leader, prepare.operations())) {
            vote = rejectForeignKeys(leader, senderId, prepare);
        } else if (vote == null) {
            Contention hotItem = hotItems.findFirstHotItem(prepare);
            Message answer = createAnswerWithoutVote(leader, prepare, hotItem != null);

            if (answer instanceof Message.DelegationRequest
                    && prepare.delegation() == null
                    && !admitDelegation(leader, senderId, prepare, meter)) {
                return;
            }
            if (answer != null) {
                sender.sendMessage(senderId, prepare.attempt().shard(), answer);
                return;
            }
            vote = castVote(leader, senderId, prepare, meter, hotItem);
        }
        if (vote == null) {

            return;
        }
        vote.coordinatorId = senderId;
        if (prepare.released()) {
            resolver.releaseVote(vote);
        }
        if (leader.isCommitted(vote.index)) {
            reporter.sendReport(vote, true);
        } else if (!vote.reasons.isEmpty()
                || ((prepare.reportsTentative() || hotItems.awaitsConditionalCommit(vote, prepare))
                        && (isRepeated || leader.collectedReads == null || !leader.collectedReads.omitsReport(vote)))) {
            vote.reportedTentative = true;
            reporter.sendReport(vote, false);
        }
    }

    private static boolean ownsOperations(ShardLeader leader, List<Operation> operations) {
        for (int index = 0; index < operations.size(); index++) {
            if (!leader.ownsKey(operations.get(index).key())) {
                return false;
            }
        }
        return true;
    }

    /** An attempt with a notice or a delegation cannot time out, so it also gets a no vote. */
    private @Nullable Vote rejectForeignKeys(ShardLeader leader, int senderId, Message.Prepare prepare) {
        sender.sendMessage(
                senderId, prepare.attempt().shard(), new Message.RangeRefusal(prepare.attempt(), leader.shard));
        context.reachFaultPoint("participant.afterRangeRefusal");
        if (prepare.delegation() == null && !prepare.replacesVote()) {
            return null;
        }
        return castAbandoningVote(leader, prepare);
    }

    /** Casts a no vote that gives the token no outcome, so that its gateway starts another attempt. */
    private Vote castAbandoningVote(ShardLeader leader, Message.Prepare prepare) {
        List<Reason> reasons = Collections.nCopies(prepare.operations().size(), Reason.WRONG_SHARD);
        long timestamp = TimestampClock.NO_TIMESTAMP;
        long index = leader.appendCommand(
                new Command.Vote(prepare.attempt(), reasons, timestamp, 0, ItemChange.NO_CHANGES), true);
        var vote = new Vote(leader, prepare.attempt(), leader.term, index, timestamp, reasons, markClock.getNanos());
        items.addMark(vote, List.of(), false);
        VoteTable.addVote(leader, prepare.attempt());
        return vote;
    }

    /** The term may have ended, or the coordinator been fenced, since {@code prepare} arrived. */
    private void resumePrepare(
            ShardLeader leader, int senderId, Message.Prepare prepare, @Nullable CapacityMeter meter) {
        if (leader.isServing() && !leader.isFenced(prepare.attempt().shard(), prepare.senderTerm())) {
            answerPrepare(leader, senderId, prepare, meter);
        }
    }

    /** Returns null if the leader should vote now. */
    private @Nullable Message createAnswerWithoutVote(ShardLeader leader, Message.Prepare prepare, boolean hasHotItem) {
        if (!leader.isAcceptingWork()) {
            // Leadership is moving or the log is far ahead of the followers. The coordinator repeats the Prepare.
            return new Message.NotLeader(leader.shard, context.nodeId());
        }
        Message.Delegation delegation = prepare.delegation();
        if (delegation == null) {
            // An attempt with a notice or a delegation cannot be abandoned, so its votes may use the reserve.
            if (!prepare.replacesVote() && leader.lacksSpace(prepare.operations())) {
                return new Message.SpaceRefusal(prepare.attempt(), leader.shard);
            }
            return hasHotItem ? hotItems.createAnswerWithoutVote(leader, prepare) : null;
        }
        if (leader.retainsVotesAfter(delegation.requestPosition())
                || prepare.kind() == Message.Prepare.Kind.MUST_VOTE) {
            return null;
        }
        // This may be a late copy for an attempt that has committed with a vote that is now dropped. Only a coordinator
        // that still waits for the vote answers a new request.
        context.reachFaultPoint("participant.afterStaleFinalPrepare");
        return new Message.DelegationRequest(prepare.attempt(), leader.getTailPosition(), 0);
    }

    /**
     * Evaluates the operations, appends the vote and marks the items. Returns null if an item must be loaded first,
     * {@link #admitVote} fails, or a conflict may be with an attempt that has ended.
     */
    private @Nullable Vote castVote(
            ShardLeader leader,
            int senderId,
            Message.Prepare prepare,
            @Nullable CapacityMeter meter,
            @Nullable Contention hotItem) {
        Message.Delegation delegation = prepare.delegation();
        if (delegation != null && delegation.epoch() != 0) {
            leader.snapshot.observeEpoch(delegation.epoch());
        }
        if (prepare.allowedBytes() == Message.Prepare.TOO_LARGE && !confirmsSizes(prepare)) {
            return castAbandoningVote(leader, prepare);
        }
        List<Operation> operations = prepare.operations();
        if (prepare.allowedBytes() == Message.Prepare.TOO_LARGE) {
            // The entries of an outdated prediction, such as a deposed leader's, may have caused the excess.
            List<Operation> predicted = operations.stream()
                    .filter(operation -> operation.entryDigest() != 0)
                    .toList();
            WriteSet validation = writeSets.evaluateOperations(leader, predicted, true);
            if (validation.status == WriteSet.Status.ITEM_MISSING) {
                loadKeys(leader, senderId, prepare, meter, listNeededKeys(leader, predicted, false));
                return null;
            }
            if (validation.effects.stream()
                    .map(effect -> effect.reason().code())
                    .anyMatch(code -> code == Reason.Code.STALE_ENTRIES || code == Reason.Code.CONDITION_FAILED)) {
                recordPredictions(leader, predicted, validation);
                return castAbandoningVote(leader, prepare);
            }
        }
        if (leader.predictionHolds != null
                && operations.stream().anyMatch(operation -> PredictionHolds.delaysOperation(leader, operation))
                && waiters.awaitInterval(operations, () -> resumePrepare(leader, senderId, prepare, meter))) {
            return null;
        }
        int knownBytes = 0;
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            knownBytes += isBlind(leader, operation) ? 0 : items.getKnownBytes(leader, operation.key());
        }
        if (prepare.allowedBytes() != Message.Prepare.TOO_LARGE
                && !admitVote(
                        leader, senderId, prepare, Math.min(knownBytes, RequestMemory.MAX_TRANSACTION_BYTES + 1))) {
            return null;
        }
        List<byte[]> unmeasuredKeys = meter == null ? List.of() : meter.measureOldItems(leader, items);
        if (!unmeasuredKeys.isEmpty()) {
            loadKeys(leader, senderId, prepare, meter, unmeasuredKeys);
            return null;
        }
        WriteSet writeSet = evaluatePrepare(leader, prepare);
        if (writeSet.status == WriteSet.Status.ITEM_MISSING) {
            loadItems(leader, senderId, prepare, meter, true);
            return null;
        }
        if (writeSet.status == WriteSet.Status.LOAD_EXCEEDED) {
            if (admitImages(prepare, writeSet.imageBytes)) {
                writeSets.appendEarlyImages(leader, operations, writeSet);
                loadItems(leader, senderId, prepare, meter, true);
            }
            return null;
        }
        if (!admitVote(leader, senderId, prepare, writeSet.itemBytes) || !admitImages(prepare, writeSet.imageBytes)) {
            return null;
        }
        boolean yes = writeSet.status == WriteSet.Status.ACCEPTED;
        Mark entryMark = yes || prepare.released() ? null : writeSets.findEntryMark(leader, operations, writeSet);
        if (entryMark != null && mayWaitFor(prepare.attempt(), entryMark)) {
            // The holder has ended at the item, or one of the two attempts conflicts there. Without memory, the Prepare
            // is repeated.
            waiters.awaitMark(entryMark, operations, () -> resumePrepare(leader, senderId, prepare, meter));
            return null;
        }
        if (!yes) {
            if (hasMarkOfSameToken(leader, prepare)) {
                return null;
            }
            OutcomeQueries.Status status = outcomeQueries.checkConflicts(
                    leader,
                    operations,
                    outcomeQueries.computePathDelayNanos(senderId, prepare.noticeNodeId()),
                    () -> resumePrepare(leader, senderId, prepare, meter));
            if (status != OutcomeQueries.Status.PROVEN) {
                // A further wait would hold the attempt's other items, and two attempts with notices could deadlock.
                return status == OutcomeQueries.Status.UNKNOWN ? castAbandoningVote(leader, prepare) : null;
            }
        }
        if (!yes || leader.predictionHolds != null) {
            recordPredictions(leader, operations, writeSet);
        }
        List<Reason> reasons = yes ? List.of() : admitReasons(writeSet);
        List<Integer> writeUnits = yes && meter != null ? meter.addUnits(leader, writeSet.effects) : List.of();
        long timestamp = yes ? assignTimestamp(leader, delegation) : TimestampClock.NO_TIMESTAMP;
        long index = yes
                ? appendYesVote(leader, prepare, timestamp, writeSet, writeUnits)
                : leader.appendCommand(
                        new Command.Vote(prepare.attempt(), reasons, timestamp, 0, ItemChange.NO_CHANGES), true);
        Vote vote = new Vote(leader, prepare.attempt(), leader.term, index, timestamp, reasons, markClock.getNanos());
        vote.hasAllowance = prepare.allowedBytes() > 0;
        vote.writeUnits = writeUnits;
        vote.recordCount = yes ? writeSet.recordCount : 0;
        vote.writerId = prepare.writerId();
        vote.noticeNodeId = prepare.noticeNodeId();
        vote.isFinal = delegation != null;
        items.addMark(vote, yes ? writeSet.effects : List.of(), false);
        vote.hotItem = hotItem;
        VoteTable.addVote(leader, prepare.attempt());
        context.reachFaultPoint("participant.afterVoteAppended");
        if (leader.collectedReads != null) {
            leader.collectedReads.recordVote(prepare.attempt());
        }
        if (yes && delegation != null && leader.retainsVotesAfter(delegation.requestPosition())) {
            resolver.installFinalVote(vote, delegation.recordCount() + vote.recordCount);
        }
        hotItems.recordVote(vote, prepare);
        return vote;
    }

    /**
     * The Prepare of a hot item follows the votes on its entries, so two attempts could wait for each other without ever conflicting at
     * the item. Waits therefore follow the order of attempt ids, in which the successive plain writes of an item rise.
     */
    private static boolean mayWaitFor(Position attempt, Mark entryMark) {
        return !(entryMark instanceof Vote holder) || ATTEMPT_ORDER.compare(attempt, holder.getAttempt()) > 0;
    }

    private static void recordPredictions(ShardLeader leader, List<Operation> operations, WriteSet writeSet) {
        for (int index = 0; index < Math.min(operations.size(), writeSet.effects.size()); index++) {
            if (operations.get(index).indexes() != null) {
                PredictionHolds.recordVote(
                        leader,
                        operations.get(index),
                        writeSet.effects.get(index).reason().code() == Reason.Code.STALE_ENTRIES);
            }
        }
    }

    /** A token must not cancel itself. The coordinator repeats the Prepare, by when the orphan vote is released. */
    private boolean hasMarkOfSameToken(ShardLeader leader, Message.Prepare prepare) {
        for (Operation operation : prepare.operations()) {
            if (items.findConflictingMark(leader, operation) instanceof Vote vote && vote.mayShareToken(prepare)) {
                return true;
            }
        }
        return false;
    }

    /** Without memory, the Prepare is dropped, and is repeated. An attempt that cannot time out must not wait for it. */
    private boolean admitImages(Message.Prepare prepare, int imageBytes) {
        return imageBytes <= memory.getSmallWriteBytes()
                || prepare.delegation() != null
                || prepare.replacesVote()
                || admission.checkVoteMemory(memory.getWriteBudget(imageBytes)) == null;
    }

    /** A last agent's timestamp exceeds those of the other votes, so that it is the commit timestamp. */
    private static long assignTimestamp(ShardLeader leader, Message.@Nullable Delegation delegation) {
        if (delegation != null) {
            leader.timestamps.advanceTo(delegation.timestamp());
        }
        return leader.timestamps.assignTimestamp();
    }

    private WriteSet evaluatePrepare(ShardLeader leader, Message.Prepare prepare) {
        if (prepare.allowedBytes() != Message.Prepare.TOO_LARGE) {
            return writeSets.evaluateOperations(leader, prepare.operations(), true);
        }
        var writeSet = new WriteSet(prepare.operations().size());
        writeSet.status = WriteSet.Status.REJECTED;
        writeSet.effects.addAll(Collections.nCopies(prepare.operations().size(), TOO_LARGE));
        return writeSet;
    }

    private List<Reason> admitReasons(WriteSet writeSet) {
        List<Reason> reasons = new ArrayList<>(writeSet.effects.size());
        for (WriteSet.Effect effect : writeSet.effects) {
            reasons.add(admitReason(effect.reason()));
        }
        return reasons;
    }

    private Reason admitReason(Reason reason) {
        return reason.detail() != null && !admission.canRecordDetail() ? Reason.THROTTLED : reason;
    }

    private long appendYesVote(
            ShardLeader leader, Message.Prepare prepare, long timestamp, WriteSet writeSet, List<Integer> writeUnits) {
        writeSets.appendBeforeImages(leader, prepare.operations(), writeSet);
        writeSet.writeChanges(leader.beginYesVote(prepare.attempt(), timestamp, writeSet.recordCount, writeUnits));
        return leader.endVote();
    }

    /** Measures the items before a DelegationRequest, since the coordinator can throttle an attempt only until then. */
    @SuppressWarnings("ReferenceEquality")
    private boolean admitDelegation(
            ShardLeader leader, int senderId, Message.Prepare prepare, @Nullable CapacityMeter meter) {
        int itemBytes = 0;
        for (int index = 0;
                index < prepare.operations().size() && itemBytes <= RequestMemory.MAX_TRANSACTION_BYTES;
                index++) {
            Operation operation = prepare.operations().get(index);
            byte[] value = !isBlind(leader, operation) && needsItem(leader, operation)
                    ? items.getValue(leader, operation.key())
                    : null;
            if (value == ShardStore.NOT_CACHED) {
                loadItems(leader, senderId, prepare, meter, false);
                return false;
            }
            itemBytes += PayloadSizes.getItemBytes(value);
        }
        return admitVote(leader, senderId, prepare, itemBytes);
    }

    private boolean needsItem(ShardLeader leader, Operation operation) {
        return WriteSetEvaluator.readsItem(leader, operation)
                && (!leader.isTableDropped(operation.key()) || KeyLayout.isGlobalEntry(operation.key()))
                && items.findConflictingMark(leader, operation) == null;
    }

    /** Loads only the items that the evaluation reads, since a load has a size limit. */
    private void loadItems(
            ShardLeader leader,
            int senderId,
            Message.Prepare prepare,
            @Nullable CapacityMeter meter,
            boolean includesImages) {
        loadKeys(leader, senderId, prepare, meter, listNeededKeys(leader, prepare.operations(), includesImages));
    }

    private List<byte[]> listNeededKeys(ShardLeader leader, List<Operation> operations, boolean includesImages) {
        return operations.stream()
                .filter(operation -> (includesImages || !isBlind(leader, operation)) && needsItem(leader, operation))
                .map(Operation::key)
                .toList();
    }

    private void loadKeys(
            ShardLeader leader,
            int senderId,
            Message.Prepare prepare,
            @Nullable CapacityMeter meter,
            List<byte[]> keys) {
        int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
        items.loadItems(
                leader,
                keys,
                requestBytes,
                prepare.delegation() != null || prepare.replacesVote()
                        ? memory.getFinalVoteBudget()
                        : memory.getWriteBudget(requestBytes),
                () -> resumePrepare(leader, senderId, prepare, meter));
    }

    /** A large vote needs an allowance from the coordinator. Without memory, the Prepare is dropped, and is repeated. */
    private boolean admitVote(ShardLeader leader, int senderId, Message.Prepare prepare, int itemBytes) {
        List<Operation> operations = prepare.operations();
        int smallBytes = memory.getSmallVoteBytes(
                operations.size(),
                WritePrograms.getActionCount(operations.getFirst().program()));
        if (itemBytes > Math.max(smallBytes, prepare.allowedBytes())) {
            operations.forEach(operation -> PredictionHolds.recordSizeReport(leader, operation));
            var report = new Message.SizeReport(prepare.attempt(), leader.shard, itemBytes);
            Runnable sendReport =
                    () -> sender.sendMessage(senderId, report.attempt().shard(), report);
            if (confirmsSizes(prepare) && !operations.stream().allMatch(operation -> isBlind(leader, operation))) {
                leader.awaitConfirmation(sendReport);
            } else {
                sendReport.run();
            }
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

    /**
     * A deposed leader's items may have shrunk, so only sizes from confirmed terms can cancel a token. That takes a round trip, which
     * a token's first attempt omits. A plain write without a request id has no second attempt.
     */
    private static boolean confirmsSizes(Message.Prepare prepare) {
        return prepare.abandonedAttempt() != null || prepare.writerId() == (int) TailTokens.NO_PAYLOAD.low();
    }

    private boolean hasFinalVoteMemory() {
        return policy.checkVoteMemory(memory.getFinalVoteBudget(), 0) == null;
    }
}
