package wold.transaction.participant;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.LoopContext;
import wold.time.TimestampClock;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/** Answers Prepare. A yes vote is cast only in {@link #castYesVote}, or for a record in {@link RecordResolver}. */
public final class Voter {

    private static final Comparator<Position> ATTEMPT_ORDER = Comparator.comparingInt(Position::shard)
            .thenComparingLong(Position::term)
            .thenComparingLong(Position::index);

    private final LoopContext context;
    private final BatchClock markClock;
    private final VoteAdmission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final TailItems items;
    private final WriteSetEvaluator writeSets;
    private final VoteReporter reporter;
    private final VoteResolver resolver;
    private final HotItemPolicy hotItems;
    private final OutcomeQueries outcomeQueries;
    private final MarkWaiters waiters;
    private final ConflictWindows windows;
    private final Recorder recorder;
    private final Consumer<PrepareTask> answerPrepare = this::answerPrepare;

    public Voter(
            LoopContext context,
            BatchClock markClock,
            VoteAdmission admission,
            RequestMemory memory,
            MessageSender sender,
            TailItems items,
            VoteReporter reporter,
            VoteResolver resolver,
            HotItemPolicy hotItems,
            WriteSetEvaluator writeSets,
            OutcomeQueries outcomeQueries,
            MarkWaiters waiters,
            ConflictWindows windows,
            Recorder recorder) {
        this.windows = windows;
        this.recorder = recorder;
        this.waiters = waiters;
        this.context = context;
        this.markClock = markClock;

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
        var task = new PrepareTask(leader, senderId, prepare, markClock.getNanos(), answerPrepare);
        CollectedReads reads = leader.collectedReads;
        if (reads != null
                && prepare.delegation() != null
                && reads.wouldFailRead(prepare.attempt(), prepare.operations())
                && !hotItems.needsRecord(leader, prepare)
                && admission.hasFinalVoteMemory()) {
            int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
            memory.getFinalVoteBudget().addBytes(requestBytes);
            reads.postponeFinalVote(prepare.attempt(), prepare.operations(), () -> {
                memory.getFinalVoteBudget().addBytes(-requestBytes);
                task.run();
            });
            leader.observer.onPrepareDelayed(prepare.attempt());
            context.reachFaultPoint("participant.afterFinalPreparePostponed");
        } else {
            answerPrepare(task);
        }
    }

    private void answerPrepare(PrepareTask task) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        Vote abandonedVote =
                prepare.abandonedAttempt() == null ? null : VoteTable.findVote(leader, prepare.abandonedAttempt());
        if (abandonedVote != null) {
            resolver.releaseVote(abandonedVote);
        }
        if (prepare.abandonedAttempt() != null) {
            windows.closeWindows(prepare.abandonedAttempt(), prepare.operations());
        }
        Vote vote = VoteTable.findVote(leader, prepare.attempt());
        if (vote != null) {
            reportVote(task, vote, true);
            return;
        }
        PendingRecord pending = RecordQueue.findByAttempt(leader, prepare.attempt());
        if (pending != null) {
            pending.coordinatorId = task.senderId;
            return;
        }
        if (!ownsOperations(leader, prepare.operations())) {
            rejectForeignKeys(task);
            return;
        }
        Message answer = createAnswerWithoutVote(leader, prepare);
        if (answer == null) {
            recordOrVote(task);
        } else if (!(answer instanceof Message.DelegationRequest)
                || prepare.delegation() != null
                || admission.admitDelegation(task)) {
            sender.sendMessage(task.senderId, prepare.attempt().shard(), answer);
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
    private void rejectForeignKeys(PrepareTask task) {
        Message.Prepare prepare = task.prepare;
        sender.sendMessage(
                task.senderId,
                prepare.attempt().shard(),
                new Message.RangeRefusal(prepare.attempt(), task.leader.shard));
        context.reachFaultPoint("participant.afterRangeRefusal");
        if (prepare.delegation() != null || prepare.replacesVote()) {
            castAbandoningVote(task);
        }
    }

    /** Returns null if the leader should vote now. */
    private @Nullable Message createAnswerWithoutVote(ShardLeader leader, Message.Prepare prepare) {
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
            return hotItems.requestDelegation(leader, prepare);
        }
        if (leader.retainsVotesAfter(delegation.requestPosition())
                || prepare.kind() == Message.Prepare.Kind.MUST_VOTE) {
            return null;
        }
        // This may be a late copy for an attempt that has committed with a vote that is now dropped. Only a coordinator
        // that still waits for the vote answers a new request.
        context.reachFaultPoint("participant.afterStaleFinalPrepare");
        return new Message.DelegationRequest(prepare.attempt(), leader.getTailPosition(), 0, false);
    }

    /** Appends a record or a vote, unless {@code task} must run again or its Prepare must be repeated. */
    private void recordOrVote(PrepareTask task) {
        ShardLeader leader = task.leader;
        List<Operation> operations = task.prepare.operations();
        Message.Delegation delegation = task.prepare.delegation();
        if (delegation != null && delegation.epoch() != 0) {
            leader.snapshot.observeEpoch(delegation.epoch());
        }

        if (task.prepare.hasPeers() && !admission.hasFinalVoteMemory()) {
            // The records of its peers may hold that memory until this vote.
            leader.observer.onPrepareDelayed(task.prepare.attempt());
            castAbandoningVote(task);
            return;
        }
        if (leader.predictionHolds != null
                && operations.stream().anyMatch(operation -> PredictionHolds.delaysOperation(leader, operation))
                && waiters.awaitInterval(operations, task)) {
            return;
        }
        if (delegation == null
                || task.prepare.allowedBytes() == Message.Prepare.TOO_LARGE
                || !hotItems.needsRecord(leader, task.prepare)
                || !writeSets.admitRecord(leader, operations)) {
            castVote(task);
        } else if (admission.hasFinalVoteMemory()) {
            hotItems.recordAvoidedConflicts(leader, operations);
            recorder.recordPrepare(
                    task, delegation, assignTimestamp(leader, delegation), reasons -> castNoVote(task, reasons));
        }
    }

    private void castVote(PrepareTask task) {
        ShardLeader leader = task.leader;
        List<Operation> operations = task.prepare.operations();
        PendingRecord inherited = RecordQueue.findInherited(leader, operations);
        if (inherited != null) {
            // The record may have been reported, so it proves no conflict.
            // It can wait for this attempt in turn, which therefore waits only if it can time out.
            if (task.prepare.delegation() != null || task.prepare.replacesVote()) {
                castAbandoningVote(task);
            } else {
                waiters.awaitRecord(inherited, operations, task);
            }
            return;
        }
        windows.closeWindows(task.prepare.attempt(), operations);
        if (task.prepare.allowedBytes() == Message.Prepare.TOO_LARGE) {
            rejectLargeAttempt(task);
            return;
        }
        WriteSet writeSet = admission.evaluatePrepare(task);
        if (writeSet == null) {
            return;
        }
        if (writeSet.status == WriteSet.Status.ACCEPTED
                && task.getWriterKind() != WriteSetEvaluator.WriterKind.NON_MARKING) {
            castYesVote(task, writeSet);
        } else {
            rejectPrepare(task, writeSet);
        }
    }

    private void castYesVote(PrepareTask task, WriteSet writeSet) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        Message.Delegation delegation = prepare.delegation();
        if (leader.predictionHolds != null) {
            PredictionHolds.recordVote(leader, prepare.operations(), writeSet);
        }
        List<Integer> writeUnits = task.meter == null ? List.of() : task.meter.addUnits(leader, writeSet.effects);
        long timestamp = assignTimestamp(leader, delegation);
        writeSets.appendBeforeImages(leader, prepare.operations(), writeSet);
        writeSet.writeChanges(leader.beginYesVote(prepare.attempt(), timestamp, writeSet.recordCount, writeUnits));
        long index = leader.endVote();
        leader.observer.onYesVote(index, prepare.attempt());
        Vote vote = addVote(task, index, timestamp, List.of(), writeSet.effects);
        vote.writeUnits = writeUnits;
        vote.recordCount = writeSet.recordCount;
        if (delegation != null && !prepare.hasPeers() && leader.retainsVotesAfter(delegation.requestPosition())) {
            resolver.installFinalVote(vote, delegation.recordCount() + vote.recordCount);
            hotItems.recordFinalVote(vote, prepare.operations());
        }
        reportVote(task, vote, false);
    }

    /** The coordinator has found that the attempt exceeds the size limit. */
    private void rejectLargeAttempt(PrepareTask task) {
        List<Operation> operations = task.prepare.operations();
        if (!VoteAdmission.confirmsSizes(task.prepare)) {
            castAbandoningVote(task);
            return;
        }
        // The entries of an outdated prediction, such as a deposed leader's, may have caused the excess.
        List<Operation> predicted = operations.stream()
                .filter(operation -> operation.entryDigest() != 0)
                .toList();
        WriteSet validation =
                writeSets.evaluateOperations(task.leader, predicted, WriteSetEvaluator.WriterKind.NON_MARKING);
        if (validation.status == WriteSet.Status.ITEM_MISSING) {
            admission.loadItems(task, predicted, false);
        } else if (validation.effects.stream()
                .map(effect -> effect.reason().code())
                .anyMatch(code -> code == Reason.Code.STALE_ENTRIES || code == Reason.Code.CONDITION_FAILED)) {
            PredictionHolds.recordVote(task.leader, predicted, validation);
            castAbandoningVote(task);
        } else if (admission.admitVote(task, 0)) {
            rejectPrepare(task, WriteSet.createRejection(operations.size(), Reason.TOO_LARGE));
        }
    }

    /** Votes no with the reasons of {@code writeSet}, which can all be NONE for a released attempt, unless a conflicting mark may be of an attempt that has ended. */
    private void rejectPrepare(PrepareTask task, WriteSet writeSet) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        List<Operation> operations = prepare.operations();
        // A wait beside the records of peers could close a cycle.
        Mark entryMark =
                prepare.released() || prepare.hasPeers() ? null : writeSets.findEntryMark(leader, operations, writeSet);
        if (entryMark != null && mayWaitFor(prepare.attempt(), entryMark)) {
            // The holder has ended at the item, or one of the two attempts conflicts there. Without memory, the Prepare
            // is repeated.
            waiters.awaitMark(entryMark, operations, task);
            return;
        }
        if (hasMarkOfSameToken(leader, prepare)) {
            return;
        }
        long minAgeNanos = outcomeQueries.computePathDelayNanos(task.senderId, prepare.noticeNodeId());
        OutcomeQueries.Status status = outcomeQueries.checkConflicts(leader, operations, minAgeNanos, task);
        if (status != OutcomeQueries.Status.PROVEN) {
            leader.observer.onPrepareDelayed(prepare.attempt());
        }
        switch (status) {
            case PROVEN -> {
                PredictionHolds.recordVote(leader, operations, writeSet);
                castNoVote(task, admission.admitReasons(writeSet).subList(0, operations.size()));
            }
            // A further wait would hold the attempt's other items, and two attempts with notices could deadlock.
            case UNKNOWN -> castAbandoningVote(task);
            case QUERIED -> {}
        }
    }

    /** Casts a no vote that gives the token no outcome, so that its gateway starts another attempt. */
    private void castAbandoningVote(PrepareTask task) {
        castNoVote(task, Collections.nCopies(task.prepare.operations().size(), Reason.WRONG_SHARD));
    }

    private void castNoVote(PrepareTask task, List<Reason> reasons) {
        long timestamp = TimestampClock.NO_TIMESTAMP;
        long index = task.leader.appendCommand(
                new Command.Vote(task.prepare.attempt(), reasons, timestamp, 0, ItemChange.NO_CHANGES), true);
        Vote vote = addVote(task, index, timestamp, reasons, List.of());
        vote.retryDelayMillis = hotItems.planRetry(task.leader, task.prepare, reasons);
        reportVote(task, vote, false);
    }

    /** Adds the vote that was appended at {@code index} to the tail state, and marks the items of {@code effects}. */
    private Vote addVote(
            PrepareTask task, long index, long timestamp, List<Reason> reasons, List<WriteSet.Effect> effects) {
        ShardLeader leader = task.leader;
        Message.Prepare prepare = task.prepare;
        var vote = new Vote(leader, prepare.attempt(), leader.term, index, timestamp, reasons, markClock.getNanos());
        vote.requestNanos = task.arrivalNanos;
        vote.hasAllowance = prepare.allowedBytes() > 0;
        vote.writerId = prepare.writerId();
        vote.noticeNodeId = prepare.noticeNodeId();
        vote.isFinal = prepare.delegation() != null;

        items.addMark(vote, effects, false);
        VoteTable.addVote(leader, prepare.attempt());
        context.reachFaultPoint("participant.afterVoteAppended");
        if (leader.collectedReads != null) {
            leader.collectedReads.recordVote(prepare.attempt());
        }
        return vote;
    }

    /** {@code isRepeated} is true if {@code vote} answered an earlier copy of the Prepare. */
    private void reportVote(PrepareTask task, Vote vote, boolean isRepeated) {
        ShardLeader leader = task.leader;
        vote.coordinatorId = task.senderId;
        if (task.prepare.released()) {
            resolver.releaseVote(vote);
        }
        if (leader.isCommitted(vote.index)) {
            reporter.sendReport(vote, true);
        } else if (!vote.reasons.isEmpty()
                || (task.prepare.reportsTentative()
                        && (isRepeated || leader.collectedReads == null || !leader.collectedReads.omitsReport(vote)))) {
            vote.reportedTentative = true;
            reporter.sendReport(vote, false);
        }
    }

    /**
     * The Prepare of a hot item follows the votes on its entries, so two attempts could wait for each other without ever conflicting at
     * the item. Waits therefore follow the order of attempt ids, in which the successive plain writes of an item rise.
     */
    private static boolean mayWaitFor(Position attempt, Mark entryMark) {
        return !(entryMark instanceof Vote holder) || ATTEMPT_ORDER.compare(attempt, holder.getAttempt()) > 0;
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

    /** A delegate's timestamp exceeds those of the earlier votes, so that the delegates alone fix the commit timestamp. */
    private static long assignTimestamp(ShardLeader leader, Message.@Nullable Delegation delegation) {
        if (delegation != null) {
            leader.timestamps.advanceTo(delegation.timestamp());
        }
        return leader.timestamps.assignTimestamp();
    }
}
