package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.node.Node;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;
import wold.simulation.SimulatedMachine;
import wold.storage.environment.StorageSettings;

/** The only node of the leader site becomes slow under load. Times are virtual. */
class SlowLeaderTest {
    /** About 60% of the sustained rate. */
    private static final int RATE = 3_600;

    /** The simulator delays every step of a checkpoint like a sync, so its usual log of 1 MiB would be the bottleneck. */
    private static final long CHECKPOINT_LOG_BYTES = 64 << 20;

    private final OpenLoad load = new OpenLoad(
            1,
            2,
            /* failsOver= */ true,
            (_, storage) -> new StorageSettings(
                    32 << 20,
                    CHECKPOINT_LOG_BYTES,
                    storage.checkpointIntervalNanos(),
                    storage.maxSegmentBytes(),
                    storage.logBlockBytes(),
                    storage.reserveBytes(),
                    storage.trustDisk()));
    private final SimulatedMachine leader = load.slowMachine;

    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void staysOnTimeFromTheOnsetOfSlowSyncs(int syncMillis) {
        load.runPhase(RATE, SECOND);
        leader.extraDiskLatencyNanos = syncMillis * MILLISECOND;
        Phase phase = load.runPhase(RATE, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
        assertThat(phase.refusalCount).isZero();
    }

    @Test
    void refusesNothingDuringCheckpoints() {
        assertNoRefusalDuringCheckpoints(0);
    }

    /** On real nodes, the write buffer filled in a checkpoint of 6 s (journal/slow-leaders.md). */
    @Test
    @ExpectedToFail(
            value = "A checkpoint's syncs run in sequence, and the writes that arrive meanwhile exceed its space",
            withExceptions = AssertionError.class)
    void refusesNothingDuringCheckpointsWithSlowSyncs() {
        assertNoRefusalDuringCheckpoints(300);
    }

    private static void assertNoRefusalDuringCheckpoints(int syncMillis) {
        var puts = new OpenLoad(1, 2, /* failsOver= */ true);
        puts.usePuts(512);
        puts.runPhase(500, SECOND);
        puts.slowMachine.extraDiskLatencyNanos = syncMillis * MILLISECOND;
        Node node = puts.slowMachine.getProcess().getNode();
        long checkpointCount = node.getStorageStatistics().checkpointCount();
        Phase phase = puts.runPhase(500, 10 * SECOND);
        puts.scheduler.runFor(SECOND);

        assertThat(phase.refusalCount).isZero();
        assertThat(node.getStorageStatistics().checkpointCount()).isGreaterThan(checkpointCount);
    }
}
