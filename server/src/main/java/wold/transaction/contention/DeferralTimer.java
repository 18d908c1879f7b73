package wold.transaction.contention;

import java.util.Comparator;
import java.util.PriorityQueue;
import wold.time.Clock;

/**
 * Times a loop's answers to Deferrals. Each is sent at the same age of its attempt, which does not depend on the item or
 * its mark. That gives the other votes a lead, and removes the first round trip's jitter from a retry's arrival at its
 * slot (journal/retry-jitter.md). The timer wheel would add 5 ms of jitter, so every iteration polls this queue.
 */
public final class DeferralTimer {
    /** Below this round trip, a wait lengthens the attempt by more than it shortens the hold. */
    private static final long MIN_ROUND_TRIP_NANOS = 6_000_000;

    private static final double AGE_PER_ROUND_TRIP = 2.5;
    private static final long MAX_AGE_NANOS = 35_000_000;
    private static final long MEDIAN_STEP_NANOS = 200_000;

    private record Task(long dueNanos, Runnable sendPrepare) {}

    private final Clock clock;
    private final PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
    private long medianRoundTripNanos;

    public DeferralTimer(Clock clock) {
        this.clock = clock;
    }

    /** Runs {@code sendPrepare}, now or later, for a Deferral of the attempt that began at {@code startNanos}. */
    public void schedulePrepare(long startNanos, Runnable sendPrepare) {
        long roundTripNanos = clock.getNanos() - startNanos;
        medianRoundTripNanos += Long.signum(roundTripNanos - medianRoundTripNanos) * MEDIAN_STEP_NANOS;
        long ageNanos = Math.min(Math.round(AGE_PER_ROUND_TRIP * medianRoundTripNanos), MAX_AGE_NANOS);
        if (medianRoundTripNanos < MIN_ROUND_TRIP_NANOS || roundTripNanos >= ageNanos) {
            sendPrepare.run();
        } else {
            tasks.add(new Task(startNanos + ageNanos, sendPrepare));
        }
    }

    public void sendDuePrepares() {
        while (!tasks.isEmpty() && tasks.element().dueNanos <= clock.getNanos()) {
            tasks.remove().sendPrepare.run();
        }
    }
}
