package wold.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import wold.time.Clock;

/**
 * Bounds the time that one loop iteration spends on decoding and dispatching requests. Connections with further input
 * then take short turns, so that none delays the others, the replicas or the timers for long.
 */
final class InputScheduler {
    /** An iteration has this time for new input, and again for deferred input. A request that has begun can exceed it. */
    private static final long MAX_INPUT_NANOS = MILLISECONDS.toNanos(50);

    private static final long TURN_NANOS = MILLISECONDS.toNanos(1);

    private final Clock clock;
    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    private long budgetNanos = MAX_INPUT_NANOS;
    private long startNanos;
    private boolean hasStarted;
    private boolean isExhausted;

    InputScheduler(Clock clock) {
        this.clock = clock;
    }

    /** Returns whether a decoder may take another step. The first step of a turn is always permitted. */
    boolean tryStartStep() {
        long nowNanos = clock.getNanos();
        if (!hasStarted) {
            hasStarted = true;
            startNanos = nowNanos;
        }
        isExhausted = nowNanos - startNanos > budgetNanos;
        return !isExhausted;
    }

    boolean isExhausted() {
        return isExhausted;
    }

    void queueTurn(Runnable turn) {
        turns.add(turn);
    }

    boolean hasTurns() {
        return !turns.isEmpty();
    }

    /** Runs deferred input, and renews the budget for the next iteration. */
    void finishIteration() {
        if (hasTurns()) {
            long firstTurnNanos = clock.getNanos();
            do {
                resetBudget(TURN_NANOS);
                turns.remove().run();
            } while (hasTurns() && clock.getNanos() - firstTurnNanos < MAX_INPUT_NANOS);
        }
        resetBudget(MAX_INPUT_NANOS);
    }

    private void resetBudget(long nanos) {
        budgetNanos = nanos;
        hasStarted = false;
        isExhausted = false;
    }
}
