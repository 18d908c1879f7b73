package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.routing.NodeEntry;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedOperator;
import wold.transaction.protocol.Result;

class LinkFailureTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitsAndReadsWhileLinkBetweenTwoLeadersIsDown(boolean isBidirectional) {
        SimulatedMachine coordinator = scenario.getLeader(COORDINATOR_SHARD);
        SimulatedMachine participant = scenario.getLeader(REMOTE_SHARD);
        scenario.cluster.network.partitions.add(
                (sender, receiver) -> (sender.equals(coordinator) && receiver.equals(participant))
                        || (isBidirectional && sender.equals(participant) && receiver.equals(coordinator)));
        String key = scenario.createKey(REMOTE_SHARD);
        scenario.startWrite(
                Scenario.SITE_B, scenario.createTransaction(key, scenario.createKey(NEIGHBOR_SHARD)), _ -> {});
        for (int site = Scenario.SITE_A; site <= Scenario.SITE_C; site++) {
            scenario.scheduler.runFor(8 * SECOND);
            assertThat(scenario.sendOnce(site, scenario.createTransaction(key, scenario.createKey(NEIGHBOR_SHARD))))
                    .isInstanceOf(Result.Committed.class);
            assertThat(scenario.readOnce(site, key)).isInstanceOf(Result.Items.class);
        }
        scenario.waitUntil("no item is pending", () -> scenario.getMarkCount() == 0);
        scenario.finishScenario();
    }

    @Test
    void movesReplicasOverWorkingLink() {
        assertReplicasMove(false);
    }

    @Test
    void movesReplicasWhileLinkBetweenSourceAndTargetIsDown() {
        assertReplicasMove(true);
    }

    @Test
    void movesReplicasWhileLinkBetweenLeaderAndTargetInAnotherSiteIsDown() {
        var link = List.of(
                scenario.getLeader(COORDINATOR_SHARD),
                scenario.cluster.listSite(Scenario.SITE_C).getLast());
        scenario.cluster.network.partitions.add(
                (sender, receiver) -> !sender.equals(receiver) && link.contains(sender) && link.contains(receiver));
        assertNodeIsRemoved(scenario.cluster.listSite(Scenario.SITE_C).getFirst());
    }

    private void assertReplicasMove(boolean isLinkDown) {
        SimulatedMachine source = scenario.getLeader(COORDINATOR_SHARD);
        scenario.cluster.network.partitions.add((sender, receiver) ->
                isLinkDown && !sender.equals(receiver) && sender.site == source.site && receiver.site == source.site);
        assertNodeIsRemoved(source);
    }

    private void assertNodeIsRemoved(SimulatedMachine source) {
        new SimulatedOperator(scenario.cluster, scenario.simulation.inspector).removeNode(source);
        scenario.scheduler.runFor(120 * SECOND);

        var topology = scenario.cluster
                .listSite(Scenario.SITE_B)
                .getLast()
                .getProcess()
                .getNode()
                .getMap()
                .topology();
        assertThat(topology.hasState(source.getId(), NodeEntry.State.REMOVED))
                .as("moves=%s", topology.getMoves())
                .isTrue();
    }
}
