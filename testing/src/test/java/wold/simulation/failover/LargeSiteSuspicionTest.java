package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.simulation.SimulatedMachine;
import wold.simulation.failover.PurchaseLoad.Phase;

/** Stalls and failures in sites of eight nodes, under load. Times are virtual. */
class LargeSiteSuspicionTest {
    private final PurchaseLoad load = new PurchaseLoad(1, 8, 1_000);
    private final List<SimulatedMachine> leaders = load.cluster.listSite(SITE_A);

    LargeSiteSuspicionTest() {
        load.cluster.machines.forEach(machine -> machine.stepCostNanos = 0);
        load.runPhase(2 * SECOND);
    }

    @Test
    void holdsNoElectionForStallsOfSingleNodes() {
        long electionCount = load.countElections();
        for (SimulatedMachine leader : leaders) {
            leader.getProcess().pauseFor(450 * MILLISECOND);
            load.runPhase(SECOND);
        }
        assertThat(load.countElections()).isEqualTo(electionCount);
    }

    @Test
    void replacesASilentNodeWithin800Millis() {
        leaders.getFirst().getProcess().pauseFor(10 * SECOND);
        long electionCount = load.countElections();
        load.runPhase(800 * MILLISECOND);
        assertThat(load.countElections() - electionCount).isEqualTo(PurchaseLoad.countLeaders(leaders.getFirst()));
    }

    @Test
    void electsNewLeadersWithinHalfASecondOfTheSitesLoss() {
        long electionCount = load.countElections();
        load.cluster.isolateSite(SITE_A);
        Phase failover = load.runPhase(500 * MILLISECOND);
        assertThat(load.countElections() - electionCount).isEqualTo(load.countLeaders(SITE_A));
        load.runPhase(2 * SECOND);
        assertThat(load.getLateSeconds(failover)).isLessThan(0.1);
    }
}
