package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.raft.RaftHost;
import wold.simulation.CompilerModel;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;

/** The only leader stops as after SIGTERM, and its clients change their endpoint. Times are virtual. */
class DrainUnderLoadTest {
    private static final long HANDOVER_TIMEOUT_NANOS = 14 * SECOND;

    private final OpenLoad load = new OpenLoad(1, 2, /* failsOver= */ true);
    private final SimulatedMachine leader = load.cluster.listSite(SITE_A).getFirst();

    @Test
    void givesNoErrorAtSeventyPercentOfTheSustainedRate() {
        assertDrainWithoutErrors(4_000);
    }

    /** Despite its warm-up, a real successor's compilers took half of a core for 3 s (journal/bugs/drain-overloads-busy-successor.md). */
    @Test
    void givesNoErrorWhileAWarmSuccessorCompilesTheRestOfItsCode() {
        SimulatedMachine successor = load.cluster.listSite(SITE_B).getFirst();
        successor.stepCostNanos *= 2;
        load.scheduler.scheduleTask(5 * SECOND, () -> successor.stepCostNanos = OpenLoad.STEP_COST_NANOS);

        assertDrainWithoutErrors(4_500);
    }

    @Test
    void handsOverWithinTwoSecondsAtALowLoad() {
        load.runPhase(1_000, 2 * SECOND);
        RaftHost raft = leader.getProcess().loops.getFirst().getNodeLoop().getRaft();
        raft.beginShutdown();
        load.runPhase(1_000, 2 * SECOND);

        assertThat(raft.getLeaderCount()).isZero();
    }

    @Test
    void givesNoErrorAlthoughTheSuccessorHasNotWarmedUp() {
        load.cluster.listMachines(machine -> machine.site != SITE_A).forEach(CompilerModel::skipWarmUp);

        assertDrainWithoutErrors(1_700);
    }

    @Test
    void givesNoErrorAtHalfOfTheSustainedRateAlthoughTheSuccessorHasNotWarmedUp() {
        load.cluster.listMachines(machine -> machine.site != SITE_A).forEach(CompilerModel::skipWarmUp);

        assertDrainWithoutErrors(3_000);
    }

    /** A real leader's CPU time for each commit was five, two and two times as high in those seconds (journal/rolling-restarts.md). */
    @Test
    @ExpectedToFail(
            value = "A peer's first restart discards compiled code of the leader",
            withExceptions = AssertionError.class)
    void givesNoErrorWhileTheLeaderCompilesAgain() {
        load.runPhase(3_500, SECOND);
        int refusalCount = 0;
        for (int costFactor : new int[] {5, 2, 2}) {
            leader.stepCostNanos = costFactor * OpenLoad.STEP_COST_NANOS;
            refusalCount += load.runPhase(3_500, SECOND).refusalCount;
        }

        assertThat(refusalCount).isZero();
    }

    @Test
    void givesNoErrorNearTheSustainedRate() {
        assertNoErrorNearTheSustainedRate(6 * MILLISECOND);
    }

    /** A real leader's collector paused it for 2% of the time, and for up to 12% while it retained a follower's log (journal/rolling-restarts.md). */
    @Test
    void givesNoErrorNearTheSustainedRateWhileAFollowerRestarts() {
        SimulatedMachine follower = load.cluster.listSite(SITE_C).getFirst();
        Scenario.killMachine(follower);
        load.scheduler.scheduleTask(4 * SECOND, () -> {
            follower.startProcess();
            load.setRefusingClients(follower, true);
        });

        assertNoErrorNearTheSustainedRate(40 * MILLISECOND);
    }

    /** The leader pauses three times per second. Its steps cost four times as much, so that it sustains about 1,700/s. */
    private void assertNoErrorNearTheSustainedRate(long pauseNanos) {
        load.cluster.machines.forEach(machine -> machine.stepCostNanos *= 4);
        List<Phase> phases = new ArrayList<>();
        for (int count = 0; count < 24; count++) {
            leader.getProcess().pauseFor(pauseNanos);
            phases.add(load.runPhase(1_660, SECOND / 3));
        }
        load.scheduler.runFor(SECOND);

        assertThat(phases.stream().mapToInt(phase -> phase.refusalCount).sum()).isZero();
    }

    private void assertDrainWithoutErrors(int ratePerSecond) {
        load.runPhase(ratePerSecond, 2 * SECOND);
        RaftHost raft = leader.getProcess().loops.getFirst().getNodeLoop().getRaft();
        raft.beginShutdown();
        long deadlineNanos = load.scheduler.getNanos() + HANDOVER_TIMEOUT_NANOS;
        List<Phase> phases = new ArrayList<>();
        while (raft.getLeaderCount() > 0) {
            assertThat(load.scheduler.getNanos()).isLessThan(deadlineNanos);
            phases.add(load.runPhase(ratePerSecond, 100 * MILLISECOND));
        }
        load.setRefusingClients(leader, true);
        phases.add(load.runPhase(ratePerSecond, SECOND));
        Scenario.killMachine(leader);
        phases.add(load.runPhase(ratePerSecond, 3 * SECOND));
        load.scheduler.runFor(SECOND);

        assertThat(phases.stream().mapToInt(phase -> phase.refusalCount).sum())
                .as("refusals")
                .isZero();
        assertThat(phases.stream().mapToInt(phase -> phase.unknownCount).sum())
                .as("unknown outcomes")
                .isZero();
        assertThat(phases).allMatch(phase -> phase.getLateCount() == 0);
    }
}
