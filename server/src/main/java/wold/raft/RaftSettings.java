package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Timeouts and limits of one {@link RaftHost}. Byte limits are per loop unless they name a shard or a peer.
 *
 * @param lazyDelayNanos how long an entry that is not urgent may wait for an urgent one
 * @param applyIntervalNanos the interval of a leader's batches of committed entries; a follower's is three times as long
 * @param retryNanos the interval of repeated pre-votes, and the unit of the other retry intervals
 * @param heartbeatNanos the interval of a shard's heartbeat when it has nothing else to send
 * @param electionTimeoutNanos the silence of a shard after which its leader is lost although the node is not suspected
 * @param maxLogBytes the size of all in-memory logs above which entries are dropped although a member lacks them
 * @param maxUncommittedBytes per shard, the size of uncommitted entries above which it accepts no new work
 * @param maxAppendBytes the size at which a batch of entries is split into several messages
 * @param catchUpWindowBytes per peer, the unacknowledged bytes of old entries and snapshots; it also sets the
 *     rate of each peer, and that of all snapshots together
 * @param snapshotChunkBytes the size of one snapshot message
 * @param snapshotWindowChunks per snapshot, the unacknowledged chunks
 * @param maxSnapshotCount the snapshots that are sent at a time
 */
public record RaftSettings(
        long lazyDelayNanos,
        long applyIntervalNanos,
        long retryNanos,
        long heartbeatNanos,
        long electionTimeoutNanos,
        long maxLogBytes,
        int maxUncommittedBytes,
        int maxAppendBytes,
        int catchUpWindowBytes,
        int snapshotChunkBytes,
        int snapshotWindowChunks,
        int maxSnapshotCount) {

    public static final RaftSettings DEFAULT = new RaftSettings(
            MILLISECONDS.toNanos(20),
            MILLISECONDS.toNanos(100),
            MILLISECONDS.toNanos(25),
            MILLISECONDS.toNanos(1_000),
            MILLISECONDS.toNanos(5_000),
            256L << 20,
            8 << 20,
            256 << 10,
            4 << 20,
            128 << 10,
            16,
            16);

    public RaftSettings withMaxLogBytes(long newMaxLogBytes) {
        return new RaftSettings(
                lazyDelayNanos,
                applyIntervalNanos,
                retryNanos,
                heartbeatNanos,
                electionTimeoutNanos,
                newMaxLogBytes,
                maxUncommittedBytes,
                maxAppendBytes,
                catchUpWindowBytes,
                snapshotChunkBytes,
                snapshotWindowChunks,
                maxSnapshotCount);
    }
}
