package wold.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.StreamedBody;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.time.Clock;

/** Measures a loop's streamed bodies in order of arrival, for a bounded time in each iteration. */
final class ResponseMeasurer {
    private static final long MAX_ITERATION_NANOS = MILLISECONDS.toNanos(10);

    private static final long YIELDING_ITERATION_NANOS = MILLISECONDS.toNanos(1);

    private final Clock clock;
    private final AdmissionPolicy policy;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private boolean hasStartedFirstTask;

    /** The total time of all measuring. Waits are counted in it, so that a pause of the loop refuses nothing. */
    private long workNanos;

    private record Task(
            StreamedBody body, boolean isRefusable, long queuedWorkNanos, Consumer<@Nullable Refusal> onDone) {}

    ResponseMeasurer(Clock clock, AdmissionPolicy policy) {
        this.clock = clock;
        this.policy = policy;
    }

    /** {@code onDone} gets null once {@code body} is measured. It can get a refusal only if {@code isRefusable}. */
    void queueBody(StreamedBody body, boolean isRefusable, Consumer<@Nullable Refusal> onDone) {
        tasks.add(new Task(body, isRefusable, workNanos, onDone));
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    /** Takes a small part of the iteration if many of the {@code inFlightCount} requests are not waiting here. */
    void runIteration(int inFlightCount) {
        boolean isYielding = inFlightCount - tasks.size() >= AdmissionPolicy.MIN_IN_FLIGHT_COUNT;
        long endWorkNanos = workNanos + (isYielding ? YIELDING_ITERATION_NANOS : MAX_ITERATION_NANOS);
        while (hasTasks() && workNanos < endWorkNanos) {
            Task task = tasks.getFirst();
            Refusal refusal = task.isRefusable() && !hasStartedFirstTask
                    ? policy.checkResponseWait(workNanos - task.queuedWorkNanos())
                    : null;
            long startNanos = clock.getNanos();
            hasStartedFirstTask = refusal == null && !task.body().measureNextChunk();
            workNanos += clock.getNanos() - startNanos;
            if (!hasStartedFirstTask) {
                tasks.remove().onDone().accept(refusal);
            }
        }
    }
}
