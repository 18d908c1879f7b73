package wold.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import wold.node.Node;
import wold.node.NodeStatus;
import wold.node.warmup.WarmUp;
import wold.node.warmup.WarmUpPause;
import wold.raft.ReplicaStatus;
import wold.runtime.LoopStorage;
import wold.runtime.PeerStatus;
import wold.time.Clock;
import wold.time.ClusterClock;

/** Starts a node's warm-up, delays its client port after a restart of all nodes, and reports its state to {@link Readiness}. */
final class Startup implements Readiness.StartingNode {
    /** A backlog of this many replayed entries takes uncompiled code about 0.2 s. */
    private static final long MAX_RECOVERY_BACKLOG = 20_000;

    private static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(10);
    /** Nodes that started this much earlier have not warmed up either. */
    private static final long MAX_START_SKEW_MILLIS = 10_000;

    private final Node node;
    private final List<ServerLoop> loops;
    private final CompletableFuture<Void> recovery = new CompletableFuture<>();
    private final Readiness readiness;

    Startup(Node node, List<ServerLoop> loops, Clock clock) {
        this.node = node;
        this.loops = loops;
        readiness = new Readiness(this, clock, LockSupport::parkNanos);
        loops.forEach(loop -> loop.gateway.setCatchUpCheck(() -> !readiness.isAdmittingClients()));
    }

    Readiness getReadiness() {
        return readiness;
    }

    /** Called before the loops start, so that the compiler's first profiles include the leader's branches. */
    void startWarmUp(int replicaCount) {
        readiness.recordShadowWarmUp();
        var pause = new WarmUpPause(
                this::getServingLagNanos, this::isServingWriteLoad, node::hasLeaders, LockSupport::parkNanos);
        Runnable beforeStep = () -> {
            recovery.join();
            pause.yieldToWrites();
        };
        WarmUp.startWarmUp(replicaCount, beforeStep, readiness::recordLastWarmUpPhase, readiness::finishWarmUp);
    }

    /**
     * After a restart of all nodes under load, blocks until the replayed entries are applied. The client port stays closed
     * meanwhile, because refusing every client's retries would take most of the loops' time (journal/restart.md).
     */
    void waitForRecovery() {
        long startNanos = System.nanoTime();
        Map<Integer, Long> replayedIndexByShard =
                listReplicas().stream().collect(Collectors.toMap(ReplicaStatus::shard, ReplicaStatus::lastIndex));
        while (isClusterCold()
                && System.nanoTime() - startNanos
                        < (getClusterClock().hasReference()
                                ? RECOVERY_TIMEOUT_NANOS
                                : Readiness.CONTACT_TIMEOUT_NANOS)) {
            long backlog = listReplicas().stream()
                    .mapToLong(replica -> Math.max(
                            0, replayedIndexByShard.getOrDefault(replica.shard(), 0L) - replica.appliedIndex()))
                    .sum();
            if (backlog <= MAX_RECOVERY_BACKLOG) {
                break;
            }
            LockSupport.parkNanos(5 * Readiness.POLL_INTERVAL_NANOS);
        }
        recovery.complete(null);
    }

    private long getServingLagNanos() {
        return readiness.isServingEarly()
                ? loops.stream()
                        .mapToLong(loop -> loop.components.getLoadControl().getMeanLagNanos())
                        .max()
                        .orElseThrow()
                : 0;
    }

    private boolean isServingWriteLoad() {
        return readiness.isServingEarly()
                && loops.stream()
                        .anyMatch(loop -> loop.components
                                .getLoadControl()
                                .getBackgroundQueue()
                                .hasWriteLoad());
    }

    @Override
    public boolean hasLeaders() {
        return node.hasLeaders();
    }

    @Override
    public boolean isClockSynchronized() {
        return getClusterClock().isSynchronized();
    }

    @Override
    public long getCompilationMillis() {
        return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
    }

    @Override
    public boolean isClusterCold() {
        return getClusterClock().getClusterUptimeMillis() < node.getUptimeMillis() + MAX_START_SKEW_MILLIS;
    }

    private ClusterClock getClusterClock() {
        return node.getTransport().getClusterClock();
    }

    @Override
    public void setReadyToLead(boolean isReady) {
        loops.forEach(
                loop -> loop.thread.execute(() -> loop.components.getRaft().setWarmingUp(!isReady)));
    }

    @Override
    public boolean isLagging() {
        return loops.stream()
                .anyMatch(loop -> loop.submitQuery(() -> loop.components.isLagging()
                                || loop.components.getStorage().getPressure()
                                        == LoopStorage.Pressure.CHECKPOINT_BACKLOG)
                        .join());
    }

    @Override
    public boolean knowsMostLeaders() {
        List<ReplicaStatus> replicas = listReplicas();
        return 2
                        * replicas.stream()
                                .filter(replica -> replica.leaderId() != PeerStatus.NO_NODE)
                                .count()
                >= replicas.size();
    }

    @Override
    public long countEntries() {
        return listReplicas().stream().mapToLong(ReplicaStatus::lastIndex).sum();
    }

    private List<ReplicaStatus> listReplicas() {
        CompletableFuture<NodeStatus> status = new CompletableFuture<>();
        node.collectStatus(status::complete);
        return status.join().replicas();
    }
}
