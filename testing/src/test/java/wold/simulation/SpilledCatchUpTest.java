package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;

/** A replica lacks over 500 entries, which its leader has spilled in spans of one entry. */
class SpilledCatchUpTest {
    private static final int MAX_LOG_BYTES = 1 << 20;
    private static final int WINDOW_BYTES = 16 << 10;

    /** One span for each period would take over 10 s. */
    @Test
    void fillsTheWindowAlthoughTheLoopRunsOncePerPeriod() {
        Simulation simulation = QuiescenceCheckTest.createLaggingCluster(
                QuiescenceCheckTest.createLimits(MAX_LOG_BYTES, WINDOW_BYTES, 1), 500, 1);
        simulation.cluster.machines.forEach(machine -> machine.periodNanos = 20 * MILLISECOND);
        long startNanos = simulation.scheduler.getNanos();

        simulation.quiescence.waitUntilQuiescent();

        assertThat(simulation.scheduler.getNanos() - startNanos).isLessThan(5 * SECOND);
    }
}
