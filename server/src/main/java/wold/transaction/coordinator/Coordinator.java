package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.transaction.loop.LoopServices;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;

/**
 * A leader's role as the owner of tokens. It starts attempts, recovers those of its predecessors, and runs their timers.
 * An attempt then passes {@link PrepareSender}, {@link AttemptDecider} and {@link AttemptFinisher}.
 */
public final class Coordinator {
    private static final int FIRST_CHECK_MILLIS = 100;
    private static final int UNDECIDED_CHECK_MILLIS = 30;
    private static final int MAX_VOTE_TIMEOUT_MILLIS = 90_000;

    private final LoopServices services;
    private final AttemptTable attempts;
    private final PrepareSender prepares;
    private final AttemptDecider decider;
    private final AttemptFinisher finisher;
    private final AttemptInspector inspector;
    private final Consumer<Attempt> check = this::checkAttempt;

    /** The vote timeout for the successor of each recent attempt that timed out and was not its token's first. */
    private final Map<Position, Integer> nextTimeoutMillisByAttempt = new HashMap<>();

    public Coordinator(LoopServices services) {
        this.services = services;
        attempts = new AttemptTable(services.context.random().nextLong());
        prepares = new PrepareSender(services);
        finisher = new AttemptFinisher(services, attempts);
        decider = new AttemptDecider(services, prepares, finisher);
        inspector = new AttemptInspector(attempts, prepares);
    }

    public AttemptTable getAttempts() {
        return attempts;
    }

    /** Returns the token's latest attempt, unless the applied ledger has taken its place. */
    @Nullable
    Attempt findAttempt(ShardLeader leader, Digest token) {
        return attempts.findByToken(leader, token);
    }

    /** Must precede any new entry for the token, which the abandoned attempt would otherwise hide or outlive. */
    void forgetAbandonedAttempt(ShardLeader leader, Digest token) {
        Attempt attempt = attempts.findByToken(leader, token);
        if (attempt != null) {
            attempt.ownsToken = false;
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
            attempt.restoreDecision(stored.decision());
            finisher.finalizeAttempt(attempt);
            if (attempt.isAbandoned()) {
                // The ledger has the outcome of this attempt or of a later one.
                attempt.ownsToken = false;
            }
        }
    }

    public void sweepAttempts(ShardLeader leader) {
        finisher.sweepAttempts(leader);
    }

    /** The leader's term has ended. */
    public void discardAttempts(ShardLeader leader) {
        leader.attempts.markAllAged();
        leader.attempts.sweepElements(attempt -> {
            attempts.removeAttempt(attempt);
            attempt.setReservedBytes(services.memory, 0);
            if (attempt.outcome == null) {
                services.admission.addUndecided(-1);
            }
            decider.requestRetries(attempt);
            return true;
        });
    }

    void startAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            OperationList operations,
            int[] operationShards,
            @Nullable Position abandonedAttempt) {
        if (abandonedAttempt != null) {
            forgetAbandonedAttempt(leader, submit.token());
        }
        var begin = new Command.Begin(
                submit.token(),
                submit.payload(),
                operationShards,
                submit.keyLocators(),
                submit.resendContext().createOrigin(leader.snapshot.getLastCutEpoch()));
        Attempt attempt = addAttempt(leader, leader.getPosition(leader.appendCommand(begin, true)), begin);
        attempt.operations = operations;
        attempt.setReservedBytes(services.memory, operations.getByteCount());
        attempt.abandonedAttempt = abandonedAttempt;
        attempt.firstCaller = caller;
        attempt.retryLatencyMillis = submit.roundTripMillis();
        attempt.reportsTentative = abandonedAttempt != null || leader.canUseNotice(caller);
        services.admission.addUndecided(1);
        prepares.sendFirstPrepares(attempt, operations);
        services.reachFaultPoint("coordinator.afterBeginAppended");
    }

    /**
     * Answers a resent token with the attempt's outcome. If that takes too long, the answer is "in progress" only if neither a notice
     * nor the leader of another term can have reported the outcome, and otherwise "unknown".
     */
    void addCaller(Attempt attempt, Caller caller) {
        if (attempt.hasFinalOutcome() && attempt.outcome instanceof Outcome.Final(Result result)) {
            attempt.leader.sendReply(caller, services.admission.admitReplay(result));
            return;
        }
        if (attempt.otherCallers.isEmpty()) {
            attempt.otherCallers = new ArrayList<>();
        }
        attempt.otherCallers.add(caller);
        boolean mayBeReported = attempt.isNoticeSent() || attempt.term != attempt.leader.term;
        services.timers.scheduleTask(services.settings.markWaitMillis(), () -> {
            if (mayBeReported) {
                answerWaitingCaller(attempt, caller, new Result.Unknown());
            } else if (attempt.leader.isServing() && attempt.otherCallers.contains(caller)) {
                attempt.leader.awaitConfirmation(() -> answerWaitingCaller(attempt, caller, new Result.InProgress()));
            }
        });
    }

    private static void answerWaitingCaller(Attempt attempt, Caller caller, Result result) {
        if (!attempt.otherCallers.isEmpty() && attempt.otherCallers.remove(caller)) {
            attempt.leader.sendReply(caller, result);
        }
    }

    public void inspectAttempt(ShardLeader leader, Caller caller, Request.Inspect inspect) {
        inspector.inspectAttempt(leader, caller, inspect);
    }

    public void handleMessage(ShardLeader leader, int senderId, Message.ParticipantMessage message) {
        Attempt attempt = attempts.findById(leader, message.attempt());
        switch (message) {
            case Message.OrphanQuery query -> finisher.answerOrphanQuery(leader, senderId, query, attempt);
            case Message.OutcomeQuery query -> decider.answerOutcomeQuery(leader, senderId, query, attempt);
            case Message.VoteReport report -> {
                if (attempt != null && attempt.getPhase() == Attempt.Phase.VOTING) {
                    decider.handleVote(attempt, report);
                    attempt.answerInspections();
                }
            }
            case Message.DelegationRequest request -> {
                if (attempt != null && attempt.getPhase() == Attempt.Phase.VOTING) {
                    prepares.handleDelegationRequest(attempt, request);
                    attempt.answerInspections();
                }
            }
            case Message.SizeReport report -> {
                if (attempt != null && attempt.getPhase() == Attempt.Phase.VOTING) {
                    decider.handleSizeReport(attempt, report);
                }
            }
            case Message.SpaceRefusal refusal -> {
                services.admission.recordFullShard(refusal.participantShard());
                if (attempt != null && attempt.mayTimeOut()) {
                    attempt.isThrottled = true;
                    decider.handleTimeout(attempt);
                }
            }
            case Message.RangeRefusal _ -> {
                services.refreshRanges.run();
                if (attempt != null && attempt.mayTimeOut()) {
                    decider.handleTimeout(attempt);
                }
            }
            case Message.QueryAnswer answer -> {
                if (attempt != null
                        && attempt.getPhase() == Attempt.Phase.RECOVERING
                        && answer.queryTerm() == leader.term) {
                    decider.handleQueryAnswer(attempt, answer);
                }
            }
            case Message.FinalizeAcknowledgement acknowledgement -> {
                if (attempt != null && attempt.isCommitted()) {
                    attempt.getPart(acknowledgement.participantShard()).state = Part.State.FINALIZED;
                }
            }
        }
    }

    private Attempt addAttempt(ShardLeader leader, Position id, Command.Begin begin) {
        var attempt = new Attempt(leader, id, begin, services.timers.getNowMillis(), check);
        attempts.addAttempt(attempt, begin.token());
        attempt.timerId = services.timers.scheduleTask(FIRST_CHECK_MILLIS, attempt);
        return attempt;
    }

    /** Times out overdue votes, and repeats the messages that went unanswered. */
    private void checkAttempt(Attempt attempt) {
        if (attempt.outcome != null || !attempt.leader.isServing()) {
            return;
        }
        if (attempt.mayTimeOut() && hasTimedOut(attempt)) {
            extendNextTimeout(attempt);
            decider.handleTimeout(attempt);
            return;
        }
        for (Part part : attempt.parts) {
            if (!part.isDurable()
                    && !attempt.isPrepareWithheld(part)
                    && !mayBeInTransit(attempt, part)
                    && services.resends.isResendDue(
                            part.shard, part.lastTargetId, attempt.startMillis, part.lastSendMillis)) {
                sendToPart(attempt, part);
            }
        }
        attempt.timerId = services.timers.scheduleTask(UNDECIDED_CHECK_MILLIS, attempt);
    }

    /**
     * A token's later attempts wait longer, and without limit once only the replication of their votes is missing.
     * Otherwise a large transaction on slow nodes or links would be abandoned again and again.
     */
    private boolean hasTimedOut(Attempt attempt) {
        long waitMillis = services.timers.getNowMillis() - attempt.voteTimerStartMillis;
        return attempt.abandonedAttempt == null
                ? waitMillis > services.settings.voteTimeoutMillis()
                : waitMillis > getLaterTimeoutMillis(attempt)
                        && attempt.listVoteIds().size() < attempt.parts.length;
    }

    private int getLaterTimeoutMillis(Attempt attempt) {
        return nextTimeoutMillisByAttempt.getOrDefault(
                attempt.abandonedAttempt, 4 * services.settings.voteTimeoutMillis());
    }

    private void extendNextTimeout(Attempt attempt) {
        // A longer timeout cannot help a shard without a leader, and would block the attempt's other items.
        boolean lacksLeader = Arrays.stream(attempt.parts)
                .anyMatch(part -> part.voteIndex == 0
                        && (services.router.isLeaderless(part.shard)
                                || services.resends.isMisrouted(part.shard, part.lastTargetId, attempt.startMillis)));
        if (attempt.abandonedAttempt != null && !lacksLeader) {
            Position id = attempt.getId();
            nextTimeoutMillisByAttempt.put(id, Math.min(2 * getLaterTimeoutMillis(attempt), MAX_VOTE_TIMEOUT_MILLIS));
            services.timers.scheduleTask(2 * MAX_VOTE_TIMEOUT_MILLIS, () -> nextTimeoutMillisByAttempt.remove(id));
        }
    }

    /** Returns whether a copy of a large Prepare would only queue behind the last one. */
    private boolean mayBeInTransit(Attempt attempt, Part part) {
        return attempt.operations != null
                && services.timers.getNowMillis() - part.lastSendMillis
                        < ResendPolicy.getTransferMillis(attempt.operations.getByteCount() / attempt.parts.length)
                && !services.resends.isMisrouted(part.shard, part.lastTargetId, part.lastSendMillis);
    }

    /** Sends the message whose answer the undecided attempt waits for. */
    private void sendToPart(Attempt attempt, Part part) {
        if (attempt.getPhase() == Attempt.Phase.RECOVERING) {
            part.sendMessage(services, new Message.Query(attempt.getId(), attempt.leader.term));
        } else {
            prepares.sendLaterPrepare(attempt, part);
        }
    }
}
