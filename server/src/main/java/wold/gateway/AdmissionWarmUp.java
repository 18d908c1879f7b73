package wold.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.HdrHistogram.Histogram;
import wold.gateway.http.Response;

/**
 * Takes a private {@link Admission} through slow answers, lag and refusals. Otherwise the first of each would discard
 * the compiled code of the whole request path, in the middle of a failover (journal/failover.md).
 */
public final class AdmissionWarmUp {
    private static final int TICK_COUNT = 600;
    private static final int REQUESTS_PER_TICK = 40;
    private static final int ANSWERS_PER_TICK = 30;
    private static final int PHASE_TICK_COUNT = 150;

    private AdmissionWarmUp() {}

    /** Runs a normal, a lagging, a slow and another normal phase, and returns the number of refusals. */
    @CanIgnoreReturnValue
    public static int runPhases() {
        var admission = new Admission(GatewaySettings.DEFAULT);
        var latencyMicros = new Histogram(2);
        Response lastRefusal = Response.EMPTY_JSON;
        int refusalCount = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            int phase = tick / PHASE_TICK_COUNT;
            for (int index = 0; index < REQUESTS_PER_TICK; index++) {
                boolean isRetry = index == 0;
                Response refusal = admission.findRefusal(() -> isRetry);
                if (refusal == null) {
                    admission.admitRequest();
                } else {
                    lastRefusal = refusal;
                    refusalCount++;
                }
            }
            long latencyMillis = phase == 2 ? 3L * tick : 50;
            for (int index = 0; index < ANSWERS_PER_TICK && admission.getInFlightCount() > 0; index++) {
                admission.release(
                        phase < 3 && index < tick % 8 ? lastRefusal : Response.EMPTY_JSON,
                        MILLISECONDS.toNanos(latencyMillis));
                latencyMicros.recordValue(MILLISECONDS.toMicros(latencyMillis));
            }
            admission.recordLoopLag(MILLISECONDS.toNanos(phase == 1 ? tick % 100 : tick % 12));
        }
        return refusalCount;
    }
}
