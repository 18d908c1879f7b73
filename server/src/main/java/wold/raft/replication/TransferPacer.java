package wold.raft.replication;

import wold.raft.RaftLoop;

/**
 * Spaces one loop's planned leadership transfers to one peer. Each transfer stalls its shard for a few round trips, so
 * all shards at once would stall every transaction (journal/failover.md).
 */
public final class TransferPacer {
    /** All of a loop's groups move within this share of a heartbeat interval. Until then leaders are in two sites. */
    private static final double HEARTBEATS_PER_HANDOVER = 0.5;
    /** A lagging peer gets its leaders more slowly, but does get them, because split leaders cost latency. */
    private static final int LAGGING_SLOWDOWN_FACTOR = 16;

    private final RaftLoop loop;
    private long nextTransferNanos;

    public TransferPacer(RaftLoop loop) {
        this.loop = loop;
    }

    /** Returns whether a transfer may start now, and if so counts it. */
    public boolean tryAcquireTransfer(boolean isPeerLagging) {
        if (loop.nowNanos < nextTransferNanos) {
            return false;
        }
        long handoverNanos = (long) (HEARTBEATS_PER_HANDOVER
                * loop.settings.heartbeatNanos()
                * (isPeerLagging ? LAGGING_SLOWDOWN_FACTOR : 1));
        // The credit of one retry interval allows several transfers in one tick.
        nextTransferNanos = Math.max(nextTransferNanos, loop.nowNanos - loop.settings.retryNanos())
                + handoverNanos / loop.groupCount;
        return true;
    }
}
