package wold.transaction.replica;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.ledger.RecordOrigin;
import wold.ledger.TokenLedger;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

/** The ledgers of a loop's leaders in their tail state: the applied records, under those that are not yet applied. */
@SuppressWarnings("ReferenceEquality")
public final class TailTokens {
    public static final Digest NO_PAYLOAD = new Digest(0, 0);

    private static final int LOAD_TIMEOUT_MILLIS = 10_000;

    private record UnappliedRecord(ShardLeader leader, long index, LedgerEntry entry) {}

    /** A request id is chosen by a client, who could send the same one to two shards. */
    private record ShardToken(int shard, Digest token) {}

    private final TimerWheel timers;
    private final AdmissionPolicy policy;
    private final Admission admission;
    private final long retentionMillis;
    private final Map<ShardToken, UnappliedRecord> unappliedByToken = new HashMap<>();
    private final Map<Caller, Integer> loadingBytesByCaller = new HashMap<>();
    private int loadingBytes;

    public TailTokens(
            TimerWheel timers, AdmissionPolicy policy, Admission admission, Supplier<TransactionSettings> settings) {
        this.timers = timers;
        this.policy = policy;
        this.admission = admission;
        retentionMillis = settings.get().tokenRetentionMillis();
    }

    /** Returns the newest entry of {@code token}, which may need {@link #loadEntry}. Only that of a node's own request ends with its expiry. */
    public @Nullable LedgerEntry findEntry(ShardLeader leader, Digest token) {
        UnappliedRecord unapplied = findUnapplied(leader, token);
        LedgerEntry entry = unapplied != null ? unapplied.entry : leader.ledger.findEntry(token);
        return entry != null
                        && entry.origin().isUnsigned()
                        && isExpired(leader, entry)
                        && !leader.ledger.isExpirySuspended()
                ? null
                : entry;
    }

    private static boolean isExpired(ShardLeader leader, LedgerEntry entry) {
        return leader.ledger.getClockMillis() >= entry.expiryMillis();
    }

    private static boolean hasApplied(Result outcome) {
        return outcome instanceof Result.Committed || outcome instanceof Result.Written;
    }

    /** Appends a final result, together with the encoded item changes that it reports, and returns the index. See {@link ShardLeader#encodeOutcome}. */
    public long appendResult(
            ShardLeader leader,
            Digest token,
            int ownerHash,
            Digest payload,
            Result result,
            byte[] changes,
            RecordOrigin origin) {
        byte[] outcome = leader.encodeOutcome(new Outcome.Final(result), ownerHash);
        var entry = new Command.RecordOutcome(
                token,
                payload,
                leader.getClockMillis(),
                outcome,
                changes,
                origin,
                leader.timestamps.assignWriteTimestamp(changes));
        long index = leader.appendCommand(entry, true);
        addUnappliedEntry(leader, index, entry);
        return index;
    }

    /** Makes {@link #findEntry} return {@code entry}, which was appended at {@code index}. */
    public void addUnappliedEntry(ShardLeader leader, long index, Command.RecordOutcome entry) {
        var key = new ShardToken(leader.shard, entry.token());
        var unapplied = new UnappliedRecord(
                leader,
                index,
                new LedgerEntry(
                        entry.payload(), entry.outcome(), entry.outcome().length, entry.origin(), Long.MAX_VALUE, -1));
        unappliedByToken.put(key, unapplied);
        timers.repeatUntil(LeaderLog.CLEANUP_MILLIS, () -> {
            boolean finished = !leader.isServing() || leader.isApplied(index);
            if (finished) {
                unappliedByToken.remove(key, unapplied);
            }
            return finished;
        });
    }

    /**
     * Returns the answer that replaces the success of a write with {@code origin}, or null. A request for a dropped table is
     * from an old catalog, which may lack a restore.
     */
    public static @Nullable Result findReplayRefusal(
            ShardLeader leader, RecordOrigin origin, ResendContext context, List<Operation> operations) {
        for (Operation operation : operations) {
            if (leader.isTableDropped(operation.key())) {
                return new Result.Refused(Result.Cause.TABLE_DELETED);
            }
        }
        return context.mayBeReverted(origin) ? new Result.Refused(Result.Cause.MAYBE_REVERTED) : null;
    }

    /**
     * Returns the conversion of an outcome for a write with {@code context}. One that is late both by age and by date is
     * either a delayed resend or a reuse of the token, and a refusal is true for both.
     */
    public UnaryOperator<Result> limitToWindow(ShardLeader leader, LedgerEntry entry, ResendContext context) {
        return isExpired(leader, entry) && !entry.origin().mayBeWithinWindow(context.signedSeconds(), retentionMillis)
                ? outcome -> new Result.Duplicate(hasApplied(outcome), true)
                : UnaryOperator.identity();
    }

    /** Sends the converted outcome of {@code entry}, which must be final, to a request with {@code context} and {@code operations}. */
    public void replayEntry(
            ShardLeader leader,
            Caller caller,
            Digest token,
            LedgerEntry entry,
            ResendContext context,
            List<Operation> operations,
            UnaryOperator<Result> convertOutcome) {
        // A reply that waits for a commit is charged to the write budget.
        Refusal refusal = entry.outcomeLength() > TokenLedger.MAX_INLINE_BYTES && !isCommitted(leader, token)
                ? admission.checkWriteMemory(entry.outcomeLength())
                : null;
        if (refusal != null) {
            replyFromEntry(leader, caller, token, new Result.Refused(refusal));
            return;
        }
        readResult(leader, caller, entry, context, operations, result -> {
            Result reply =
                    result instanceof Result.Refused ? result : admission.admitReplay(convertOutcome.apply(result));
            if (entry.outcome() == null) {
                // Only an applied record is spilled.
                leader.sendReply(caller, reply);
            } else {
                replyFromEntry(leader, caller, token, reply);
            }
        });
    }

    /**
     * The only reader of a final entry's result. It passes {@link #findReplayRefusal} to {@code onRead} in place of a success. If
     * the read of a spilled result is refused, it answers {@code caller} instead.
     */
    public void readResult(
            ShardLeader leader,
            Caller caller,
            LedgerEntry entry,
            ResendContext context,
            List<Operation> operations,
            Consumer<Result> onRead) {
        Result replayRefusal = findReplayRefusal(leader, entry.origin(), context, operations);
        Consumer<byte[]> decodeOutcome = outcome -> {
            Result result = ((Outcome.Final) Outcome.decode(outcome)).result();
            onRead.accept(replayRefusal != null && hasApplied(result) ? replayRefusal : result);
        };
        if (entry.outcome() != null) {
            decodeOutcome.accept(entry.outcome());
        } else if (tryStartLoad(leader, caller, entry.outcomeLength())) {
            leader.ledger.readSpilledOutcome(entry, outcome -> {
                finishLoad(caller);
                decodeOutcome.accept(outcome);
            });
        }
    }

    /** Loads the entry of {@code token} and runs {@code resume}, which must handle the request again, or answers {@code caller}. */
    public void loadEntry(ShardLeader leader, Caller caller, Digest token, Runnable resume) {
        if (tryStartLoad(leader, caller, TokenLedger.ENTRY_LOAD_BYTES)) {
            leader.ledger.loadEntry(token, () -> {
                finishLoad(caller);
                if (!leader.isServing()) {
                    leader.requestRetry(caller, false);
                } else if (!leader.refuseOldMap(caller)) {
                    resume.run();
                }
            });
        }
    }

    /** Returns false if the load was refused, or if a copy of the request is waiting for its own. */
    private boolean tryStartLoad(ShardLeader leader, Caller caller, int byteCount) {
        Refusal refusal = policy.checkOutcomeRead(loadingBytes);
        if (refusal != null) {
            leader.sendReply(caller, new Result.Refused(refusal));
            return false;
        }
        if (loadingBytesByCaller.putIfAbsent(caller, byteCount) != null) {
            return false;
        }
        loadingBytes += byteCount;
        // A store that installs a snapshot drops its callbacks.
        timers.scheduleTask(LOAD_TIMEOUT_MILLIS, () -> finishLoad(caller));
        return true;
    }

    private void finishLoad(Caller caller) {
        loadingBytes -= Objects.requireNonNullElse(loadingBytesByCaller.remove(caller), 0);
    }

    /** Sends a result that depends on the token's ledger entry. */
    public void replyFromEntry(ShardLeader leader, Caller caller, Digest token, Result result) {
        if (!isCommitted(leader, token)) {
            leader.replyAfterCommit(caller, result);
        } else {
            leader.sendReply(caller, result);
        }
    }

    /** The token must have an entry. */
    public boolean isCommitted(ShardLeader leader, Digest token) {
        UnappliedRecord unapplied = findUnapplied(leader, token);
        return unapplied == null || leader.isCommitted(unapplied.index);
    }

    private @Nullable UnappliedRecord findUnapplied(ShardLeader leader, Digest token) {
        UnappliedRecord unapplied =
                unappliedByToken.isEmpty() ? null : unappliedByToken.get(new ShardToken(leader.shard, token));
        return unapplied != null && unapplied.leader == leader ? unapplied : null;
    }
}
