package wold.transaction.coordinator;

import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import wold.runtime.Generations;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.coordinator.Attempt.Phase;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.loop.WatermarkSender;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.TransactionSettings;

/**
 * A coordinator's work after Decision: it appends End once every participant is known to have resolved its vote.
 * Watermarks normally show that. Finalize is for an attempt whose Commit or watermark may have been lost.
 */
public final class AttemptFinisher {
    private final LoopContext context;
    private final TimerWheel timers;
    private final Watermarks watermarks;
    private final WatermarkSender watermarkSender;
    private final MessageSender sender;
    private final ResendPolicy resends;
    private final Supplier<TransactionSettings> settings;
    private final AttemptTable attempts;
    private final LongArrayList endedIndexes = new LongArrayList();

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public AttemptFinisher(
            LoopContext context,
            TimerWheel timers,
            Watermarks watermarks,
            WatermarkSender watermarkSender,
            MessageSender sender,
            ResendPolicy resends,
            Supplier<TransactionSettings> settings,
            AttemptTable attempts) {
        this.context = context;
        this.timers = timers;
        this.watermarks = watermarks;
        this.watermarkSender = watermarkSender;
        this.sender = sender;
        this.resends = resends;
        this.settings = settings;
        this.attempts = attempts;
    }

    /** The attempt's Decision must have committed. */
    void finalizeAttempt(Attempt attempt) {
        attempt.startFinalizing();
        for (Part part : attempt.parts) {
            if (part.state != Part.State.FINALIZED) {
                sendFinalize(attempt, part);
            }
        }
    }

    void answerOrphanQuery(ShardLeader leader, int senderId, Message.OrphanQuery query, @Nullable Attempt attempt) {
        // Without the term check, a deposed leader would release the votes of its successor's attempts.
        boolean abandoned = attempt == null
                ? leader.term >= query.attempt().term()
                : attempt.hasCommittedDecision() && !attempt.isCommitted();
        if (abandoned) {
            sender.sendMessage(
                    senderId, query.participantShard(), new Message.OrphanRelease(query.attempt(), query.voteId()));
        } else if (attempt != null && attempt.isCommitted()) {
            // The participant lacks the Commit.
            Part part = attempt.getPart(query.participantShard());
            sender.sendMessage(
                    senderId,
                    part.shard,
                    new Message.Resolve(
                            query.attempt(),
                            leader.term,
                            part.getVoteId(),
                            attempt.hasCommittedDecision(),
                            attempt.getEpoch(),
                            attempt.getTimestamp(),
                            attempt.getRecordCount()));
        }
    }

    /** Ends the leader's finished attempts, with one entry. */
    void sweepAttempts(ShardLeader leader) {
        long sum = 0;
        for (int index = 0; index < leader.attempts.getAgedCount(); index++) {
            sum += leader.attempts.getElement(index).prefetchFields();
        }
        for (int index = 0; index < leader.attempts.getAgedCount(); index++) {
            sum += leader.attempts.getElement(index).prefetchParts();
        }
        prefetchSum += sum;
        leader.attempts.sweepElements(this::endIfFinished);
        if (!endedIndexes.isEmpty()) {
            leader.appendCommand(new Command.End(endedIndexes.toLongArray()), false);
            endedIndexes.clear();
            context.reachFaultPoint("coordinator.afterEndAppended");
        }
    }

    private boolean endIfFinished(Attempt attempt) {
        // Until its Decision is applied, the attempt answers for the token in place of the ledger.
        if (attempt.outcome == null || !attempt.leader.isApplied(attempt.decisionIndex)) {
            return false;
        }
        boolean isResolved = true;
        for (Part part : attempt.parts) {
            if (!attempt.watermarkQueued) {
                watermarkSender.queueReport(part.lastTargetId);
            }
            // After any other outcome, a participant that missed the Release asks about its orphan vote.
            if (attempt.isCommitted()
                    && part.state != Part.State.FINALIZED
                    && watermarks.getResolvedIndex(part.shard)
                            < Generations.qualifyIndex(part.voteTerm, part.voteIndex)) {
                isResolved = false;
                finalizeIfDue(attempt, part);
            }
        }
        attempt.watermarkQueued = true;
        if (isResolved) {
            attempts.removeAttempt(attempt);
            endedIndexes.addLong(attempt.index);
        }
        return isResolved;
    }

    private void finalizeIfDue(Attempt attempt, Part part) {
        boolean isOverdue = attempt.getPhase() == Phase.FINALIZING
                || timers.getNowMillis() - attempt.startMillis >= settings.get().getWatermarkWaitMillis();
        if (isOverdue
                ? resends.isResendDue(part.shard, part.lastTargetId, attempt.startMillis, part.lastSendMillis)
                : resends.isMisrouted(part.shard, part.lastTargetId, part.lastSendMillis)) {
            attempt.startFinalizing();
            sendFinalize(attempt, part);
        }
    }

    private void sendFinalize(Attempt attempt, Part part) {
        part.sendMessage(
                sender,
                timers,
                new Message.Resolve(
                        attempt.getId(),
                        attempt.leader.term,
                        attempt.isCommitted() ? part.getVoteId() : null,
                        true,
                        attempt.getEpoch(),
                        attempt.getTimestamp(),
                        attempt.getRecordCount()));
    }
}
