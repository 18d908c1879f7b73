package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.ledger.LedgerEntry;
import wold.ledger.TokenLedger;
import wold.load.AdmissionQueue;
import wold.load.Refusal;
import wold.routing.Router;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.RequestMemory;

/** Answers the requests that name a token from the ledger or its running attempt, and starts an attempt otherwise. */
public final class TokenRequests {
    /** Bounds the callers that wait for an attempt whose recovery lacks a participant. */
    private static final int MAX_DECISION_WAIT_MILLIS = 1_000;

    private static final int LEADERLESS_POLL_MILLIS = 15;

    private final Router router;
    private final TimerWheel timers;
    private final Admission admission;
    private final RequestMemory memory;
    private final ByteWriter scratch;
    private final TailTokens tokens;
    private final Coordinator coordinator;
    private final EntryPredictor predictor;

    public TokenRequests(
            Router router,
            TimerWheel timers,
            Admission admission,
            RequestMemory memory,
            ByteWriter scratch,
            TailTokens tokens,
            Coordinator coordinator,
            EntryPredictor predictor) {
        this.predictor = predictor;
        this.router = router;
        this.timers = timers;
        this.admission = admission;
        this.memory = memory;
        this.scratch = scratch;
        this.tokens = tokens;
        this.coordinator = coordinator;
    }

    public void handleSubmit(ShardLeader leader, Caller caller, Request.Submit submit) {
        handleSubmit(leader, caller, submit, null);
    }

    private void handleSubmit(
            ShardLeader leader, Caller caller, Request.Submit submit, EntryPredictor.@Nullable Prediction prediction) {
        if (leader.refuseForeignToken(caller, submit.token())) {
            return;
        }
        Attempt attempt = coordinator.findAttempt(leader, submit.token());
        if (attempt != null) {
            if (!hasPayload(submit, attempt.getPayload())
                    && !(attempt.isAbandoned()
                            && Objects.requireNonNull(attempt.outcome).leavesTokenFree())) {
                awaitDecision(attempt, caller);
            } else if (attempt.isAbandoned()) {
                startAttempt(leader, caller, submit, prediction, (Outcome.Abandoned) attempt.outcome);
            } else {
                joinAttempt(attempt, caller, submit.resendContext(), submit.operations());
            }
            return;
        }
        LedgerEntry entry = tokens.findEntry(leader, submit.token());
        if (LedgerEntry.needsLoad(entry)) {
            tokens.loadEntry(leader, caller, submit.token(), () -> resumeSubmit(leader, caller, submit, prediction));
            return;
        }

        if (entry == null) {
            startAttempt(leader, caller, submit, prediction, null);
            return;
        }
        Outcome outcome = decodeInlineOutcome(entry);
        boolean acceptsAnyPayload =
                outcome instanceof Outcome.Final(Result.Revoked _) || (outcome != null && outcome.leavesTokenFree());
        if (!acceptsAnyPayload && !hasPayload(submit, entry.payload())) {
            tokens.replyFromEntry(
                    leader,
                    caller,
                    submit.token(),
                    new Result.Mismatch(!entry.origin().isKnown()));
            return;
        }
        if (outcome instanceof Outcome.Abandoned abandonedAttempt) {
            startAttempt(leader, caller, submit, prediction, abandonedAttempt);
        } else {
            tokens.replayEntry(
                    leader,
                    caller,
                    submit.token(),
                    entry,
                    submit.resendContext(),
                    submit.operations(),
                    tokens.limitToWindow(leader, entry, submit.resendContext()));
        }
    }

    /** A mismatch is permanent, so another payload waits until it is known whether the attempt leaves its token free. */
    private void awaitDecision(Attempt attempt, Caller caller) {
        if (attempt.outcome != null) {
            attempt.answerOtherPayload(caller);
            return;
        }
        if (attempt.otherPayloadCallers.isEmpty()) {
            attempt.otherPayloadCallers = new ArrayList<>();
        }
        List<Caller> callers = attempt.otherPayloadCallers;
        callers.add(caller);
        timers.scheduleTask(MAX_DECISION_WAIT_MILLIS, () -> {
            if (callers.remove(caller)) {
                attempt.leader.requestRetry(caller, false);
            }
        });
    }

    private void joinAttempt(Attempt attempt, Caller caller, ResendContext context, List<Operation> operations) {
        Result refusal = attempt.outcome == null || attempt.outcome.isCommitted()
                ? TailTokens.findReplayRefusal(attempt.leader, attempt.getOrigin(), context, operations)
                : null;
        if (refusal == null) {
            coordinator.addCaller(attempt, caller);
        } else {
            attempt.leader.sendReply(caller, refusal);
        }
    }

    public void handleDescribe(ShardLeader leader, Caller caller, Request.Describe describe) {
        Digest token = describe.token();
        if (leader.refuseForeignToken(caller, token)) {
            return;
        }

        Attempt attempt = coordinator.findAttempt(leader, token);
        if (attempt != null && !attempt.isAbandoned()) {
            joinAttempt(attempt, caller, describe.resendContext(), List.of());
            return;
        }
        LedgerEntry entry = tokens.findEntry(leader, token);
        if (LedgerEntry.needsLoad(entry)) {
            tokens.loadEntry(leader, caller, token, () -> handleDescribe(leader, caller, describe));
        } else if (entry == null || decodeInlineOutcome(entry) instanceof Outcome.Abandoned) {
            leader.replyAfterConfirmation(caller, new Result.Absent());
        } else {
            tokens.replayEntry(
                    leader, caller, token, entry, describe.resendContext(), List.of(), UnaryOperator.identity());
        }
    }

    /** Any answer that says the token cannot apply holds for a whole retention period from this request. */
    public void handleRevoke(ShardLeader leader, Caller caller, Request.Revoke revoke) {
        Digest token = revoke.token();
        if (leader.refuseForeignToken(caller, token)) {
            return;
        }

        ResendContext context = revoke.resendContext();
        Attempt attempt = coordinator.findAttempt(leader, token);
        if (attempt != null && !attempt.isAbandoned()) {
            if (attempt.outcome instanceof Outcome.Final(Result.Cancelled cancelled)) {
                recordCancellation(leader, caller, token, attempt.getPayload(), cancelled, context);
            } else {
                joinAttempt(attempt, caller, context, List.of());
            }
            return;
        }
        LedgerEntry entry = tokens.findEntry(leader, token);
        if (LedgerEntry.needsLoad(entry)) {
            tokens.loadEntry(leader, caller, token, () -> handleRevoke(leader, caller, revoke));
            return;
        }
        Outcome outcome = entry == null ? null : decodeInlineOutcome(entry);
        if (entry == null || outcome instanceof Outcome.Abandoned) {
            recordCancellation(leader, caller, token, TailTokens.NO_PAYLOAD, new Result.Revoked(), context);
            return;
        }
        tokens.readResult(leader, caller, entry, context, List.of(), result -> {
            if (!(result instanceof Result.Cancelled || result instanceof Result.Revoked)) {
                tokens.replyFromEntry(leader, caller, token, result);
            } else if (entry.outcome() != null
                    || (leader.isServing()
                            && leader.ownsToken(token)
                            && entry.equals(tokens.findEntry(leader, token)))) {
                recordCancellation(leader, caller, token, entry.payload(), result, context);
            } else {
                // The term ended, or the entry expired or was replaced, during the read of its spilled result.
                leader.requestRetry(caller, false);
            }
        });
    }

    /** Appends a new record even if the ledger has {@code result}, because the old record may be about to expire. */
    private void recordCancellation(
            ShardLeader leader, Caller caller, Digest token, Digest payload, Result result, ResendContext context) {
        if (leader.dateLimit.refuseDate(caller, context.signedSeconds())) {
            return;
        }
        Result refusal = admission.findRefusal(caller, leader.lacksSpace(List.of()));
        if (refusal != null) {
            leader.sendReply(caller, refusal);
            return;
        }
        Refusal sizeRefusal = checkOutcomeSize(PayloadSizes.getResultBytes(result));
        if (sizeRefusal != null) {
            leader.sendReply(caller, new Result.Refused(sizeRefusal));
            return;
        }
        coordinator.forgetAbandonedAttempt(leader, token);
        tokens.appendResult(
                leader,
                token,
                KeyLayout.getTokenHash(token),
                payload,
                result,
                ItemChange.NO_CHANGES,
                context.createOrigin(0));
        tokens.replyFromEntry(leader, caller, token, result);
    }

    /** The reply to a renewal holds the write budget until its record has committed. */
    private @Nullable Refusal checkOutcomeSize(int byteCount) {
        if (byteCount <= TokenLedger.MAX_INLINE_BYTES) {
            return null;
        }
        Refusal refusal = admission.checkSpilledOutcome(byteCount);
        return refusal != null ? refusal : admission.checkWriteMemory(byteCount);
    }

    /** An entry that version 0.1.0 stored has the digest of the encoded operations. */
    private boolean hasPayload(Request.Submit submit, Digest payload) {
        return payload.equals(submit.payload())
                || payload.equals(Operation.computeDigest(submit.operations(), scratch));
    }

    /** Returns null for a spilled outcome, which is final and no revocation. */
    private static @Nullable Outcome decodeInlineOutcome(LedgerEntry entry) {
        return entry.outcome() == null ? null : Outcome.decode(entry.outcome());
    }

    private void startAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            EntryPredictor.@Nullable Prediction prediction,
            Outcome.@Nullable Abandoned abandonedAttempt) {
        if (!submit.rejection().isEmpty()) {
            recordCancellation(
                    leader,
                    caller,
                    submit.token(),
                    submit.payload(),
                    new Result.Cancelled(submit.rejection(), -1),
                    submit.resendContext());
            return;
        }
        if (submit.operations().isEmpty()) {
            leader.replyAfterConfirmation(caller, new Result.Absent());
            return;
        }
        if (!leader.isAcceptingWork()) {
            leader.requestRetry(caller, false);
            return;
        }
        Result refusal = admission.findRefusal(
                caller, leader.lacksSpace(submit.operations()) || admission.hasFullParticipant(submit.operations()));
        if (refusal != null) {
            leader.sendReply(caller, refusal);
            return;
        }
        if (leader.dateLimit.refuseDate(caller, submit.resendContext().signedSeconds())) {
            return;
        }
        OperationList operations = prediction == null
                ? OperationList.encodeOperations(submit.operations(), scratch)
                : prediction.operations();
        Refusal memoryRefusal = admission.checkWriteMemory(operations.getByteCount());
        if (memoryRefusal != null) {
            leader.sendReply(caller, new Result.Refused(memoryRefusal));
            return;
        }
        if (prediction == null && operations.hasIndexes()) {
            predictEntries(leader, caller, submit, operations, abandonedAttempt);
            return;
        }
        int[] operationShards = new int[operations.size()];
        for (int index = 0; index < operationShards.length; index++) {
            operationShards[index] = router.getRanges().getShardOfPrefix(operations.getKeyPrefix(index));
            if (router.isLeaderless(operationShards[index])) {
                // An attempt started now would hold the other participants' items until that election ends.
                postponeSubmit(leader, caller, submit);
                return;
            }
        }
        long costNanos = AdmissionQueue.estimateCostNanos(operations.size(), operations.getEncodedLength());
        switch (admission.admitWrite(caller, costNanos)) {
            case START -> {
                Attempt attempt = coordinator.startAttempt(
                        leader,
                        caller,
                        submit,
                        operations,
                        prediction == null ? null : prediction.plan(),
                        operationShards,
                        abandonedAttempt == null ? null : abandonedAttempt.attempt());
                attempt.mayFreeToken = abandonedAttempt == null || abandonedAttempt.leavesTokenFree();
            }
            case WAIT -> admission.queueWrite(costNanos, () -> resumeSubmit(leader, caller, submit, prediction));
            case REFUSE -> {}
        }
    }

    private void predictEntries(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            OperationList operations,
            Outcome.@Nullable Abandoned abandonedAttempt) {
        EntryPredictor.Prediction prediction = predictor.predictEntries(
                leader,
                operations,
                abandonedAttempt != null,
                predicted -> resumeSubmit(leader, caller, submit, predicted),
                failure -> {
                    if (failure instanceof Result.Cancelled cancelled && !cancelled.hasDeletedTable()) {
                        var rejection = new Request.Submit(
                                submit.token(),
                                submit.payload(),
                                submit.operations(),
                                new long[0],
                                cancelled.reasons(),
                                0,
                                submit.resendContext());
                        resumeSubmit(leader, caller, rejection, null);
                    } else {
                        leader.sendReply(caller, failure);
                    }
                });
        if (prediction != null) {
            startAttempt(leader, caller, submit, prediction, abandonedAttempt);
        }
    }

    private void postponeSubmit(ShardLeader leader, Caller caller, Request.Submit submit) {
        admission.addPostponed(1);
        int submitBytes = PayloadSizes.getOperationBytes(submit.operations());
        memory.reserveWrite(submitBytes);
        timers.scheduleTask(LEADERLESS_POLL_MILLIS, () -> {
            memory.releaseWrite(submitBytes);
            admission.addPostponed(-1);
            resumeSubmit(leader, caller, submit, null);
        });
    }

    private void resumeSubmit(
            ShardLeader leader, Caller caller, Request.Submit submit, EntryPredictor.@Nullable Prediction prediction) {
        if (!leader.isServing()) {
            leader.requestRetry(caller, false);
        } else if (timers.getNowMillis() < caller.deadlineMillis() && !leader.refuseOldMap(caller)) {
            handleSubmit(leader, caller, submit, prediction);
        }
    }
}
