package wold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit(10_000);

    @Test
    void ignoresOneLongPause() {
        limit.addActive(5_000);
        recordTicks(1, 2_000, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void fallsBelowTheWorkInProgressUnderSustainedLagAndRecoversAfterIt() {
        limit.addActive(5_000);
        recordTicks(20, 15, false);
        assertThat(limit.isReached(100)).isTrue();
        recordTicks(100, 0, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void fallsWhileOtherLoopsRefuseItsWork() {
        limit.addActive(5_000);
        recordTicks(60, 0, true);
        assertThat(limit.isReached(100)).isTrue();
    }

    @Test
    void alwaysAdmitsTheMinimum() {
        limit.addActive(ConcurrencyLimit.MIN_LIMIT - 1);
        recordTicks(1_000, 50, true);
        assertThat(limit.isReached(100)).isFalse();
    }

    private void recordTicks(int count, long lagMillis, boolean isRefusedDownstream) {
        for (int tick = 0; tick < count; tick++) {
            limit.recordTick(lagMillis * 1_000_000, isRefusedDownstream);
        }
    }
}
