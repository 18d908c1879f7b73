package wold.transaction.participant;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.ledger.LedgerEntry;
import wold.ledger.RecordOrigin;
import wold.load.AdmissionQueue;
import wold.load.Refusal;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.RequestMemory;

/** Writes one item in one log entry, without a mark. A write that changes a global index continues in {@link PlainAttempts}. */
public final class PlainWriter {
    /** The digests of a write in the form of one release. */
    private record Identity(WriteId id, Digest payload) {}

    /** No cancellation, because it is not recorded: another transmission with the same request id can apply. */
    static final Result THROTTLED = new Result.Refused(Refusal.OUTCOME_STORAGE);

    private final LoopContext context;
    private final Router router;
    private final Admission admission;
    private final RequestMemory memory;
    private final ByteWriter scratch;
    private final TailItems items;
    private final WriteSetEvaluator writeSets;
    private final TailTokens tokens;
    private final HotItemPolicy hotItems;
    private final OutcomeQueries outcomeQueries;
    private final PlainAttempts attempts;
    private final MarkWaiters waiters;
    private final Recorder recorder;

    public PlainWriter(
            LoopContext context,
            Router router,
            Admission admission,
            RequestMemory memory,
            ByteWriter scratch,
            TailItems items,
            TailTokens tokens,
            WriteSetEvaluator writeSets,
            HotItemPolicy hotItems,
            OutcomeQueries outcomeQueries,
            PlainAttempts attempts,
            MarkWaiters waiters,
            Recorder recorder) {
        this.waiters = waiters;
        this.recorder = recorder;
        this.attempts = attempts;
        this.context = context;
        this.router = router;
        this.admission = admission;
        this.memory = memory;
        this.scratch = scratch;
        this.items = items;
        this.tokens = tokens;
        this.writeSets = writeSets;
        this.hotItems = hotItems;
        this.outcomeQueries = outcomeQueries;
    }

    public void handleWrite(ShardLeader leader, Caller caller, Request.Write write) {
        CollectedReads reads = leader.collectedReads;
        if (reads == null || !reads.wouldFailRepeatedRead(write.operation().key())) {
            evaluateWrite(leader, caller, write);
            return;
        }
        int requestBytes = PayloadSizes.getOperationBytes(List.of(write.operation()));
        if (admission.checkWriteMemory(requestBytes) != null) {
            // Only a write that the ledger lacks may be refused.
            evaluateWrite(leader, caller, write);
            return;
        }
        memory.reserveWrite(requestBytes);
        reads.postponePlainWrite(write.operation().key(), () -> {
            memory.releaseWrite(requestBytes);
            resumeWrite(leader, caller, write);
        });
    }

    private void evaluateWrite(ShardLeader leader, Caller caller, Request.Write write) {
        Operation operation = write.operation();
        if (!leader.ownsKey(operation.key())) {
            leader.refuseForeignRequest(caller);
            return;
        }
        WriteId id = write.requestId();
        Digest payload = id == null ? TailTokens.NO_PAYLOAD : computePayload(operation, 0);
        if (id != null && (id.legacy() != null || id.sharedDigest() != null)) {
            Identity identity = selectIdentity(leader, caller, write, new Identity(id, payload));
            if (identity == null) {
                return;
            }
            id = identity.id();
            payload = identity.payload();
        }
        Digest freeKey = null;
        if (id != null) {
            for (Digest key : id.listLedgerKeys(payload).reversed()) {
                if (awaitAttempt(leader, caller, write, key)) {
                    return;
                }
                LedgerEntry entry = tokens.findEntry(leader, key);
                if (LedgerEntry.needsLoad(entry)) {
                    tokens.loadEntry(leader, caller, key, () -> resumeWrite(leader, caller, write));
                    return;
                }
                if (entry == null || PlainAttempts.findAbandonedAttempt(entry) != null) {
                    freeKey = key;
                } else if (WriteId.matchesEntry(payload, entry.payload())) {
                    Digest firstAttemptPayload = entry.payload();
                    if (id.isOvertakenBy(payload, entry.payload())) {
                        Digest claimKey = WriteId.getClaimKey(key, payload);
                        LedgerEntry claim = tokens.findEntry(leader, claimKey);
                        if (LedgerEntry.needsLoad(claim)) {
                            tokens.loadEntry(leader, caller, claimKey, () -> resumeWrite(leader, caller, write));
                            return;
                        }
                        if (claim == null) {
                            claimRetry(leader, caller, write, claimKey, id.addNonce(payload));
                            return;
                        }
                        if (!tokens.isCommitted(leader, claimKey)) {
                            leader.awaitCommit(() -> resumeWrite(leader, caller, write));
                            return;
                        }
                        firstAttemptPayload = claim.payload();
                    }
                    UnaryOperator<Result> convertOutcome = id.isCopyOf(payload, firstAttemptPayload)
                            ? PlainWriter::refuseCopy
                            : tokens.limitToWindow(leader, entry, write.resendContext());
                    tokens.replayEntry(
                            leader, caller, key, entry, write.resendContext(), List.of(operation), convertOutcome);
                    return;
                }
            }

            if (write.isLookup()) {
                leader.replyAfterConfirmation(caller, new Result.Absent());
                return;
            }
            if (leader.hasMissedUndeletion(caller, operation.key())) {
                // Another table may have had the name meanwhile, under whose keys the gateway has not looked.
                leader.sendReply(caller, new Result.Cancelled(List.of(Reason.TABLE_DELETED), -1));
                return;
            }
            if (freeKey == null) {
                leader.replyAfterCommit(caller, new Result.Mismatch());
                return;
            }
            payload = id.addNonce(payload);
        }
        if (!canAppend(leader, caller, write)
                || (leader.predictionHolds != null
                        && attempts.awaitPredictedVote(leader, operation, () -> resumeWrite(leader, caller, write)))) {
            return;
        }
        if (leader.shard != router.getRanges().getMetadataShard() && !admitWrite(leader, caller, write)) {
            return;
        }
        if (refuseWithoutMemory(leader, caller, writeSets.getKnownBytes(leader, operation))) {
            return;
        }
        WriteSet writeSet =
                writeSets.evaluateOperations(leader, List.of(operation), WriteSetEvaluator.WriterKind.PLAIN_WRITE);
        if (writeSet.status == WriteSet.Status.ITEM_MISSING) {
            items.loadItems(
                    leader,
                    List.of(operation.key()),
                    operation.program().length,
                    () -> evaluateWrite(leader, caller, write));
            return;
        }
        if (leader.hasRecord(operation.key())
                && writeSets.admitRecord(leader, List.of(operation))
                && !writeSet.hasConflict()) {
            if (writeSet.globalEntries.isEmpty()) {
                recordWrite(leader, caller, write, freeKey, payload, writeSet);
                return;
            }
            if (attempts.awaitRecords(leader, caller, operation, () -> resumeWrite(leader, caller, write))) {
                return;
            }
            writeSet = WriteSet.createRejection(1, Reason.CONFLICT);
        }
        WriteSet.Effect effect = writeSet.effects.getFirst();
        boolean isWaiting = effect.reason().code() == Reason.Code.CONFLICT && postponeConflict(leader, caller, write);
        if (!isWaiting
                && !refuseWithoutMemory(
                        leader, caller, operation.key().length + Math.max(writeSet.itemBytes, writeSet.imageBytes))) {
            // A dropped table's rejection is no outcome: the write keeps its ledger key for the next table of that
            // name.
            Digest ledgerKey = effect.reason().code() == Reason.Code.TABLE_DELETED ? null : freeKey;
            appendWrite(leader, caller, write, ledgerKey, payload, writeSet);
        }
    }

    /**
     * Returns the identity under which the ledger has the write, or else the one under which this leader records it. Returns null if
     * the write is evaluated again.
     */
    private @Nullable Identity selectIdentity(ShardLeader leader, Caller caller, Request.Write write, Identity sent) {
        WriteId id = sent.id();
        Identity recorded = sent;
        List<Identity> others = new ArrayList<>(2);
        if (id.sharedDigest() != null) {
            recorded = new Identity(id.withDigest(id.sharedDigest()), sent.payload());
            others.add(sent);
        }
        if (id.legacy() != null) {
            others.add(new Identity(
                    id.withDigest(id.legacy().digest()),
                    computePayload(write.operation(), id.legacy().tableId())));
        }
        for (Identity other : others) {
            for (Digest key : other.id().listLedgerKeys(other.payload())) {
                if (awaitAttempt(leader, caller, write, key)) {
                    return null;
                }
                LedgerEntry entry = tokens.findEntry(leader, key);
                if (LedgerEntry.needsLoad(entry)) {
                    tokens.loadEntry(leader, caller, key, () -> resumeWrite(leader, caller, write));
                    return null;
                }
                if (entry != null
                        && PlainAttempts.findAbandonedAttempt(entry) == null
                        && WriteId.matchesEntry(other.payload(), entry.payload())) {
                    return other;
                }
            }
        }
        return recorded;
    }

    /** Appends a write behind the unresolved records of its item. {@code prediction} is its evaluation without them. */
    private void recordWrite(
            ShardLeader leader,
            Caller caller,
            Request.Write write,
            @Nullable Digest ledgerKey,
            Digest payload,
            WriteSet prediction) {
        if (refuseWithoutMemory(
                leader,
                caller,
                write.operation().key().length + Math.max(prediction.itemBytes, prediction.imageBytes))) {
            return;
        }
        RecordOrigin origin = write.resendContext().createOrigin(leader.snapshot.getLastCutEpoch());
        recorder.recordWrite(
                leader,
                caller,
                write.operation(),
                ledgerKey == null ? null : new OperationRecord.LedgerKey(ledgerKey, payload, origin),
                _ -> appendWrite(
                        leader, caller, write, ledgerKey, payload, WriteSet.createRejection(1, Reason.CONFLICT)));
        countUntilCommit(leader);
    }

    private void countUntilCommit(ShardLeader leader) {
        admission.addUndecided(1);
        leader.uncommittedWriteCount++;
        leader.awaitCommit(() -> releaseWrites(leader, 1));
    }

    /** Returns whether a record or an attempt answers for {@code ledgerKey}. If so, the write is evaluated again, or without memory resent. */
    private boolean awaitAttempt(ShardLeader leader, Caller caller, Request.Write write, Digest ledgerKey) {
        PendingRecord pending = RecordQueue.findByLedgerKey(leader, ledgerKey);
        if (pending != null) {
            waiters.awaitRecord(pending, List.of(write.operation()), () -> resumeWrite(leader, caller, write));
            return true;
        }
        return leader.hasPlainAttempt
                && attempts.awaitRecord(leader, caller, write, ledgerKey, () -> resumeWrite(leader, caller, write));
    }

    /** Returns false if the write's conflict is its outcome. Otherwise the write is evaluated again, resent or refused. */
    private boolean postponeConflict(ShardLeader leader, Caller caller, Request.Write write) {
        Runnable retry = () -> resumeWrite(leader, caller, write);
        if (attempts.awaitPlainWrite(leader, caller, write.operation(), retry)) {
            return true;
        }
        OutcomeQueries.Status status = outcomeQueries.checkConflicts(
                leader, List.of(write.operation()), router.getSiteDelayNanos(caller.nodeId()), retry);
        if (status == OutcomeQueries.Status.UNKNOWN && attempts.hasTimeForAttempt(caller)) {
            leader.requestRetry(caller, false);
        } else if (status == OutcomeQueries.Status.UNKNOWN) {
            // A transmission that is unanswered at the deadline would leave the result unknown.
            leader.sendReply(caller, new Result.Refused(Result.Cause.TIMEOUT));
        }
        return status != OutcomeQueries.Status.PROVEN;
    }

    public void handleDropTable(ShardLeader leader, Caller caller, int tableId) {
        leader.dropTable(tableId, () -> replyAfterPendingVotes(leader, caller, tableId));
    }

    public void handleSetTableHidden(ShardLeader leader, Caller caller, Request.SetTableHidden request) {
        var command = new Command.SetTableHidden(request.tableId(), request.isHidden(), request.mapVersion());
        leader.appendCommand(command, true);
        leader.setTableHidden(command);
        replyAfterPendingVotes(leader, caller, request.tableId());
    }

    /** Replies after the pending votes on the table are resolved, so that no transaction with the table follows its deletion. */
    private static void replyAfterPendingVotes(ShardLeader leader, Caller caller, int tableId) {
        TailItems.awaitPendingVotes(
                leader, tableId, () -> leader.replyAfterCommit(caller, Outcome.Final.COMMITTED.result()));
    }

    public void appendFence(ShardLeader leader, long minMapVersion) {
        leader.appendCommand(new Command.FenceMap(minMapVersion), true);
        leader.fenceMap(minMapVersion);
    }

    /** The leader's term has ended, so its writes will not be seen to commit. */
    public void discardWrites(ShardLeader leader) {
        releaseWrites(leader, leader.uncommittedWriteCount);
    }

    /**
     * A second first attempt is either a repetition by an HTTP library or the call of a forked process. Only a conflict is
     * a true outcome of both.
     */
    private static Result refuseCopy(Result outcome) {
        return outcome instanceof Result.Cancelled cancelled && cancelled.hasConflict()
                ? outcome
                : new Result.Duplicate(outcome instanceof Result.Written, false);
    }

    /** A call has one first attempt. The claim records which one a retry overtook, so that any other is refused. */
    private void claimRetry(ShardLeader leader, Caller caller, Request.Write write, Digest claimKey, Digest payload) {
        if (canAppend(leader, caller, write)) {
            tokens.appendResult(
                    leader,
                    claimKey,
                    (int) KeyLayout.getPrefix(write.operation().key()),
                    payload,
                    new Result.Written(null, null),
                    ItemChange.NO_CHANGES,
                    write.resendContext().createOrigin(0));
            leader.awaitCommit(() -> resumeWrite(leader, caller, write));
        }
    }

    private void resumeWrite(ShardLeader leader, Caller caller, Request.Write write) {
        if (leader.isServing()) {
            evaluateWrite(leader, caller, write);
        } else {
            leader.requestRetry(caller, false);
        }
    }

    /** Returns false after answering {@code caller}. */
    private boolean canAppend(ShardLeader leader, Caller caller, Request.Write write) {
        if (!leader.isAcceptingWork()) {
            leader.requestRetry(caller, false);
            return false;
        }
        Result refusal = findRefusal(leader, caller, write);
        if (refusal != null) {
            leader.sendReply(caller, refusal);
        }
        // A fence can arrive while the write waits for admission or for its item.
        return refusal == null
                && !leader.refuseOldMap(caller)
                && (write.requestId() == null
                        || !leader.dateLimit.refuseDate(
                                caller, write.resendContext().signedSeconds()));
    }

    private @Nullable Result findRefusal(ShardLeader leader, Caller caller, Request.Write write) {
        // An operator must be able to add nodes to an overloaded or full cluster.
        if (leader.shard == router.getRanges().getMetadataShard() && !admission.isStale(caller)) {
            return null;
        }
        return admission.findRefusal(caller, leader.lacksSpace(List.of(write.operation())));
    }

    /** Returns false if the write was queued or refused. */
    private boolean admitWrite(ShardLeader leader, Caller caller, Request.Write write) {
        long costNanos = AdmissionQueue.estimateCostNanos(1, write.operation().program().length);
        AdmissionQueue.Decision decision = admission.admitWrite(caller, costNanos);
        if (decision == AdmissionQueue.Decision.WAIT) {
            admission.queueWrite(costNanos, () -> resumeWrite(leader, caller, write));
        }
        return decision == AdmissionQueue.Decision.START;
    }

    private void releaseWrites(ShardLeader leader, int count) {
        leader.uncommittedWriteCount -= count;
        admission.addUndecided(-count);
    }

    /** A rejected write is appended too: the commit confirms this leader, and a delayed duplicate stays rejected. */
    private void appendWrite(
            ShardLeader leader,
            Caller caller,
            Request.Write write,
            @Nullable Digest ledgerKey,
            Digest payload,
            WriteSet writeSet) {
        WriteSet.Effect effect = writeSet.effects.getFirst();
        if (effect.reason().code() == Reason.Code.CONDITION_FAILED
                && !admission.canRecordItem(effect.reason().detail())) {
            leader.sendReply(caller, THROTTLED);
            return;
        }
        ItemChange change = effect.change();
        Result result = writeSets.createResult(leader, write.operation(), effect);
        if ((ledgerKey != null || !writeSet.globalEntries.isEmpty())
                && result instanceof Result.Written(byte[] oldItem, byte[] newItem, var _, var _)
                && !admission.canRecordItem(oldItem != null ? oldItem : newItem)) {
            leader.sendReply(caller, THROTTLED);
            return;
        }
        if (result instanceof Result.Written written && !writeSet.globalEntries.isEmpty()) {
            attempts.startAttempt(leader, caller, write, ledgerKey, payload, writeSet, written);
            return;
        }
        writeSets.appendBeforeImages(leader, List.of(write.operation()), writeSet);
        byte[] changes = change == null
                ? ItemChange.NO_CHANGES
                : writeSet.writeChanges(scratch.truncate(0)).toByteArray();
        long index = ledgerKey == null
                ? leader.appendCommand(
                        new Command.Write(leader.timestamps.assignWriteTimestamp(changes), changes), true)
                : tokens.appendResult(
                        leader,
                        ledgerKey,
                        (int) KeyLayout.getPrefix(write.operation().key()),
                        payload,
                        result,
                        changes,
                        write.resendContext().createOrigin(leader.snapshot.getLastCutEpoch()));
        if (change != null && change.isWrite()) {
            items.addWrite(leader, writeSet, index);
        }
        // The retry delay belongs to this reply, and not to the ledger.
        leader.replyAfterCommit(
                caller,
                effect.reason().code() == Reason.Code.CONFLICT
                        ? new Result.Cancelled(
                                List.of(effect.reason()),
                                hotItems.planRetry(leader, write.operation(), write.roundTripMillis(), false))
                        : result);
        countUntilCommit(leader);
        context.reachFaultPoint("writer.afterWriteAppended");
    }

    /** {@code tableId} replaces that of the key, which differs between the tables of one name. */
    private Digest computePayload(Operation operation, int tableId) {
        byte[] key = ByteBuffer.wrap(operation.key().clone()).putInt(tableId).array();
        var digested = new Operation(key, operation.program());
        return Operation.computeDigest(List.of(digested), scratch);
    }

    /** Returns whether the write was refused. The metadata group is exempt. */
    private boolean refuseWithoutMemory(ShardLeader leader, Caller caller, int byteCount) {
        Refusal refusal =
                leader.shard == router.getRanges().getMetadataShard() ? null : admission.checkWriteMemory(byteCount);
        if (refusal != null) {
            leader.sendReply(caller, new Result.Refused(refusal));
        }
        return refusal != null;
    }
}
