package wold.node.process;

import java.util.function.LongSupplier;

/**
 * The schedule of a loaded node. Each loop runs twice per period, and handles all its input both times:
 *
 * <ol>
 *   <li>After the <em>sync step</em>, at the start of the period, it writes to its clients, and the log syncs once.
 *   <li>After the <em>send step</em>, half a period later, each link sends one frame, which acknowledges that sync.
 * </ol>
 *
 * <p>The nodes of a site read the same clock, so a frame arrives before its receiver's next send step, and a message takes
 * one period per hop. Only latency depends on that. Any thread may call it.
 */
final class Cycle {
    /**
     * A point in time within the schedule.
     *
     * @param periodNanos 0 if each iteration performs both steps, and the other methods are then undefined
     */
    record Position(long timeNanos, long periodNanos) {
        boolean isPaced() {
            return periodNanos > 0;
        }

        /** Returns the cycle whose sync step began last. An index may decrease, with the clock or a longer period. */
        long getSyncIndex() {
            return Math.floorDiv(timeNanos, periodNanos);
        }

        /** Returns the cycle whose send step began last. */
        long getSendIndex() {
            return Math.floorDiv(timeNanos - periodNanos / 2, periodNanos);
        }

        long getNanosUntilNextStep() {
            return periodNanos / 2 - Math.floorMod(timeNanos, periodNanos / 2);
        }

        /** Returns the time until the links stop waiting for a loop that is late for the last send step. It may be negative. */
        long getNanosUntilSendTimeout() {
            return periodNanos * 3 / 4 - Math.floorMod(timeNanos - periodNanos / 2, periodNanos);
        }
    }

    final StepBarrier syncStep;
    final StepBarrier sendStep;
    private final LongSupplier periodNanos;
    private final LongSupplier sharedClockNanos;

    Cycle(int loopCount, LongSupplier periodNanos, LongSupplier sharedClockNanos) {
        syncStep = new StepBarrier(loopCount);
        sendStep = new StepBarrier(loopCount);
        this.periodNanos = periodNanos;
        this.sharedClockNanos = sharedClockNanos;
    }

    Position getPosition() {
        return new Position(sharedClockNanos.getAsLong(), periodNanos.getAsLong());
    }

    /** Returns how long after the start of a sync the log stops waiting for a loop that is late for the next sync step. */
    long getSyncTimeoutNanos() {
        return periodNanos.getAsLong() * 3 / 2;
    }
}
