package wold.transaction.contention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.ManualClock;

class DeferralTimerTest {
    private final ManualClock clock = new ManualClock();
    private final DeferralTimer timer = new DeferralTimer(clock);

    @ParameterizedTest
    @CsvSource({"10, 10, 25", "10, 4, 25", "20, 8, 35", "20, 30, 35", "20, 50, 50", "2, 2, 2", "2, 20, 20"})
    void sendsPrepareAtAnAgeThatDependsOnTheMedianRoundTrip(
            int medianMillis, int roundTripMillis, int expectedAgeMillis) {
        for (int index = 0; index < 200; index++) {
            measureAgeMillis(medianMillis);
        }
        assertThat(measureAgeMillis(roundTripMillis)).isEqualTo(expectedAgeMillis);
    }

    private long measureAgeMillis(int roundTripMillis) {
        long startNanos = clock.getNanos();
        clock.nowNanos += MILLISECONDS.toNanos(roundTripMillis);
        var isSent = new AtomicBoolean();
        timer.schedulePrepare(startNanos, () -> isSent.set(true));
        while (!isSent.get()) {
            clock.nowNanos += MILLISECONDS.toNanos(1);
            timer.sendDuePrepares();
        }
        return NANOSECONDS.toMillis(clock.getNanos() - startNanos);
    }
}
