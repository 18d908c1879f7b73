package wold.gateway;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Exchange;
import wold.gateway.http.Response;
import wold.load.LoadShedder;

/** Refuses a request before any work on it: while the node starts or stops, or as the {@link LoadShedder} decides. */
final class GatewayAdmission {
    private static final int HINT_STEP_MILLIS = 100;

    /** By retry hint, in steps. */
    private static final List<Response> OVERLOADED = IntStream.rangeClosed(0, 10)
            .mapToObj(step -> Failures.OVERLOADED.withRetryHint(HINT_STEP_MILLIS * step))
            .toList();

    /** The hint reaches 1 s when a third of all requests are refused. Earlier retries would be refused again. */
    private static final int STEPS_PER_REFUSED_SHARE = 30;

    private static final int AVERAGED_RESPONSE_COUNT = 512;

    private static final Response DRAINING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is shutting down");
    private static final Response STARTING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is catching up after its start");

    private final LoadShedder shedder;
    private final int maxInFlightCount;
    private int inFlightCount;
    private double refusedShare;
    private boolean starting;
    private boolean draining;

    GatewayAdmission(LoadShedder shedder, GatewaySettings settings) {
        this.shedder = shedder;
        maxInFlightCount = settings.maxInFlightRequests();
    }

    /** Returns the refusal of a request, or null if the caller must pass it to {@link #runRequest}. */
    @Nullable
    Response findRefusal(Exchange exchange) {
        if (draining) {
            return DRAINING;
        }
        if (starting) {
            return STARTING;
        }
        return inFlightCount < maxInFlightCount
                        && (!shedder.isShedding()
                                || shedder.beginRequest(RetryHeaders.isRetry(exchange), inFlightCount))
                ? null
                : Failures.OVERLOADED;
    }

    /** Runs {@code dispatch}, which must lead to one call of {@link #finishRequest}. */
    void runRequest(Runnable dispatch) {
        inFlightCount++;
        dispatch.run();
        shedder.endRequest();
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
        refusedShare -= refusedShare / AVERAGED_RESPONSE_COUNT;
        if (response != Failures.OVERLOADED) {
            // A first attempt should move to another node at once, but an SDK that retries has no other node.
            boolean isDelayed = response == STARTING && RetryHeaders.isRetry(exchange);
            exchange.sendResponse(response, isDelayed ? exchange.getMaxDelayMillis() : 0);
            return;
        }
        refusedShare += 1.0 / AVERAGED_RESPONSE_COUNT;
        int stepCount = Math.min(1 + (int) (STEPS_PER_REFUSED_SHARE * refusedShare), OVERLOADED.size() - 1);
        int delayedStepCount = Math.min(stepCount - 1, exchange.getMaxDelayMillis() / HINT_STEP_MILLIS);
        exchange.sendResponse(OVERLOADED.get(stepCount - delayedStepCount), HINT_STEP_MILLIS * delayedStepCount);
    }

    void setStarting(boolean isStarting) {
        starting = isStarting;
    }

    void startDraining() {
        draining = true;
    }

    int getInFlightCount() {
        return inFlightCount;
    }
}
