package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.time.TimestampClock;
import wold.transaction.replica.CommitListener.Commit;

class RecoveredTimestampTest {
    @Test
    void exceedsALostTimestampThatNoSurvivingLogOrClockHasReached() {
        var scenario = new Scenario();
        SimulatedCluster cluster = scenario.cluster;
        String key = scenario.createKey(Scenario.REMOTE_SHARD);
        Runnable endIsolation = cluster.isolateSite(SITE_C);
        scenario.scheduler.runFor(90 * SECOND);
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(key));
        scenario.scheduler.runFor(SECOND);
        cluster.machines.forEach(Scenario::killMachine);
        cluster.listMachines(machine -> machine.site != SITE_C)
                .forEach(machine -> machine.unmountDisk(true, SimulatedMachine.UNTIL_STARTED));
        // A ping in flight would carry the clock to the new processes.
        scenario.scheduler.runFor(SECOND);
        endIsolation.run();
        cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);
        var driver = new ResetDriver(cluster);
        driver.executePlan(driver.createPlan());

        scenario.commitWrite(SITE_C, scenario.createPlainWrite(key));
        scenario.scheduler.runFor(SECOND);

        List<Commit> writes = cluster.timestamps.listWrites(scenario.client.model.getEncodedKey(key));
        assertThat(writes).hasSize(2);
        assertThat(writes.getLast().timestamp()).isGreaterThan(writes.getFirst().timestamp());
    }

    /** The metadata group survives, so only the new leaders of the reset shards know the generation. */
    @Test
    void raisesTheGenerationOfEveryShardAfterAResetOfSome() {
        var scenario = new Scenario();
        SimulatedCluster cluster = scenario.cluster;
        for (int site : List.of(SITE_A, Scenario.SITE_B)) {
            var _ = cluster.listSite(site).getFirst().unmountDisk(true, SECOND);
        }
        scenario.scheduler.runFor(10 * SECOND);
        var driver = new ResetDriver(cluster);
        driver.executePlan(driver.createPlan());
        scenario.scheduler.runFor(10 * SECOND);

        for (int shard : List.of(Scenario.NEIGHBOR_SHARD, Scenario.REMOTE_SHARD)) {
            String key = scenario.createKey(shard);
            scenario.commitWrite(SITE_C, scenario.createPlainWrite(key));
            scenario.scheduler.runFor(SECOND);
            assertThat(cluster.timestamps.listWrites(scenario.client.model.getEncodedKey(key)))
                    .map(write -> TimestampClock.getGeneration(write.timestamp()))
                    .containsExactly(1L);
        }
    }
}
