package wold.gateway;

import static wold.load.AdmissionPolicy.MAX_RETRY_HINT_MILLIS;
import static wold.load.AdmissionPolicy.RETRY_HINT_STEP_MILLIS;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Exchange;
import wold.gateway.http.Response;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;

/** Counts the requests in flight, and answers those that arrive while the node starts or stops, or that the policy refuses. */
final class GatewayAdmission {
    /** For the response of each refusal with a retry hint, its variants by the number of steps in the hint. */
    private static final IdentityHashMap<Response, List<Response>> HINTED_RESPONSES = createHintedResponses();

    private static final Response DRAINING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is shutting down");
    private static final Response CATCHING_UP =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is catching up after a start");

    private final AdmissionPolicy policy;
    private final int maxInFlightCount;
    private int inFlightCount;
    private BooleanSupplier isCatchingUp = () -> false;
    private long drainStartNanos = Long.MAX_VALUE;

    GatewayAdmission(AdmissionPolicy policy, GatewaySettings settings) {
        this.policy = policy;
        maxInFlightCount = settings.maxInFlightRequests();
    }

    /** Returns the refusal of a request, or null if the caller must pass it to {@link #runRequest}. */
    @Nullable
    Response findRefusal(Exchange exchange) {
        if (exchange.getStartNanos() >= drainStartNanos) {
            return DRAINING;
        }
        if (isCatchingUp.getAsBoolean()) {
            return CATCHING_UP;
        }
        Refusal refusal = policy.checkInFlightCount(inFlightCount, maxInFlightCount);
        if (refusal == null && policy.isShedding()) {
            refusal = policy.checkRank(RetryHeaders.isRetry(exchange), inFlightCount);
        }
        return refusal == null ? null : Failures.describeRefusal(refusal);
    }

    /** Runs {@code dispatch}, which must lead to one call of {@link #finishRequest}. */
    void runRequest(Runnable dispatch) {
        inFlightCount++;
        dispatch.run();
        policy.clearRank();
    }

    void finishRequest() {
        inFlightCount--;
    }

    /**
     * Adds a retry hint to a refusal for overload. On HTTP/1.1 most of that time passes before the refusal is sent, because the
     * retries of clients that ignore hints would otherwise take all the CPU time (journal/load-control.md).
     */
    @SuppressWarnings("ReferenceEquality")
    void sendResponse(Exchange exchange, Response response) {
        List<Response> variants = response.status() < 400 ? null : HINTED_RESPONSES.get(response);
        policy.recordResponse(variants != null);
        if (variants == null) {
            // A first attempt should move to another node at once, but an SDK that retries has no other node.
            boolean isDelayed = response == CATCHING_UP && RetryHeaders.isRetry(exchange);
            exchange.sendResponse(response, isDelayed ? exchange.getMaxDelayMillis() : 0);
            return;
        }
        int stepCount = policy.getRetryHintMillis() / RETRY_HINT_STEP_MILLIS;
        int delayedStepCount = Math.min(stepCount - 1, exchange.getMaxDelayMillis() / RETRY_HINT_STEP_MILLIS);
        exchange.sendResponse(variants.get(stepCount - delayedStepCount), RETRY_HINT_STEP_MILLIS * delayedStepCount);
    }

    void setCatchUpCheck(BooleanSupplier check) {
        isCatchingUp = check;
    }

    void startDraining(long nowNanos) {
        drainStartNanos = nowNanos;
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    private static IdentityHashMap<Response, List<Response>> createHintedResponses() {
        var responses = new IdentityHashMap<Response, List<Response>>();
        for (Refusal refusal : Refusal.values()) {
            if (refusal.getEffect() == Refusal.Effect.THROTTLE_WITH_HINT) {
                Response response = Failures.describeRefusal(refusal);
                responses.put(
                        response,
                        IntStream.rangeClosed(0, MAX_RETRY_HINT_MILLIS / RETRY_HINT_STEP_MILLIS)
                                .mapToObj(step -> response.withRetryHint(RETRY_HINT_STEP_MILLIS * step))
                                .toList());
            }
        }
        return responses;
    }
}
