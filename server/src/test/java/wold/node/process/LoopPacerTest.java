package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPacerTest {
    private static final long PERIOD_NANOS = 400_000;

    private long nowNanos;

    @Test
    void pacesOnlyWhileEventsArriveMoreOftenThanOncePerPeriod() {
        LoopPacer pacer = new LoopPacer(PERIOD_NANOS, nowNanos);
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
        LoopPacer pacer = new LoopPacer(0, nowNanos);
        runIterations(pacer, 1000, 1);
        assertThat(pacer.isPacing()).isFalse();
    }

    private void runIterations(LoopPacer pacer, long intervalNanos, int iterationsPerEvent) {
        for (int i = 0; i < 200; i++) {
            nowNanos += intervalNanos;
            pacer.recordIteration(nowNanos, i % iterationsPerEvent == 0);
        }
    }
}
