package wold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
    private final ConcurrencyLimit limit = new ConcurrencyLimit(10_000);

    @Test
    void fallsBelowTheUsualMinimumOnlyInALargeCluster() {
        limit.addActive(64);
        limit.setNodeCount(24);
        recordTicks(200, 0, true);
        assertThat(limit.isReached(100)).isFalse();
        limit.setNodeCount(96);
        recordTicks(400, 0, true);
        assertThat(limit.isReached(100)).isTrue();
    }

    @Test
    void ignoresOneLongPause() {
        limit.addActive(5_000);
        recordTicks(1, 2_000, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void fallsBelowTheWorkInProgressUnderSustainedLagAndRecoversAfterIt() {
        limit.addActive(5_000);
        recordTicks(50, 15, false);
        assertThat(limit.isReached(100)).isTrue();
        recordTicks(100, 0, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void toleratesHalfASecondOfModerateLag() {
        limit.addActive(5_000);
        recordTicks(20, 20, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void doesNotFollowABacklogThatDrains() {
        limit.addActive(5_000);
        recordTicks(45, 0, true);
        limit.addActive(-4_000);
        recordTicks(10, 0, true);
        assertThat(limit.isReached(70)).isFalse();
    }

    @Test
    void risesTenfoldWithinHalfASecondWithoutLag() {
        recordTicks(10, 150, false);
        limit.addActive(10 * ConcurrencyLimit.MIN_LIMIT);
        assertThat(limit.isReached(100)).isTrue();
        recordTicks(100, 0, false);
        assertThat(limit.isReached(100)).isFalse();
    }

    @Test
    void fallsWithinAFewTicksWhenIterationsAreLong() {
        limit.addActive(5_000);
        recordTicks(7, 150, false);
        limit.addActive(-4_500);
        assertThat(limit.isReached(100)).isTrue();
    }

    @Test
    void doesNotFollowTheWorkThatEachIterationFinishes() {
        limit.addActive(4_000);
        for (int tick = 0; tick < 85; tick++) {
            while (!limit.isReached(100) && limit.getActiveCount() < 5_000) {
                limit.addActive(1);
            }
            limit.addActive(-limit.getActiveCount() / 5);
            recordTicks(1, 11, false);
        }
        assertThat(limit.getActiveCount()).isGreaterThan(3_500);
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
