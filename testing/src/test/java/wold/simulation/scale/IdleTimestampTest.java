package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import wold.simulation.Scheduler;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;

class IdleTimestampTest {
    @Test
    void advancesEachSecondOnALoopThatLeads1024Shards() {
        var scheduler = new Scheduler(1, null);
        var simulation = new Simulation(scheduler, SimulationSettings.createLarge(1, 0, 1024));
        simulation.startCluster();
        scheduler.runFor(3 * SECOND);

        for (int count = 0; count < 30; count++) {
            scheduler.runFor(100 * MILLISECOND);
            assertThat(simulation.cluster.listLoops())
                    .map(loop ->
                            loop.getNodeLoop().getTransactions().getStatistics().resolvedLagMillis())
                    .allSatisfy(lagMillis -> assertThat(lagMillis).isBetween(1L, 1_500L));
        }
    }
}
