package wold.gateway;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.Failures;
import wold.gateway.http.Response;

/** Decides from counters alone, before any work on a request, whether the loop takes it. */
final class Admission {
    /** With fewer requests in flight they are not the cause of a lag, and refusing them would not reduce it. */
    static final int MIN_IN_FLIGHT_TO_SHED = 64;

    private static final Response FULL =
            ApiError.THROTTLING.toResponse(Failures.NOT_STARTED + "the node has too many requests in flight");
    private static final Response LAGGING =
            ApiError.THROTTLING.toResponse(Failures.NOT_STARTED + "the node is overloaded");
    private static final Response DRAINING =
            ApiError.UNAVAILABLE.toResponse(Failures.NOT_STARTED + "the node is shutting down");

    private final int maxInFlightCount;
    private final long maxLagNanos;
    private int inFlightCount;
    private long previousLagNanos;
    private boolean lagging;
    private boolean draining;

    Admission(GatewaySettings settings) {
        maxInFlightCount = settings.maxInFlightRequests();
        maxLagNanos = TimeUnit.MILLISECONDS.toNanos(settings.maxLoopLagMillis());
    }

    /** Returns the refusal, or null if the request is admitted and must be followed by {@link #release}. */
    @Nullable
    Response admit() {
        if (draining) {
            return DRAINING;
        }
        if (inFlightCount >= maxInFlightCount) {
            return FULL;
        }
        if (lagging && inFlightCount >= MIN_IN_FLIGHT_TO_SHED) {
            return LAGGING;
        }
        inFlightCount++;
        return null;
    }

    void release() {
        inFlightCount--;
    }

    /** One long iteration is a pause. Two in a row are overload. */
    void recordLoopLag(long nanos) {
        lagging = Math.min(nanos, previousLagNanos) > maxLagNanos;
        previousLagNanos = nanos;
    }

    void startDraining() {
        draining = true;
    }

    int getInFlightCount() {
        return inFlightCount;
    }
}
