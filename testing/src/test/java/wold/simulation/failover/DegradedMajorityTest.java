package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedOperator;
import wold.simulation.fault.NetworkFaults;
import wold.simulation.fault.OutageRestartFault;
import wold.transaction.protocol.Result;

/** A fault in site a while other machines restart or are starved. Expected failures follow their control. */
class DegradedMajorityTest {
    private static final long DOWNTIME_NANOS = 5 * SECOND;

    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final Write write =
            scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD), scenario.createKey(NEIGHBOR_SHARD), key);

    /** Also after an expected failure, the write must commit once when the faults have ended. */
    @AfterEach
    void auditCluster() {
        cluster.machines.forEach(machine -> machine.maxIterationNanos = 0);
        cluster.network.partitions.clear();
        scenario.commitWrite(SITE_C, write);
        scenario.assertApplied(key, write);
        scenario.finishScenario();
    }

    @Test
    void commitsAfterProcessRestartDuringSiteOutage() {
        assertCommitDuringSiteOutage(machine -> machine.killProcess(DOWNTIME_NANOS));
    }

    @Test
    @ExpectedToFail(
            value = "H5: before the pin, a rebooted node waits for the absent site",
            withExceptions = AssertionError.class)
    void commitsAfterRebootDuringSiteOutage() {
        assertCommitDuringSiteOutage(machine -> machine.cutPower(DOWNTIME_NANOS));
    }

    @Test
    void commitsAfterPauseDuringSiteOutage() {
        assertCommitDuringSiteOutage(machine -> machine.getProcess().pauseFor(DOWNTIME_NANOS));
    }

    @Test
    @ExpectedToFail(
            value = "H5: before the pin, a suspended node waits for the absent site",
            withExceptions = AssertionError.class)
    void commitsAfterSuspensionDuringSiteOutage() {
        assertCommitDuringSiteOutage(machine -> machine.getProcess().suspendFor(DOWNTIME_NANOS));
    }

    @Test
    void commitsAfterRebootLateInSiteOutage() {
        assertCommitDuringSiteOutage(35 * SECOND, machine -> machine.cutPower(DOWNTIME_NANOS));
    }

    @Test
    void commitsAfterSuspensionLateInSiteOutage() {
        assertCommitDuringSiteOutage(
                35 * SECOND, machine -> machine.getProcess().suspendFor(DOWNTIME_NANOS));
    }

    @Test
    void commitsAfterOrderlyRebootEarlyInSiteOutage() {
        assertCommitDuringSiteOutage(machine -> {
            OutageRestartFault.pinQuorums(machine, 2 * SECOND);
            scenario.scheduler.runFor(2 * SECOND);
            machine.cutPower(DOWNTIME_NANOS);
        });
    }

    @Test
    void commitsOnceALostPartnerHasRunOnAnEmptyDisk() {
        Runnable reconnectSite = cluster.isolateSite(SITE_A);
        scenario.scheduler.runFor(35 * SECOND);
        cluster.listSite(SITE_B).forEach(SimulatedMachine::destroyMachine);
        reconnectSite.run();
        new SimulatedOperator(cluster, scenario.simulation.inspector).discardPinsOfDestroyedPartners();
        assertCommitWithin(20 * SECOND);
    }

    @Test
    void commitsOnStarvedMachines() {
        starveAllMachines();
        assertCommitWithin(10 * SECOND);
    }

    @Test
    void commitsOnStarvedMachinesAfterALeaderIsIsolated() {
        starveAllMachines();
        new NetworkFaults(cluster).cutOff(List.of(cluster.listSite(SITE_A).getFirst()));
        assertCommitWithin(10 * SECOND);
    }

    @Test
    void electsLeadersOnStarvedMachinesAfterALeaderIsIsolated() {
        starveAllMachines();
        SimulatedMachine isolatedMachine = cluster.listSite(SITE_A).getFirst();
        new NetworkFaults(cluster).cutOff(List.of(isolatedMachine));
        scenario.scheduler.runFor(8 * SECOND);
        assertThat(List.of(COORDINATOR_SHARD, NEIGHBOR_SHARD))
                .map(scenario.simulation.inspector::findLeader)
                .doesNotContainNull()
                .doesNotContain(isolatedMachine);
    }

    @Test
    @ExpectedToFail(
            value = "H11: with iterations of up to 800 ms, a failover takes over 10 s",
            withExceptions = AssertionError.class)
    void commitsOnSeverelyStarvedMachinesAfterALeaderIsIsolated() {
        starveAllMachines();
        cluster.machines.forEach(machine -> machine.maxIterationNanos = 800 * MILLISECOND);
        new NetworkFaults(cluster).cutOff(List.of(cluster.listSite(SITE_A).getFirst()));
        assertCommitWithin(10 * SECOND);
    }

    private void starveAllMachines() {
        for (long millis : new long[] {50, 100, 200, 400, 400}) {
            cluster.machines.forEach(machine -> machine.maxIterationNanos = millis * MILLISECOND);
            scenario.scheduler.runFor(3 * SECOND);
        }
    }

    private void assertCommitDuringSiteOutage(Consumer<SimulatedMachine> fault) {
        assertCommitDuringSiteOutage(5 * SECOND, fault);
    }

    private void assertCommitDuringSiteOutage(long faultDelayNanos, Consumer<SimulatedMachine> fault) {
        scenario.scheduler.runFor(5 * SECOND);
        cluster.isolateSite(SITE_A);
        scenario.scheduler.runFor(faultDelayNanos);
        fault.accept(cluster.listSite(SITE_B).getFirst());
        scenario.scheduler.runFor(2 * DOWNTIME_NANOS);
        assertCommitWithin(60 * SECOND);
    }

    private void assertCommitWithin(long timeoutNanos) {
        var isCommitted = new AtomicBoolean();
        cluster.<Result>repeatCall(
                Scenario.selectSite(SITE_C),
                (loop, answer) -> scenario.client.sendWrite(loop, write, answer),
                Result.Committed.class::isInstance,
                _ -> isCommitted.set(true));
        scenario.scheduler.runFor(timeoutNanos);
        assertThat(isCommitted)
                .as("a commit within timeoutNanos=%d", timeoutNanos)
                .isTrue();
    }
}
