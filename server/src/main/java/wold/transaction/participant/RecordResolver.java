package wold.transaction.participant;

import java.util.List;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.time.TimestampClock;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;

/** Appends the result of an evaluated record, and reports it without waiting for that entry, which any later leader would repeat. */
public final class RecordResolver {

    private final ByteWriter scratch;
    private final ConflictWindows windows;
    private final TailItems items;
    private final TailTokens tokens;
    private final WriteSetEvaluator writeSets;
    private final VoteReporter reporter;

    public RecordResolver(
            ByteWriter scratch,
            ConflictWindows windows,
            TailItems items,
            TailTokens tokens,
            WriteSetEvaluator writeSets,
            VoteReporter reporter) {

        this.scratch = scratch;
        this.windows = windows;
        this.items = items;
        this.tokens = tokens;
        this.writeSets = writeSets;
        this.reporter = reporter;
    }

    void resolveRecord(PendingRecord pending, WriteSet writeSet) {
        Position attempt = pending.record.attempt();
        if (attempt == null) {
            resolveWrite(pending, writeSet);
        } else {
            castVote(pending, attempt, writeSet);
        }
    }

    /** Begin and all other votes are durable and no Release was sent, so a yes vote commits the attempt. */
    private void castVote(PendingRecord pending, Position attempt, WriteSet writeSet) {
        ShardLeader leader = pending.leader;
        OperationRecord record = pending.record;
        PredictionHolds.recordVote(leader, record.operations(), writeSet);
        windows.closeWindows(attempt, record.operations());
        boolean isYes = writeSet.status == WriteSet.Status.ACCEPTED;
        List<Integer> writeUnits =
                isYes && pending.meter != null ? pending.meter.addUnits(record, writeSet.effects) : List.of();
        var entry = isYes
                ? new Command.Vote(
                        attempt,
                        List.of(),
                        record.timestamp(),
                        writeSet.recordCount,
                        writeUnits,
                        encodeChanges(writeSet))
                : new Command.Vote(
                        attempt, listReasons(record, writeSet), TimestampClock.NO_TIMESTAMP, 0, ItemChange.NO_CHANGES);
        var vote = new Vote(
                leader, attempt, pending.term, pending.index, entry.timestamp(), entry.reasons(), pending.createdNanos);
        vote.entryIndex = appendResult(pending, record.otherRecordCount() + entry.recordCount(), entry);
        vote.writeUnits = writeUnits;
        vote.recordCount = entry.recordCount();
        vote.coordinatorId = pending.coordinatorId;
        vote.writerId = pending.writerId;
        vote.requestNanos = pending.requestNanos;
        vote.isFinal = true;
        items.addRecordedVote(vote, writeSet);
        if (leader.collectedReads != null) {
            leader.collectedReads.recordVote(attempt);
        }
        reporter.reportRecordedVote(vote);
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

    private void resolveWrite(PendingRecord pending, WriteSet writeSet) {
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
        byte[] changes = isAccepted ? encodeChanges(writeSet) : ItemChange.NO_CHANGES;
        long timestamp = isAccepted ? record.timestamp() : TimestampClock.NO_TIMESTAMP;
        long index;
        if (ledgerKey == null || needsAttempt || isThrottled) {
            index = appendResult(pending, 1, new Command.Write(timestamp, changes));
        } else {
            byte[] outcome =
                    leader.encodeOutcome(new Outcome.Final(result), (int) KeyLayout.getPrefix(operation.key()));
            var entry = new Command.RecordOutcome(
                    ledgerKey.key(),
                    ledgerKey.payload(),
                    leader.getClockMillis(),
                    outcome,
                    changes,
                    ledgerKey.origin(),
                    timestamp);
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

    private byte[] encodeChanges(WriteSet writeSet) {
        return writeSet.writeChanges(scratch.truncate(0)).toByteArray();
    }

    private static long appendResult(PendingRecord pending, int recordCount, Command result) {
        return pending.leader.appendCommand(
                new Command.ResolveRecord(pending.term, pending.index, recordCount, result), false);
    }
}
