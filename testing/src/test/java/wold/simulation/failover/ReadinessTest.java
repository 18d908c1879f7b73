package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.node.NodeStatus;
import wold.raft.ReplicaStatus;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedOperator;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.storage.StorageStatistics;
import wold.storage.checkpoint.ReplaySize;

class ReadinessTest {
    private final Scheduler scheduler = new Scheduler(1, null);
    private final Simulation simulation = new Simulation(scheduler, SimulationSettings.createLarge(2, 1, 4));

    @Test
    void gatewayIsNotReadyWhileShardsHaveNoLeader() {
        SimulatedMachine gateway = startCluster(true);
        List<SimulatedMachine> voters = simulation.cluster.listMachines(
                machine -> machine.site != gateway.site && !machine.member.gatewayOnly());

        Scenario.killMachine(voters.getFirst());
        scheduler.runFor(15 * SECOND);
        assertThat(collectStatus(gateway).isReady()).isTrue();

        Scenario.killMachine(voters.getLast());
        scheduler.runFor(15 * SECOND);
        assertThat(collectStatus(gateway).loops()).allMatch(NodeStatus.Loop::canReachMajority);
        assertThat(collectStatus(gateway).canServeClients()).isFalse();

        voters.forEach(SimulatedMachine::startProcess);
        scheduler.runFor(15 * SECOND);
        assertThat(collectStatus(gateway).isReady()).isTrue();
    }

    @Test
    void nodeServesClientsWhileLeadersFailOverAndReturn() {
        startCluster(false);
        List<SimulatedMachine> firstSite = simulation.cluster.listSite(Scenario.SITE_A);
        List<SimulatedMachine> otherMachines = simulation.cluster.listMachines(
                machine -> machine.site != Scenario.SITE_A && !machine.member.gatewayOnly());

        firstSite.forEach(machine -> machine.killProcess(10 * SECOND));
        int waitingCount = 0;
        for (int index = 0; index < 600; index++) {
            scheduler.runFor(SECOND / 20);
            for (SimulatedMachine machine : otherMachines) {
                NodeStatus status = collectStatus(machine);
                assertThat(status.canServeClients()).isTrue();
                waitingCount += status.isReady() ? 0 : 1;
            }
        }
        assertThat(waitingCount).isPositive();
    }

    @Test
    void nodeServesNoClientsIfAnElectionDoesNotEnd() {
        SimulatedMachine machine = startCluster(false);

        simulation
                .cluster
                .listMachines(other -> other.site != machine.site && !other.member.gatewayOnly())
                .forEach(Scenario::killMachine);
        scheduler.runFor(6 * SECOND);

        assertThat(collectStatus(machine).getWaitingReplicas()).isNotEmpty().noneMatch(ReplicaStatus::isChangingLeader);
        assertThat(collectStatus(machine).canServeClients()).isFalse();
    }

    @Test
    void nodeIsNotReadyWhileADiskOperationBlocks() {
        NodeStatus status = collectStatus(startCluster(false));
        var storage = new StorageStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 6 * SECOND, 0, 0, new ReplaySize(0, 0, 0));

        assertThat(new NodeStatus(
                                status.self(), status.map(), status.replicas(), status.peers(), status.loops(), storage)
                        .canServeClients())
                .isFalse();
    }

    /** Only pings carry cluster time, and the probes of idle nodes connect only some of them. */
    @ParameterizedTest
    @ValueSource(ints = {2, 7, 46})
    void idleNodesGetClusterTimeAfterALateBootstrap(int nodesPerSite) {
        var idleSimulation = new Simulation(scheduler, SimulationSettings.createLarge(nodesPerSite, 1, 12));
        idleSimulation.cluster.machines.forEach(SimulatedMachine::startProcess);
        scheduler.runFor(20 * SECOND);

        new SimulatedOperator(idleSimulation.cluster, idleSimulation.inspector).repeatBootstrapOrder();
        scheduler.runFor(20 * SECOND);

        assertThat(idleSimulation.cluster.machines)
                .allMatch(machine -> machine.getProcess()
                        .getNode()
                        .getTransport()
                        .getClusterClock()
                        .isSynchronized());
    }

    /** Returns a ready node. */
    private SimulatedMachine startCluster(boolean gatewayOnly) {
        simulation.startCluster();
        scheduler.runFor(10 * SECOND);
        SimulatedMachine machine = simulation
                .cluster
                .listMachines(candidate -> candidate.member.gatewayOnly() == gatewayOnly)
                .getFirst();
        assertThat(collectStatus(machine).isReady()).isTrue();
        return machine;
    }

    private NodeStatus collectStatus(SimulatedMachine machine) {
        return simulation.cluster.awaitResult(
                () -> "no status of " + machine.member, machine.getProcess().getNode()::collectStatus);
    }
}
