package wold.transaction.participant;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.ledger.RecordOrigin;
import wold.runtime.LoopContext;
import wold.time.TimestampClock;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;

/** Reports and appends the results of records. The report of an evaluation waits for no entry, since any later leader would repeat it. */
public final class RecordResolver {
    /** The snapshot epoch, the commit timestamp and the number of stream records of an attempt that commits. */
    record Commit(int epoch, long timestamp, int recordCount) {
        Commit withVote(Message.PeerVote vote) {
            return new Commit(
                    Math.max(epoch, vote.epoch()),
                    Math.max(timestamp, vote.timestamp()),
                    recordCount + vote.recordCount());
        }
    }

    private final LoopContext context;
    private final MessageSender sender;

    private final ByteWriter scratch;
    private final ConflictWindows windows;
    private final TailItems items;
    private final TailTokens tokens;
    private final WriteSetEvaluator writeSets;
    private final VoteReporter reporter;

    public RecordResolver(
            LoopContext context,
            MessageSender sender,
            ByteWriter scratch,
            ConflictWindows windows,
            TailItems items,
            TailTokens tokens,
            WriteSetEvaluator writeSets,
            VoteReporter reporter) {

        this.context = context;
        this.sender = sender;
        this.scratch = scratch;
        this.windows = windows;
        this.items = items;
        this.tokens = tokens;
        this.writeSets = writeSets;
        this.reporter = reporter;
    }

    /** Reports the vote of the evaluated {@code pending} as durable. A yes marks its items until {@link #resolveVote}. */
    void castVote(PendingRecord pending, Position attempt, WriteSet writeSet) {
        ShardLeader leader = pending.leader;
        OperationRecord record = pending.record;
        PredictionHolds.recordVote(leader, record.operations(), writeSet);
        windows.closeWindows(attempt, record.operations());
        boolean isYes = writeSet.status == WriteSet.Status.ACCEPTED;
        var vote = new Vote(
                leader,
                attempt,
                pending.term,
                pending.index,
                isYes ? pending.timestamp : TimestampClock.NO_TIMESTAMP,
                isYes ? List.of() : listReasons(record, writeSet),
                pending.createdNanos);
        pending.vote = vote;
        vote.record = pending;
        vote.minEpoch = pending.minEpoch;
        vote.writeUnits = isYes && pending.meter != null ? pending.meter.addUnits(record, writeSet.effects) : List.of();
        vote.recordCount = isYes ? writeSet.recordCount : 0;
        vote.coordinatorId = pending.coordinatorId;
        vote.isFinal = true;
        if (pending.task != null) {
            vote.writerId = pending.task.prepare.writerId();
            vote.requestNanos = pending.task.arrivalNanos;
        }
        items.addRecordedVote(vote, writeSet);
        if (leader.collectedReads != null) {
            leader.collectedReads.recordVote(attempt);
        }
        reporter.reportRecordedVote(vote);
        sendToPeers(
                pending,
                new Message.PeerVote(
                        attempt, leader.shard, isYes, true, vote.getEpoch(), vote.timestamp, vote.recordCount));
        if (pending.isInherited() && !record.peers().isEmpty()) {
            // The peers have sent their votes to an earlier leader, and the item's later records wait for this outcome.
            sender.sendToShard(attempt.shard(), new Message.OrphanQuery(attempt, vote.getId()));
        }
    }

    /** Installs the vote of {@code pending} for {@code commit}. If that is null, a yes vote is stored as a no without a reason. */
    void resolveVote(PendingRecord pending, @Nullable Commit commit, List<PendingRecord> successors) {
        ShardLeader leader = pending.leader;
        Vote vote = Objects.requireNonNull(pending.vote);
        Command.Vote entry;
        if (commit == null) {
            raiseRecords(successors, pending.timestamp, pending.minEpoch);
            List<Reason> reasons = vote.isPending()
                    ? Collections.nCopies(pending.record.operations().size(), Reason.NONE)
                    : vote.reasons;
            entry = new Command.Vote(vote.getAttempt(), reasons, TimestampClock.NO_TIMESTAMP, 0, ItemChange.NO_CHANGES);
        } else {
            if (commit.epoch > vote.getEpoch()) {
                leader.snapshot.prepareInstall(vote.index, vote.getChanges(), commit.epoch);
            }
            leader.timestamps.advanceTo(commit.timestamp);
            raiseRecords(successors, commit.timestamp + 1, commit.epoch);
            entry = new Command.Vote(
                    vote.getAttempt(),
                    List.of(),
                    commit.timestamp,
                    vote.recordCount,
                    vote.writeUnits,
                    ItemChange.encodeAll(vote.getChanges(), scratch));
        }
        vote.record = null;
        vote.entryIndex = appendResult(pending, commit == null ? 0 : commit.recordCount, entry);
        vote.resolvedIndex = vote.entryIndex;
        if (vote.isPending()) {
            items.resolveMark(
                    vote, commit == null ? Command.Resolution.RELEASED : Command.Resolution.INSTALLED, vote.entryIndex);
        }
    }

    /** Replaces {@code pending}, which has left the queue before its evaluation, by an ordinary rejection that is final once it commits. */
    void rejectRecord(PendingRecord pending) {
        ShardLeader leader = pending.leader;
        appendResult(pending, 0, new Command.Write(ItemChange.NO_CHANGES));
        Position attempt = pending.record.attempt();
        if (attempt != null) {
            windows.closeWindows(attempt, pending.record.operations());
            sendToPeers(
                    pending,
                    new Message.PeerVote(attempt, leader.shard, false, false, 0, TimestampClock.NO_TIMESTAMP, 0));
        }
        Objects.requireNonNull(pending.appendRejection)
                .accept(pending.record.operations().stream()
                        .map(operation -> findConflict(leader, attempt, operation.key()))
                        .toList());
    }

    /** An inherited predecessor may have been reported, and so proves no conflict. */
    private static Reason findConflict(ShardLeader leader, @Nullable Position attempt, byte[] key) {
        PendingRecord predecessor = leader.records == null ? null : leader.records.findLastRecord(key);
        if (predecessor == null || predecessor.isInherited()) {
            return Reason.NONE;
        }
        return predecessor.laterAttempts.contains(attempt)
                ? Reason.WRONG_SHARD
                : WriteSetEvaluator.getConflictReason(leader, key);
    }

    private void sendToPeers(PendingRecord pending, Message.PeerVote vote) {
        pending.record.peers().shards().forEach(shard -> sender.sendToShard(shard, vote));
    }

    /** A later leader must give {@code successors} the same votes, although their predecessor's result may be dropped by then. */
    private void raiseRecords(List<PendingRecord> successors, long timestamp, int epoch) {
        for (PendingRecord successor : successors) {
            if (timestamp > successor.timestamp || epoch > successor.getEpoch()) {
                successor.timestamp = Math.max(successor.timestamp, timestamp);
                successor.minEpoch = Math.max(successor.minEpoch, epoch);
                successor.leader.appendCommand(
                        new Command.RaiseRecord(successor.index, successor.timestamp, successor.minEpoch), false);
                context.reachFaultPoint("participant.afterRecordRaised");
            }
        }
    }

    private static List<Reason> listReasons(OperationRecord record, WriteSet writeSet) {
        return writeSet.effects.stream()
                .map(WriteSet.Effect::reason)
                .map(reason -> exceedsDetailLimit(record, reason) ? Reason.THROTTLED : reason)
                .toList();
    }

    private static boolean exceedsDetailLimit(OperationRecord record, Reason reason) {
        byte[] detail = reason.detail();
        return detail != null
                && (reason.code() == Reason.Code.CONDITION_FAILED ? detail.length : 0) > record.maxDetailBytes();
    }

    /** Appends the result of a plain write, and sends it to the caller. */
    void resolveWrite(PendingRecord pending, WriteSet writeSet, List<PendingRecord> successors) {
        ShardLeader leader = pending.leader;
        OperationRecord record = pending.record;
        Operation operation = record.operations().getFirst();
        WriteSet.Effect effect = writeSet.effects.getFirst();
        Result result = writeSets.createResult(record, operation, effect);
        OperationRecord.LedgerKey ledgerKey =
                effect.reason().code() == Reason.Code.TABLE_DELETED ? null : record.ledgerKey();
        // A change of a global index needs an attempt, which the gateway's next transmission starts.
        boolean needsAttempt = effect.change() != null && !writeSet.globalEntries.isEmpty();
        boolean isThrottled = exceedsDetailLimit(record, effect.reason())
                || (ledgerKey != null
                        && effect.change() != null
                        && PayloadSizes.getResultBytes(result) > record.maxDetailBytes());
        boolean isAccepted = effect.change() != null && !needsAttempt && !isThrottled;
        byte[] changes = isAccepted ? writeSet.writeChanges(scratch.truncate(0)).toByteArray() : ItemChange.NO_CHANGES;
        long timestamp = isAccepted ? pending.timestamp : TimestampClock.NO_TIMESTAMP;
        leader.timestamps.advanceTo(pending.timestamp);
        raiseRecords(successors, pending.timestamp + 1, pending.minEpoch);
        long index;
        if (ledgerKey == null || needsAttempt || isThrottled) {
            index = appendResult(pending, 1, new Command.Write(timestamp, changes));
        } else {
            byte[] outcome =
                    leader.encodeOutcome(new Outcome.Final(result), (int) KeyLayout.getPrefix(operation.key()));
            RecordOrigin origin =
                    ledgerKey.origin().withEpoch(Math.max(ledgerKey.origin().getEpoch(), pending.minEpoch));
            var entry = new Command.RecordOutcome(
                    ledgerKey.key(), ledgerKey.payload(), leader.getClockMillis(), outcome, changes, origin, timestamp);
            index = appendResult(pending, 1, entry);
            tokens.addUnappliedEntry(leader, index, entry);
        }
        if (isAccepted && writeSet.getChange(0).isWrite()) {
            items.addWrite(leader, writeSet, pending.index, index);
        }
        if (pending.caller != null && needsAttempt) {
            leader.requestRetry(pending.caller, false);
        } else if (pending.caller != null) {
            leader.sendReply(pending.caller, isThrottled ? PlainWriter.THROTTLED : result);
        }
    }

    private static long appendResult(PendingRecord pending, int recordCount, Command result) {
        return pending.leader.appendCommand(
                new Command.ResolveRecord(pending.term, pending.index, pending.minEpoch, recordCount, result), false);
    }
}
