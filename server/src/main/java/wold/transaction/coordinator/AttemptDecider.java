package wold.transaction.coordinator;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.load.Refusal;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.trace.SpanRecorder;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.OutcomeCounters;
import wold.transaction.participant.IndexChanges;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/** Turns an attempt's votes into its outcome: it sends Release, the notice, Commit and the reply. */
public final class AttemptDecider {
    /** The sum of an attempt's margins for growth. They may remain unused, and so do not count against the size limit. */
    private static final int MAX_MARGIN_BYTES = 64 << 10;

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final BatchClock markClock;

    private final Admission admission;
    private final RequestMemory memory;
    private final ByteWriter scratch;
    private final MessageSender sender;
    private final OutcomeCounters outcomes;
    private final PrepareSender prepares;
    private final AttemptFinisher finisher;
    private final IndexChanges indexChanges;
    private final SpanRecorder spans;

    public AttemptDecider(
            LoopContext context,
            Router router,
            TimerWheel timers,
            BatchClock markClock,
            Admission admission,
            RequestMemory memory,
            ByteWriter scratch,
            MessageSender sender,
            OutcomeCounters outcomes,
            PrepareSender prepares,
            AttemptFinisher finisher,
            IndexChanges indexChanges,
            SpanRecorder spans) {
        this.spans = spans;
        this.indexChanges = indexChanges;
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.markClock = markClock;

        this.admission = admission;
        this.memory = memory;
        this.scratch = scratch;
        this.sender = sender;
        this.outcomes = outcomes;
        this.prepares = prepares;
        this.finisher = finisher;
    }

    void handleVote(Attempt attempt, Message.VoteReport report) {
        Part part = attempt.getPart(report.participantShard());
        if (part.isDurable()) {
            return;
        }
        attempt.recordVote(part, report);

        if (attempt.isReleased() && part.reasons.isEmpty()) {
            // The first Release may have arrived while the participant was loading an item.
            sendResolve(attempt, part, null);
        }
        if (!part.reasons.isEmpty() && attempt.mayReleaseOn(report.durable())) {
            releaseAttempt(attempt);
            prepares.endEntryWaits(attempt);
        }
        if (attempt.hasAllDurableVotes()) {
            attempt.leader.awaitCommit(attempt.index, () -> decideAttempt(attempt));
        } else if (attempt.reportsTentative || attempt.isReleased() || attempt.delegates != null) {
            prepares.sendWithheldPrepares(attempt);
            sendNoticeIfComplete(attempt);
        }
    }

    /** Allows a participant its large items, or makes it vote no if they exceed the limit together with the others. */
    void handleSizeReport(Attempt attempt, Message.SizeReport report) {
        Part part = attempt.getPart(report.participantShard());
        if (report.itemBytes() <= part.allowedBytes || attempt.isPrepareWithheld(part)) {
            return;
        }
        // The other participants are assumed to have items of this size too, so that an attempt is admitted as a whole.
        int expectedBytes = Math.min(RequestMemory.MAX_TRANSACTION_BYTES, report.itemBytes() * attempt.parts.length);
        boolean needsAdmission = attempt.sumReportedBytes() == 0 && expectedBytes > 2 * attempt.reservedBytes;
        // The attempt's own charge would otherwise throttle each of its successors too.
        int reservedBytes = attempt.reservedBytes;
        attempt.setReservedBytes(memory, 0);
        boolean lacksMemory =
                needsAdmission && attempt.mayTimeOut() && admission.checkWriteMemory(expectedBytes) != null;
        attempt.setReservedBytes(memory, reservedBytes);
        if (lacksMemory) {
            attempt.refusal = Refusal.WRITE_MEMORY;
            handleTimeout(attempt);
            return;
        }
        attempt.setReservedBytes(memory, Math.max(attempt.reservedBytes, expectedBytes));
        boolean isFirstReport = part.allowedBytes == 0;
        int growthBytes = isFirstReport ? 0 : report.itemBytes() - part.reportedBytes;
        part.reportedBytes = report.itemBytes();
        if (attempt.sumReportedBytes() <= RequestMemory.MAX_TRANSACTION_BYTES) {
            // Items that have grown since the last report may grow again before the next Prepare arrives.
            int marginBytes = Math.min(2 * growthBytes, MAX_MARGIN_BYTES / attempt.parts.length);
            part.allowedBytes = Math.min(report.itemBytes() + marginBytes, RequestMemory.MAX_TRANSACTION_BYTES);
        } else if (attempt.mayTimeOut()
                && indexChanges.hasDroppedIndex(attempt.leader, Objects.requireNonNull(attempt.operations))) {
            attempt.hasDroppedIndex = true;
            handleTimeout(attempt);
            return;
        } else {
            part.allowedBytes = Message.Prepare.TOO_LARGE;
        }
        if (isFirstReport) {
            prepares.sendDelayedPrepare(attempt, part);
        } else {
            // An item that keeps growing must not extend the vote timeout without limit.
            prepares.sendLaterPrepare(attempt, part);
        }
        context.reachFaultPoint("coordinator.afterSizeReport");
    }

    void handleQueryAnswer(Attempt attempt, Message.QueryAnswer answer) {
        Part part = attempt.getPart(answer.participantShard());
        if (part.isDurable()) {
            return;
        }
        attempt.recordQueryAnswer(part, answer);
        if (attempt.hasAllDurableVotes()) {
            context.reachFaultPoint("coordinator.afterRecoveryAnswers");
            appendDecision(attempt, attempt.computeOutcome(), true);
        }
    }

    /** A recovering attempt gets no answer, because an earlier leader may have reported it. */
    void answerOutcomeQuery(ShardLeader leader, int senderId, Message.OutcomeQuery query, @Nullable Attempt attempt) {
        if (attempt != null && attempt.term == leader.term && attempt.isReleased()) {
            sendResolve(attempt, attempt.getPart(query.participantShard()), null);
        } else if (attempt == null || attempt.getPhase() != Attempt.Phase.VOTING) {
            finisher.answerOrphanQuery(
                    leader, senderId, new Message.OrphanQuery(query.attempt(), query.voteId()), attempt);
        } else if (mayNoticeHaveArrived(attempt, query.writerAgeNanos() + router.getSiteDelayNanos(senderId))) {
            Caller caller = Objects.requireNonNull(attempt.firstCaller);
            sender.sendMessage(
                    caller.nodeId(), caller.loopIndex(), new Message.NoticeQuery(caller.requestId(), senderId, query));
        } else {
            sender.sendMessage(senderId, query.participantShard(), new Message.OutcomePending(query));
        }
    }

    private boolean mayNoticeHaveArrived(Attempt attempt, long writerAgeNanos) {
        return attempt.isNoticeSent()
                && markClock.getNanos() - writerAgeNanos - attempt.noticeNanos
                        >= router.getSiteDelayNanos(
                                Objects.requireNonNull(attempt.firstCaller).nodeId());
    }

    /** Stops waiting for the missing votes. */
    void handleTimeout(Attempt attempt) {
        releaseAttempt(attempt);
        appendDecision(attempt, attempt.createAbandonment(), false);
    }

    private void sendNoticeIfComplete(Attempt attempt) {
        Caller caller = attempt.firstCaller;
        if (attempt.isNoticeSent() || caller == null || !attempt.leader.canUseNotice(caller)) {
            return;
        }
        if (attempt.computeOutcome() instanceof Outcome.Final outcome) {
            attempt.recordNotice(outcome.isCommitted(), markClock.getNanos());
            List<Position> positions = attempt.listVoteIds();
            positions.add(attempt.getId());
            attempt.leader.sendNotice(caller, attempt.addRetryDelay(outcome.result()), positions, false);
            context.reachFaultPoint("coordinator.afterNotice");
        }
    }

    private void releaseAttempt(Attempt attempt) {
        attempt.recordRelease();
        for (Part part : attempt.parts) {
            if (part.reasons.isEmpty() && !attempt.isPrepareWithheld(part)) {
                sendResolve(attempt, part, null);
            }
        }
        context.reachFaultPoint("coordinator.afterRelease");
    }

    /** Begin and every vote have committed, which fixes the outcome. */
    private void decideAttempt(Attempt attempt) {
        context.reachFaultPoint("coordinator.afterVotesDurable");
        Outcome outcome = attempt.computeOutcome();
        appendDecision(attempt, outcome, false);
        if (outcome instanceof Outcome.Final(Result result)) {
            if (outcome.isCommitted()) {
                for (Part part : attempt.parts) {
                    sendResolve(attempt, part, part.getVoteId());
                }
            }
            replyToCallers(attempt, result);
        }
    }

    private void appendDecision(Attempt attempt, Outcome outcome, boolean isRecovered) {
        ShardLeader leader = attempt.leader;
        byte[] voteIds = attempt.encodeVoteIds(outcome.isCommitted(), scratch);
        // Callers and participants already have an outcome that durable votes fixed in this term.
        boolean isAwaited = isRecovered || outcome instanceof Outcome.Abandoned;
        long decisionIndex = leader.appendCommand(
                new Command.Decision(
                        attempt.index,
                        leader.getClockMillis(),
                        attempt.encodeOutcome(outcome),
                        voteIds,
                        attempt.getEpoch(),
                        attempt.getTimestamp(),
                        attempt.getRecordCount()),
                isAwaited);
        attempt.recordSpan(spans, outcome, markClock.getNanos());
        attempt.recordDecision(outcome, decisionIndex);
        timers.cancelTask(attempt.timerId, attempt);
        attempt.setReservedBytes(memory, 0);
        attempt.setInWindow(admission, false);
        outcomes.countOutcome(outcome);
        attempt.answerOtherPayloads();
        attempt.answerInspections();
        if (isAwaited) {
            leader.awaitCommit(() -> handleDecisionCommit(attempt));
        }
        context.reachFaultPoint("coordinator.afterDecisionAppended");
    }

    private void handleDecisionCommit(Attempt attempt) {
        context.reachFaultPoint("coordinator.afterDecisionCommitted");
        finisher.finalizeAttempt(attempt);
        attempt.answerInspections();
        if (attempt.outcome instanceof Outcome.Final(Result result)) {
            replyToCallers(attempt, result);
        } else if (attempt.refusal != null && attempt.entryPlan != null && attempt.entryPlan.plainResult() != null) {
            // The record of an abandoned plain write leaves its ledger key free.
            replyToCallers(attempt, new Result.Refused(attempt.refusal));
        } else if (attempt.refusal != null) {
            // The token is bound to its payload now, which Refused would deny. The client resends it after a backoff.
            replyToCallers(attempt, new Result.InProgress());
        } else {
            reportDeletedTable(attempt);
            // A plain write without a request id has had no other transmission, and is resent only if it started
            // nothing.
            boolean hasToken = !attempt.getPayload().equals(TailTokens.NO_PAYLOAD);
            attempt.answerCallers(caller -> attempt.leader.requestRetry(caller, hasToken));
        }
    }

    /** Only the caller that started the attempt is known to have the outdated keys. */
    private void reportDeletedTable(Attempt attempt) {
        Caller caller = attempt.firstCaller;
        if (caller == null || !(attempt.hasDroppedIndex || attempt.hasAllDurableVotes())) {
            return;
        }
        List<Reason> reasons = attempt.hasDroppedIndex
                ? List.of(Reason.TABLE_DELETED)
                : attempt.mergeReasons().stream()
                        .map(reason -> reason.code() == Reason.Code.WRONG_SHARD ? Reason.NONE : reason)
                        .toList();
        var cancelled = new Result.Cancelled(reasons, -1);
        if (cancelled.hasDeletedTable()) {
            attempt.firstCaller = null;
            attempt.leader.sendReply(caller, cancelled);
        }
    }

    private void sendResolve(Attempt attempt, Part part, @Nullable Position voteId) {
        var resolve = new Message.Resolve(
                attempt.getId(),
                attempt.leader.term,
                voteId,
                false,
                attempt.getEpoch(),
                attempt.getTimestamp(),
                attempt.getRecordCount());
        if (voteId == null) {
            // The part may still wait for the answer to its Prepare.
            sender.sendToShard(part.shard, resolve);
        } else {
            part.sendMessage(sender, timers, resolve);
        }
    }

    private void replyToCallers(Attempt attempt, Result result) {
        // The attempt's own charge covers one reply.
        Caller firstCaller = attempt.firstCaller;
        Result reply = attempt.addRetryDelay(result);
        attempt.answerCallers(caller ->
                attempt.leader.sendReply(caller, caller.equals(firstCaller) ? reply : admission.admitReplay(reply)));
    }

    void requestRetries(Attempt attempt) {
        attempt.answerCallers(caller -> attempt.leader.requestRetry(caller, true));
    }
}
