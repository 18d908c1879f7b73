package wold.transaction;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.Attempt.Part;
import wold.transaction.Attempt.Phase;

/** A leader's role as the owner of tokens: it drives each attempt from Begin to End, its predecessors' included. */
final class Coordinator {
    private static final int FIRST_CHECK_MILLIS = 60;
    private static final int UNDECIDED_CHECK_MILLIS = 25;
    private static final int DECIDED_CHECK_MILLIS = 150;

    private final LoopServices services;
    private final LeaderLog log;
    /** Every attempt whose End has not been applied, by the index of its Begin. */
    private final Long2ObjectHashMap<Attempt> attemptsByIndex = new Long2ObjectHashMap<>();
    /** The same attempts, except those whose void Decision has been applied. */
    private final Map<Digest, Attempt> attemptsByToken = new HashMap<>();

    Coordinator(LoopServices services, LeaderLog log) {
        this.services = services;
        this.log = log;
    }

    @Nullable
    Attempt findAttempt(Digest token) {
        return attemptsByToken.get(token);
    }

    /** Takes over the attempts that earlier leaders left unfinished. */
    void recoverAttempts(ShardState state) {
        for (ShardState.StoredAttempt stored : state.getAttempts()) {
            Attempt attempt = new Attempt(
                    new Position(log.shard, stored.term, stored.index),
                    stored.begin,
                    Phase.RECOVERING,
                    services.timers.getNowMillis());
            if (stored.decision != null) {
                attempt.outcome = Outcome.decode(stored.decision.outcome());
                stored.decision.voteIds().forEach(voteId -> attempt.getPart(voteId.shard()).voteId = voteId);
            }
            addAttempt(attempt);
            if (stored.decision == null) {
                sendToUnanswered(attempt);
            } else {
                finalizeAttempt(attempt);
            }
        }
    }

    void startAttempt(Caller caller, Command.Begin begin, List<Operation> operations, @Nullable Position voidAttempt) {
        Attempt attempt = new Attempt(
                log.getPosition(log.appendCommand(begin, true)), begin, Phase.VOTING, services.timers.getNowMillis());
        attempt.assignOperations(operations);
        attempt.voidAttempt = voidAttempt;
        attempt.callers.add(caller);
        attempt.reportsTentative = log.canUseNotice(caller);
        addAttempt(attempt);
        if (ProtocolSteps.STORM_CONTROL) {
            deferHotParts(attempt);
        }
        if (ProtocolSteps.PARALLEL_COMMIT) {
            sendToUnanswered(attempt);
        }
        log.awaitCommit(() -> {
            services.reach("coordinator.afterBeginCommitted");
            attempt.beginCommitted = true;
            if (!ProtocolSteps.PARALLEL_COMMIT) {
                sendToUnanswered(attempt);
            }
            decideIfComplete(attempt);
        });
        services.reach("coordinator.afterBeginAppended");
    }

    /** Answers a resent token with the attempt's outcome, or with "in progress" if that takes too long. */
    void addCaller(Attempt attempt, Caller caller) {
        if (isReportable(attempt) && attempt.outcome instanceof Outcome.Final(Result result)) {
            log.reply(caller, result);
            return;
        }
        attempt.callers.add(caller);
        services.timers.schedule(services.settings.markWaitMillis(), () -> {
            if (attempt.callers.remove(caller)) {
                log.reply(caller, new Result.InProgress());
            }
        });
    }

    void handleMessage(int senderId, Message.ParticipantMessage message) {
        Attempt attempt = attemptsByIndex.get(message.attempt().index());
        if (attempt != null && attempt.id.term() != message.attempt().term()) {
            attempt = null;
        }
        switch (message) {
            case Message.OrphanQuery query -> answerOrphanQuery(senderId, query, attempt);
            case Message.VoteReport report -> {
                if (attempt != null && attempt.phase == Phase.VOTING) {
                    handleVote(attempt, report);
                }
            }
            case Message.QueryAnswer answer -> {
                if (attempt != null && attempt.phase == Phase.RECOVERING && answer.queryTerm() == log.term) {
                    handleQueryAnswer(attempt, answer);
                }
            }
            case Message.FinalizeAcknowledgement acknowledgement -> {
                if (attempt != null && attempt.phase == Phase.FINALIZING) {
                    attempt.getPart(acknowledgement.participantShard()).answered = true;
                    if (attempt.hasAllAnswers()) {
                        endAttempt(attempt);
                    }
                }
            }
        }
    }

    void stopServing() {
        for (Attempt attempt : attemptsByIndex.values()) {
            if (attempt.outcome == null) {
                services.admission.addUndecided(-1);
            }
            attempt.callers.forEach(caller -> log.requestRetry(caller, true));
            attempt.callers.clear();
        }
    }

    private void addAttempt(Attempt attempt) {
        attemptsByIndex.put(attempt.id.index(), attempt);
        if (!(attempt.outcome instanceof Outcome.Voided)) {
            attemptsByToken.put(attempt.begin.token(), attempt);
        }
        if (attempt.outcome == null) {
            services.admission.addUndecided(1);
        }
        services.timers.schedule(FIRST_CHECK_MILLIS, () -> checkAttempt(attempt));
    }

    /**
     * Attempts that prepare two hot items at once can each win one and abort each other indefinitely. So participants
     * with hot items are prepared one after another, in shard order, which costs an in-site round trip each.
     */
    private void deferHotParts(Attempt attempt) {
        boolean hasHotPart = false;
        for (Part part : attempt.parts) {
            for (Operation operation : part.operations) {
                if (services.contention.isHot(operation.key())) {
                    part.deferred = hasHotPart;
                    attempt.reportsTentative |= hasHotPart;
                    hasHotPart = true;
                    break;
                }
            }
        }
    }

    private void handleVote(Attempt attempt, Message.VoteReport report) {
        Part part = attempt.getPart(report.participantShard());
        if (part.answered) {
            return;
        }
        part.voteId = report.voteId();
        part.reasons = report.reasons();
        part.answered = report.durable();
        attempt.slotDelayMillis = Math.max(attempt.slotDelayMillis, report.slotDelayMillis());
        for (int index = 0; index < part.reasons.size(); index++) {
            if (part.reasons.get(index).code() == Reason.Code.CONFLICT) {
                services.contention.recordReportedConflict(
                        part.operations.get(index).key());
            }
        }
        if (attempt.released && part.reasons.isEmpty()) {
            // The first Release may have arrived while the participant was loading an item.
            sendResolve(attempt, part, null);
        }
        if (ProtocolSteps.PARALLEL_COMMIT
                && !attempt.released
                && !part.reasons.isEmpty()
                && (report.durable() || !attempt.committedNoticeSent)) {
            releaseAttempt(attempt);
        }
        if (!decideIfComplete(attempt) && (attempt.reportsTentative || attempt.released)) {
            prepareDeferredParts(attempt);
            sendNoticeIfComplete(attempt);
        }
    }

    /** Prepares the next deferred participant once all others have voted, or all of them once the attempt is lost. */
    private void prepareDeferredParts(Attempt attempt) {
        for (Part part : attempt.parts) {
            if (!attempt.released && !part.deferred && part.voteId == null) {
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
        if (attempt.noticeSent || attempt.callers.isEmpty() || !log.canUseNotice(attempt.callers.getFirst())) {
            return;
        }
        if (attempt.computeOutcome() instanceof Outcome.Final outcome) {
            attempt.noticeSent = true;
            attempt.committedNoticeSent = outcome.isCommitted();
            List<Position> positions = attempt.listVoteIds();
            positions.add(attempt.id);
            log.sendNotice(attempt.callers.getFirst(), attempt.addRetrySlot(outcome.result()), positions, false);
            services.reach("coordinator.afterNotice");
        }
    }

    private void releaseAttempt(Attempt attempt) {
        attempt.released = true;
        for (Part part : attempt.parts) {
            if (part.reasons.isEmpty() && !part.deferred) {
                sendResolve(attempt, part, null);
            }
        }
        services.reach("coordinator.afterRelease");
    }

    private boolean decideIfComplete(Attempt attempt) {
        if (attempt.phase != Phase.VOTING || !attempt.beginCommitted || !attempt.hasAllAnswers()) {
            return false;
        }
        services.reach("coordinator.afterVotesDurable");
        Outcome outcome = attempt.computeOutcome();
        appendDecision(attempt, outcome, !ProtocolSteps.PARALLEL_COMMIT);
        if (ProtocolSteps.PARALLEL_COMMIT && outcome instanceof Outcome.Final(Result result)) {
            if (outcome.isCommitted()) {
                attempt.parts.forEach(part -> sendResolve(attempt, part, part.voteId));
            }
            replyToCallers(attempt, result);
        }
        return true;
    }

    private void handleQueryAnswer(Attempt attempt, Message.QueryAnswer answer) {
        Part part = attempt.getPart(answer.participantShard());
        if (part.answered) {
            return;
        }
        part.answered = true;
        part.voteId = answer.voteId();
        part.reasons = answer.reasons();
        attempt.released |= answer.released();
        if (attempt.hasAllAnswers()) {
            services.reach("coordinator.afterRecoveryAnswers");
            appendDecision(attempt, attempt.computeOutcome(), true);
        }
    }

    private void appendDecision(Attempt attempt, Outcome outcome, boolean urgent) {
        List<Position> voteIds = outcome.isCommitted() ? attempt.listVoteIds() : List.of();
        log.appendCommand(
                new Command.Decision(attempt.id.index(), log.getClockMillis(), outcome.encode(), voteIds),
                urgent || outcome instanceof Outcome.Voided);
        attempt.outcome = outcome;
        attempt.enterPhase(Phase.DECIDED);
        services.admission.addUndecided(-1);
        countOutcome(outcome);
        log.awaitCommit(() -> finalizeAttempt(attempt));
        if (outcome instanceof Outcome.Voided) {
            log.awaitExpeditedApply(() -> releaseVoidToken(attempt));
        }
        services.reach("coordinator.afterDecisionAppended");
    }

    /** Continues an attempt whose Decision has committed. */
    private void finalizeAttempt(Attempt attempt) {
        services.reach("coordinator.afterDecisionCommitted");
        attempt.enterPhase(Phase.FINALIZING);
        sendToUnanswered(attempt);
        if (attempt.outcome instanceof Outcome.Final(Result result)) {
            replyToCallers(attempt, result);
        }
        if (!isCommitted(attempt)) {
            // A participant that misses this Finalize asks about its orphan vote.
            endAttempt(attempt);
        }
    }

    /** The next attempt must find the void one in the ledger, so this waits until the Decision is applied. */
    private void releaseVoidToken(Attempt attempt) {
        attemptsByToken.remove(attempt.begin.token(), attempt);
        attempt.callers.forEach(caller -> log.requestRetry(caller, true));
        attempt.callers.clear();
    }

    private void endAttempt(Attempt attempt) {
        attempt.phase = Phase.ENDING;
        log.appendCommand(new Command.End(attempt.id.index()), false);
        log.awaitApply(() -> {
            attempt.phase = Phase.ENDED;
            attemptsByIndex.remove(attempt.id.index());
            attemptsByToken.remove(attempt.begin.token(), attempt);
        });
        services.reach("coordinator.afterEndAppended");
    }

    private void answerOrphanQuery(int senderId, Message.OrphanQuery query, @Nullable Attempt attempt) {
        // Without the term check, a deposed leader would release the votes of its successor's attempts.
        boolean abandoned = attempt == null
                ? log.term >= query.attempt().term()
                : attempt.phase.compareTo(Phase.FINALIZING) >= 0 && !isCommitted(attempt);
        if (abandoned) {
            services.sendMessage(
                    senderId, query.participantShard(), new Message.OrphanRelease(query.attempt(), query.voteId()));
        }
    }

    /** Gives up on overdue votes, and repeats the messages that went unanswered or to a former leader. */
    private void checkAttempt(Attempt attempt) {
        if (!log.isServing() || attempt.phase.compareTo(Phase.ENDING) >= 0) {
            return;
        }
        long nowMillis = services.timers.getNowMillis();
        if (attempt.phase == Phase.VOTING
                && !attempt.noticeSent
                && !attempt.hasAllAnswers()
                && nowMillis - attempt.startMillis > services.settings.voteTimeoutMillis()) {
            releaseAttempt(attempt);
            appendDecision(attempt, new Outcome.Voided(attempt.id), true);
        }
        if (attempt.phase != Phase.DECIDED
                && (ProtocolSteps.PARALLEL_COMMIT || attempt.beginCommitted || attempt.phase != Phase.VOTING)) {
            for (Part part : attempt.parts) {
                if (!part.answered && !part.deferred && isResendDue(part, nowMillis)) {
                    sendToPart(attempt, part);
                }
            }
        }
        services.timers.schedule(
                attempt.outcome == null ? UNDECIDED_CHECK_MILLIS : DECIDED_CHECK_MILLIS, () -> checkAttempt(attempt));
    }

    private boolean isResendDue(Part part, long nowMillis) {
        return services.router.getTarget(part.shard) != part.lastTargetId
                || services.getTurnedAwayMillis(part.shard) >= part.lastSendMillis
                || nowMillis - part.lastSendMillis >= services.settings.resendMillis();
    }

    private void sendToUnanswered(Attempt attempt) {
        for (Part part : attempt.parts) {
            if (!part.answered && (!part.deferred || attempt.phase != Phase.VOTING)) {
                sendToPart(attempt, part);
            }
        }
    }

    /** Sends the message whose answer the attempt's phase waits for. */
    private void sendToPart(Attempt attempt, Part part) {
        Message message = switch (attempt.phase) {
            case VOTING ->
                new Message.Prepare(
                        attempt.id, part.operations, attempt.voidAttempt, attempt.released, attempt.reportsTentative);
            case RECOVERING -> new Message.Query(attempt.id, log.term);
            case FINALIZING ->
                new Message.Resolve(attempt.id, log.term, isCommitted(attempt) ? part.voteId : null, true);
            case DECIDED, ENDING, ENDED -> null;
        };
        if (message != null) {
            part.lastTargetId = services.sendToShard(part.shard, message);
            part.lastSendMillis = services.timers.getNowMillis();
        }
    }

    private void sendResolve(Attempt attempt, Part part, @Nullable Position voteId) {
        services.sendToShard(part.shard, new Message.Resolve(attempt.id, log.term, voteId, false));
    }

    private void replyToCallers(Attempt attempt, Result result) {
        for (Caller caller : attempt.callers) {
            log.reply(caller, attempt.addRetrySlot(result));
        }
        attempt.callers.clear();
    }

    /** An outcome that durable votes fixed in this term is final at once; a recovered one, with its Decision. */
    private boolean isReportable(Attempt attempt) {
        return attempt.phase.compareTo(Phase.FINALIZING) >= 0
                || (ProtocolSteps.PARALLEL_COMMIT && attempt.id.term() == log.term);
    }

    private static boolean isCommitted(Attempt attempt) {
        return attempt.outcome != null && attempt.outcome.isCommitted();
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
