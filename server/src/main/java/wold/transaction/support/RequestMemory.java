package wold.transaction.support;

import wold.ledger.LedgerMemory;
import wold.runtime.ByteBudget;
import wold.runtime.ShardStore;

/**
 * One loop's view of the node-wide budgets for the keys and items that requests make its leaders hold. Reads and
 * writes, and small and large requests, have separate budgets, so that no class can starve another.
 */
public final class RequestMemory {
    /** The limit on the stored items of one transaction, and of one atomic read of keys. */
    public static final int MAX_TRANSACTION_BYTES = ShardStore.MAX_LOAD_BYTES;

    public static final String TRANSACTION_TOO_LARGE =
            "The stored items of a transaction cannot be larger than 4 MB together";

    private static final int MAX_SMALL_WRITE_BYTES = 8 << 10;

    private final int smallWriteBytes;
    private final ByteBudget smallWrites;
    private final ByteBudget largeWrites;
    private final ByteBudget queuedWrites;
    private final ByteBudget finalVotes;
    private final ByteBudget smallReads;
    private final ByteBudget largeReads;
    private final LedgerMemory ledgerMemory;

    /** Writes get the smaller part of {@code maxBytes}: the logs and the applied votes hold three more copies of each. */
    public RequestMemory(long maxBytes) {
        smallWriteBytes = (int) Math.min(MAX_SMALL_WRITE_BYTES, maxBytes / 1024);
        smallWrites = new ByteBudget(maxBytes / 4);
        largeWrites = new ByteBudget(maxBytes / 8);
        queuedWrites = new ByteBudget(maxBytes / 2);
        finalVotes = new ByteBudget(maxBytes / 8);
        smallReads = new ByteBudget(maxBytes / 4);
        largeReads = new ByteBudget(maxBytes / 8 * 3);
        ledgerMemory = new LedgerMemory();
    }

    private RequestMemory(RequestMemory source) {
        smallWriteBytes = source.smallWriteBytes;
        smallWrites = source.smallWrites.createView();
        largeWrites = source.largeWrites.createView();
        queuedWrites = source.queuedWrites.createView();
        finalVotes = source.finalVotes.createView();
        smallReads = source.smallReads.createView();
        largeReads = source.largeReads.createView();
        ledgerMemory = source.ledgerMemory;
    }

    /** Returns a view of the same budgets for another loop. */
    public RequestMemory createView() {
        return new RequestMemory(this);
    }

    /** Returns the node's memory for the outcomes of requests, which is additional to {@code maxBytes}. */
    public LedgerMemory getLedgerMemory() {
        return ledgerMemory;
    }

    public int getSmallWriteBytes() {
        return smallWriteBytes;
    }

    /** Returns the size up to which a vote needs no allowance. Such votes of one transaction have at most 64 KB together. */
    public int getSmallVoteBytes(int operationCount, int actionCount) {
        return 8 * operationCount >= actionCount ? smallWriteBytes : 8 * operationCount * smallWriteBytes / actionCount;
    }

    public int getSmallReadBytes() {
        return 8 * smallWriteBytes;
    }

    /** Returns the budget for a write of {@code byteCount}. */
    public ByteBudget getWriteBudget(long byteCount) {
        return byteCount <= smallWriteBytes ? smallWrites : largeWrites;
    }

    /**
     * Returns the budget for final Prepares and their votes, which is additional to {@code maxBytes}. Their attempts
     * hold the other write budgets and cannot time out, so waiting for those could deadlock.
     */
    public ByteBudget getFinalVoteBudget() {
        return finalVotes;
    }

    /** Returns the budget for writes in the admission queues, which is additional to {@code maxBytes}. */
    public ByteBudget getQueuedWriteBudget() {
        return queuedWrites;
    }

    /** Returns the budget for a read of {@code byteCount}. */
    public ByteBudget getReadBudget(long byteCount) {
        return byteCount <= getSmallReadBytes() ? smallReads : largeReads;
    }

    public boolean isLargeWriteBudgetScarce() {
        return largeWrites.getUsedBytes() > largeWrites.getMaxBytes() / 4;
    }

    /** Returns by how much the attempts that have started may exceed {@code budget}. */
    public long getOverdraftBytes(ByteBudget budget) {
        // One transaction is charged at its coordinator and in its votes, and must be able to finish alone.
        long minOverdraftBytes = budget.equals(largeWrites) ? 2L * MAX_TRANSACTION_BYTES : 0;
        return Math.max(budget.getMaxBytes(), minOverdraftBytes);
    }

    /** Must be followed by {@link #releaseWrite} with the same {@code byteCount}. */
    public void reserveWrite(long byteCount) {
        getWriteBudget(byteCount).addBytes(byteCount);
    }

    public void releaseWrite(long byteCount) {
        getWriteBudget(byteCount).addBytes(-byteCount);
    }

    /** Returns the bytes that this loop has charged to all budgets. */
    public long getViewBytes() {
        return smallWrites.getViewBytes()
                + largeWrites.getViewBytes()
                + queuedWrites.getViewBytes()
                + finalVotes.getViewBytes()
                + smallReads.getViewBytes()
                + largeReads.getViewBytes();
    }
}
