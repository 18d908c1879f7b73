package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;

/** Leader shedding together with load control, under the simulator's CPU cost model. Times are virtual. */
class LeaderSheddingTest {
    private static final int SUSTAINED_RATE = 12_000;

    private final OpenLoad load = new OpenLoad(2, 2);

    @Test
    void transactionsAreOnTimeFiveSecondsAfterALeaderLosesHalfOfItsCpu() {
        load.slowMachine.stepCostNanos *= 2;
        Phase saturated = load.runPhase(0.6 * SUSTAINED_RATE, 5 * SECOND);
        long mapVersion = getMapVersion();
        Phase relieved = load.runPhase(0.6 * SUSTAINED_RATE, 10 * SECOND);
        long returnStepCount = getMapVersion() - mapVersion;
        load.scheduler.runFor(SECOND);

        assertThat(saturated.refusalCount).isPositive();
        assertThat(relieved.refusalCount).isZero();
        assertThat(relieved.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
        assertThat(returnStepCount).isLessThanOrEqualTo(2);
    }

    @Test
    void generalOverloadMovesNoLeader() {
        long mapVersion = getMapVersion();
        assertThat(load.runPhase(1.5 * SUSTAINED_RATE, 5 * SECOND).refusalCount).isPositive();
        assertThat(getMapVersion()).isEqualTo(mapVersion);
    }

    private long getMapVersion() {
        return load.slowMachine.getProcess().getNode().getMap().version();
    }
}
