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
    /**
     * By the refused share, in thirtieths. The retry hint reaches 1 s when a third of all requests are refused: earlier
     * retries would be refused again, and would multiply the refusals (journal/overload.md).
     */
    private static final List<Response> OVERLOADED = IntStream.rangeClosed(1, 10)
            .mapToObj(step -> Failures.OVERLOADED.withRetryHint(100 * step))
            .toList();

    private static final Response DRAINING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is shutting down");
    private static final Response STARTING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is catching up after its start");

    private final LoadShedder shedder;
    private final int maxInFlightCount;
    private int inFlightCount;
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
                : getOverloadResponse();
    }

    /** Runs {@code dispatch}, which must lead to one call of {@link #finishRequest}. */
    void runRequest(Runnable dispatch) {
        inFlightCount++;
        dispatch.run();
        shedder.endRequest();
    }

    /** Returns {@code response}, with a retry hint if it is a refusal for overload. */
    @SuppressWarnings("ReferenceEquality")
    Response finishRequest(Response response) {
        inFlightCount--;
        return response == Failures.OVERLOADED ? getOverloadResponse() : response;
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

    private Response getOverloadResponse() {
        return OVERLOADED.get(Math.min((int) (30 * shedder.getRefusedShare()), OVERLOADED.size() - 1));
    }
}
