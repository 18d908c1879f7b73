package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.LeaderEligibility;
import wold.raft.RaftHost;
import wold.simulation.OpenLoad;
import wold.simulation.OpenLoad.Phase;
import wold.simulation.SimulatedMachine;
import wold.storage.environment.StorageSettings;

/** The only node of the leader site becomes slow under load. Times are virtual. */
class SlowLeaderTest {
    private static final int RATE = 3_600;
    /** The late transactions of one fault, divided by the rate. */
    private static final double MAX_LATE_SECONDS = 0.5;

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
    private final SimulatedMachine successor = load.cluster.listSite(SITE_B).getFirst();
    private final int groupCount = getRaft(leader).getLeaderCount();

    @ParameterizedTest
    @ValueSource(ints = {100, 300})
    void staysOnTimeFromTheOnsetOfSlowSyncs(int syncMillis) {
        load.runPhase(RATE, SECOND);
        leader.extraDiskLatencyNanos = syncMillis * MILLISECOND;
        Phase phase = load.runPhase(RATE, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
        assertThat(phase.refusalCount).isZero();
        assertThat(getRaft(leader).getEligibilityMeter().getEligibility()).isEqualTo(LeaderEligibility.SLOW_DISK);
        assertThat(getRaft(leader).getLeaderCount()).isEqualTo(groupCount);
    }

    @Test
    void staysOnTimeWhenTheLeadersDiskStops() {
        load.runPhase(RATE, SECOND);
        leader.extraDiskLatencyNanos = 60 * SECOND;
        Phase phase = load.runPhase(RATE, 4 * SECOND);
        load.scheduler.runFor(SECOND);

        assertThat(phase.getOnTimeShare()).isGreaterThanOrEqualTo(1 - MAX_LATE_SECONDS / 4);
        assertThat(getRaft(successor).getLeaderCount()).isEqualTo(groupCount);
    }

    @Test
    void leadersLeaveASlowDiskWhoseCheckpointsLimitTheRate() {
        var smallLogLoad = new OpenLoad(1, 2, /* failsOver= */ true);
        smallLogLoad.slowMachine.extraDiskLatencyNanos = 300 * MILLISECOND;
        smallLogLoad.runPhase(RATE, 8 * SECOND);
        Phase phase = smallLogLoad.runPhase(RATE, 2 * SECOND);
        smallLogLoad.scheduler.runFor(SECOND);

        assertThat(getRaft(smallLogLoad.slowMachine).getLeaderCount()).isZero();
        assertThat(phase.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
    }

    @Test
    void leadersLeaveAStarvedNodeAndReturnOnlyAfterItHasRecovered() {
        load.runPhase(RATE, SECOND);
        leader.stolenTimeShare = 0.6;
        Phase onset = load.runPhase(RATE, 4 * SECOND);
        assertThat(getRaft(successor).getLeaderCount()).isEqualTo(groupCount);
        long electionCount = countElections();
        load.scheduler.runFor(60 * SECOND);

        assertThat(onset.getOnTimeShare()).isGreaterThanOrEqualTo(1 - MAX_LATE_SECONDS / 4);
        assertThat(countElections()).isEqualTo(electionCount);
        assertThat(getRaft(leader).getEligibilityMeter().getEligibility()).isEqualTo(LeaderEligibility.STARVED);
        leader.stolenTimeShare = 0;
        load.scheduler.runUntil(8 * SECOND, () -> getRaft(leader).getLeaderCount() == groupCount, () -> "no return");
    }

    @Test
    void leadersStayWhileAllNodesAreStarved() {
        long electionCount = countElections();
        load.cluster.machines.forEach(machine -> machine.stolenTimeShare = 0.3);
        load.runPhase(RATE, SECOND);
        leader.stolenTimeShare = 0.8;

        assertThat(load.runPhase(RATE, 6 * SECOND).refusalCount).isPositive();
        assertThat(countElections()).isEqualTo(electionCount);
    }

    @Test
    void leadersDoNotReturnToANodeWhileItsDiskIsSlow() {
        leader.killProcess(2 * SECOND);
        leader.extraDiskLatencyNanos = 100 * MILLISECOND;
        load.runPhase(RATE / 50.0, 30 * SECOND);
        assertThat(getRaft(leader).getStatistics().electionCount()).isZero();

        leader.extraDiskLatencyNanos = 0;
        load.runPhase(RATE / 50.0, 8 * SECOND);
        assertThat(getRaft(leader).getLeaderCount()).isEqualTo(groupCount);
    }

    private long countElections() {
        return load.cluster.machines.stream()
                .mapToLong(machine -> getRaft(machine).getStatistics().electionCount())
                .sum();
    }

    private static RaftHost getRaft(SimulatedMachine machine) {
        return machine.getProcess().loops.getFirst().getNodeLoop().getRaft();
    }
}
