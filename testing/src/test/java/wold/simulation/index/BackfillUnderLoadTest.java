package wold.simulation.index;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;
import wold.simulation.SimulatedApi;

/** A cluster's first global index is added at 70% of the sustained rate. Times are virtual. */
class BackfillUnderLoadTest {
    private static final long STEP_COST_NANOS = 4 * OpenLoad.STEP_COST_NANOS;
    private static final int RATE_PER_SECOND = 1_200;

    @Test
    void refusesNothingWithCompiledCode() {
        assertBackfillWithoutRefusals(1);
    }

    /** The simulator has no compiler. A real leader committed a third of its rate for 2 s (journal/global-indexes.md). */
    @Test
    @ExpectedToFail(
            value = "The injected cost of the recompilation after a first index exceeds the leader's spare CPU",
            withExceptions = AssertionError.class)
    void refusesNothingWhileTheLeaderCompilesAgain() {
        assertBackfillWithoutRefusals(4);
    }

    /** The leader's steps cost {@code costFactor} times as much in the first 2 s. */
    private static void assertBackfillWithoutRefusals(int costFactor) {
        var load = new OpenLoad(1, 2);
        var api = new SimulatedApi(load.cluster);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("members"));
        api.sendSuccessfulRequest("PutItem", "{'TableName':'members'," + MemberTable.formatPut("key", "email") + "}");
        load.cluster.machines.forEach(machine -> machine.stepCostNanos = STEP_COST_NANOS);
        load.runPhase(RATE_PER_SECOND, SECOND);
        var _ = api.startRequest("UpdateTable", "{'TableName':'members'," + MemberTable.formatCreation(false) + "}", 0);
        load.slowMachine.stepCostNanos = costFactor * STEP_COST_NANOS;
        load.scheduler.scheduleTask(2 * SECOND, () -> load.slowMachine.stepCostNanos = STEP_COST_NANOS);
        Phase phase = load.runPhase(RATE_PER_SECOND, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.refusalCount).isZero();
        assertThat(api.sendSuccessfulRequest("DescribeTable", "{'TableName':'members'}")
                        .at("/Table/GlobalSecondaryIndexes/0/IndexStatus")
                        .asString())
                .isEqualTo("ACTIVE");
    }
}
