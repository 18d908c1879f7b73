package wold.transaction;

import org.jspecify.annotations.Nullable;
import wold.ledger.PagePool;
import wold.runtime.LoopStorage;

/** Decides whether one loop's leaders start a new write. Work that has started is never refused. */
final class Admission {
    private static final long MAX_LOOP_LAG_NANOS = 50_000_000;

    private final LoopStorage storage;
    private final PagePool ledgerPages;
    private final TransactionSettings settings;
    private int unfinishedCount;
    private long loopLagNanos;
    private long refusedCount;

    Admission(LoopStorage storage, PagePool ledgerPages, TransactionSettings settings) {
        this.storage = storage;
        this.ledgerPages = ledgerPages;
        this.settings = settings;
    }

    void recordLoopLag(long nanos) {
        loopLagNanos += (nanos - loopLagNanos) / 8;
    }

    void addUnfinished(int count) {
        unfinishedCount += count;
    }

    long getRefusedCount() {
        return refusedCount;
    }

    /** Returns the refusal of a new write, or null if it may start. */
    @Nullable
    Result findRefusal() {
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
        return unfinishedCount >= settings.maxAttempts()
                || loopLagNanos > MAX_LOOP_LAG_NANOS
                || ledgerPages.getUsedBytes() > settings.maxLedgerBytes();
    }
}
