package wold.transaction.coordinator;

import java.util.Objects;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.Clock;
import wold.time.TimerWheel;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Message;
import wold.transaction.support.RequestMemory;

/**
 * Decides when each participant gets which Prepare. Without hot items, all get theirs at once. Participants with hot
 * items are prepared later, so that they hold their marks for less time or not at all.
 */
public final class PrepareSender {
    /** A delegate that has found this many final Prepares stale must vote on the next, with marks if necessary. */
    private static final int MAX_FINAL_PREPARE_COUNT = 4;

    private final LoopContext context;
    private final TimerWheel timers;
    private final Clock batchClock;

    private final MessageSender sender;

    public PrepareSender(LoopContext context, TimerWheel timers, Clock batchClock, MessageSender sender) {

        this.context = context;
        this.timers = timers;
        this.batchClock = batchClock;

        this.sender = sender;
    }

    void sendFirstPrepares(Attempt attempt) {
        for (Part part : attempt.parts) {
            sendPrepare(attempt, part, Message.Prepare.Kind.FIRST);
        }
    }

    void sendLaterPrepare(Attempt attempt, Part part) {
        sendPrepare(attempt, part, Message.Prepare.Kind.LATER);
    }

    /**
     * Sends a Prepare before which {@code part} could not vote, and restarts the vote timeout. Such round trips are
     * sequential, so their sum can exceed any fixed timeout. Callers must bound the number of calls per part.
     */
    void sendDelayedPrepare(Attempt attempt, Part part) {
        attempt.voteTimerStartMillis = timers.getNowMillis();
        attempt.lastRoundNanos = batchClock.getNanos();
        sendLaterPrepare(attempt, part);
    }

    /** A Prepare of a released attempt does not wait for the mark of an index entry, so a copy ends the wait of the first. */
    void endEntryWaits(Attempt attempt) {
        for (int index = 0; attempt.entryPlan != null && index < attempt.parts.length; index++) {
            Part part = attempt.parts[index];
            if (part.voteIndex == 0 && !attempt.isPrepareWithheld(part)) {
                sendLaterPrepare(attempt, part);
            }
        }
    }

    void handleDelegationRequest(Attempt attempt, Message.DelegationRequest request) {
        Part part = attempt.getPart(request.participantShard());
        Delegates delegates = attempt.delegates;
        if (part.isDurable() || part.delegationDeclined) {
            return;
        }
        part.requestPosition = request.tailPosition();
        if (delegates != null && delegates.containsPart(part)) {
            if (delegates.isFinal()) {
                part.delegationDeclined = ++part.staleCount >= MAX_FINAL_PREPARE_COUNT;
                sendLaterPrepare(attempt, part);
            }
        } else if (attempt.isReleased() || part.voteIndex != 0) {
            part.delegationDeclined = true;
            sendLaterPrepare(attempt, part);
        } else {
            attempt.delegates = delegates == null ? new Delegates() : delegates;
            // Peers divide the size limit, and abandon an attempt that exceeds a share.
            attempt.delegates.addCandidate(
                    part, request.weight(), request.acceptsPeers() && attempt.abandonedAttempt == null);
        }
        sendWithheldPrepares(attempt);
        context.reachFaultPoint("coordinator.afterDelegationRequest");
    }

    /**
     * Sends the next withheld Prepare whose preceding votes have arrived. A released attempt sends all of them, since
     * recovery would abandon it without a vote from each participant.
     */
    void sendWithheldPrepares(Attempt attempt) {
        for (Part part : attempt.parts) {
            if (attempt.isReleased()
                    ? attempt.isPrepareWithheld(part)
                    : part.state == Part.State.WITHHELD && !awaitsOrderedVote(attempt)) {
                part.state = Part.State.PREPARED;
                sendDelayedPrepare(attempt, part);
            }
        }
        if (attempt.isReleased()) {
            attempt.delegates = null;
        } else if (canSendFinalPrepares(attempt)) {
            attempt.leader.awaitCommit(attempt.index, () -> sendFinalPrepares(attempt));
        }
    }

    /** Attempts that mark two hot items at once can each win one and cancel each other, so declined participants vote in shard order. */
    private static boolean awaitsOrderedVote(Attempt attempt) {
        for (Part part : attempt.parts) {
            if (part.voteIndex == 0 && !attempt.isPrepareWithheld(part) && part.hot) {
                return true;
            }
        }
        return false;
    }

    private static boolean canSendFinalPrepares(Attempt attempt) {
        Delegates delegates = attempt.delegates;
        return delegates != null
                && !delegates.isFinal()
                && delegates.findOpenRequest() != null
                && attempt.hasDurableYesVotesExceptDelegates();
    }

    private void sendFinalPrepares(Attempt attempt) {
        if (canSendFinalPrepares(attempt)) {
            attempt.recordDelegation();
            attempt.lastRoundNanos = batchClock.getNanos();
            // A retry reaches these participants only after its other votes, too.
            attempt.retryLatencyMillis += (int) (timers.getNowMillis() - attempt.startMillis);
            for (Part part : Objects.requireNonNull(attempt.delegates).finalizeParts(attempt)) {
                sendLaterPrepare(attempt, part);
            }
            context.reachFaultPoint("coordinator.afterFinalPrepare");
        }
    }

    private void sendPrepare(Attempt attempt, Part part, Message.Prepare.Kind kind) {
        part.sendMessage(sender, timers, createPrepare(attempt, part, kind));
    }

    Message.Prepare createPrepare(Attempt attempt, Part part, Message.Prepare.Kind kind) {
        Delegates delegates = attempt.delegates;
        // A delegate that has voted on a copy of its first Prepare gets no final one.
        boolean mustVote = attempt.isReleased()
                || part.delegationDeclined
                || (delegates != null && delegates.containsPart(part) && !delegates.isFinal());
        Message.Delegation delegation = delegates == null ? null : delegates.createDelegation(part);
        return new Message.Prepare(
                attempt.getId(),
                attempt.getOperations(part),
                attempt.abandonedAttempt,
                attempt.isReleased(),
                attempt.reportsTentative || part.hot,
                part.voteIndex != 0,
                attempt.firstCaller != null && attempt.leader.canUseNotice(attempt.firstCaller)
                        ? attempt.firstCaller.nodeId()
                        : PeerStatus.NO_NODE,
                attempt.retryLatencyMillis,
                (int) attempt.getPayload().low(),
                mustVote ? Message.Prepare.Kind.MUST_VOTE : kind,
                delegation == null ? part.allowedBytes : getFinalAllowance(attempt, part),
                delegation,
                (int) attempt.leader.getClusterMillis(timers));
    }

    /** The other votes are cast, so the delegates' items, which can grow with each commit, share the rest of the limit. */
    private static int getFinalAllowance(Attempt attempt, Part part) {
        return (int) Math.max(
                part.allowedBytes,
                part.reportedBytes
                        + (RequestMemory.MAX_TRANSACTION_BYTES - attempt.sumReportedBytes())
                                / Objects.requireNonNull(attempt.delegates).getPartCount());
    }
}
