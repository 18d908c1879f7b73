package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.node.Node;
import wold.node.NodeStatus;
import wold.node.warmup.WarmUp;
import wold.raft.ReplicaStatus;
import wold.runtime.PeerStatus;

/** Keeps leaders and clients away from a started node for as long as other nodes would serve them better. */
final class Startup {
    private static final Logger LOG = LoggerFactory.getLogger(Startup.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    /** Covers the time from the leaders' first messages until they send what the node has missed. */
    private static final long SETTLE_NANOS = MILLISECONDS.toNanos(700);

    private static final long CONTACT_TIMEOUT_NANOS = SECONDS.toNanos(5);
    private static final long CATCH_UP_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long WARM_UP_TIMEOUT_NANOS = SECONDS.toNanos(60);
    /** More entries than this in {@link #SETTLE_NANOS} mean that other nodes serve over 1,000 transactions/s. */
    private static final long BUSY_ENTRY_COUNT = 5000;

    private final Node node;
    private final List<ServerLoop> loops;
    private volatile boolean isAdmittingClients;
    private volatile boolean isWarmingUp;
    private volatile boolean isInLastWarmUpPhase;

    Startup(Node node, List<ServerLoop> loops) {
        this.node = node;
        this.loops = loops;
        loops.forEach(loop -> loop.gateway.setCatchUpCheck(() -> !isAdmittingClients));
    }

    boolean isAdmittingClients() {
        return isAdmittingClients;
    }

    boolean isWarmingUp() {
        return isWarmingUp;
    }

    /** Called before the loops start, so that the compiler's first profiles include the leader's branches. */
    void startWarmUp(int replicaCount) {
        isWarmingUp = true;
        loops.forEach(
                loop -> loop.thread.execute(() -> loop.components.getRaft().setWarmingUp(true)));
        WarmUp.startWarmUp(replicaCount, this::getServingLagNanos, () -> isInLastWarmUpPhase = true, () -> {
            loops.forEach(
                    loop -> loop.thread.execute(() -> loop.components.getRaft().setWarmingUp(false)));
            isWarmingUp = false;
        });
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
        waitForCatchUp(System.nanoTime(), entryCount);
        while (isWarmingUp
                && !isInLastWarmUpPhase
                && !hasLeaders()
                && System.nanoTime() - startNanos < WARM_UP_TIMEOUT_NANOS) {
            long previousEntryCount = entryCount;
            entryCount = countEntries();
            if (!isJoining && entryCount - previousEntryCount < BUSY_ENTRY_COUNT) {
                break;
            }
            LockSupport.parkNanos(SETTLE_NANOS);
        }
        isAdmittingClients = true;
        LOG.info("admitting clients");
    }

    /** Does not wait if no other node would serve the clients, as after a restart of all nodes. Their retries cause lag too. */
    private void waitForCatchUp(long startNanos, long initialEntryCount) {
        long laggingNanos = startNanos;
        long sampleNanos = System.nanoTime();
        long entryCount = initialEntryCount;
        while (System.nanoTime() - startNanos < CATCH_UP_TIMEOUT_NANOS
                && System.nanoTime() - laggingNanos < SETTLE_NANOS
                && !hasLeaders()) {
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
        return isAdmittingClients && !isInLastWarmUpPhase
                ? loops.stream()
                        .mapToLong(loop -> loop.components.getLoadControl().getMeanLagNanos())
                        .max()
                        .orElseThrow()
                : 0;
    }

    private boolean hasLeaders() {
        return loops.stream()
                .anyMatch(loop -> loop.submitQuery(loop.components.getRaft()::getLeaderCount)
                                .join()
                        > 0);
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
