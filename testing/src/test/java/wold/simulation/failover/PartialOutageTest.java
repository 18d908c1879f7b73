package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;

/** A fault or a move of one shard leaves the others usable. */
class PartialOutageTest {
    private final Scenario scenario = new Scenario();

    @Test
    void releasesAHealthyItemOfATokenThatWasResentToAShardWithoutAQuorum() {
        var write = scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD), scenario.createKey(REMOTE_SHARD));
        Scenario.killMachine(scenario.cluster.listSite(SITE_B).getLast());
        Scenario.killMachine(scenario.cluster.listSite(SITE_C).getLast());
        scenario.scheduler.runFor(10 * SECOND);
        for (int count = 0; count < 25; count++) {
            scenario.startWrite(SITE_A, write, _ -> {});
            scenario.scheduler.runFor(SECOND);
        }

        scenario.scheduler.runFor(5 * SECOND);

        assertThat(scenario.getMarkCount()).isZero();
    }

    @Test
    void missesNoShardThatIsMovingAway() {
        SimulatedMachine source = scenario.cluster.listSite(SITE_C).getFirst();
        scenario.cluster.connectClient(
                0,
                Scenario.selectSite(SITE_A),
                loop -> loop.getNodeLoop().getMembership().removeNode(null, source.member.name(), _ -> {}));
        List<Integer> missingShards = new ArrayList<>();
        List<Integer> replicaCounts = new ArrayList<>();
        for (int count = 0; count < 500; count++) {
            source.getProcess().getNode().collectStatus(status -> {
                missingShards.addAll(status.listMissingShards());
                replicaCounts.add(status.replicas().size());
            });
            scenario.scheduler.runFor(20 * MILLISECOND);
        }

        assertThat(replicaCounts).startsWith(2).endsWith(0);
        assertThat(missingShards).isEmpty();
    }
}
