package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import wold.node.process.Readiness;
import wold.raft.RaftHost;
import wold.raft.ReplicaStatus;
import wold.runtime.PeerStatus;
import wold.simulation.OpenLoad.Phase;

/** Applies a process's {@link Readiness} to the machines of one site, which have just started in a running cluster without a warm-up. */
public final class StartingSite implements Readiness.StartingNode {
    private final OpenLoad load;
    private final List<SimulatedMachine> machines;
    private final long startNanos;
    private final long compilationNanos;

    /** The compilers are busy for {@code compilationNanos}. */
    public StartingSite(OpenLoad load, int site, long compilationNanos) {
        this.load = load;
        this.compilationNanos = compilationNanos;
        machines = load.cluster.listSite(site);
        startNanos = load.scheduler.getNanos();
    }

    /** Runs the load until the machines are ready. */
    public List<Phase> runUntilReady(int ratePerSecond) {
        List<Phase> phases = new ArrayList<>();
        Readiness[] readiness = new Readiness[1];
        var clock = machines.getFirst()
                .getProcess()
                .loops
                .getFirst()
                .getNodeLoop()
                .getContext()
                .clock();
        readiness[0] = new Readiness(this, clock, nanos -> {
            machines.forEach(machine -> load.setRefusingClients(machine, !readiness[0].isAdmittingClients()));
            phases.add(load.runPhase(ratePerSecond, nanos));
        });
        readiness[0].admitClients(/* isFounder= */ true);
        machines.forEach(machine -> load.setRefusingClients(machine, false));
        return phases;
    }

    @Override
    public long countEntries() {
        return streamReplicas().mapToLong(ReplicaStatus::lastIndex).sum();
    }

    @Override
    public boolean knowsMostLeaders() {
        return 2
                        * streamReplicas()
                                .filter(replica -> replica.leaderId() != PeerStatus.NO_NODE)
                                .count()
                >= streamReplicas().count();
    }

    @Override
    public boolean isLagging() {
        return machines.stream()
                .flatMap(machine -> machine.getProcess().loops.stream())
                .anyMatch(loop -> loop.getNodeLoop().isLagging());
    }

    @Override
    public boolean hasLeaders() {
        return machines.stream()
                .anyMatch(machine -> machine.getProcess().getNode().hasLeaders());
    }

    @Override
    public boolean isClusterCold() {
        return false;
    }

    @Override
    public boolean isClockSynchronized() {
        return true;
    }

    @Override
    public long getCompilationMillis() {
        return Math.min(load.scheduler.getNanos() - startNanos, compilationNanos) / MILLISECOND;
    }

    @Override
    public void setReadyToLead(boolean isReady) {
        streamHosts().forEach(host -> host.setWarmingUp(!isReady));
    }

    private Stream<ReplicaStatus> streamReplicas() {
        return streamHosts().flatMap(host -> host.listStatuses().stream());
    }

    private Stream<RaftHost> streamHosts() {
        return machines.stream()
                .map(machine ->
                        machine.getProcess().loops.getFirst().getNodeLoop().getRaft());
    }
}
