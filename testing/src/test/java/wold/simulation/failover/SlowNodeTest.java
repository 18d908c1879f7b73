package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wold.metadata.ClusterMap;
import wold.raft.RaftHost;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** Leadership on starved machines and stalled links. Times are virtual. */
class SlowNodeTest {
    private static final int GROUP_COUNT = 4;

    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;
    private final Scheduler scheduler = scenario.scheduler;
    private final Write write = scenario.createTransaction(scenario.createKey(Scenario.REMOTE_SHARD));
    private final SimulatedMachine firstLeader = cluster.listSite(SITE_A).getFirst();
    /** Leads the metadata group. */
    private final SimulatedMachine secondLeader = cluster.listSite(SITE_A).getLast();

    /** The delay of a loop without requests moves no leader. */
    @BeforeEach
    void recordRequests() {
        cluster.listLoops().forEach(loop -> loop.getNodeLoop().getLoadControl().recordRequest());
        scheduler.scheduleTask(100 * MILLISECOND, this::recordRequests);
    }

    @AfterEach
    void auditCluster() {
        cluster.machines.forEach(machine -> machine.maxIterationNanos = 0);
        scenario.finishScenario();
    }

    @Test
    void slowMajorityElectsCommitsAndKeepsItsLeaders() {
        cluster.listSite(SITE_B).forEach(machine -> machine.maxIterationNanos = 1_200 * MILLISECOND);
        scheduler.runFor(5 * SECOND);
        cluster.isolateSite(SITE_A);
        scheduler.runUntil(15 * SECOND, () -> isEveryShardLedFrom(SITE_C), () -> "site c does not lead");
        long electionCount = scenario.countElections();
        scenario.commitWrite(SITE_C, write);
        scheduler.runFor(60 * SECOND);
        assertThat(scenario.countElections()).isEqualTo(electionCount);
    }

    @Test
    void holdsNoElectionWhileEveryMachineIsStarved() {
        scheduler.runFor(5 * SECOND);
        long electionCount = scenario.countElections();
        for (long millis : new long[] {100, 200, 400, 800, 800, 800, 800, 800, 800, 800}) {
            cluster.machines.forEach(machine -> machine.maxIterationNanos = millis * MILLISECOND);
            scheduler.runFor(3 * SECOND);
        }
        assertThat(scenario.countElections()).isEqualTo(electionCount);
    }

    @Test
    void leadersLeaveAStoppingNodeAlthoughAllOtherVotersAreSlow() {
        cluster.listMachines(machine -> machine.site != SITE_A)
                .forEach(machine -> machine.maxIterationNanos = 200 * MILLISECOND);
        scheduler.runFor(5 * SECOND);
        assertThat(hasFirstLeaderLostAll()).isFalse();

        firstLeader
                .getProcess()
                .loops
                .forEach(loop -> loop.execute(loop.getNodeLoop().getRaft()::beginShutdown));

        scheduler.runUntil(12 * SECOND, this::hasFirstLeaderLostAll, () -> "the stopping node still leads");
        firstLeader.killProcess(SECOND);
    }

    @Test
    void leadersLeaveASlowNodeAndReturnOnceItRecovers() {
        scheduler.runFor(5 * SECOND);
        firstLeader.maxIterationNanos = 50 * MILLISECOND;
        scheduler.runUntil(25 * SECOND, this::hasFirstLeaderLostAll, () -> "the slow node still leads");
        assertThat(scenario.getLeader(Scenario.REMOTE_SHARD)).isEqualTo(secondLeader);
        long electionCount = scenario.countElections();
        scheduler.runFor(270 * SECOND);
        assertThat(scenario.countElections()).isEqualTo(electionCount);
        firstLeader.maxIterationNanos = 0;
        scheduler.runUntil(8 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
    }

    @Test
    void leadersLeaveASlowNodeWithinSixSeconds() {
        scheduler.runFor(5 * SECOND);
        firstLeader.maxIterationNanos = 50 * MILLISECOND;
        scheduler.runUntil(6 * SECOND, this::hasFirstLeaderLostAll, () -> "the slow node still leads");
    }

    @Test
    void leadersReturnEverLaterToANodeThatIsSlowOnlyWhileItLeads() {
        scheduler.runFor(5 * SECOND);
        slowFirstLeaderUntilItsLeadersLeave();
        scheduler.runUntil(3 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
        for (long delaySeconds : new long[] {3, 8, 32, 32}) {
            slowFirstLeaderUntilItsLeadersLeave();
            scheduler.runFor((delaySeconds - 3) * SECOND);
            assertThat(hasFirstLeaderLostAll()).isTrue();
            scheduler.runUntil(4 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
        }
    }

    @Test
    void leadersMoveToTheThirdSiteDuringTheBackoffIfTheirSubstituteBecomesSlow() {
        scheduler.runFor(5 * SECOND);
        slowFirstLeaderUntilItsLeadersLeave();
        for (long delaySeconds : new long[] {2, 2, 8}) {
            scheduler.runUntil(
                    (delaySeconds + 2) * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
            slowFirstLeaderUntilItsLeadersLeave();
        }
        scenario.getLeader(0).maxIterationNanos = 150 * MILLISECOND;
        scheduler.runUntil(2 * SECOND, () -> isLedFrom(0, SITE_C), () -> "site c does not lead");
        scheduler.runFor(25 * SECOND);
        assertThat(hasFirstLeaderLostAll()).isTrue();
    }

    /** In 320 s, a backoff of 32 s lets each leader enter and leave each of the two sites ten times. */
    @Test
    void backoffLimitsTheExchangesBetweenTwoSitesThatAreSlowOnlyWhileTheyLead() {
        scheduler.runFor(5 * SECOND);
        slowLeadersOutsideSiteC(60 * SECOND);
        long electionCount = scenario.countElections();

        slowLeadersOutsideSiteC(320 * SECOND);

        assertThat(scenario.countElections() - electionCount).isBetween(1L, 10L * 2 * 2 * GROUP_COUNT);
    }

    private void slowLeadersOutsideSiteC(long durationNanos) {
        for (long endNanos = scheduler.getNanos() + durationNanos; scheduler.getNanos() < endNanos; ) {
            cluster.machines.forEach(machine -> machine.maxIterationNanos =
                    machine.site != SITE_C && PurchaseLoad.countLeaders(machine) > 0 ? 150 * MILLISECOND : 0);
            scheduler.runFor(100 * MILLISECOND);
        }
    }

    private void slowFirstLeaderUntilItsLeadersLeave() {
        firstLeader.maxIterationNanos = 150 * MILLISECOND;
        scheduler.runUntil(8 * SECOND, this::hasFirstLeaderLostAll, () -> "the slow node still leads");
        firstLeader.maxIterationNanos = 0;
        scheduler.runFor(SECOND);
    }

    @Test
    void leadersLeaveASlowController() {
        scheduler.runFor(5 * SECOND);
        secondLeader.maxIterationNanos = 150 * MILLISECOND;
        scheduler.runFor(10 * SECOND);
        assertThat(IntStream.range(0, GROUP_COUNT).map(shard -> scenario.getLeader(shard).site))
                .containsExactly(SITE_A, SITE_A, SITE_B, SITE_B);
    }

    @Test
    void leadersDoNotReturnToANodeThatIsSlowAsAFollower() {
        Scenario.killMachine(firstLeader);
        scenario.waitUntil("site b leads", () -> isLedFrom(0, SITE_B) && isLedFrom(1, SITE_B));
        firstLeader.maxIterationNanos = 50 * MILLISECOND;
        firstLeader.startProcess();
        scheduler.runFor(5 * SECOND);
        long electionCount = scenario.countElections();
        scheduler.runFor(60 * SECOND);
        assertThat(scenario.countElections()).isEqualTo(electionCount);
        assertThat(hasFirstLeaderLostAll()).isTrue();
        firstLeader.maxIterationNanos = 0;
        scheduler.runUntil(8 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
    }

    @Test
    void leadersLeaveASlowSiteOnce() {
        scheduler.runFor(5 * SECOND);
        long electionCount = scenario.countElections();
        firstLeader.maxIterationNanos = 150 * MILLISECOND;
        secondLeader.maxIterationNanos = 80 * MILLISECOND;
        scheduler.runFor(60 * SECOND);
        assertThat(isEveryShardLedFrom(SITE_B)).isTrue();
        assertThat(scenario.countElections()).isEqualTo(electionCount + GROUP_COUNT);
    }

    @Test
    void leadersSettleAfterEachChangeOfTheMachinesSpeeds() {
        scheduler.runFor(10 * SECOND);
        long mapVersion = getMap().version();
        for (int round = 0; round < 50; round++) {
            for (SimulatedMachine machine : cluster.machines) {
                machine.maxIterationNanos = scheduler.drawLogUniform(10 * MILLISECOND, 600 * MILLISECOND)
                        / (machine.site == SITE_A ? 1 : 3);
            }
            long electionCount = scenario.countElections();
            scheduler.runFor(20 * SECOND);
            // A leader can pass through the second site on its way to the third, or back.
            assertThat(scenario.countElections() - electionCount).isLessThanOrEqualTo(2 * GROUP_COUNT);
        }
        assertThat(getMap().version()).isEqualTo(mapVersion);
    }

    @Test
    void leadersStayWhileTheMachinesAreAboutEquallySlow() {
        scheduler.runFor(10 * SECOND);
        long electionCount = scenario.countElections();
        for (long millis : new long[] {10, 16, 20, 24, 28, 40, 75, 150, 300}) {
            cluster.machines.forEach(machine -> machine.maxIterationNanos = millis * MILLISECOND);
            firstLeader.maxIterationNanos = 5 * millis * MILLISECOND / 4;
            scheduler.runFor(20 * SECOND);
            assertThat(scenario.countElections()).isEqualTo(electionCount);
        }
    }

    @Test
    void siteOrderStaysAfterTheFailoverOfAStarvedNode() {
        scheduler.runFor(10 * SECOND);
        firstLeader.maxIterationNanos = 600 * MILLISECOND;
        secondLeader.maxIterationNanos = 100 * MILLISECOND;
        firstLeader.getProcess().pauseFor(1_500 * MILLISECOND);
        scheduler.runFor(20 * SECOND);

        assertThat(hasFirstLeaderLostAll()).isTrue();
        assertThat(getMap().topology().getLeaderSites()).containsExactly("a", "b", "c");
    }

    @Test
    void leadersLeaveANodeThatIsFarSlowerThanOtherSlowNodes() {
        scheduler.runFor(10 * SECOND);
        cluster.machines.forEach(machine -> machine.maxIterationNanos = 15 * MILLISECOND);
        firstLeader.maxIterationNanos = 300 * MILLISECOND;
        scheduler.runUntil(10 * SECOND, this::hasFirstLeaderLostAll, () -> "the slow node still leads");
    }

    @Test
    void leadersReturnEverLaterToANodeThatFailsWithoutAnOutage() {
        scheduler.runFor(10 * SECOND);
        for (long delaySeconds : new long[] {0, 2, 8, 32}) {
            Runnable passReplication = cluster.network.addFilter((sender, _, type, _) -> sender.equals(firstLeader)
                            && type >= RaftHost.FIRST_MESSAGE_TYPE
                            && type <= RaftHost.LAST_MESSAGE_TYPE
                    ? MessageFilter.DROP
                    : MessageFilter.PASS);
            scenario.waitUntil("site b leads", () -> isLedFrom(0, SITE_B) && isLedFrom(1, SITE_B));
            passReplication.run();
            scheduler.runFor(Math.max(0, delaySeconds - 2) * SECOND);
            assertThat(hasFirstLeaderLostAll()).isTrue();
            scheduler.runUntil(8 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
        }
    }

    @Test
    void stalledLinkToTheControllerMovesNoLeader() {
        scheduler.runFor(5 * SECOND);
        long electionCount = scenario.countElections();
        List<SimulatedMachine> pair = List.of(firstLeader, secondLeader);
        cluster.addPartition((sender, receiver) -> pair.contains(sender) && pair.contains(receiver));
        scheduler.runFor(20 * SECOND);
        assertThat(scenario.countElections()).isEqualTo(electionCount);
    }

    @Test
    void briefPauseMovesOnlyTheLeadersOfThatNode() {
        scheduler.runFor(5 * SECOND);
        long mapVersion = secondLeader.getProcess().getNode().getMap().version();
        firstLeader.getProcess().pauseFor(1_900 * MILLISECOND);
        scheduler.runFor(20 * SECOND);
        assertThat(secondLeader.getProcess().getNode().getMap().version()).isEqualTo(mapVersion);
        assertThat(isEveryShardLedFrom(SITE_A)).isTrue();
    }

    @Test
    void leadersReturnOnlyWhenTheRestartedNodeHasCaughtUp() {
        scheduler.runFor(10 * SECOND);
        Scenario.killMachine(firstLeader);
        scenario.waitUntil("site b leads", () -> isLedFrom(0, SITE_B) && isLedFrom(1, SITE_B));
        Runnable passAppends = cluster.network.addFilter(
                (_, receiver, type, _) -> receiver.equals(firstLeader) && type == RaftHost.FIRST_MESSAGE_TYPE
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
        firstLeader.startProcess();
        scheduler.runFor(15 * SECOND);
        assertThat(hasFirstLeaderLostAll()).isTrue();
        passAppends.run();
        scheduler.runUntil(6 * SECOND, () -> isEveryShardLedFrom(SITE_A), () -> "site a does not lead");
    }

    private ClusterMap getMap() {
        return secondLeader.getProcess().getNode().getMap();
    }

    private boolean hasFirstLeaderLostAll() {
        return IntStream.range(0, GROUP_COUNT)
                .mapToObj(scenario.simulation.inspector::findLeader)
                .allMatch(leader -> leader != null && !leader.equals(firstLeader));
    }

    private boolean isEveryShardLedFrom(int site) {
        return IntStream.range(0, GROUP_COUNT).allMatch(shard -> isLedFrom(shard, site));
    }

    private boolean isLedFrom(int shard, int site) {
        SimulatedMachine leader = scenario.simulation.inspector.findLeader(shard);
        return leader != null && leader.site == site;
    }
}
