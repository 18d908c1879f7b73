package wold.transaction.coordinator;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.load.Refusal;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.NodeHooks;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.participant.PlainAttempts;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.EntryPlan;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/**
 * A leader's role as the owner of tokens. It starts attempts, recovers those of its predecessors, and runs their timers.
 * An attempt then passes {@link PrepareSender}, {@link AttemptDecider} and {@link AttemptFinisher}.
 */
public final class Coordinator implements PlainAttempts.Starter {
    private static final int FENCE_POLL_MILLIS = 10;

    private static final int FIRST_CHECK_MILLIS = 100;
    private static final int UNDECIDED_CHECK_MILLIS = 30;
    private static final int MAX_VOTE_TIMEOUT_MILLIS = 90_000;

    /**
     * An attempt that waits only for its participants leaves the window of unfinished writes at this age, before that closes. A slow
     * participant reports its own admission level, and a closed window would also refuse the writes that do not need it.
     */
    private static final int PARTICIPANT_WAIT_MILLIS = 250;

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final Admission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final ResendPolicy resends;
    private final Supplier<TransactionSettings> settings;
    private final NodeHooks hooks;
    private final AttemptTable attempts;
    private final PrepareSender prepares;
    private final AttemptDecider decider;
    private final AttemptFinisher finisher;
    private final AttemptInspector inspector;
    private final Consumer<Attempt> check = this::checkAttempt;

    /** The vote timeout for the successor of each recent attempt that timed out and was not its token's first. */
    private final Map<Position, Integer> nextTimeoutMillisByAttempt = new HashMap<>();

    /** The recent attempts that a fence abandoned and that were not their token's first. */
    private final Set<Position> fencedAttemptIds = new HashSet<>();

    public Coordinator(
            LoopContext context,
            Router router,
            TimerWheel timers,
            Admission admission,
            RequestMemory memory,
            MessageSender sender,
            ResendPolicy resends,
            Supplier<TransactionSettings> settings,
            NodeHooks hooks,
            AttemptTable attempts,
            PrepareSender prepares,
            AttemptFinisher finisher,
            AttemptDecider decider) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.admission = admission;
        this.memory = memory;
        this.sender = sender;
        this.resends = resends;
        this.settings = settings;
        this.hooks = hooks;
        this.attempts = attempts;
        this.prepares = prepares;
        this.finisher = finisher;
        this.decider = decider;
        inspector = new AttemptInspector(attempts, prepares);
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
                attempt.setInWindow(admission, true);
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

    /** Confirms a fence once no attempt of an older map can commit later, since a Prepare carries no map version. */
    public void replyAfterRunningAttempts(ShardLeader leader, Caller caller, long minMapVersion) {
        List<Attempt> oldAttempts = IntStream.range(0, leader.attempts.getElementCount())
                .mapToObj(leader.attempts::getElement)
                .filter(attempt -> attempt.mapVersion < minMapVersion)
                .toList();
        oldAttempts.forEach(this::abandonForFence);
        replyAfterDecisions(leader, caller, oldAttempts);
    }

    /**
     * Makes the gateway resend the request, which then needs a current map. The successor of a later attempt keeps its extended
     * timeout and is not abandoned, so that repeated fences cannot starve a slow transaction.
     */
    private void abandonForFence(Attempt attempt) {
        if (!attempt.mayTimeOut()
                || attempt.mapVersion == Caller.NO_MAP_VERSION
                || fencedAttemptIds.contains(attempt.abandonedAttempt)) {
            return;
        }
        if (attempt.abandonedAttempt != null) {
            Position id = attempt.getId();
            fencedAttemptIds.add(id);
            timers.scheduleTask(2 * MAX_VOTE_TIMEOUT_MILLIS, () -> fencedAttemptIds.remove(id));
        }
        extendNextTimeout(attempt);
        decider.handleTimeout(attempt);
    }

    private void replyAfterDecisions(ShardLeader leader, Caller caller, List<Attempt> candidates) {
        List<Attempt> undecided =
                candidates.stream().filter(attempt -> attempt.outcome == null).toList();
        if (!leader.isServing()) {
            leader.requestRetry(caller, false);
        } else if (undecided.isEmpty()) {
            leader.replyAfterCommit(caller, Outcome.Final.COMMITTED.result());
        } else if (timers.getNowMillis() < caller.deadlineMillis()) {
            timers.scheduleTask(FENCE_POLL_MILLIS, () -> replyAfterDecisions(leader, caller, undecided));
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
            attempt.setReservedBytes(memory, 0);
            attempt.setInWindow(admission, false);
            decider.requestRetries(attempt);
            return true;
        });
    }

    @Override
    public boolean hasUnrecordedAttempt(ShardLeader leader, Digest ledgerKey) {
        Attempt attempt = findAttempt(leader, ledgerKey);
        return attempt != null && (attempt.outcome == null || !leader.isApplied(attempt.decisionIndex));
    }

    @Override
    public Message.Prepare startPlainAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            EntryPlan plan,
            @Nullable Position abandonedAttempt,
            int ownBytes) {
        var operations = (OperationList) submit.operations();
        int[] operationShards = new int[operations.size()];
        Arrays.setAll(operationShards, index -> router.getRanges().getShardOfPrefix(operations.getKeyPrefix(index)));
        // The attempt of an expired record can still wait for its End.
        forgetAbandonedAttempt(leader, submit.token());
        Attempt attempt = startAttempt(leader, caller, submit, operations, plan, operationShards, abandonedAttempt);
        Part part = attempt.getPart(leader.shard);
        part.allowedBytes =
                ownBytes > memory.getSmallWriteBytes() ? Math.min(ownBytes, RequestMemory.MAX_TRANSACTION_BYTES) : 0;
        part.reportedBytes = part.allowedBytes;
        return prepares.createPrepare(attempt, part, Message.Prepare.Kind.MUST_VOTE);
    }

    @CanIgnoreReturnValue
    Attempt startAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Submit submit,
            OperationList operations,
            @Nullable EntryPlan plan,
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
                submit.resendContext().createOrigin(leader.snapshot.getLastCutEpoch()),
                plan);
        Attempt attempt = addAttempt(leader, leader.getPosition(leader.appendCommand(begin, true)), begin);
        attempt.operations = operations;
        attempt.setReservedBytes(memory, operations.getByteCount());
        attempt.abandonedAttempt = abandonedAttempt;
        attempt.firstCaller = caller;
        attempt.mapVersion = caller.mapVersion();
        attempt.retryLatencyMillis = submit.roundTripMillis();
        attempt.reportsTentative = abandonedAttempt != null || leader.canUseNotice(caller);
        attempt.setInWindow(admission, true);
        prepares.sendFirstPrepares(attempt);
        context.reachFaultPoint("coordinator.afterBeginAppended");
        return attempt;
    }

    /**
     * Answers a resent token with the attempt's outcome. If that takes too long, the answer is "in progress" only if neither a notice
     * nor the leader of another term can have reported the outcome, and otherwise "unknown".
     */
    void addCaller(Attempt attempt, Caller caller) {
        if (attempt.hasFinalOutcome() && attempt.outcome instanceof Outcome.Final(Result result)) {
            attempt.leader.sendReply(caller, admission.admitReplay(result));
            return;
        }
        if (attempt.otherCallers.isEmpty()) {
            attempt.otherCallers = new ArrayList<>();
        }
        attempt.otherCallers.add(caller);
        boolean mayBeReported = attempt.isNoticeSent() || attempt.term != attempt.leader.term;
        timers.scheduleTask(settings.get().markWaitMillis(), () -> {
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
                admission.recordFullShard(refusal.participantShard());
                if (attempt != null && attempt.mayTimeOut()) {
                    attempt.refusal = Refusal.DISK_FULL;
                    decider.handleTimeout(attempt);
                }
            }
            case Message.RangeRefusal _ -> {
                hooks.refreshRanges.run();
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
        var attempt = new Attempt(leader, id, begin, timers.getNowMillis(), check);
        attempts.addAttempt(attempt, begin.token());
        if (begin.entryPlan() != null && begin.entryPlan().plainResult() != null) {
            leader.hasPlainAttempt = true;
        }
        attempt.timerId = timers.scheduleTask(FIRST_CHECK_MILLIS, attempt);
        return attempt;
    }

    /** Times out overdue votes, and repeats the messages that went unanswered. */
    private void checkAttempt(Attempt attempt) {
        if (attempt.outcome != null || !attempt.leader.isServing()) {
            return;
        }
        if (timers.getNowMillis() - attempt.startMillis >= PARTICIPANT_WAIT_MILLIS
                && attempt.leader.isCommitted(attempt.index)) {
            attempt.setInWindow(admission, false);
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
                    && resends.isResendDue(part.shard, part.lastTargetId, attempt.startMillis, part.lastSendMillis)) {
                sendToPart(attempt, part);
            }
        }
        attempt.timerId = timers.scheduleTask(UNDECIDED_CHECK_MILLIS, attempt);
    }

    /**
     * A token's later attempts wait longer, and without limit once only the replication of their votes is missing.
     * Otherwise a large transaction on slow nodes or links would be abandoned again and again.
     */
    private boolean hasTimedOut(Attempt attempt) {
        long waitMillis = timers.getNowMillis() - attempt.voteTimerStartMillis;
        return attempt.abandonedAttempt == null
                ? waitMillis > settings.get().voteTimeoutMillis()
                : waitMillis > getLaterTimeoutMillis(attempt)
                        && attempt.listVoteIds().size() < attempt.parts.length;
    }

    private int getLaterTimeoutMillis(Attempt attempt) {
        return nextTimeoutMillisByAttempt.getOrDefault(
                attempt.abandonedAttempt, 4 * settings.get().voteTimeoutMillis());
    }

    private void extendNextTimeout(Attempt attempt) {
        // A longer timeout cannot help a shard without a leader, and would block the attempt's other items.
        boolean lacksLeader = Arrays.stream(attempt.parts)
                .anyMatch(part -> part.voteIndex == 0
                        && (router.isLeaderless(part.shard)
                                || resends.isMisrouted(part.shard, part.lastTargetId, attempt.startMillis)));
        if (attempt.abandonedAttempt != null && !lacksLeader) {
            Position id = attempt.getId();
            nextTimeoutMillisByAttempt.put(id, Math.min(2 * getLaterTimeoutMillis(attempt), MAX_VOTE_TIMEOUT_MILLIS));
            timers.scheduleTask(2 * MAX_VOTE_TIMEOUT_MILLIS, () -> nextTimeoutMillisByAttempt.remove(id));
        }
    }

    /** Returns whether a copy of a large Prepare would only queue behind the last one. */
    private boolean mayBeInTransit(Attempt attempt, Part part) {
        return attempt.operations != null
                && timers.getNowMillis() - part.lastSendMillis
                        < ResendPolicy.getTransferMillis(attempt.operations.getByteCount() / attempt.parts.length)
                && !resends.isMisrouted(part.shard, part.lastTargetId, part.lastSendMillis);
    }

    /** Sends the message whose answer the undecided attempt waits for. */
    private void sendToPart(Attempt attempt, Part part) {
        if (attempt.getPhase() == Attempt.Phase.RECOVERING) {
            part.sendMessage(sender, timers, new Message.Query(attempt.getId(), attempt.leader.term));
        } else {
            prepares.sendLaterPrepare(attempt, part);
        }
    }
}
