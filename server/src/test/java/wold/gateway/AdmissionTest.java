package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.gateway.http.Response;

class AdmissionTest {
    private static final Response SUCCESS = Response.createJson(200, new byte[0]);

    private final Admission admission = new Admission(GatewaySettings.DEFAULT);

    @Test
    void refusesWhenMostAnswersAreSlowAlthoughTheLoopKeepsUp() {
        runTicks(6);
        assertThat(admission.findRefusal(() -> false)).isNotNull();
    }

    @Test
    void admitsWhenSomeAnswersAreSlow() {
        runTicks(4);
        assertThat(admission.findRefusal(() -> false)).isNull();
    }

    @Test
    void lengthensTheRetryHintWithTheShareOfRefusals() {
        IntStream.range(0, 900).forEach(_ -> admission.findRefusal(() -> false));
        IntStream.range(0, GatewaySettings.DEFAULT.maxInFlightRequests()).forEach(_ -> admission.admitRequest());
        assertThat(refuseRequests(1)).isEqualTo(Response.NO_RETRY_HINT);
        assertThat(refuseRequests(110)).isEqualTo(300);
        assertThat(refuseRequests(2_000)).isEqualTo(1_000);
    }

    @Test
    void warmUpReachesRefusals() {
        assertThat(AdmissionWarmUp.runPhases()).isPositive();
    }

    /** Returns the last retry hint. */
    private int refuseRequests(int count) {
        IntStream.range(1, count).forEach(_ -> admission.findRefusal(() -> false));
        return admission.findRefusal(() -> false).retryAfterMillis();
    }

    /** Keeps 2,000 requests in flight, and answers ten of them in each tick. */
    private void runTicks(int slowAnswerCount) {
        IntStream.range(0, 2_000).forEach(_ -> admission.admitRequest());
        for (int tick = 0; tick < 100; tick++) {
            for (int answer = 0; answer < 10; answer++) {
                admission.release(SUCCESS, answer < slowAnswerCount ? 900_000_000 : 45_000_000);
                admission.admitRequest();
            }
            admission.recordLoopLag(0);
        }
    }
}
