package wold.transaction.loop;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.ledger.LedgerPagePool;
import wold.ledger.TokenLedger;
import wold.load.AdmissionPolicy;
import wold.load.AdmissionQueue;
import wold.load.LoadControl;
import wold.load.Refusal;
import wold.raft.Replica;
import wold.routing.Router;
import wold.runtime.ByteBudget;
import wold.runtime.LoopStorage;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** Passes the measurements of one loop's leaders to the {@link wold.load.AdmissionPolicy}, and their new writes to the queue. */
public final class Admission {
    /** For how long the report of a participant without disk space refuses new transactions. */
    private static final int FULL_SHARD_MILLIS = 2000;

    /** The time in which the transport and the gateway take a reply over into their own budgets. */
    private static final int REPLAY_CHARGE_MILLIS = 25;

    private final Router router;
    private final TimerWheel timers;
    private final ClusterClock clusterClock;
    private final LedgerPagePool ledgerPages;
    private final LoadControl loadControl;
    private final AdmissionPolicy policy;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final OutcomeCounters outcomes;
    private final Supplier<TransactionSettings> settings;
    private final LongSupplier clusterTime;
    private final LoopStorage storage;
    private final AdmissionQueue queue;
    private final Map<Integer, Long> fullUntilMillisByShard = new HashMap<>();
    private int postponedCount;
    private int replayedBytes;
    private long refusedCount;
    private long reportedConflictCount;

    public Admission(
            Router router,
            TimerWheel timers,
            ClusterClock clusterClock,
            LedgerPagePool ledgerPages,
            LoadControl loadControl,
            AdmissionPolicy policy,
            RequestMemory memory,
            MessageSender sender,
            OutcomeCounters outcomes,
            Supplier<TransactionSettings> settings,
            LongSupplier clusterTime,
            LoopStorage storage) {
        this.router = router;
        this.timers = timers;
        this.clusterClock = clusterClock;
        this.ledgerPages = ledgerPages;
        this.loadControl = loadControl;
        this.policy = policy;
        this.memory = memory;
        this.sender = sender;
        this.outcomes = outcomes;
        this.settings = settings;
        this.clusterTime = clusterTime;
        this.storage = storage;
        queue = loadControl.getQueue();
    }

    /** Decides on a new write. With REFUSE, it has answered {@code caller}. With WAIT, call {@link #queueWrite}. */
    public AdmissionQueue.Decision admitWrite(Caller caller, long costNanos) {
        AdmissionQueue.Decision decision = queue.admitWrite(costNanos);
        if (decision == AdmissionQueue.Decision.START
                || (decision == AdmissionQueue.Decision.WAIT
                        && checkQueueEntry(caller) == null
                        && checkQueueMemory(costNanos) == null)) {
            return decision;
        }
        Result refusal = createResult(Refusal.WRITE_QUEUE);
        sender.sendMessage(caller.nodeId(), caller.loopIndex(), new Message.Reply(caller.requestId(), refusal));
        return AdmissionQueue.Decision.REFUSE;
    }

    /** Runs {@code retry} when the write's wait ends. It must handle the request again, since the state has changed. */
    public void queueWrite(long costNanos, Runnable retry) {
        long byteCount = AdmissionQueue.estimateRetainedBytes(costNanos);
        memory.getQueuedWriteBudget().addBytes(byteCount);
        queue.addWrite(costNanos, () -> {
            memory.getQueuedWriteBudget().addBytes(-byteCount);
            retry.run();
        });
    }

    /** Returns the refusal of a write that is stale, or for which the disk or the ledger has no space; otherwise null. */
    public @Nullable Result findRefusal(Caller caller, boolean lacksSpace) {
        if (isStale(caller)) {
            return new Result.Refused(Result.Cause.STALE);
        }
        Refusal refusal = policy.checkStorage(
                lacksSpace ? LoopStorage.Pressure.DISK_FULL : LoopStorage.Pressure.NONE,
                ledgerPages.getNodeUsedBytes(),
                settings.get().maxLedgerBytes());
        return refusal == null ? null : createResult(refusal);
    }

    /** As {@link #findRefusal}, for a write that bypasses the queue. It must not take the space for which queued writes wait. */
    public @Nullable Result findBulkRefusal(Caller caller, boolean lacksSpace) {
        return storage.getPressure() == LoopStorage.Pressure.CHECKPOINT_BACKLOG
                ? new Result.Refused(Refusal.WRITE_QUEUE)
                : findRefusal(caller, lacksSpace);
    }

    /** Deletions may use half of the reserve of the leader and its quorum, and nothing else may use any. */
    public boolean lacksSpace(Replica replica, List<Operation> operations) {
        return isDiskFull(replica)
                && (lacksReserve(replica)
                        || operations.isEmpty()
                        || operations.stream().anyMatch(operation -> WritePrograms.hasAttributes(operation.program())));
    }

    /** Returns whether deletions must be refused too. */
    public boolean lacksReserve(Replica replica) {
        return isDiskFull(replica)
                && (storage.getReservePercent() < LoopStorage.LOW_RESERVE_PERCENT || replica.isQuorumReserveLow());
    }

    /** The copy of a split leaves the last eighth of the ledgers' memory, and of their space for spilled outcomes, to writes. */
    public boolean lacksLedgerHeadroom() {
        long maxCopyBytes = settings.get().maxLedgerBytes() / 8 * 7;
        return ledgerPages.getNodeUsedBytes() > maxCopyBytes || ledgerPages.getSpilledBytes() > 4 * maxCopyBytes;
    }

    private boolean isDiskFull(Replica replica) {
        return storage.getPressure() == LoopStorage.Pressure.DISK_FULL || replica.lacksQuorumSpace();
    }

    /** Returns whether the ledger may have expired an entry that it held when the request reached its gateway. */
    public boolean isStale(Caller caller) {
        return isStaleArrival(caller.clusterMillis());
    }

    public boolean isStaleArrival(long arrivalMillis) {
        // A ledger expires entries only after a round of replication, so the time of the last tick is recent enough.
        long clusterMillis = clusterTime.getAsLong();
        return clusterMillis - arrivalMillis > settings.get().getMaxRequestAgeMillis()
                || !clusterClock.canMeasureAge(arrivalMillis, settings.get().getMaxRequestAgeMillis());
    }

    /** Returns whether an outcome may include {@code item}. */
    public boolean canRecordItem(byte @Nullable [] item) {
        return item == null || item.length <= TokenLedger.MAX_INLINE_BYTES || checkSpilledOutcome(item.length) == null;
    }

    /** Returns whether a reason may include an item or a message. */
    public boolean canRecordDetail() {
        return policy.checkReasonDetail(
                        ledgerPages.getSpilledBytes(), settings.get().maxLedgerBytes())
                == null;
    }

    /** Returns the {@link wold.transaction.protocol.OperationRecord#maxDetailBytes} of a new record. */
    public int getMaxDetailBytes() {
        return AdmissionPolicy.getMaxDetailBytes(
                ledgerPages.getSpilledBytes(), settings.get().maxLedgerBytes(), TokenLedger.MAX_INLINE_BYTES);
    }

    public @Nullable Refusal checkSpilledOutcome(int byteCount) {
        return policy.checkSpilledOutcome(
                byteCount, ledgerPages.getSpilledBytes(), settings.get().maxLedgerBytes());
    }

    public void recordFullShard(int shard) {
        fullUntilMillisByShard.put(shard, timers.getNowMillis() + FULL_SHARD_MILLIS);
    }

    /** Returns whether an operation stores an item in a shard that has recently refused a vote for lack of space. */
    public boolean hasFullParticipant(List<Operation> operations) {
        for (int index = 0; index < operations.size() && !fullUntilMillisByShard.isEmpty(); index++) {
            Operation operation = operations.get(index);
            Long fullUntilMillis = fullUntilMillisByShard.computeIfPresent(
                    router.getRanges().getShardOfKey(operation.key()),
                    (_, untilMillis) -> untilMillis > timers.getNowMillis() ? untilMillis : null);
            if (fullUntilMillis != null && WritePrograms.hasAttributes(operation.program())) {
                return true;
            }
        }
        return false;
    }

    public @Nullable Refusal checkWriteMemory(long byteCount) {
        return policy.checkWriteMemory(memory.getWriteBudget(byteCount));
    }

    /** Returns {@code outcome}, of which any number of small requests can ask for a copy, or else a refusal. */
    public Result admitReplay(Result outcome) {
        int byteCount = PayloadSizes.getResultBytes(outcome);
        if (byteCount <= TokenLedger.MAX_INLINE_BYTES) {
            return outcome;
        }
        Refusal refusal = policy.checkOutcomeRead(replayedBytes);
        if (refusal != null) {
            return createResult(refusal);
        }
        replayedBytes += byteCount;
        timers.scheduleTask(REPLAY_CHARGE_MILLIS, () -> replayedBytes -= byteCount);
        return outcome;
    }

    public @Nullable Refusal checkVoteMemory(ByteBudget budget) {
        return policy.checkVoteMemory(budget, memory.getOverdraftBytes(budget));
    }

    /** Counts a request, and tells the gateway of {@code caller} how much of this node's load to refuse, if it must refuse any. */
    public void reportLevel(Caller caller) {
        loadControl.recordRequest();
        if (loadControl.isReportDue(caller.nodeId(), caller.loopIndex())) {
            sender.sendMessage(
                    caller.nodeId(), caller.loopIndex(), new Message.LoadReport((int) (1000 * loadControl.getLevel())));
        }
    }

    public @Nullable Refusal checkDiskRead() {
        return policy.checkDiskRead(storage.getLoadDelayNanos(), settings.get().resendMillis());
    }

    /** Counts writes that start, or with a negative {@code count}, writes that have their outcome. */
    public void addUndecided(int count) {
        queue.addUnfinished(count);
    }

    /** Passes the coordinators' new conflicts to the queue. Runs on every tick. */
    public void reportConflicts() {
        queue.addConflicts(outcomes.getConflictCount() - reportedConflictCount);
        reportedConflictCount = outcomes.getConflictCount();
    }

    /** Counts writes that wait for the election of a participant. */
    public void addPostponed(int count) {
        postponedCount += count;
    }

    /** Includes the writes that have not started. */
    public int getUndecidedCount() {
        return queue.getUnfinishedCount() + queue.getQueuedCount() + postponedCount;
    }

    public long getRefusedCount() {
        return refusedCount;
    }

    private @Nullable Refusal checkQueueEntry(Caller caller) {
        long arrivalMillis = caller.deadlineMillis() - settings.get().requestTimeoutMillis();
        return policy.checkQueueEntry(
                timers.getNowMillis() - arrivalMillis, settings.get().clientTimeoutMillis());
    }

    private @Nullable Refusal checkQueueMemory(long costNanos) {
        return policy.checkQueueMemory(
                memory.getQueuedWriteBudget(),
                AdmissionQueue.estimateRetainedBytes(costNanos) > memory.getSmallReadBytes());
    }

    private Result createResult(Refusal refusal) {
        refusedCount++;
        return new Result.Refused(refusal);
    }
}
