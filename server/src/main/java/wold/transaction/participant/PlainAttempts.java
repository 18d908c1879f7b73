package wold.transaction.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.EntryPlan;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/**
 * Runs a plain write that changes a global index as an attempt. The item's shard coordinates it under the write's ledger key, so a retry finds
 * the record whether or not the table still has the index.
 */
public final class PlainAttempts {
    /** A write that has waited for others needs this much of its request's time for its own attempt. */
    private static final int MIN_REMAINING_MILLIS = 700;

    /** The coordinator's part. */
    public interface Starter {
        /** Returns whether an attempt with {@code ledgerKey} lacks its record in the ledger. */
        boolean hasUnrecordedAttempt(ShardLeader leader, Digest ledgerKey);

        /** Appends Begin, and returns a Prepare that allows the leader's own vote {@code ownBytes}. */
        Message.Prepare startPlainAttempt(
                ShardLeader leader,
                Caller caller,
                Request.Submit submit,
                EntryPlan plan,
                @Nullable Position abandonedAttempt,
                int ownBytes);
    }

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final Admission admission;
    private final ByteWriter scratch;
    private final TailItems items;
    private final MarkWaiters waiters;
    private final Voter voter;
    private final Starter starter;

    public PlainAttempts(
            LoopContext context,
            Router router,
            TimerWheel timers,
            Admission admission,
            ByteWriter scratch,
            TailItems items,
            MarkWaiters waiters,
            Voter voter,
            Starter starter) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.admission = admission;
        this.scratch = scratch;
        this.items = items;
        this.waiters = waiters;
        this.voter = voter;
        this.starter = starter;
    }

    /** Returns whether an attempt answers for {@code ledgerKey}. If so, it runs {@code retry} later, or without memory leaves that to a resend. */
    boolean awaitRecord(ShardLeader leader, Caller caller, Request.Write write, Digest ledgerKey, Runnable retry) {
        boolean isRunning = starter.hasUnrecordedAttempt(leader, ledgerKey);
        if (isRunning && timers.getNowMillis() < caller.deadlineMillis()) {
            waiters.awaitInterval(List.of(write.operation()), retry);
        }
        return isRunning;
    }

    /** Returns whether {@link PredictionHolds} delay {@code operation}, and {@code retry} runs later. */
    boolean awaitPredictedVote(ShardLeader leader, Operation operation, Runnable retry) {
        return PredictionHolds.delaysOperation(leader, operation) && waiters.awaitInterval(List.of(operation), retry);
    }

    /** Plain writes do not reject each other. Returns whether another one holds the item, and {@code retry} runs after it. */
    boolean awaitPlainWrite(ShardLeader leader, Caller caller, Operation operation, Runnable retry) {
        return items.findConflictingMark(leader, operation) instanceof Vote vote
                && vote.isPlainWrite
                && hasTimeForAttempt(caller)
                && waiters.awaitMark(vote, List.of(operation), retry);
    }

    /**
     * For a write that needs an attempt while its item has unresolved records. Returns false if it conflicts with the last one, which is of
     * a transaction of this term. Otherwise {@code retry} runs after that record, or {@code caller} is refused.
     */
    boolean awaitRecords(ShardLeader leader, Caller caller, Operation operation, Runnable retry) {
        PendingRecord last =
                Objects.requireNonNull(Objects.requireNonNull(leader.records).findLastRecord(operation.key()));
        if (last.record.attempt() != null && !last.isInherited()) {
            return false;
        }
        if (!hasTimeForAttempt(caller) || !waiters.awaitRecord(last, List.of(operation), retry)) {
            leader.sendReply(caller, new Result.Refused(Result.Cause.TIMEOUT));
        }
        return true;
    }

    boolean hasTimeForAttempt(Caller caller) {
        return caller.deadlineMillis() - timers.getNowMillis() > MIN_REMAINING_MILLIS;
    }

    /** Starts the attempt for a {@code writeSet} with global entries, or answers {@code caller}. */
    void startAttempt(
            ShardLeader leader,
            Caller caller,
            Request.Write write,
            @Nullable Digest ledgerKey,
            Digest payload,
            WriteSet writeSet,
            Result.Written result) {
        List<Operation> operations = new ArrayList<>();
        operations.add(write.operation().withEntryDigest(writeSet.entryDigest));
        operations.addAll(writeSet.globalEntries);
        Result refusal = admission.findRefusal(caller, admission.hasFullParticipant(operations));
        if (refusal != null) {
            leader.sendReply(caller, refusal);
            return;
        }
        int ownBytes = writeSet.itemBytes;
        for (Operation entry : writeSet.globalEntries) {
            if (router.isLeaderless(router.getRanges().getShardOfKey(entry.key()))) {
                leader.requestRetry(caller, false);
                return;
            }
            ownBytes += leader.ownsKey(entry.key()) ? entry.key().length + entry.program().length : 0;
        }
        if (operations.stream()
                .anyMatch(operation -> leader.ownsKey(operation.key())
                        != (router.getRanges().getShardOfKey(operation.key()) == leader.shard))) {
            // This node's range table differs from the shard's own range.
            leader.requestRetry(caller, false);
            return;
        }
        var submit = new Request.Submit(
                ledgerKey == null
                        ? new Digest(
                                context.random().nextLong(), context.random().nextLong())
                        : ledgerKey,
                payload,
                OperationList.encodeOperations(operations, scratch),
                new long[0],
                List.of(),
                write.roundTripMillis(),
                ledgerKey == null ? ResendContext.UNSIGNED : write.resendContext());
        var plan = new EntryPlan(Collections.nCopies(writeSet.globalEntries.size(), 0), result);
        Position abandonedAttempt = ledgerKey == null ? null : findAbandonedAttempt(leader.ledger.findEntry(ledgerKey));
        Message.Prepare prepare = starter.startPlainAttempt(leader, caller, submit, plan, abandonedAttempt, ownBytes);
        // This copy of the Prepare marks the item before the next write is evaluated.
        leader.observer.onMessage(prepare);
        voter.handlePrepare(leader, context.nodeId(), prepare);
        Vote vote = VoteTable.findVote(leader, prepare.attempt());
        if (vote != null) {
            vote.isPlainWrite = true;
        }
        context.reachFaultPoint("writer.afterAttemptStarted");
    }

    /** Returns the attempt of {@code entry} if that was abandoned. Such an entry leaves its ledger key free. */
    static @Nullable Position findAbandonedAttempt(@Nullable LedgerEntry entry) {
        return entry != null
                        && entry.outcome() != null
                        && Outcome.decode(entry.outcome()) instanceof Outcome.Abandoned(Position attempt, var _)
                ? attempt
                : null;
    }
}
