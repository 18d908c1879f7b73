package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import wold.time.Clock;

/**
 * Decides when the leaders of one loop start a new write. Work in progress never passes through here, so it goes first.
 * A write starts while neither of these limits is reached, and otherwise waits without a log entry or a mark:
 *
 * <ul>
 *   <li>The budget bounds the estimated CPU time of the writes that one iteration starts. Iterations stay short under any
 *       backlog, and so does the time for which a mark is held.
 *   <li>The window bounds the unfinished writes by the number that finished recently. It closes when a follower or a link is
 *       the bottleneck.
 * </ul>
 *
 * <p>Writes also wait while they are ahead of the running checkpoint.
 *
 * <p>The backlog of a failover or a pause drains by itself, and refusing it would make it late. So a loop earns burst credit
 * while it has no backlog. Until a backlog has used that up, only the budget applies (journal/leader-changes.md).
 */
public final class AdmissionQueue {
    /** Allows larger batches, and a sixth more capacity, than a budget of 2 ms (journal/load-control.md). */
    static final long MAX_BUDGET_NANOS = MILLISECONDS.toNanos(8);

    private static final long CONTENDED_BUDGET_NANOS = MILLISECONDS.toNanos(1);

    /** The window of a loop on which no write has finished recently. It then doubles with each round trip. */
    static final int MIN_WINDOW = 256;

    /** "Recently" is this many control intervals, which is the latency at which the window closes. */
    private static final int HISTORY_INTERVAL_COUNT = 14;

    /**
     * A checkpoint releases space in steps, so writes pause for this long even below the disk's capacity. Only a longer
     * pause counts as queueing delay (journal/checkpoint-pacing.md).
     */
    private static final long CHECKPOINT_PAUSE_NANOS = 160_000_000;

    /** Exceeds the time in which a loop at 70% of its capacity drains the backlog of a site's failover. */
    private static final long MAX_BURST_CREDIT_NANOS = MILLISECONDS.toNanos(1_500);

    /** A short gap in an overload earns no usable credit. */
    private static final long MIN_BURST_CREDIT_NANOS = MILLISECONDS.toNanos(-250);

    /** Credit is earned this many times more slowly than it is used. */
    private static final int BURST_CREDIT_DIVISOR = 2;

    /** The leader site's CPU time for a write. */
    private static final long WRITE_COST_NANOS = 4_000;

    private static final long ITEM_COST_NANOS = 5_000;
    private static final long BYTE_COST_NANOS = 10;

    /** What the caller does with a write. */
    public enum Decision {
        START,
        /** Pass it to {@link #addWrite}. */
        WAIT,
        /** The policy has refused the queued write with {@link Refusal#WRITE_QUEUE}. */
        REFUSE
    }

    private record QueuedWrite(Runnable retry, long costNanos, long arrivalNanos) {}

    private final Clock clock;
    private final AdmissionPolicy policy;
    private final long maxWaitNanos;
    private final ArrayDeque<QueuedWrite> writes = new ArrayDeque<>();
    private final SlidingSum finishedCount = new SlidingSum(HISTORY_INTERVAL_COUNT);
    private final SlidingSum conflictCount = new SlidingSum(HISTORY_INTERVAL_COUNT);
    private final SlidingSum startedCostNanos = new SlidingSum(HISTORY_INTERVAL_COUNT);
    private final SlidingSum historyNanos = new SlidingSum(HISTORY_INTERVAL_COUNT);
    private long budgetNanos = MAX_BUDGET_NANOS;
    private long previousLagNanos;
    private long extensionNanos;
    private long spentNanos;
    private long queuedCostNanos;
    private long burstCreditNanos = MIN_BURST_CREDIT_NANOS;
    private int unfinishedCount;
    private boolean hasCheckpointBacklog;

    /** The decision for the queued write whose retry is running. */
    private @Nullable Decision retryDecision;

    AdmissionQueue(Clock clock, AdmissionPolicy policy, long maxWaitNanos) {
        this.policy = policy;
        this.clock = clock;
        this.maxWaitNanos = maxWaitNanos;
    }

    public static long estimateCostNanos(int itemCount, int byteCount) {
        return WRITE_COST_NANOS + ITEM_COST_NANOS * itemCount + BYTE_COST_NANOS * byteCount;
    }

    /** Returns an upper bound of the heap size of a write that has this estimated cost. */
    public static long estimateRetainedBytes(long costNanos) {
        return costNanos / BYTE_COST_NANOS;
    }

    /** Charges {@code costNanos} to the iteration's budget if the write may start. */
    public Decision admitWrite(long costNanos) {
        Decision decision = retryDecision;
        retryDecision = null;
        if (decision == null) {
            decision = writes.isEmpty() && hasRoom() ? Decision.START : Decision.WAIT;
        }
        if (decision == Decision.START) {
            spentNanos += costNanos;
            startedCostNanos.addValue(costNanos);
        }
        return decision;
    }

    /** Runs {@code retry} once, later. If it calls {@link #admitWrite} again, the decision is START or REFUSE. */
    public void addWrite(long costNanos, Runnable retry) {
        writes.add(new QueuedWrite(retry, costNanos, clock.getNanos()));
        queuedCostNanos += costNanos;
    }

    /** Counts writes that start, or with a negative {@code count}, writes that have their outcome. */
    public void addUnfinished(int count) {
        unfinishedCount += count;
        finishedCount.addValue(Math.max(0, -count));
    }

    public int getUnfinishedCount() {
        return unfinishedCount;
    }

    public int getQueuedCount() {
        return writes.size();
    }

    /** Refuses the writes that have waited too long, spends the rest of the budget on the others, and renews it. */
    public void finishIteration() {
        if (!writes.isEmpty()) {
            long nowNanos = clock.getNanos();
            while (!writes.isEmpty()
                    && policy.checkQueuedWrite(nowNanos - writes.getFirst().arrivalNanos, queuedCostNanos, maxWaitNanos)
                            != null) {
                retryWrite(writes.removeFirst(), Decision.REFUSE);
            }
            // FIFO order has the shortest maximum wait. If some writes will expire in any order, they should be the
            // oldest.
            boolean isNewestFirst = !writes.isEmpty()
                    && !hasBurstCredit()
                    && estimateDrainNanos() > writes.getLast().arrivalNanos + maxWaitNanos - nowNanos;
            while (!writes.isEmpty() && hasRoom()) {
                retryWrite(isNewestFirst ? writes.removeLast() : writes.removeFirst(), Decision.START);
            }
        }
        spentNanos = 0;
        if (!writes.isEmpty()) {
            extensionNanos = 0;
        }
    }

    /** The loop is about to let writes accumulate for {@code periodNanos}. The budget has room for those until a backlog forms. */
    public void extendBudget(long periodNanos) {
        extensionNanos = writes.isEmpty() ? periodNanos : 0;
    }

    /** Returns whether writes wait only for the next iteration's budget, so that the loop must not sleep. */
    public boolean hasRunnableWrites() {
        return !writes.isEmpty() && isWindowOpen();
    }

    /** Makes new writes wait until the next tick, so that the warm-up compiles that path. */
    public void exhaustBudget() {
        budgetNanos = 0;
    }

    /** Applies the window at once, so that the warm-up compiles that path. */
    public void exhaustBurstCredit() {
        burstCreditNanos = MIN_BURST_CREDIT_NANOS;
    }

    public void setCheckpointBacklog(boolean hasBacklog) {
        hasCheckpointBacklog = hasBacklog;
    }

    /** Counts transactions that have ended in a conflict. */
    public void addConflicts(long count) {
        conflictCount.addValue(count);
    }

    /**
     * Sets the budget. It shrinks with the share of conflicts, because a mark is held for several iterations, and retries
     * would otherwise keep the loop saturated after an overload. It also shrinks while iterations exceed it, as they do when
     * writes cost more than their estimate: on a slow machine, in uncompiled code, or with large items.
     */
    void adjustBudget(long lagNanos) {
        double targetNanos =
                Math.max((double) CONTENDED_BUDGET_NANOS, MAX_BUDGET_NANOS * StrictMath.pow(getSuccessShare(), 4));
        // One late tick is a pause, after which the backlog needs the full budget.
        long lastingLagNanos = Math.min(lagNanos, previousLagNanos);
        budgetNanos = (long) Math.ceil(targetNanos / (1 + lastingLagNanos / (2 * targetNanos)));
        previousLagNanos = lagNanos;
    }

    /** Returns the share of the recent writes that had no conflict. */
    double getSuccessShare() {
        return Math.max(0, 1 - (double) conflictCount.getSum() / (finishedCount.getSum() + 1));
    }

    /** Returns whether a backlog still counts as a burst, and not as an overload. */
    boolean hasBurstCredit() {
        return burstCreditNanos > 0 && !hasCheckpointBacklog;
    }

    /** {@code isShedding} says whether gateways refuse requests for this node, which hides the backlog. */
    void finishInterval(long elapsedNanos, boolean isShedding) {
        boolean hasBacklog = isShedding || isWindowFull() || getDelayNanos() > AdmissionLevel.TARGET_DELAY_NANOS / 2;
        burstCreditNanos = Math.clamp(
                burstCreditNanos + (hasBacklog ? -elapsedNanos : elapsedNanos / BURST_CREDIT_DIVISOR),
                MIN_BURST_CREDIT_NANOS,
                MAX_BURST_CREDIT_NANOS);
        historyNanos.addValue(elapsedNanos);
        historyNanos.startInterval();
        finishedCount.startInterval();
        conflictCount.startInterval();
        startedCostNanos.startInterval();
    }

    /** The recent rate understates the capacity of a loop that was idle, so the oldest write's wait bounds the result. */
    long getDelayNanos() {
        if (writes.isEmpty()) {
            return 0;
        }
        long waitNanos = clock.getNanos() - writes.getFirst().arrivalNanos;
        return hasCheckpointBacklog && waitNanos < CHECKPOINT_PAUSE_NANOS
                ? 0
                : Math.min(estimateDrainNanos(), waitNanos);
    }

    /** Returns the state of each limit that can make a write wait. */
    String describeLimits() {
        return "queuedCount=" + writes.size() + ", budgetMicros=" + budgetNanos / 1000 + ", isWindowFull="
                + isWindowFull() + ", hasCheckpointBacklog=" + hasCheckpointBacklog;
    }

    private long estimateDrainNanos() {
        return (long) ((double) queuedCostNanos * historyNanos.getSum() / Math.max(1, startedCostNanos.getSum()));
    }

    private boolean hasRoom() {
        return spentNanos < budgetNanos + extensionNanos && isWindowOpen();
    }

    private boolean isWindowOpen() {
        return hasBurstCredit() || (!hasCheckpointBacklog && !isWindowFull());
    }

    private boolean isWindowFull() {
        return unfinishedCount >= MIN_WINDOW + finishedCount.getSum();
    }

    private void retryWrite(QueuedWrite write, Decision decision) {
        queuedCostNanos -= write.costNanos;
        retryDecision = decision;
        write.retry.run();
        retryDecision = null;
    }
}
