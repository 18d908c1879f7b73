package wold.tools.bench.driver;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.ArrayDeque;

/**
 * Limits one loop's concurrent settlements, by which the audit learns the outcomes of abandoned tokens. They are no part of
 * the workload, and after an outage there is one for each of its arrivals (journal/restart.md).
 */
final class SettlementQueue {
    /** At a latency of 60 ms, settlements add 2% to the loop's requests. */
    private static final double ARRIVALS_PER_SECOND_PER_SETTLEMENT = 800;

    /** Applies after the last arrival, and to tokens of {@link #URGENT_AGE_NANOS}, which the ledger will forget. */
    static final int URGENT_CONCURRENCY = 256;

    static final long URGENT_AGE_NANOS = MINUTES.toNanos(5);

    private record Settlement(long arrivalNanos, Runnable start) {}

    private final ArrayDeque<Settlement> settlements = new ArrayDeque<>();
    private final int concurrency;
    private int runningCount;

    SettlementQueue(double arrivalsPerSecond) {
        concurrency = 1 + (int) (arrivalsPerSecond / ARRIVALS_PER_SECOND_PER_SETTLEMENT);
    }

    /** {@code start} must lead to one call of {@link #finishSettlement}. */
    void addSettlement(long arrivalNanos, Runnable start) {
        settlements.add(new Settlement(arrivalNanos, start));
    }

    void finishSettlement() {
        runningCount--;
    }

    /** Afterwards, a settlement is running unless the queue is empty. */
    void startSettlements(long nowNanos, boolean hasLoadEnded) {
        while (!settlements.isEmpty()) {
            boolean isUrgent = hasLoadEnded || nowNanos - settlements.element().arrivalNanos >= URGENT_AGE_NANOS;
            if (runningCount >= (isUrgent ? URGENT_CONCURRENCY : concurrency)) {
                return;
            }
            runningCount++;
            settlements.remove().start.run();
        }
    }
}
