package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A replica needs over 60 s for the entries that it has missed, with a window of about one entry. */
class SlowLogTransferTest {
    private static final int MAX_LOG_BYTES = 1 << 20;
    private static final int WINDOW_BYTES = 100;

    private final Simulation simulation = QuiescenceCheckTest.createLaggingCluster(
            QuiescenceCheckTest.createLimits(MAX_LOG_BYTES, WINDOW_BYTES, 1), 1_500, 1);
    private final QuiescenceCheck check = simulation.quiescence;

    @Test
    void allowsATransferThatFillsItsWindow() {
        long startNanos = simulation.scheduler.getNanos();
        check.allowsSlowTransfers = true;
        check.waitUntilQuiescent();

        assertThat(check.getFirstOverrunNanos()).isEqualTo(startNanos);
    }

    /** The check is told of a window that is 16 times the senders' actual one. */
    @Test
    void failsForATransferThatUsesAPartOfItsWindow() {
        simulation
                .cluster
                .listLoops()
                .forEach(loop -> loop.process.raftSettings =
                        QuiescenceCheckTest.createLimits(MAX_LOG_BYTES, 16 * WINDOW_BYTES, 1));
        check.allowsSlowTransfers = true;

        assertThatThrownBy(check::waitUntilQuiescent).hasMessageStartingWith("timeout after");
    }
}
