package wold.transaction.loop;

import org.jspecify.annotations.Nullable;
import wold.ledger.PagePool;
import wold.runtime.ConcurrencyLimit;
import wold.runtime.LoopStorage;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

/** Decides whether one loop's leaders start a new write. Work that has started is never refused. */
public final class Admission {
    private static final int COLD_FINISHED_COUNT = 500;
    /** A longer wait for cold items means that the disk or the read threads are saturated, even if the loop is not. */
    private static final long CONGESTED_LOAD_NANOS = 50_000_000;

    private final LoopStorage storage;
    private final PagePool ledgerPages;
    private final TransactionSettings settings;
    private final ConcurrencyLimit limit;
    private long refusedCount;
    private long finishedCount;

    Admission(LoopStorage storage, PagePool ledgerPages, TransactionSettings settings) {
        this.storage = storage;
        this.ledgerPages = ledgerPages;
        this.settings = settings;
        limit = new ConcurrencyLimit(settings.maxAttempts());
    }

    public void recordLoopLag(long nanos) {
        limit.recordTick(nanos, storage.getLoadDelayNanos() > CONGESTED_LOAD_NANOS);
    }

    /**
     * Returns whether a load would finish before its request is sent again. This bounds the queue of loads, which reads
     * and other loops' transactions also fill.
     */
    public boolean acceptsLoad() {
        return storage.getLoadDelayNanos() < settings.resendMillis() * 1_000_000L;
    }

    /** Counts writes whose callers are waiting for an outcome. */
    public void addUndecided(int count) {
        limit.addActive(count);
        finishedCount += Math.max(0, -count);
    }

    /**
     * Call it when a leader inherits work in progress. A loop that has not led yet runs that code uncompiled, and a
     * failover's whole backlog would stall it for seconds before any lag could be reported (journal/failover.md).
     */
    public void recordTakeover() {
        if (finishedCount < COLD_FINISHED_COUNT) {
            limit.resetToMinimum();
        }
    }

    /** The process has compiled the leader's code, so a first takeover needs no lower limit. */
    public void recordWarmUp() {
        finishedCount += COLD_FINISHED_COUNT;
    }

    public int getUndecidedCount() {
        return limit.getActiveCount();
    }

    public long getRefusedCount() {
        return refusedCount;
    }

    /** Returns the refusal of a new write, or null if it may start. */
    public @Nullable Result findRefusal() {
        Result.Cause cause = switch (storage.getPressure()) {
            case DISK_FULL -> Result.Cause.DISK_FULL;
            case CHECKPOINT_BACKLOG -> Result.Cause.OVERLOADED;
            case NONE -> isOverloaded() ? Result.Cause.OVERLOADED : null;
        };
        if (cause == null) {
            return null;
        }
        refusedCount++;
        return new Result.Refused(cause);
    }

    private boolean isOverloaded() {
        return limit.isReached(100) || ledgerPages.getUsedBytes() > settings.maxLedgerBytes();
    }
}
