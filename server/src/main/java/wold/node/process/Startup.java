package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.node.Node;
import wold.node.NodeStatus;
import wold.node.warmup.WarmUp;
import wold.node.warmup.WarmUpPause;
import wold.raft.ReplicaStatus;
import wold.runtime.PeerStatus;
import wold.time.ClusterClock;

/** Keeps leaders and clients away from a started node for as long as other nodes would serve them better. */
final class Startup {
    private static final Logger LOG = LoggerFactory.getLogger(Startup.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    /** Covers the time from the leaders' first messages until they send what the node has missed. */
    private static final long SETTLE_NANOS = MILLISECONDS.toNanos(700);

    private static final long CONTACT_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long CATCH_UP_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long WARM_UP_TIMEOUT_NANOS = SECONDS.toNanos(120);
    /** More entries than this in {@link #SETTLE_NANOS} mean that other nodes serve over 1,000 transactions/s. */
    private static final long BUSY_ENTRY_COUNT = 5000;

    /** A backlog of this many replayed entries takes uncompiled code about 0.2 s. */
    private static final long MAX_RECOVERY_BACKLOG = 20_000;

    private static final long RECOVERY_TIMEOUT_NANOS = SECONDS.toNanos(10);
    /** Nodes that started this much earlier have not warmed up either. */
    private static final long MAX_START_SKEW_MILLIS = 10_000;

    private final Node node;
    private final List<ServerLoop> loops;
    private final CompletableFuture<Void> recovery = new CompletableFuture<>();
    private volatile boolean isAdmittingClients;
    /** Whether the node is ready before the end of its warm-up, because no other node would serve better. */
    private volatile boolean isServingEarly;

    private volatile boolean isWarmingUp;
    private volatile boolean isInLastWarmUpPhase;

    Startup(Node node, List<ServerLoop> loops) {
        this.node = node;
        this.loops = loops;
        loops.forEach(loop -> loop.gateway.setCatchUpCheck(() -> !isAdmittingClients));
    }

    /** Returns null once the node can take both clients and leaders. */
    @Nullable
    String findUnreadyReason() {
        if (isAdmittingClients && (isServingEarly || !isWarmingUp)) {
            return null;
        }
        return isWarmingUp ? "catching up and warming up after its start" : "catching up after its start";
    }

    boolean isWarmingUp() {
        return isWarmingUp;
    }

    /** Called before the loops start, so that the compiler's first profiles include the leader's branches. */
    void startWarmUp(int replicaCount) {
        isWarmingUp = true;
        setReadyToLead(false);
        var pause = new WarmUpPause(
                this::getServingLagNanos, this::isServingWriteLoad, node::hasLeaders, LockSupport::parkNanos);
        Runnable beforeStep = () -> {
            recovery.join();
            pause.yieldToWrites();
        };
        WarmUp.startWarmUp(replicaCount, beforeStep, () -> isInLastWarmUpPhase = true, () -> {
            setReadyToLead(true);
            isWarmingUp = false;
        });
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
                        < (getClusterClock().hasReference() ? RECOVERY_TIMEOUT_NANOS : CONTACT_TIMEOUT_NANOS)) {
            long backlog = listReplicas().stream()
                    .mapToLong(replica -> Math.max(
                            0, replayedIndexByShard.getOrDefault(replica.shard(), 0L) - replica.appliedIndex()))
                    .sum();
            if (backlog <= MAX_RECOVERY_BACKLOG) {
                break;
            }
            LockSupport.parkNanos(5 * POLL_INTERVAL_NANOS);
        }
        recovery.complete(null);
    }

    /**
     * Blocks while the node has a backlog, and in a busy cluster also until the last phase of its warm-up. Clients come
     * before leaders, so that the HTTP layer, which the warm-up does not run, is not compiled while the leaders arrive.
     */
    void admitClients(boolean isFounder) {
        // Returns only after the replay, which must not count as time without a backlog.
        long entryCount = countEntries();
        long startNanos = System.nanoTime();
        // A node that is joining has no replica from which to tell whether the cluster is busy.
        boolean isJoining = !isFounder && entryCount == 0;
        while (entryCount > 0 && !knowsMostLeaders() && System.nanoTime() - startNanos < CONTACT_TIMEOUT_NANOS) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        waitForCatchUp(System.nanoTime(), entryCount, isJoining);
        boolean wasBusy = isJoining;
        while (isWarmingUp
                && !isInLastWarmUpPhase
                && !isNeeded(isJoining)
                && System.nanoTime() - startNanos < WARM_UP_TIMEOUT_NANOS) {
            long previousEntryCount = entryCount;
            entryCount = countEntries();
            // A pause of a cluster that was busy must not bring clients to uncompiled code.
            wasBusy |= entryCount - previousEntryCount >= BUSY_ENTRY_COUNT;
            if (!wasBusy) {
                break;
            }
            LockSupport.parkNanos(SETTLE_NANOS);
        }
        isServingEarly = !isInLastWarmUpPhase;
        isAdmittingClients = true;
        LOG.info("admitting clients");
        // In a cold cluster, clients compile a leader's code sooner than the warm-up does.
        while (isWarmingUp && isClusterCold() && !node.hasLeaders()) {
            LockSupport.parkNanos(5 * POLL_INTERVAL_NANOS);
        }
        if (isClusterCold()) {
            setReadyToLead(true);
        }
    }

    /** Does not wait if no other node would serve the clients, as after a restart of all nodes. Their retries cause lag too. */
    private void waitForCatchUp(long startNanos, long initialEntryCount, boolean isJoining) {
        long laggingNanos = startNanos;
        long sampleNanos = System.nanoTime();
        long entryCount = initialEntryCount;
        while (System.nanoTime() - startNanos < CATCH_UP_TIMEOUT_NANOS
                && System.nanoTime() - laggingNanos < SETTLE_NANOS
                && !isNeeded(isJoining)) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            if (isLagging()) {
                laggingNanos = System.nanoTime();
            }
            if (System.nanoTime() - sampleNanos > 3 * SETTLE_NANOS) {
                long previousEntryCount = entryCount;
                entryCount = countEntries();
                sampleNanos = System.nanoTime();
                if (entryCount - previousEntryCount < BUSY_ENTRY_COUNT) {
                    return;
                }
            }
        }
    }

    private long getServingLagNanos() {
        return isServingEarly
                ? loops.stream()
                        .mapToLong(loop -> loop.components.getLoadControl().getMeanLagNanos())
                        .max()
                        .orElseThrow()
                : 0;
    }

    private boolean isServingWriteLoad() {
        return isServingEarly
                && loops.stream()
                        .anyMatch(loop -> loop.components
                                .getLoadControl()
                                .getBackgroundQueue()
                                .hasWriteLoad());
    }

    /** Returns whether the other nodes would serve clients no better. The metadata group does not count, since it moves at once. */
    private boolean isNeeded(boolean isJoining) {
        return node.hasLeaders() || (!isJoining && getClusterClock().isSynchronized() && isClusterCold());
    }

    /** Returns true unless some node is known to have started well before this one. */
    private boolean isClusterCold() {
        return getClusterClock().getClusterUptimeMillis() < node.getUptimeMillis() + MAX_START_SKEW_MILLIS;
    }

    private ClusterClock getClusterClock() {
        return node.getTransport().getClusterClock();
    }

    private void setReadyToLead(boolean isReady) {
        loops.forEach(
                loop -> loop.thread.execute(() -> loop.components.getRaft().setWarmingUp(!isReady)));
    }

    private boolean isLagging() {
        return loops.stream()
                .anyMatch(loop ->
                        loop.submitQuery(loop.components.getRaft()::isLagging).join());
    }

    private boolean knowsMostLeaders() {
        List<ReplicaStatus> replicas = listReplicas();
        return 2
                        * replicas.stream()
                                .filter(replica -> replica.leaderId() != PeerStatus.NO_NODE)
                                .count()
                >= replicas.size();
    }

    private long countEntries() {
        return listReplicas().stream().mapToLong(ReplicaStatus::lastIndex).sum();
    }

    private List<ReplicaStatus> listReplicas() {
        CompletableFuture<NodeStatus> status = new CompletableFuture<>();
        node.collectStatus(status::complete);
        return status.join().replicas();
    }
}
