package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import wold.time.Clock;

/** The order and the timeouts of a drain's steps. It never blocks on a step, so a stalled loop or log cannot prolong a stop. */
final class DrainSequence {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(14);
    private static final long PIN_TIMEOUT_NANOS = SECONDS.toNanos(7);
    /** For the handover and the pin together. With the drain of the requests, a stop then takes under 22 s. */
    private static final long PREPARATION_TIMEOUT_NANOS = MILLISECONDS.toNanos(15_500);

    /** Serves the requests that clients sent before they learned of the shutdown. */
    private static final long CLIENT_GRACE_NANOS = MILLISECONDS.toNanos(500);
    /** Includes the closing of the listener. */
    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);
    /** Lets the last responses and redirects leave, and peers learn the new leaders. */
    private static final long DRAIN_SETTLE_NANOS = MILLISECONDS.toNanos(200);

    private static final long LAST_LOG_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** No method blocks. */
    interface Steps {
        void beginHandover();

        Future<Integer> countLeaders();

        /** Returns the number of replicas for which a partner has yet to attest. */
        Future<Integer> pinQuorums();

        Future<?> closeListener();

        void announceShutdown();

        void refuseRequests();

        Future<Integer> countUnfinishedWork();

        void logWarning(String message);

        Future<?> logExit();
    }

    private final Steps steps;
    private final Clock clock;
    private final LongConsumer sleepNanos;

    DrainSequence(Steps steps, Clock clock, LongConsumer sleepNanos) {
        this.steps = steps;
        this.clock = clock;
        this.sleepNanos = sleepNanos;
    }

    void runStop() {
        long deadlineNanos = clock.getNanos() + PREPARATION_TIMEOUT_NANOS;
        transferLeaders();
        waitUntilZero(
                "replicas for which no partner attests",
                Math.min(clock.getNanos() + PIN_TIMEOUT_NANOS, deadlineNanos),
                steps::pinQuorums);
        drainRequests();
    }

    /** Returns false if the node still leads after the timeout. */
    @CanIgnoreReturnValue
    boolean transferLeaders() {
        steps.beginHandover();
        return waitUntilZero("leaders", clock.getNanos() + HANDOVER_TIMEOUT_NANOS, steps::countLeaders);
    }

    void drainRequests() {
        long deadlineNanos = clock.getNanos() + REQUEST_TIMEOUT_NANOS;
        waitUntilDone(steps.closeListener(), deadlineNanos);
        steps.announceShutdown();
        sleepNanos.accept(CLIENT_GRACE_NANOS);
        steps.refuseRequests();
        waitUntilZero("requests or responses", deadlineNanos + CLIENT_GRACE_NANOS, steps::countUnfinishedWork);
        sleepNanos.accept(DRAIN_SETTLE_NANOS);
        waitUntilDone(steps.logExit(), clock.getNanos() + LAST_LOG_TIMEOUT_NANOS);
    }

    /** Returns false at the deadline. */
    @CanIgnoreReturnValue
    private boolean waitUntilZero(String description, long deadlineNanos, Supplier<Future<Integer>> requestCount) {
        String countText = "an unknown number of";
        do {
            Future<Integer> count = requestCount.get();
            if (waitUntilDone(count, deadlineNanos)) {
                if (count.resultNow() == 0) {
                    return true;
                }
                countText = count.resultNow().toString();
            }
        } while (clock.getNanos() < deadlineNanos);
        steps.logWarning("stopping with " + countText + " " + description + " left");
        return false;
    }

    /** Sleeps at least once. Returns false at the deadline. */
    @CanIgnoreReturnValue
    private boolean waitUntilDone(Future<?> future, long deadlineNanos) {
        do {
            sleepNanos.accept(POLL_INTERVAL_NANOS);
        } while (!future.isDone() && clock.getNanos() < deadlineNanos);
        return future.isDone();
    }
}
