package wold.simulation;

import static wold.simulation.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;

import java.lang.reflect.Field;
import java.util.Optional;
import java.util.function.Supplier;
import wold.raft.RaftHost;
import wold.raft.RaftLoop;
import wold.raft.RaftSettings;

/**
 * Requires all work to end within the liveness timeout. Small limits can make that impossible, so a seed may exceed it by the
 * allowance of a {@link CatchUpTimer}, but only if its replay meets the plain timeout with the transfer limits of production.
 */
final class QuiescenceCheck {
    static final long NEVER_NANOS = Long.MAX_VALUE;

    /** Whoever sets it must replay the run with {@link #getFirstOverrunNanos} as {@link #productionLimitsNanos}. */
    boolean allowsSlowTransfers;

    /** The waits that start at or after this time run with the transfer limits of production. */
    long productionLimitsNanos = NEVER_NANOS;

    private final SimulatedCluster cluster;
    private final ClusterInspector inspector;
    private long firstOverrunNanos = NEVER_NANOS;

    QuiescenceCheck(SimulatedCluster cluster, ClusterInspector inspector) {
        this.cluster = cluster;
        this.inspector = inspector;
    }

    /** Returns the start of the first wait that exceeded the plain timeout, or {@link #NEVER_NANOS}. */
    long getFirstOverrunNanos() {
        return firstOverrunNanos;
    }

    void waitUntilQuiescent() {
        waitForTransfers(inspector::findUnfinishedWork);
    }

    /** Waits for work that can include the catch-up of replicas. {@code findUnfinishedWork} describes what remains. */
    void waitForTransfers(Supplier<Optional<String>> findUnfinishedWork) {
        Scheduler scheduler = cluster.scheduler;
        long startNanos = scheduler.getNanos();
        var timer = new CatchUpTimer(scheduler, cluster.settings);
        cluster.listLoops()
                .forEach(loop -> loop.getNodeLoop().getRaft().listStatuses().forEach(timer::recordReplica));
        cluster.network.catchUpTimer = timer;
        for (var work = findUnfinishedWork.get(); work.isPresent(); work = findUnfinishedWork.get()) {
            long elapsedNanos = scheduler.getNanos() - startNanos;
            if (elapsedNanos > LIVENESS_TIMEOUT_NANOS) {
                firstOverrunNanos = Math.min(firstOverrunNanos, startNanos);
                if (!allowsSlowTransfers || timer.getElapsedNanos() > LIVENESS_TIMEOUT_NANOS) {
                    throw new SimulationFailure(
                            "timeout after " + elapsedNanos / Scheduler.MILLISECOND + " ms: " + work.get());
                }
            }
            if (startNanos >= productionLimitsNanos) {
                cluster.listLoops()
                        .forEach(
                                loop -> applyProductionLimits(loop.getNodeLoop().getRaft()));
            }
            scheduler.runFor(Scheduler.POLL_NANOS);
        }
        cluster.network.catchUpTimer = null;
    }

    /** Changes only the windows and the size of a chunk. It needs reflection, because production never changes its settings. */
    private static void applyProductionLimits(RaftHost raft) {
        try {
            var loop = (RaftLoop) openField(RaftHost.class, "loop").get(raft);
            RaftSettings current = loop.settings;
            RaftSettings production = RaftSettings.DEFAULT;
            var raised = new RaftSettings(
                    current.lazyDelayNanos(),
                    current.applyIntervalNanos(),
                    current.retryNanos(),
                    current.heartbeatNanos(),
                    current.electionTimeoutNanos(),
                    current.maxLogBytes(),
                    current.maxUncommittedBytes(),
                    current.maxAppendBytes(),
                    production.catchUpWindowBytes(),
                    production.snapshotChunkBytes(),
                    production.snapshotWindowChunks(),
                    current.maxSnapshotCount());
            openField(RaftLoop.class, "settings").set(loop, raised);
        } catch (ReflectiveOperationException exception) {
            throw new SimulationFailure("cannot replace RaftLoop.settings", exception);
        }
    }

    private static Field openField(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
