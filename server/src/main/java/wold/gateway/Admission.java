package wold.gateway;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;
import wold.runtime.ConcurrencyLimit;

/** Decides from counters alone, before any work on a request, whether the loop takes it. */
final class Admission {
    /**
     * The share of the limit up to which a client's retry is admitted. Under overload a first attempt can still finish
     * within its client's deadline, and a retry often cannot.
     */
    private static final int RETRY_LIMIT_PERCENT = 70;
    /** With fewer refusals among a tick's answers, one shard or node is overloaded and not the cluster. */
    private static final int DOWNSTREAM_REFUSAL_PERCENT = 10;
    /** When most answers take this long, work is queued where no loop lags, as on a saturated link between sites. */
    private static final long SLOW_ANSWER_NANOS = 500_000_000;

    /** The counts of recent arrivals and refusals shrink by this factor on each tick, so they cover about a second. */
    private static final double DECAY_PER_TICK = 0.995;

    /**
     * By the recent share of refusals, in thirtieths. The retry hint reaches 1 s when a third of all requests are refused:
     * earlier retries would be refused again, and would multiply the refusals (journal/overload.md).
     */
    private static final List<Response> OVERLOADED = IntStream.rangeClosed(0, 10)
            .mapToObj(step -> ApiError.THROTTLING.toResponse(
                    Failures.NOT_STARTED + "the node is overloaded",
                    step == 0 ? Response.NO_RETRY_HINT : 100 * step,
                    _ -> {}))
            .toList();

    private static final Response DRAINING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is shutting down");

    private static final Response STARTING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is catching up after its start");

    private final ConcurrencyLimit limit;
    private boolean starting;
    private int answerCount;
    private int refusalCount;
    private int slowAnswerCount;
    private boolean isCongestedDownstream;
    private boolean draining;
    private double recentArrivalCount;
    private double recentRefusalCount;

    Admission(GatewaySettings settings) {
        limit = new ConcurrencyLimit(settings.maxInFlightRequests());
    }

    /** Returns the refusal of a request, or null if it may be admitted. */
    @Nullable
    Response findRefusal(BooleanSupplier isRetry) {
        if (draining) {
            return DRAINING;
        }
        if (starting) {
            return STARTING;
        }
        recentArrivalCount++;
        if (limit.isReached(RETRY_LIMIT_PERCENT) && (limit.isReached(100) || isRetry.getAsBoolean())) {
            int step = (int) (30 * recentRefusalCount++ / recentArrivalCount);
            return OVERLOADED.get(Math.min(step, OVERLOADED.size() - 1));
        }
        return null;
    }

    /** Must be followed by {@link #release}. */
    void admitRequest() {
        limit.addActive(1);
    }

    void release(Response response, long latencyNanos) {
        if (latencyNanos > SLOW_ANSWER_NANOS) {
            slowAnswerCount++;
        }
        limit.addActive(-1);
        answerCount++;
        if (ApiError.THROTTLING.isTypeOf(response)) {
            refusalCount++;
        }
    }

    void setNodeCount(int nodeCount) {
        limit.setNodeCount(nodeCount);
    }

    void recordLoopLag(long nanos) {
        // A slow cluster leaves a small node without an answer in most ticks, which is no sign of recovery.
        if (answerCount > 0 || limit.getActiveCount() == 0) {
            isCongestedDownstream =
                    refusalCount * 100 > answerCount * DOWNSTREAM_REFUSAL_PERCENT || slowAnswerCount * 2 > answerCount;
        }
        limit.recordTick(nanos, isCongestedDownstream);
        recentArrivalCount *= DECAY_PER_TICK;
        recentRefusalCount *= DECAY_PER_TICK;
        slowAnswerCount = 0;
        answerCount = 0;
        refusalCount = 0;
    }

    void setStarting(boolean isStarting) {
        starting = isStarting;
    }

    void startDraining() {
        draining = true;
    }

    int getInFlightCount() {
        return limit.getActiveCount();
    }
}
