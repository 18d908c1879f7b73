package wold.raft.replication;

import wold.raft.RaftLoop;

/**
 * Spaces one loop's planned leadership transfers to one peer. Each transfer stalls its shard for a few round trips, so
 * all shards at once would stall every transaction (journal/failover.md).
 */
public final class TransferPacer {
    /** All of a loop's groups move within this many heartbeat intervals. Until then wide transactions hold their marks longer. */
    private static final double HEARTBEATS_PER_HANDOVER = 0.5;
    /**
     * The same while either node lags, because the resends to stalled shards add to its load, and for a target with
     * uncompiled code, which would report its lag only after it has received most leaders.
     */
    private static final double HEARTBEATS_PER_LAGGING_HANDOVER = 8;

    private final RaftLoop loop;
    private long nextTransferNanos;

    public TransferPacer(RaftLoop loop) {
        this.loop = loop;
    }

    /** Returns whether a transfer may start now, and if so counts it. */
    public boolean tryAcquireTransfer(boolean isShed, Progress target) {
        if (isShed && loop.isLagging() && !target.isLagging()) {
            // The transactions of these shards are delayed already, and their backlog grows until they have moved.
            return true;
        }
        if (loop.nowNanos < nextTransferNanos) {
            return false;
        }
        boolean isUrgent = (isShed && loop.isLagging()) || loop.isShuttingDown;
        // A stopping node still serves its shards, and has time for the slow handover.
        // Even a warm successor compiles some code, and cannot carry a heavy load meanwhile.
        boolean isTargetSlow = target.isLagging()
                || target.isUncompiled()
                || target.isWarmingUp()
                || (loop.isShuttingDown && loop.wasHeavilyLoaded);
        double heartbeatCount = isTargetSlow || (loop.isLagging() && !isUrgent)
                ? HEARTBEATS_PER_LAGGING_HANDOVER
                : HEARTBEATS_PER_HANDOVER;
        long handoverNanos = (long) (heartbeatCount * loop.settings.heartbeatNanos());
        // The credit allows several transfers in one tick. An urgent handover also makes up for the long ticks of a
        // starved loop.
        boolean isContinued = isUrgent && loop.nowNanos - nextTransferNanos < loop.settings.heartbeatNanos();
        long startNanos = isContinued
                ? nextTransferNanos
                : Math.max(nextTransferNanos, loop.nowNanos - loop.settings.retryNanos());
        nextTransferNanos = startNanos + handoverNanos / loop.groupCount;
        return true;
    }
}
