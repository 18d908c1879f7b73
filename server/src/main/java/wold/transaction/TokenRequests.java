package wold.transaction;

import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.ledger.LedgerEntry;

/** Answers the requests that name a token from the ledger or its running attempt, and starts an attempt otherwise. */
final class TokenRequests {
    private static final int LEADERLESS_POLL_MILLIS = 15;
    private static final Digest NO_PAYLOAD = new Digest(0, 0);

    private final LoopServices services;
    private final LeaderLog log;
    private final TailTokens tokens;
    private final Coordinator coordinator;

    TokenRequests(LoopServices services, LeaderLog log, TailTokens tokens, Coordinator coordinator) {
        this.services = services;
        this.log = log;
        this.tokens = tokens;
        this.coordinator = coordinator;
    }

    void handleSubmit(Caller caller, Request.Submit submit) {
        Attempt attempt = coordinator.findAttempt(submit.token());
        if (attempt != null) {
            if (attempt.begin.payload().equals(submit.payload())) {
                coordinator.addCaller(attempt, caller);
            } else {
                log.replyAfterCommit(caller, new Result.Mismatch());
            }
            return;
        }
        LedgerEntry entry = tokens.findEntry(submit.token());
        if (entry == null) {
            startAttempt(caller, submit, null);
            return;
        }
        Outcome outcome = Outcome.decode(entry.outcome());
        if (!entry.payload().equals(submit.payload()) && !(outcome instanceof Outcome.Final(Result.Revoked _))) {
            tokens.replyFromEntry(caller, submit.token(), new Result.Mismatch());
            return;
        }
        switch (outcome) {
            case Outcome.Final(Result result) -> tokens.replyFromEntry(caller, submit.token(), result);
            case Outcome.Voided(Position voidAttempt) -> startAttempt(caller, submit, voidAttempt);
        }
    }

    void handleDescribe(Caller caller, Digest token) {
        if (!answerIfKnown(caller, token)) {
            log.replyAfterConfirmation(caller, new Result.Absent());
        }
    }

    void handleRevoke(Caller caller, Digest token) {
        if (!answerIfKnown(caller, token)) {
            Result result = services.admission.findRefusal();
            if (result == null) {
                result = new Result.Revoked();
                tokens.appendResult(token, NO_PAYLOAD, result, ItemChange.NO_CHANGES);
            }
            tokens.replyFromEntry(caller, token, result);
        }
    }

    /** Returns false if the token has neither an outcome nor a running attempt. */
    private boolean answerIfKnown(Caller caller, Digest token) {
        Attempt attempt = coordinator.findAttempt(token);
        if (attempt != null) {
            coordinator.addCaller(attempt, caller);
            return true;
        }
        LedgerEntry entry = tokens.findEntry(token);
        if (entry != null && Outcome.decode(entry.outcome()) instanceof Outcome.Final(Result result)) {
            tokens.replyFromEntry(caller, token, result);
            return true;
        }
        return false;
    }

    private void startAttempt(Caller caller, Request.Submit submit, @Nullable Position voidAttempt) {
        if (!log.isAcceptingWork()) {
            log.requestRetry(caller, false);
            return;
        }
        Result refusal = services.admission.findRefusal();
        if (refusal != null) {
            log.reply(caller, refusal);
            return;
        }
        int[] operationShards = new int[submit.operations().size()];
        for (int index = 0; index < operationShards.length; index++) {
            operationShards[index] =
                    KeyLayout.getShard(submit.operations().get(index).key(), services.router.getShardCount());
            if (services.router.isLeaderless(operationShards[index])) {
                // An attempt started now would hold the other participants' items until that election ends.
                postponeSubmit(caller, submit);
                return;
            }
        }
        coordinator.startAttempt(
                caller,
                new Command.Begin(submit.token(), submit.payload(), operationShards),
                submit.operations(),
                voidAttempt);
    }

    private void postponeSubmit(Caller caller, Request.Submit submit) {
        services.admission.addUndecided(1);
        services.timers.schedule(LEADERLESS_POLL_MILLIS, () -> {
            services.admission.addUndecided(-1);
            if (!log.isServing()) {
                log.requestRetry(caller, false);
            } else if (services.timers.getNowMillis() < caller.deadlineMillis()) {
                handleSubmit(caller, submit);
            }
        });
    }
}
