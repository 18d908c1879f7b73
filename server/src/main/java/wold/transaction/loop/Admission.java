package wold.transaction.loop;

import org.jspecify.annotations.Nullable;
import wold.load.AdmissionQueue;
import wold.runtime.LoopStorage;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Result;

/**
 * Applies {@link wold.load.LoadControl} and the limits of storage and memory to the new writes of one loop's leaders. Work
 * that has started is never refused.
 */
public final class Admission {
    private final LoopServices services;
    private final LoopStorage storage;
    private final AdmissionQueue queue;
    private int postponedCount;
    private long refusedCount;
    private long reportedConflictCount;

    Admission(LoopServices services, LoopStorage storage) {
        this.services = services;
        this.storage = storage;
        queue = services.loadControl.getQueue();
    }

    /** Decides on a new write. With REFUSE, it has answered {@code caller}. With WAIT, call {@link #queueWrite}. */
    public AdmissionQueue.Decision admitWrite(Caller caller, long costNanos) {
        AdmissionQueue.Decision decision = queue.admitWrite(costNanos);
        if (decision == AdmissionQueue.Decision.START
                || (decision == AdmissionQueue.Decision.WAIT && isClientWaiting(caller))) {
            return decision;
        }
        Result refusal = createRefusal(Result.Cause.OVERLOADED);
        services.sender.sendMessage(
                caller.nodeId(), caller.loopIndex(), new Message.Reply(caller.requestId(), refusal));
        return AdmissionQueue.Decision.REFUSE;
    }

    /** Runs {@code retry} when the write's wait ends. It must handle the request again, since the state has changed. */
    public void queueWrite(long costNanos, Runnable retry) {
        queue.addWrite(costNanos, retry);
    }

    /** Returns the refusal of a write for which there is no disk space or memory, or null. */
    public @Nullable Result findRefusal() {
        return switch (storage.getPressure()) {
            case DISK_FULL -> createRefusal(Result.Cause.DISK_FULL);
            case CHECKPOINT_BACKLOG -> createRefusal(Result.Cause.OVERLOADED);
            case NONE -> isMemoryFull() ? createRefusal(Result.Cause.OVERLOADED) : null;
        };
    }

    /** Tells the gateway of {@code caller} how much of this node's load to refuse, if it must refuse any. */
    public void reportLevel(Caller caller) {
        if (services.loadControl.isReportDue(caller.nodeId(), caller.loopIndex())) {
            services.sender.sendMessage(caller.nodeId(), caller.loopIndex(), new Message.LoadReport((int)
                    (1000 * services.loadControl.getLevel())));
        }
    }

    /**
     * Returns whether a load would finish before its request is sent again. This bounds the queue of loads, which reads
     * and other loops' transactions also fill.
     */
    public boolean acceptsLoad() {
        return storage.getLoadDelayNanos() < services.settings.resendMillis() * 1_000_000L;
    }

    /** Counts writes that start, or with a negative {@code count}, writes that have their outcome. */
    public void addUndecided(int count) {
        queue.addUnfinished(count);
    }

    /** Passes the coordinators' new conflicts to the queue. Runs on every tick. */
    public void reportConflicts() {
        queue.addConflicts(services.outcomes.getConflictCount() - reportedConflictCount);
        reportedConflictCount = services.outcomes.getConflictCount();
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

    private boolean isClientWaiting(Caller caller) {
        long arrivalMillis = caller.deadlineMillis() - services.settings.requestTimeoutMillis();
        return services.timers.getNowMillis() - arrivalMillis < services.settings.clientTimeoutMillis();
    }

    private boolean isMemoryFull() {
        return queue.getUnfinishedCount() + postponedCount >= services.settings.maxAttempts()
                || services.ledgerPages.getUsedBytes() > services.settings.maxLedgerBytes();
    }

    private Result createRefusal(Result.Cause cause) {
        refusedCount++;
        return new Result.Refused(cause);
    }
}
