package wold.raft.replication;

import org.agrona.collections.Long2ObjectHashMap;
import wold.codec.ByteReader;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;

/**
 * Tells followers which WAL batch a leader's loop has synced, with one message per sync and peer loop for all shards.
 * Batch numbers restart with the process, so a loop is identified by its nonce. Reports are cumulative, and a lost one
 * only delays inference.
 */
public final class SyncReports {
    /** The WAL of one loop of another node. */
    private final class Source {
        final PositionQueue inferences =
                new PositionQueue(loop, (group, index, _) -> group.follower.inferCommit(index));
        long syncedBatch;
        long reportNanos;
    }

    private final RaftLoop loop;
    private final Long2ObjectHashMap<Source> sourcesByNonce = new Long2ObjectHashMap<>();
    private long reportedBatch;
    private long expiryNanos;

    public SyncReports(RaftLoop loop) {
        this.loop = loop;
    }

    /** Reports to each peer loop that was sent entries of a batch that had not been reported. */
    public void sendReports(long syncedBatch) {
        for (Peer peer : loop.peers) {
            for (int loopIndex = 0; loopIndex < peer.getLoopCount(); loopIndex++) {
                if (peer.getAwaitedBatch(loopIndex) > reportedBatch) {
                    loop.outbox
                            .beginMessage(peer.nodeId, loopIndex, RaftMessage.SYNC_REPORT)
                            .writeLong(loop.nonce)
                            .writeVarint(syncedBatch);
                    loop.outbox.endMessage();
                }
            }
        }
        reportedBatch = syncedBatch;
    }

    public void handleReport(ByteReader body) {
        Source source = getOrCreateSource(body.readLong());
        source.syncedBatch = Math.max(source.syncedBatch, body.readVarlong());
        source.reportNanos = loop.nowNanos;
        source.inferences.drainThrough(source.syncedBatch);
    }

    /** Calls {@link Follower#inferCommit} once the loop {@code leaderNonce} has reported {@code leaderBatch}. */
    void inferAfterReport(RaftGroup group, long index, long leaderNonce, long leaderBatch) {
        Source source = getOrCreateSource(leaderNonce);
        if (leaderBatch <= source.syncedBatch) {
            group.follower.inferCommit(index);
        } else {
            source.inferences.addPosition(leaderBatch, group, index, leaderBatch);
        }
    }

    /** Discards the loops that sent no report for an election timeout, with their queued inferences. */
    public void expireSources() {
        long timeoutNanos = loop.settings.electionTimeoutNanos();
        if (loop.nowNanos >= expiryNanos) {
            expiryNanos = loop.nowNanos + timeoutNanos;
            sourcesByNonce.values().removeIf(source -> loop.nowNanos - source.reportNanos > timeoutNanos);
        }
    }

    private Source getOrCreateSource(long nonce) {
        Source source = sourcesByNonce.get(nonce);
        if (source == null) {
            source = new Source();
            source.reportNanos = loop.nowNanos;
            sourcesByNonce.put(nonce, source);
        }
        return source;
    }
}
