package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.node.config.LoopTiming;

class LoopPacerTest {
    private static final long PERIOD_NANOS = 400_000;

    private static final LoopTiming TIMING = new LoopTiming(PERIOD_NANOS, 0, 4_000_000, 4, 0, 0);

    private long basePeriodNanos = PERIOD_NANOS;
    private long nowNanos;
    private long runQueueNanos;

    @Test
    void pacesOnlyWhileEventsArriveMoreOftenThanOncePerPeriod() {
        LoopPacer pacer = new LoopPacer(TIMING, () -> basePeriodNanos, () -> 0, nowNanos);
        runIterations(pacer, 2 * PERIOD_NANOS, 1);
        assertThat(pacer.isPacing()).isFalse();
        runIterations(pacer, PERIOD_NANOS / 2, 1);
        assertThat(pacer.isPacing()).isTrue();
        runIterations(pacer, 3 * PERIOD_NANOS, 1);
        assertThat(pacer.isPacing()).isTrue();
        runIterations(pacer, PERIOD_NANOS, 2);
        assertThat(pacer.isPacing()).isFalse();
    }

    @Test
    void neverPacesWithZeroPeriod() {
        LoopPacer pacer = new LoopPacer(new LoopTiming(0, 0, 4_000_000, 4, 0, 0), () -> 0, () -> 0, nowNanos);
        runIterations(pacer, 1000, 1);
        assertThat(pacer.isPacing()).isFalse();
    }

    @Test
    void lengthensPeriodOnlyWhileLoopWaitsForCore() {
        LoopPacer pacer = new LoopPacer(TIMING, () -> basePeriodNanos, () -> runQueueNanos, nowNanos);
        runWaitingIterations(pacer, 20_000);
        assertThat(pacer.getPeriodNanos()).isEqualTo(PERIOD_NANOS);
        runWaitingIterations(pacer, 300_000);
        assertThat(pacer.getPeriodNanos()).isBetween(1_100_000L, 1_200_000L);
        runWaitingIterations(pacer, 50_000_000);
        assertThat(pacer.getPeriodNanos()).isBetween(3_900_000L, 4_000_000L);
        runWaitingIterations(pacer, 0);
        assertThat(pacer.getPeriodNanos()).isBetween(PERIOD_NANOS, PERIOD_NANOS + 1000);
    }

    @Test
    void followsBasePeriodWithoutWaitingForCore() {
        LoopPacer pacer = new LoopPacer(TIMING, () -> basePeriodNanos, () -> runQueueNanos, nowNanos);
        basePeriodNanos = 5_000_000;
        runWaitingIterations(pacer, 0);
        assertThat(pacer.getPeriodNanos()).isBetween(4_900_000L, 5_000_000L);
    }

    private void runWaitingIterations(LoopPacer pacer, long waitNanos) {
        for (int i = 0; i < 10_000; i++) {
            runQueueNanos += waitNanos;
            nowNanos += pacer.getPeriodNanos() + waitNanos;
            pacer.recordIteration(nowNanos, true);
        }
    }

    private void runIterations(LoopPacer pacer, long intervalNanos, int iterationsPerEvent) {
        for (int i = 0; i < 200; i++) {
            nowNanos += intervalNanos;
            pacer.recordIteration(nowNanos, i % iterationsPerEvent == 0);
        }
    }
}
