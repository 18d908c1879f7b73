package wold.raft.replication;

import java.util.ArrayDeque;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.runtime.ShardStore;

/** Streams the applied state to one member, with a window of unacknowledged chunks. */
final class SnapshotSender {
    final long lastIndex;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final Progress member;
    private final Peer peer;
    private final long transferId;
    private final long lastTerm;
    private final ShardStore.SnapshotReader reader;
    private final ArrayDeque<RaftMessage.SnapshotChunk> unacknowledgedChunks = new ArrayDeque<>();
    private int readChunkCount;
    private long progressNanos;
    private long resendNanos;
    private boolean isReading;
    private boolean hasReadEnd;
    private boolean isClosed;

    SnapshotSender(RaftGroup group, Progress member) {
        this.loop = group.loop;
        this.group = group;
        this.member = member;
        this.peer = member.peer;
        this.transferId = ++loop.sentSnapshotCount;
        this.lastIndex = group.getAppliedIndex();
        this.lastTerm = group.log.getTerm(lastIndex);
        group.applier.saveState();
        this.reader = group.storage.getStore().openSnapshot();
        this.progressNanos = loop.nowNanos;
    }

    /** Returns the time without progress after which either side abandons a transfer. */
    static long getTimeoutNanos(RaftSettings settings) {
        return 2 * settings.electionTimeoutNanos();
    }

    void readNextChunk() {
        int chunkBytes = loop.settings.snapshotChunkBytes();
        boolean isPaced = member.isPaced();
        if (!isReading
                && !hasReadEnd
                && unacknowledgedChunks.size() < loop.settings.snapshotWindowChunks()
                && peer.hasWindow()
                && (!isPaced || loop.snapshots.credit.hasCredit())) {
            isReading = true;
            acquireWindow(chunkBytes, isPaced);
            reader.readChunk(chunkBytes, rows -> {
                // The reservation is corrected to the actual size.
                acquireWindow(rows.length - (long) chunkBytes, isPaced);
                onChunkRead(rows);
            });
        }
    }

    void handleReply(RaftMessage.SnapshotReply reply) {
        while (reply.transferId() == transferId
                && !unacknowledgedChunks.isEmpty()
                && unacknowledgedChunks.element().sequence() < reply.writtenChunkCount()) {
            peer.releaseWindow(unacknowledgedChunks.remove().rows().length);
            progressNanos = loop.nowNanos;
        }
        readNextChunk();
    }

    /** Returns whether rows are left, and the member acknowledges them. One with a full disk must not delay the others. */
    boolean isStreaming() {
        return !hasReadEnd
                && (unacknowledgedChunks.isEmpty() || loop.nowNanos - progressNanos < loop.settings.heartbeatNanos());
    }

    boolean hasTimedOut() {
        return !unacknowledgedChunks.isEmpty() && loop.nowNanos - progressNanos > getTimeoutNanos(loop.settings);
    }

    /** The interval grows, because copies only lengthen the queue of a slow receiver. */
    void resendIfDue() {
        long intervalNanos = Math.max(2 * peer.getReplyTimeoutNanos(), 2 * (resendNanos - progressNanos));
        if (loop.nowNanos - Math.max(progressNanos, resendNanos) > intervalNanos) {
            resendNanos = loop.nowNanos;
            unacknowledgedChunks.forEach(chunk -> group.sendMessage(peer.nodeId, chunk));
        }
    }

    void close() {
        isClosed = true;
        loop.snapshots.senders.remove(this);
        unacknowledgedChunks.forEach(chunk -> peer.releaseWindow(chunk.rows().length));
        if (!isReading) {
            reader.close();
        }
    }

    private void acquireWindow(long byteCount, boolean isPaced) {
        if (isPaced) {
            peer.acquireWindow(byteCount);
            loop.snapshots.credit.chargeBytes(byteCount);
        } else {
            peer.acquireUnpacedWindow(byteCount);
        }
    }

    private void onChunkRead(byte[] rows) {
        isReading = false;
        if (isClosed) {
            peer.releaseWindow(rows.length);
            reader.close();
            return;
        }
        if (unacknowledgedChunks.isEmpty()) {
            progressNanos = loop.nowNanos;
        }
        hasReadEnd = rows.length == 0;
        var chunk =
                new RaftMessage.SnapshotChunk(group.getTerm(), transferId, lastTerm, lastIndex, readChunkCount++, rows);
        unacknowledgedChunks.add(chunk);
        group.sendMessage(peer.nodeId, chunk);
        readNextChunk();
    }
}
