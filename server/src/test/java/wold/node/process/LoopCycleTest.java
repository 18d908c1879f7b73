package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCycleTest {
    private static final long BASE_PERIOD_NANOS = 3_000_000;

    private final LoopCycle cycle = new LoopCycle(2, 0);
    private int outputCount;

    @BeforeEach
    void startCycle() {
        cycle.addOutputStage(Runnable::run, () -> outputCount++);
        cycle.updatePeriod(4_000_000, true);
    }

    @Test
    void startsAllLoopsJustAfterTheLinksAreRead() {
        assertThat(cycle.getLinkWakeNanos(40_100_000, 750_000)).isEqualTo(44_000_000);
        assertThat(cycle.getLinkWakeNanos(42_100_000, 750_000)).isEqualTo(44_000_000);
        assertThat(finishIteration(0, 40_400_000)).isEqualTo(44_300_000);
        assertThat(finishIteration(1, 44_200_000)).isEqualTo(44_300_000);
    }

    @Test
    void runsOutputStagesOncePerCycleAfterTheLastLoop() {
        finishIteration(0, 40_400_000);
        assertThat(outputCount).isZero();
        finishIteration(1, 40_500_000);
        assertThat(outputCount).isEqualTo(1);
        // An iteration for a priority task, and then the first loop of the next cycle.
        finishIteration(1, 42_000_000);
        finishIteration(1, 44_400_000);
        assertThat(outputCount).isEqualTo(1);
        finishIteration(0, 44_400_000);
        assertThat(outputCount).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"3000000, false", "200000, true"})
    void leavesThreadsIndependentWithIdleLinksOrAShortPeriod(long basePeriodNanos, boolean hasBusyLinks) {
        cycle.updatePeriod(basePeriodNanos, hasBusyLinks);
        assertThat(finishIteration(0, 40_400_000)).isEqualTo(43_400_000);
        assertThat(finishIteration(1, 40_500_000)).isEqualTo(43_500_000);
        assertThat(cycle.getOutputTimeoutNanos()).isZero();
        assertThat(outputCount).isZero();
    }

    private long finishIteration(int loopIndex, long startNanos) {
        return cycle.finishLoopIteration(loopIndex, startNanos, BASE_PERIOD_NANOS);
    }
}
