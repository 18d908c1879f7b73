package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.simulation.OpenLoad;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulationSettings;
import wold.simulation.failover.PurchaseLoad.Phase;

/**
 * The rule for who leads, in a closed loop with load control and the simulator's CPU cost model. Times are virtual. The
 * property {@code wold.siteSizes} sets the nodes per site of the stability test; 333 needs a heap of 11 GiB.
 */
class LeaderSelectionTest {
    private static final int SUSTAINED_RATE = 12_000;

    static IntStream listSiteSizes() {
        return Arrays.stream(System.getProperty("wold.siteSizes", "1,4").split(","))
                .mapToInt(Integer::parseInt);
    }

    /** A leader that has moved once because of a change has no reason to move again before the next. */
    @ParameterizedTest
    @MethodSource("listSiteSizes")
    void movesEachLeaderOncePerChange(int nodesPerSite) {
        int shardCount = Math.max(48, nodesPerSite * 1024 / 333);
        var load = new PurchaseLoad(
                Long.getLong("wold.seed", 1),
                SimulationSettings.createStandard(nodesPerSite, shardCount, 1, 1),
                Math.max(3_000, 200 * nodesPerSite));
        List<SimulatedMachine> leaders = load.cluster.listSite(SITE_A);
        List<SimulatedMachine> starved = leaders.subList(0, Math.ceilDiv(nodesPerSite, 10));
        int starvedLeaderCount =
                starved.stream().mapToInt(PurchaseLoad::countLeaders).sum();
        // A large run takes minutes, so it reports every period.
        var softly = new SoftAssertions();
        softly.assertThat(countElections(load, "no fault", 2)).isZero();

        starved.forEach(machine -> machine.cpuShare = 0.5);
        // In a large site, a successor with more than the mean share of the shards can pass some to the third site
        // until its backlog has drained.
        boolean isLarge = nodesPerSite > 4;
        long maxExtraCount = isLarge ? 2L * (starvedLeaderCount / 15) : 0;
        softly.assertThat(countElections(load, "a tenth of the leaders starved", isLarge ? 6 : 2))
                .isBetween((long) starvedLeaderCount, starvedLeaderCount + maxExtraCount);
        softly.assertThat(countElections(load, "still starved", isLarge ? 3 : 7))
                .isZero();

        starved.forEach(machine -> machine.cpuShare = 1);
        softly.assertThat(countElections(load, "recovered", 3)).isEqualTo(starvedLeaderCount);
        softly.assertThat(load.countLeaders(SITE_A)).isEqualTo(shardCount + 1);

        load.cluster.machines.forEach(machine -> machine.cpuShare = 0.8);
        softly.assertThat(countElections(load, "all machines slower", 3)).isZero();
        softly.assertAll();
    }

    private static long countElections(PurchaseLoad load, String period, int seconds) {
        long previousCount = load.countElections();
        Phase phase = load.runPhase(seconds * SECOND);
        long electionCount = load.countElections() - previousCount;
        System.out.printf(
                "machineCount=%d, %s: electionCount=%d, refusalCount=%d%n",
                load.cluster.machines.size(), period, electionCount, phase.refusalCount);
        return electionCount;
    }

    @Test
    void leavesAStarvedNodeWithinHalfASecond() {
        var load = new PurchaseLoad(1, 1, 10_000);
        load.runPhase(SECOND);
        load.cluster.listSite(SITE_A).getFirst().cpuShare = 0.5;
        Phase onset = load.runPhase(500 * MILLISECOND);
        assertThat(load.countLeaders(SITE_A)).isLessThan(5);
        load.runPhase(SECOND);
        assertThat(onset.ordinaryLateCount + onset.refusalCount).isZero();
    }

    @Test
    void skipsASuccessorThatIsStarvedToo() {
        var load = new PurchaseLoad(1, 1, 3_000);
        load.cluster.listSite(SITE_B).getFirst().cpuShare = 0.5;
        load.runPhase(SECOND);
        load.cluster.listSite(SITE_A).getFirst().cpuShare = 0.5;
        load.runPhase(2 * SECOND);
        assertThat(load.countLeaders(SITE_A) + load.countLeaders(SITE_B)).isZero();
    }

    @Test
    void movesNothingForAPause() {
        var load = new PurchaseLoad(1, 1, 10_000);
        load.runPhase(4 * SECOND);
        load.cluster.listSite(SITE_A).getFirst().getProcess().pauseFor(270 * MILLISECOND);
        assertThat(countElections(load, "pause", 2)).isZero();
    }

    @Test
    void transactionsAreOnTimeFiveSecondsAfterALeaderLosesHalfOfItsCpu() {
        var load = new OpenLoad(2, 2);
        load.slowMachine.stepCostNanos *= 2;
        int leaderCount = PurchaseLoad.countLeaders(load.slowMachine);
        load.runPhase(0.6 * SUSTAINED_RATE, 5 * SECOND);
        int relievedLeaderCount = PurchaseLoad.countLeaders(load.slowMachine);
        OpenLoad.Phase relieved = load.runPhase(0.6 * SUSTAINED_RATE, 10 * SECOND);

        assertThat(relievedLeaderCount).isLessThan(leaderCount);
        assertThat(PurchaseLoad.countLeaders(load.slowMachine)).isBetween(relievedLeaderCount - 1, leaderCount - 1);
        load.scheduler.runFor(SECOND);
        assertThat(relieved.refusalCount).isZero();
        assertThat(relieved.getOnTimeShare()).isGreaterThanOrEqualTo(0.999);
    }

    @Test
    void holdsAtMostOneElectionPerLeaderInAGeneralOverload() {
        var load = new OpenLoad(2, 2);
        int leaderCount = load.cluster.machines.stream()
                .mapToInt(PurchaseLoad::countLeaders)
                .sum();
        long previousCount = PurchaseLoad.countElections(load.cluster);

        assertThat(load.runPhase(1.5 * SUSTAINED_RATE, 5 * SECOND).refusalCount).isPositive();
        assertThat(PurchaseLoad.countElections(load.cluster) - previousCount).isLessThanOrEqualTo(leaderCount);
    }

    @Test
    void nothingOutlastsAnOverload() {
        var load = new PurchaseLoad(1, 2, 3_000);
        Phase before = load.runPhase(2 * SECOND);
        Phase overload = load.runPhase(6 * SECOND, 2.5);
        assertThat(overload.refusalCount).isPositive();
        load.runPhase(5 * SECOND);
        assertThat(load.countLeaders(SITE_A)).isEqualTo(49);
        Phase after = load.runPhase(2 * SECOND);
        load.runPhase(SECOND);

        assertThat(after.ordinaryLateCount + after.refusalCount).isZero();
        assertThat((double) after.totalLatencyNanos / after.arrivalCount)
                .isLessThan(1.1 * before.totalLatencyNanos / before.arrivalCount);
    }
}
