package wold.raft;

/**
 * Spaces one loop's planned leadership transfers to one peer. Each transfer stalls its shard for a few round trips, and
 * a node that has not led since it started runs the leader's code uncompiled, so all shards at once would overload it
 * (journal/failover.md).
 */
final class TransferPacer {
    /** All of a loop's groups move within this many heartbeat intervals, unless the peer lags. */
    private static final int HEARTBEATS_PER_HANDOVER = 3;
    /** A peer that lags for this many heartbeat intervals gets its leaders anyway, because split leaders cost latency. */
    private static final int MAX_LAGGING_HEARTBEATS = 30;

    /** A shutdown waits for a lagging peer only during this many heartbeat intervals. */
    private static final int MAX_SHUTDOWN_HEARTBEATS = 10;

    private static final long NEVER = Long.MAX_VALUE;

    private final RaftLoop loop;
    private long nextTransferNanos;
    private long laggingSinceNanos = NEVER;
    private long lastRequestNanos;

    TransferPacer(RaftLoop loop) {
        this.loop = loop;
    }

    /** Returns whether a transfer may start now, and if so counts it. */
    boolean tryAcquireTransfer(boolean isPeerLagging) {
        long heartbeatNanos = loop.settings.heartbeatNanos();
        if (!isPeerLagging || loop.nowNanos - lastRequestNanos > heartbeatNanos) {
            laggingSinceNanos = NEVER;
        }
        lastRequestNanos = loop.nowNanos;
        boolean isShutdownOverdue = loop.isShuttingDown
                && loop.nowNanos - loop.shutdownStartNanos > MAX_SHUTDOWN_HEARTBEATS * heartbeatNanos;
        if (isPeerLagging && !isShutdownOverdue) {
            laggingSinceNanos = Math.min(laggingSinceNanos, loop.nowNanos);
            if (loop.nowNanos - laggingSinceNanos < MAX_LAGGING_HEARTBEATS * heartbeatNanos) {
                return false;
            }
        }
        if (loop.nowNanos < nextTransferNanos) {
            return false;
        }
        // The credit of one retry interval allows several transfers in one tick.
        nextTransferNanos = Math.max(nextTransferNanos, loop.nowNanos - loop.settings.retryNanos())
                + HEARTBEATS_PER_HANDOVER * heartbeatNanos / loop.groupCount;
        return true;
    }
}
