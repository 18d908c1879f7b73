package wold.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.RaftHost;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.storage.environment.StorageSettings;

/** Load control under the simulator's CPU cost model. Times are virtual. */
class OverloadTest {
    private static final int SUSTAINED_RATE = 12_000;

    @ParameterizedTest
    @CsvSource({"2, 12000, 1.5, 0.9", "2, 12000, 3, 0.75", "25, 1000, 1.5, 0.9", "25, 1000, 3, 0.75"})
    void holdsGoodputUnderOverloadAndRecovers(int itemCount, int sustainedRate, double factor, double minGoodputShare) {
        var load = new OpenLoad(2, itemCount);
        load.runPhase(sustainedRate, SECOND / 2);
        Phase overload = load.runPhase(factor * sustainedRate, 3 * SECOND);
        load.runPhase(0.8 * sustainedRate, 2 * SECOND);
        Phase recovered = load.runPhase(0.8 * sustainedRate, SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(overload.refusalCount).isPositive();
        assertThat(overload.getGoodputPerSecond()).isGreaterThan(minGoodputShare * sustainedRate);
        assertThat(recovered.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
    }

    @Test
    void holdsTheRateThatASlowDiskSustainsUnderOverloadWithLargeItems() {
        int sustainedRate = 600;
        var load = new OpenLoad(1, 2);
        load.usePuts(2048);
        load.cluster.machines.forEach(machine -> machine.maxDiskLatencyNanos = 30 * MILLISECOND);
        // Goodput exceeds the disk's rate until the write buffers are full.
        load.runPhase(3 * sustainedRate, 5 * SECOND);
        Phase overload = load.runPhase(3 * sustainedRate, 4 * SECOND);
        load.runPhase(sustainedRate, 2 * SECOND);
        Phase recovered = load.runPhase(sustainedRate, SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(overload.getGoodputPerSecond()).isBetween(1.0 * sustainedRate, 1.5 * sustainedRate);
        assertThat(recovered.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
    }

    @Test
    void recoversOnAStarvedCheckpointThreadBeforeTheFirstMerges() {
        assertRecoveryOnAStarvedCheckpointThread(8 * SECOND);
    }

    @Test
    void recoversOnAStarvedCheckpointThreadDuringMerges() {
        assertRecoveryOnAStarvedCheckpointThread(32 * SECOND);
    }

    @Test
    void holdsGoodputOnAStarvedCheckpointThreadWhileMergesHaveNoBacklog() {
        assertGoodputOnAStarvedCheckpointThread(4 * SECOND);
    }

    @Test
    @ExpectedToFail(
            value = "H2: merges that have a backlog take most of the thread whose checkpoints pace the writes",
            withExceptions = AssertionError.class)
    void holdsGoodputOnAStarvedCheckpointThreadWhileMergesHaveABacklog() {
        assertGoodputOnAStarvedCheckpointThread(14 * SECOND);
    }

    @Test
    void keepsLeadersOfSlowerNodeUnderGeneralOverload() {
        var load = new OpenLoad(2, 25);
        load.slowMachine.stepCostNanos += OpenLoad.STEP_COST_NANOS / 3;
        RaftHost raft =
                load.slowMachine.getProcess().loops.getFirst().getNodeLoop().getRaft();
        int leaderCount = raft.getLeaderCount();
        Phase overload = load.runPhase(1_500, 6 * SECOND);

        assertThat(overload.refusalCount).isPositive();
        assertThat(raft.getLeaderCount()).isEqualTo(leaderCount);
    }

    @Test
    void absorbsPausesWithoutRefusal() {
        var load = new OpenLoad(2, 2);
        // Each machine loses 15% of its time.
        for (SimulatedMachine machine : load.cluster.machines) {
            for (long millis = 0; millis < 4_000; millis += load.scheduler.random.nextLong(200, 600)) {
                long pauseNanos = load.scheduler.random.nextLong(20, 100) * MILLISECOND;
                load.scheduler.scheduleTask(
                        millis * MILLISECOND, () -> machine.getProcess().pauseFor(pauseNanos));
            }
        }
        Phase phase = load.runPhase(0.6 * SUSTAINED_RATE, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.refusalCount).isZero();
        assertThat(phase.getOnTimeShare()).isEqualTo(1);
    }

    @Test
    void refusesOnlyTransactionsThatUseTheCongestedNode() {
        var load = new OpenLoad(4, 2);
        load.slowMachine.stepCostNanos *= 3;
        Phase phase = load.runPhase(SUSTAINED_RATE, 2 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.refusalCount).isPositive();
        assertThat(phase.unrelatedRefusalCount).isZero();
        assertThat(phase.getOnTimeShare()).isGreaterThan(0.7);
    }

    @Test
    void refusesNoUnrelatedTransactionWhileAParticipantTimesOut() {
        var load = new OpenLoad(4, 2);
        load.slowMachine.stepCostNanos *= 10;
        Phase phase = load.runPhase(SUSTAINED_RATE, 3 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.refusalCount).isPositive();
        assertThat(phase.unrelatedRefusalCount).isZero();
    }

    @Test
    void forwardsUnrelatedTransactionsAroundAStallingNode() {
        var load = new OpenLoad(4, 2);
        for (long millis = 0; millis < 4_000; millis += 700) {
            load.scheduler.scheduleTask(
                    millis * MILLISECOND, () -> load.slowMachine.getProcess().pauseFor(600 * MILLISECOND));
        }
        load.runPhase(SUSTAINED_RATE, 2 * SECOND);
        Phase phase = load.runPhase(SUSTAINED_RATE, SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.getUnrelatedOnTimeShare()).isGreaterThan(0.97);
    }

    /** Compares two periods of one overload, which are {@code gapNanos} apart. */
    private static void assertGoodputOnAStarvedCheckpointThread(long gapNanos) {
        int ratePerSecond = 800;
        OpenLoad load = createLoadWithStarvedCheckpointThread(512 << 10);
        load.runPhase(ratePerSecond, 2 * SECOND);
        Phase first = load.runPhase(ratePerSecond, 3 * SECOND);
        load.runPhase(ratePerSecond, gapNanos);
        Phase last = load.runPhase(ratePerSecond, 3 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(first.refusalCount).isPositive();
        assertThat(last.getGoodputPerSecond()).isGreaterThan(0.75 * first.getGoodputPerSecond());
    }

    /** The leader's checkpoints alone sustain 1.7 times the base rate. Its merges start after about 25 s of overload. */
    private static OpenLoad createLoadWithStarvedCheckpointThread(int checkpointLogBytes) {
        // The leader needs the page size and the fan-in of a real node, since they determine the steps of a merge.
        var load = new OpenLoad(
                1,
                2,
                /* failsOver= */ false,
                (machine, storage) -> machine.site == Scenario.SITE_A
                        ? new StorageSettings(
                                256 << 20,
                                checkpointLogBytes,
                                storage.checkpointIntervalNanos(),
                                checkpointLogBytes,
                                StorageSettings.DEFAULT.logBlockBytes(),
                                storage.reserveBytes(),
                                /* trustDisk= */ false)
                        : storage.withMemoryBytes(32 << 20));
        load.usePuts(2048);
        load.slowMachine.checkpointByteCostNanos = 400;
        return load;
    }

    private static void assertRecoveryOnAStarvedCheckpointThread(long overloadNanos) {
        int baseRate = 300;
        OpenLoad load = createLoadWithStarvedCheckpointThread(4 << 20);
        load.runPhase(baseRate, 4 * SECOND);
        load.runPhase(4 * baseRate, overloadNanos);
        load.runPhase(baseRate, 2 * SECOND);
        Phase recovered = load.runPhase(baseRate, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(recovered.getOnTimeShare()).isGreaterThanOrEqualTo(0.99);
    }
}
