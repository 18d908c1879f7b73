package wold.node.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WarmUpPauseTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1000", "3001, 4000", "60000, 20000"})
    void pausesUntilLagEndsOrTotalLimit(long lagEndMillis, long expectedPauseMillis) {
        var pause = new WarmUpPause(
                () -> WarmUpPause.MAX_LAG_NANOS + (nowNanos < MILLISECONDS.toNanos(lagEndMillis) ? 1 : 0),
                () -> false,
                () -> false,
                nanos -> nowNanos += nanos);
        pause.yieldToWrites();
        pause.yieldToWrites();
        assertThat(nowNanos).isEqualTo(MILLISECONDS.toNanos(expectedPauseMillis));
    }

    @Test
    void spreadsStepsUnderWriteLoad() {
        var pause = new WarmUpPause(() -> 0, () -> true, () -> false, nanos -> nowNanos += nanos);
        pause.yieldToWrites();
        pause.yieldToWrites();
        assertThat(nowNanos).isEqualTo(2 * WarmUpPause.STEP_PAUSE_NANOS);
    }

    @Test
    void cancelsTheWarmUpOfALoadedLeader() {
        var pause = new WarmUpPause(() -> 0, () -> true, () -> true, nanos -> nowNanos += nanos);
        assertThatThrownBy(pause::yieldToWrites).isInstanceOf(CancellationException.class);
        assertThat(nowNanos).isEqualTo(WarmUpPause.MAX_TOTAL_PAUSE_NANOS);
    }
}
