package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.node.NodeLoop;
import wold.raft.RaftHost;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.SimulatedProcess;
import wold.time.TimestampClock;
import wold.transaction.replica.CommitListener.Commit;

/** {@link wold.simulation.TimestampChecker} checks the order of all timestamps in each of these scenarios too. */
class CommitTimestampTest {
    private static final long DAY_MILLIS = 86_400_000;

    private final Scenario scenario = new Scenario();
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final String neighborKey = scenario.createKey(NEIGHBOR_SHARD);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void advancesOnEveryIdleReplicaWithOneEntryPerSecond() {
        scenario.scheduler.runFor(2 * SECOND);
        long firstIndex = getLastIndex();
        for (int count = 0; count < 100; count++) {
            scenario.scheduler.runFor(100 * MILLISECOND);
            assertThat(getMaxLagMillis()).isBetween(1L, 1_500L);
        }
        assertThat(getLastIndex() - firstIndex).isEqualTo(10);
    }

    @Test
    void staysBelowAPendingVoteAndReportsItsAge() {
        scenario.dropMessages(Scenario.RESOLVE);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key, neighborKey));
        scenario.scheduler.runFor(5 * SECOND);

        long timestamp = getLastWrite(neighborKey).timestamp();
        assertThat(listResolvedTimestamps(REMOTE_SHARD)).hasSize(3).allMatch(resolved -> resolved < timestamp);
        assertThat(listResolvedTimestamps(NEIGHBOR_SHARD)).hasSize(3).allMatch(resolved -> resolved > timestamp);
        assertThat(getMaxLagMillis()).isBetween(5_000L, 5_200L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void installsOneTimestampAfterTheCoordinatorFails(int delayMillis) {
        Runnable deliverResolves = scenario.dropMessages(Scenario.RESOLVE);
        scenario.commitWrite(SITE_A, scenario.createTransaction(key, neighborKey));
        scenario.scheduler.runFor(delayMillis * MILLISECOND);
        Scenario.killMachine(scenario.getLeader(COORDINATOR_SHARD));
        deliverResolves.run();
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(getLastWrite(key).timestamp())
                .isEqualTo(getLastWrite(neighborKey).timestamp());
    }

    @Test
    void installsOneTimestampAtALastAgentWhoseClockIsBehind() {
        String hotKey = scenario.createHotKey(scenario.createPipelinedTable(), REMOTE_SHARD);
        SimulatedMachine lastAgent = scenario.getLeader(REMOTE_SHARD);
        // Pings and pongs, which carry the clock, have the lowest types.
        Runnable deliverPings = scenario.cluster.network.addFilter(
                (_, receiver, type, _) -> receiver.equals(lastAgent) && type < RaftHost.FIRST_MESSAGE_TYPE
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
        long aheadTimestamp = advanceLeaderClock(NEIGHBOR_SHARD, 100_000);
        scenario.sendUntilFault(
                SITE_A,
                scenario.createTransaction(neighborKey, hotKey),
                "participant.afterFinalInstall",
                _ -> deliverPings.run());
        scenario.scheduler.runFor(SECOND);

        assertThat(getLastWrite(hotKey).timestamp())
                .isGreaterThan(aheadTimestamp)
                .isEqualTo(getLastWrite(neighborKey).timestamp());
    }

    @Test
    void mapsToWallTimeAcrossAFailoverAndARestartOfAllNodes() {
        assertWriteHasWallTime(0);
        scenario.getLeader(REMOTE_SHARD).killProcess(3 * SECOND);
        assertWriteHasWallTime(0);
        scenario.simulation.waitUntilQuiescent();
        restartAllNodesAfter(600 * SECOND);
        assertWriteHasWallTime(0);
    }

    /** At most one of the two steps crosses a whole second, at which the leader logs its clock anyway. */
    @Test
    void mapsToWallTimeAfterTheClockHasAdvanced() {
        assertWriteHasWallTime();
        for (int count = 0; count < 2; count++) {
            advanceLeaderClock(REMOTE_SHARD, 200_000);
            assertWriteHasWallTime();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
    void keepsNoErrorOfACorrectedWallClock(long offsetMillis) {
        long firstTimestamp = assertWriteHasWallTime(0);
        assertWriteHasWallTime(offsetMillis);
        restartAllNodesAfter(SECOND);

        assertThat(assertWriteHasWallTime(0) - firstTimestamp).isBetween(1L, scenario.scheduler.getNanos() / 1_000);
    }

    /** Sets every wall clock to {@code offsetMillis} from true time, and returns the timestamp of a write. */
    private long assertWriteHasWallTime(long offsetMillis) {
        scenario.cluster.machines.forEach(machine -> machine.wallOffsetMillis = offsetMillis);
        // Over a long outage, clocks drift so far apart that a leader would log the sites' median instead of its own.
        long expectedMillis =
                SimulatedProcess.WALL_EPOCH_MILLIS + scenario.scheduler.getNanos() / MILLISECOND + offsetMillis;
        for (SimulatedMachine machine : scenario.cluster.machines) {
            if (machine.getProcess() != null) {
                machine.wallOffsetMillis += expectedMillis
                        - machine.getProcess()
                                .getNode()
                                .getLoop(0)
                                .getContext()
                                .clock()
                                .getWallMillis();
            }
        }
        scenario.scheduler.runFor(SECOND);
        scenario.simulation.waitUntilQuiescent();
        return assertWriteHasWallTime();
    }

    private long assertWriteHasWallTime() {
        long startMillis = getLeaderWallMillis();
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(key));
        long endMillis = getLeaderWallMillis();
        scenario.scheduler.runFor(SECOND);
        assertThat(getLastWrite(key).wallMillis()).isBetween(startMillis, endMillis);
        return getLastWrite(key).timestamp();
    }

    private void restartAllNodesAfter(long downtimeNanos) {
        scenario.cluster.machines.forEach(Scenario::killMachine);
        scenario.scheduler.runFor(downtimeNanos);
        scenario.cluster.machines.forEach(SimulatedMachine::startProcess);
    }

    private long getLeaderWallMillis() {
        return getLeaderLoop(REMOTE_SHARD).getContext().clock().getWallMillis();
    }

    private long advanceLeaderClock(int shard, long deltaMicros) {
        NodeLoop loop = getLeaderLoop(shard);
        TimestampClock clock = loop.getTransactions().getClusterClock().getTimestampClock();
        long nowNanos = loop.getContext().clock().getNanos();
        clock.advanceTo(clock.getTimestamp(nowNanos) + deltaMicros, nowNanos);
        return clock.getTimestamp(nowNanos);
    }

    private NodeLoop getLeaderLoop(int shard) {
        return Objects.requireNonNull(scenario.getLeader(shard).getProcess())
                .getNode()
                .getLoop(0);
    }

    private Commit getLastWrite(String writtenKey) {
        return scenario.cluster
                .timestamps
                .listWrites(scenario.client.model.getEncodedKey(writtenKey))
                .getLast();
    }

    private long getLastIndex() {
        return scenario.simulation
                .inspector
                .listReplicas(REMOTE_SHARD)
                .getFirst()
                .status()
                .lastIndex();
    }

    private long getMaxLagMillis() {
        return scenario.cluster.listLoops().stream()
                .mapToLong(loop ->
                        loop.getNodeLoop().getTransactions().getStatistics().resolvedLagMillis())
                .max()
                .orElseThrow();
    }

    private List<Long> listResolvedTimestamps(int shard) {
        return scenario.simulation.inspector.listReplicas(shard).stream()
                .map(replica -> replica.loop().getNodeLoop().getTransactions().findState(shard))
                .map(state -> Objects.requireNonNull(state).computeResolvedTimestamp())
                .toList();
    }
}
