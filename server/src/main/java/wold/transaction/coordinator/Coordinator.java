package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.coordinator.Attempt.Part;
import wold.transaction.coordinator.Attempt.Phase;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;

/** A leader's role as the owner of tokens: it drives each attempt from Begin to Decision, its predecessors' included. */
public final class Coordinator {
    private static final int FIRST_CHECK_MILLIS = 100;
    private static final int UNDECIDED_CHECK_MILLIS = 30;

    private final LoopServices services;
    private final AttemptTable attempts;
    private final AttemptFinisher finisher;
    private final Consumer<Attempt> check = this::checkAttempt;

    public Coordinator(LoopServices services) {
        this.services = services;
        attempts = new AttemptTable(services.context.random().nextLong());
        finisher = new AttemptFinisher(services, attempts);
    }

    public AttemptTable getAttempts() {
        return attempts;
    }

    /** Returns the token's latest attempt, unless the applied ledger has taken its place. */
    @Nullable
    Attempt findAttempt(ShardLeader leader, Digest token) {
        return attempts.findByToken(leader, token);
    }

    /** Must precede any new entry for the token, which the void attempt would otherwise hide or outlive. */
    void forgetVoidAttempt(ShardLeader leader, Digest token) {
        Attempt attempt = attempts.findByToken(leader, token);
        if (attempt != null) {
            attempts.removeToken(attempt);
        }
    }

    public void recoverAttempts(ShardLeader leader) {
        for (ShardState.StoredAttempt stored : leader.state.listAttempts()) {
            Attempt attempt =
                    addAttempt(leader, new Position(leader.shard, stored.term(), stored.index()), stored.begin());
            if (stored.decision() == null) {
                services.admission.addUndecided(1);
                for (Part part : attempt.parts) {
                    sendToPart(attempt, part);
                }
                continue;
            }
            attempt.recordDecision(Outcome.decode(stored.decision().outcome()), 0);
            attempt.restoreVotes(stored.decision());
            finisher.finalizeAttempt(attempt);
            if (attempt.isVoid()) {
                // The ledger has it, or the outcome of a later attempt.
                attempts.removeToken(attempt);
            }
        }
    }

    public void sweepAttempts(ShardLeader leader) {
        finisher.sweepAttempts(leader);
    }

    /** The leader's term has ended. */
    public void abandonAttempts(ShardLeader leader) {
        leader.attempts.markAllAged();
        leader.attempts.sweepElements(attempt -> {
            attempts.removeAttempt(attempt);
            if (attempt.outcome == null) {
                services.admission.addUndecided(-1);
            }
            requestRetries(attempt);
            return true;
        });
    }

    void startAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            OperationList operations,
            int[] operationShards,
            @Nullable Position voidAttempt) {
        if (voidAttempt != null) {
            forgetVoidAttempt(leader, submit.token());
        }
        var begin = new Command.Begin(submit.token(), submit.payload(), operationShards);
        Attempt attempt = addAttempt(leader, leader.getPosition(leader.appendCommand(begin, true)), begin);
        attempt.operations = operations;
        attempt.voidAttempt = voidAttempt;
        attempt.firstCaller = caller;
        attempt.retryTravelMillis = submit.roundTripMillis();
        attempt.reportsTentative = voidAttempt != null || leader.canUseNotice(caller);
        services.admission.addUndecided(1);
        orderHotParts(attempt, operations);
        for (Part part : attempt.parts) {
            if (!part.deferred) {
                sendPrepare(attempt, part, part.hot ? Message.Prepare.MUST_VOTE : Message.Prepare.MAY_DEFER);
            }
        }
        services.reachFaultPoint("coordinator.afterBeginAppended");
    }

    /** Answers a resent token with the attempt's outcome, or with "in progress" if that takes too long. */
    void addCaller(Attempt attempt, Caller caller) {
        if (attempt.hasFinalOutcome() && attempt.outcome instanceof Outcome.Final(Result result)) {
            attempt.leader.sendReply(caller, result);
            return;
        }
        if (attempt.otherCallers.isEmpty()) {
            attempt.otherCallers = new ArrayList<>();
        }
        attempt.otherCallers.add(caller);
        services.timers.scheduleTask(services.settings.markWaitMillis(), () -> {
            if (!attempt.otherCallers.isEmpty() && attempt.otherCallers.remove(caller)) {
                attempt.leader.sendReply(caller, new Result.InProgress());
            }
        });
    }

    /** Answers a read that has met one of the attempt's marks. */
    public void inspectAttempt(ShardLeader leader, Caller caller, Request.Inspect inspect) {
        Attempt attempt = attempts.findById(leader, inspect.attempt());
        if (attempt == null) {
            leader.sendReply(caller, new Result.Absent());
            return;
        }
        if (answerInspection(attempt, caller, inspect)) {
            return;
        }
        if (attempt.inspections == null) {
            attempt.inspections = new ArrayList<>();
            attempt.reportsTentative = true;
            for (Part part : attempt.parts) {
                if (attempt.phase == Phase.VOTING && part.voteIndex == 0 && !part.deferred) {
                    // A repeated Prepare makes the participant report its tentative vote.
                    sendToPart(attempt, part);
                }
            }
        }
        attempt.inspections.add(() -> answerInspection(attempt, caller, inspect));
    }

    private static boolean answerInspection(Attempt attempt, Caller caller, Request.Inspect inspect) {
        List<Position> voteIds = attempt.listVoteIds();
        if (attempt.hasFinalOutcome()) {
            attempt.leader.sendReply(caller, new Result.Votes(attempt.isCommitted() ? voteIds : List.of(), true));
        } else if (!inspect.awaitsOutcome() && voteIds.size() == attempt.parts.length) {
            attempt.leader.sendReply(caller, new Result.Votes(voteIds, false));
        } else {
            return false;
        }
        return true;
    }

    public void handleMessage(ShardLeader leader, int senderId, Message.ParticipantMessage message) {
        Attempt attempt = attempts.findById(leader, message.attempt());
        switch (message) {
            case Message.OrphanQuery query -> finisher.answerOrphanQuery(leader, senderId, query, attempt);
            case Message.VoteReport report -> {
                if (attempt != null && attempt.phase == Phase.VOTING) {
                    handleVote(attempt, report);
                    attempt.answerInspections();
                }
            }
            case Message.Deferral deferral -> {
                if (attempt != null && attempt.phase == Phase.VOTING) {
                    handleDeferral(attempt, deferral);
                }
            }
            case Message.QueryAnswer answer -> {
                if (attempt != null && attempt.phase == Phase.RECOVERING && answer.queryTerm() == leader.term) {
                    handleQueryAnswer(attempt, answer);
                }
            }
            case Message.FinalizeAcknowledgement acknowledgement -> {
                if (attempt != null && attempt.isCommitted()) {
                    attempt.getPart(acknowledgement.participantShard()).answered = true;
                }
            }
        }
    }

    private Attempt addAttempt(ShardLeader leader, Position id, Command.Begin begin) {
        var attempt = new Attempt(
                leader, id, begin, attempts.hashToken(begin.token()), services.timers.getNowMillis(), check);
        attempts.addAttempt(attempt);
        leader.addAttempt(attempt);
        services.timers.scheduleTask(FIRST_CHECK_MILLIS, attempt);
        return attempt;
    }

    /**
     * Attempts that prepare two hot items at once can each win one and abort each other indefinitely. So participants
     * with hot items are prepared one after another, in shard order, which costs an in-site round trip each.
     */
    private void orderHotParts(Attempt attempt, OperationList operations) {
        for (int index = 0; index < operations.size(); index++) {
            if (services.contention.isHot(operations.getKeyPrefix(index))) {
                attempt.getPart(attempt.operationShards[index]).deferred = true;
            }
        }
        Part firstHotPart = null;
        for (Part part : attempt.parts) {
            if (part.deferred && firstHotPart == null) {
                part.deferred = false;
                firstHotPart = part;
            } else if (part.deferred) {
                part.hot = true;
                Objects.requireNonNull(firstHotPart).hot = true;
                attempt.hasHotPart = true;
                attempt.reportsTentative = true;
            }
        }
    }

    /** The other participants have had their Prepare for an in-site round trip, so this one's turn is now. */
    private void handleDeferral(Attempt attempt, Message.Deferral deferral) {
        Part part = attempt.getPart(deferral.participantShard());
        if (!part.hot && !part.answered) {
            part.hot = true;
            attempt.hasHotPart = true;
            sendPrepare(attempt, part, deferral.timeMicros());
            services.reachFaultPoint("coordinator.afterDeferral");
        }
    }

    private void handleVote(Attempt attempt, Message.VoteReport report) {
        Part part = attempt.getPart(report.participantShard());
        if (part.answered) {
            return;
        }
        part.setVoteId(report.voteId());
        part.reasons = report.reasons();
        part.epoch = report.epoch();
        part.answered = report.durable();
        attempt.slotDelayMillis = Math.max(attempt.slotDelayMillis, report.slotDelayMillis());
        for (int index = 0; index < part.reasons.size(); index++) {
            if (part.reasons.get(index).code() == Reason.Code.CONFLICT) {
                services.contention.recordReportedConflict(
                        attempt.getOperations(part).get(index).key());
            }
        }
        if (attempt.released && part.reasons.isEmpty()) {
            // The first Release may have arrived while the participant was loading an item.
            sendResolve(attempt, part, null);
        }
        if (!attempt.released && !part.reasons.isEmpty() && (report.durable() || !attempt.commitPromised)) {
            releaseAttempt(attempt);
        }
        if (attempt.hasAllAnswers()) {
            attempt.leader.awaitCommit(attempt.index, () -> decideAttempt(attempt));
        } else if (attempt.reportsTentative || attempt.released) {
            prepareDeferredParts(attempt);
            sendNoticeIfComplete(attempt);
        }
        if (attempt.hasHotPart && attempt.findDecidingPart() != null) {
            attempt.leader.awaitCommit(attempt.index, () -> sendConditionalCommit(attempt));
        }
    }

    /** Lets a hot participant clear its mark when its own vote is durable, without a round trip to here. */
    private void sendConditionalCommit(Attempt attempt) {
        Part part = attempt.findDecidingPart();
        if (part != null && attempt.phase == Phase.VOTING && !attempt.released && !attempt.conditionalCommitSent) {
            attempt.conditionalCommitSent = true;
            attempt.commitPromised = true;
            services.sendToShard(
                    part.shard,
                    new Message.ConditionalCommit(
                            attempt.getId(), Objects.requireNonNull(part.getVoteId()), attempt.getEpoch()));
            services.reachFaultPoint("coordinator.afterConditionalCommit");
        }
    }

    /** Prepares the next deferred participant once all others have voted, or all of them once the attempt is lost. */
    private void prepareDeferredParts(Attempt attempt) {
        for (Part part : attempt.parts) {
            if (!attempt.released && !part.deferred && part.voteIndex == 0) {
                return;
            }
        }
        for (Part part : attempt.parts) {
            if (part.deferred) {
                part.deferred = false;
                sendToPart(attempt, part);
                if (!attempt.released) {
                    return;
                }
            }
        }
    }

    private void sendNoticeIfComplete(Attempt attempt) {
        Caller caller = attempt.firstCaller;
        if (attempt.noticeSent || caller == null || !attempt.leader.canUseNotice(caller)) {
            return;
        }
        if (attempt.computeOutcome() instanceof Outcome.Final outcome) {
            attempt.noticeSent = true;
            attempt.commitPromised |= outcome.isCommitted();
            List<Position> positions = attempt.listVoteIds();
            positions.add(attempt.getId());
            attempt.leader.sendNotice(caller, attempt.addRetrySlot(outcome.result()), positions, false);
            services.reachFaultPoint("coordinator.afterNotice");
        }
    }

    private void releaseAttempt(Attempt attempt) {
        attempt.released = true;
        for (Part part : attempt.parts) {
            if (part.reasons.isEmpty() && !part.deferred) {
                sendResolve(attempt, part, null);
            }
        }
        services.reachFaultPoint("coordinator.afterRelease");
    }

    /** Begin and every vote have committed, which fixes the outcome. */
    private void decideAttempt(Attempt attempt) {
        services.reachFaultPoint("coordinator.afterVotesDurable");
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

    private void handleQueryAnswer(Attempt attempt, Message.QueryAnswer answer) {
        Part part = attempt.getPart(answer.participantShard());
        if (part.answered) {
            return;
        }
        part.answered = true;
        part.setVoteId(answer.voteId());
        part.reasons = answer.reasons();
        part.epoch = answer.epoch();
        attempt.released |= answer.released();
        if (attempt.hasAllAnswers()) {
            services.reachFaultPoint("coordinator.afterRecoveryAnswers");
            appendDecision(attempt, attempt.computeOutcome(), true);
        }
    }

    private void appendDecision(Attempt attempt, Outcome outcome, boolean isRecovered) {
        ShardLeader leader = attempt.leader;
        byte[] voteIds = attempt.encodeVoteIds(outcome.isCommitted(), services.scratch);
        // Callers and participants already have an outcome that durable votes fixed in this term.
        boolean isAwaited = isRecovered || outcome instanceof Outcome.Voided;
        long decisionIndex = leader.appendCommand(
                new Command.Decision(
                        attempt.index, leader.getClockMillis(), outcome.encode(), voteIds, attempt.getEpoch()),
                isAwaited);
        attempt.recordDecision(outcome, decisionIndex);
        services.admission.addUndecided(-1);
        countOutcome(outcome);
        attempt.answerInspections();
        if (isAwaited) {
            leader.awaitCommit(() -> announceDecision(attempt));
        }
        services.reachFaultPoint("coordinator.afterDecisionAppended");
    }

    private void announceDecision(Attempt attempt) {
        services.reachFaultPoint("coordinator.afterDecisionCommitted");
        finisher.finalizeAttempt(attempt);
        attempt.answerInspections();
        if (attempt.outcome instanceof Outcome.Final(Result result)) {
            replyToCallers(attempt, result);
        } else {
            requestRetries(attempt);
        }
    }

    /** Gives up on overdue votes, and repeats the messages that went unanswered. */
    private void checkAttempt(Attempt attempt) {
        if (attempt.outcome != null || !attempt.leader.isServing()) {
            return;
        }
        if (attempt.phase == Phase.VOTING
                && !attempt.noticeSent
                && !attempt.conditionalCommitSent
                && !attempt.hasAllAnswers()
                && hasTimedOut(attempt)) {
            releaseAttempt(attempt);
            appendDecision(attempt, new Outcome.Voided(attempt.getId()), false);
            return;
        }
        for (Part part : attempt.parts) {
            if (!part.answered
                    && !part.deferred
                    && services.isResendDue(part.shard, part.lastTargetId, attempt.startMillis, part.lastSendMillis)) {
                sendToPart(attempt, part);
            }
        }
        services.timers.scheduleTask(UNDECIDED_CHECK_MILLIS, attempt);
    }

    /**
     * A token's later attempts wait longer, and without limit once only the replication of their votes is missing.
     * Otherwise a large transaction on slow nodes or links would be voided again and again.
     */
    private boolean hasTimedOut(Attempt attempt) {
        long ageMillis = services.timers.getNowMillis() - attempt.startMillis;
        return attempt.voidAttempt == null
                ? ageMillis > services.settings.voteTimeoutMillis()
                : ageMillis > 4L * services.settings.voteTimeoutMillis()
                        && attempt.listVoteIds().size() < attempt.parts.length;
    }

    /** Sends the message whose answer the undecided attempt waits for. */
    private void sendToPart(Attempt attempt, Part part) {
        if (attempt.phase == Phase.RECOVERING) {
            services.sendToPart(part, new Message.Query(attempt.getId(), attempt.leader.term));
        } else {
            sendPrepare(attempt, part, Message.Prepare.MUST_VOTE);
        }
    }

    private void sendPrepare(Attempt attempt, Part part, int deferralMicros) {
        services.sendToPart(
                part,
                new Message.Prepare(
                        attempt.getId(),
                        attempt.getOperations(part),
                        attempt.voidAttempt,
                        attempt.released,
                        attempt.reportsTentative || part.hot,
                        attempt.retryTravelMillis,
                        (int) attempt.payload.low(),
                        deferralMicros));
    }

    private void sendResolve(Attempt attempt, Part part, @Nullable Position voteId) {
        var resolve = new Message.Resolve(attempt.getId(), attempt.leader.term, voteId, false, attempt.getEpoch());
        if (voteId == null) {
            // The part may still wait for the answer to its Prepare.
            services.sendToShard(part.shard, resolve);
        } else {
            services.sendToPart(part, resolve);
        }
    }

    private void replyToCallers(Attempt attempt, Result result) {
        attempt.answerCallers(caller -> attempt.leader.sendReply(caller, attempt.addRetrySlot(result)));
    }

    private void requestRetries(Attempt attempt) {
        attempt.answerCallers(caller -> attempt.leader.requestRetry(caller, true));
    }

    private void countOutcome(Outcome outcome) {
        switch (outcome) {
            case Outcome.Voided _ -> services.voidCount++;
            case Outcome.Final(Result.Cancelled cancelled) when cancelled.hasConflict() -> services.conflictCount++;
            case Outcome.Final(Result.Cancelled _) -> services.declinedCount++;
            case Outcome.Final _ -> services.committedCount++;
        }
    }
}
