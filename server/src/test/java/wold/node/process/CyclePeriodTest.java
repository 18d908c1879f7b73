package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CyclePeriodTest {
    private static final double INTERVAL_SECONDS = CyclePeriod.UPDATE_INTERVAL_NANOS / 1e9;

    private final CyclePeriod period = new CyclePeriod(1, 0);
    private CyclePeriod.WorkCounts counts = new CyclePeriod.WorkCounts(0, 0, 0, 0);

    @Test
    void delaysNothingAtALowLoad() {
        assertThat(collectPeriods(2_000, 5, 300, 2_000)).containsExactly(0L);
    }

    @Test
    void reachesTheLongestPeriodAtAHighLoadAndReturns() {
        assertThat(collectPeriods(100_000, 5, 100_000, 60_000)).containsExactly(CyclePeriod.MAX_NANOS);
        assertThat(collectPeriods(100, 5, 100, 100)).containsExactly(0L);
    }

    @Test
    void batchesTheFramesOfANodeWithFewEntriesAndManyLinks() {
        assertThat(collectPeriods(4_000, 6, 4_000, 3_000)).containsExactly(CyclePeriod.MAX_NANOS);
    }

    @Test
    void keepsOnePeriodAtEverySteadyLoad() {
        for (int linkCount : new int[] {0, 2, 5, 16}) {
            for (int rate = 100; rate < 100_000; rate += rate / 4) {
                assertThat(collectPeriods(rate, linkCount, rate / 2.0, rate))
                        .as("linkCount=%d, rate=%d", linkCount, rate)
                        .hasSize(1);
            }
        }
    }

    /** Returns the periods of the second of two seconds at these rates per second. */
    private Set<Long> collectPeriods(double eventRate, int linkCount, double messageRate, double entryRate) {
        Set<Long> periods = new HashSet<>();
        for (int index = 0; index < 20; index++) {
            double cycleRate = 1e9 / Math.max(1, period.getNanos());
            counts = new CyclePeriod.WorkCounts(
                    counts.timeNanos() + CyclePeriod.UPDATE_INTERVAL_NANOS,
                    counts.iterationCount() + (long) (INTERVAL_SECONDS * Math.min(eventRate, 2 * cycleRate)),
                    counts.frameCount() + (long) (INTERVAL_SECONDS * Math.min(messageRate, linkCount * cycleRate)),
                    counts.entryCount() + (long) (INTERVAL_SECONDS * entryRate));
            period.updatePeriod(counts);
            if (index >= 10) {
                periods.add(period.getNanos());
            }
        }
        return periods;
    }
}
