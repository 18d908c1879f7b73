package wold.raft.replication;

import java.util.ArrayDeque;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.runtime.ShardStore;

/**
 * Streams the applied state to one member, with a window of unacknowledged chunks. No timeout distinguishes a lost chunk from a
 * slow link, so a chunk is repeated only if a query that was sent after it has arrived without it.
 */
final class SnapshotSender {
    private static final int TIMEOUTS_PER_DELIVERY_TIMEOUT = 12;

    final long lastIndex;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final Progress member;
    private final Peer peer;
    private final long transferId;
    private final long lastTerm;
    /** No chunk is sent before this WAL batch, which holds the last applied entry, is synced. */
    private final long requiredBatch;

    private final ShardStore.SnapshotReader reader;
    private final ArrayDeque<RaftMessage.SnapshotChunk> unacknowledgedChunks = new ArrayDeque<>();
    private int readChunkCount;
    private long progressNanos;
    private long queryNanos;
    /** When the first query since the last progress was answered, or {@code Long.MAX_VALUE}. */
    private long stallNanos = Long.MAX_VALUE;

    private int queryCount;
    /** The queries through this id precede the last transmission of a chunk. */
    private int outdatedQueryId;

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
        this.requiredBatch = group.storage.getLastBatch();
        group.applier.saveState();
        this.reader = group.storage.getStore().openSnapshot();
        this.progressNanos = loop.nowNanos;
    }

    /** Returns the time after which a transfer is abandoned if the receiver does not write what has reached it. */
    static long getTimeoutNanos(RaftSettings settings) {
        return 2 * settings.electionTimeoutNanos();
    }

    /** Returns how long chunks may wait in the queue of a slow link. */
    static long getDeliveryTimeoutNanos(RaftSettings settings) {
        return TIMEOUTS_PER_DELIVERY_TIMEOUT * getTimeoutNanos(settings);
    }

    void readNextChunk() {
        int chunkBytes = loop.settings.snapshotChunkBytes();
        boolean isPaced = member.isPaced();
        if (!isReading
                && !hasReadEnd
                && loop.syncQueue.isSynced(requiredBatch)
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
        if (reply.transferId() != transferId) {
            return;
        }
        while (!unacknowledgedChunks.isEmpty()
                && unacknowledgedChunks.element().sequence() < reply.writtenChunkCount()) {
            peer.releaseWindow(unacknowledgedChunks.remove().rows().length);
            progressNanos = loop.nowNanos;
            stallNanos = Long.MAX_VALUE;
        }
        if (reply.queryId() > outdatedQueryId && !unacknowledgedChunks.isEmpty()) {
            stallNanos = Math.min(stallNanos, loop.nowNanos);
            unacknowledgedChunks.stream()
                    .filter(chunk -> chunk.sequence() >= reply.receivedChunkCount())
                    .forEach(this::sendChunk);
        }
        readNextChunk();
    }

    /** Returns whether rows are left, and the member acknowledges them. One with a full disk must not delay the others. */
    boolean isStreaming() {
        return !hasReadEnd
                && (unacknowledgedChunks.isEmpty() || loop.nowNanos - progressNanos < loop.settings.heartbeatNanos());
    }

    boolean hasTimedOut() {
        long timeoutNanos = getTimeoutNanos(loop.settings);
        return !unacknowledgedChunks.isEmpty()
                && (loop.nowNanos - timeoutNanos > stallNanos
                        || (peer.isSuspected() && peer.getStableNanos() > timeoutNanos)
                        || loop.nowNanos - progressNanos > getDeliveryTimeoutNanos(loop.settings));
    }

    void sendQueryIfDue() {
        if (!unacknowledgedChunks.isEmpty()
                && loop.nowNanos - Math.max(progressNanos, queryNanos) > peer.getReplyTimeoutNanos()) {
            queryNanos = loop.nowNanos;
            group.sendMessage(peer.nodeId, new RaftMessage.SnapshotQuery(group.getTerm(), transferId, ++queryCount));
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
        var chunk = new RaftMessage.SnapshotChunk(
                group.getTerm(), transferId, lastTerm, lastIndex, readChunkCount++, member.isRequired(), rows);
        unacknowledgedChunks.add(chunk);
        sendChunk(chunk);
        readNextChunk();
    }

    private void sendChunk(RaftMessage.SnapshotChunk chunk) {
        outdatedQueryId = queryCount;
        group.sendMessage(peer.nodeId, chunk);
    }
}
