package wold.raft.replication;

import java.util.Map;
import java.util.TreeMap;
import wold.codec.DecodingException;
import wold.raft.RaftGroup;
import wold.raft.RaftMessage;
import wold.runtime.ShardStore;

/** Writes one snapshot's chunks to the store in order. The sender's window bounds the chunks that wait. */
final class SnapshotReceiver {
    final long transferId;
    final long lastIndex;
    final ShardStore.SnapshotWriter writer;

    private final RaftGroup group;
    private final int senderId;
    private final Map<Integer, RaftMessage.SnapshotChunk> waitingChunks = new TreeMap<>();
    private int writtenChunkCount;

    private boolean isWriting;
    private boolean isAborted;

    SnapshotReceiver(RaftGroup group, int senderId, long transferId, long lastIndex) {
        this.group = group;
        this.senderId = senderId;
        this.transferId = transferId;
        this.lastIndex = lastIndex;
        this.writer = group.storage.getStore().beginInstall();
    }

    void handleChunk(RaftMessage.SnapshotChunk chunk) {
        if (chunk.transferId() != transferId) {
            return;
        }
        if (chunk.isRequired()) {
            writer.markRequired();
        }
        if (chunk.sequence() < writtenChunkCount) {
            sendReply(0);
        } else {
            waitingChunks.put(chunk.sequence(), chunk);
            writeNextChunk();
        }
    }

    void abort() {
        isAborted = true;
        // A running write may wait for space that only the deletion of its own file frees.
        writer.abort();
    }

    private void writeNextChunk() {
        RaftMessage.SnapshotChunk chunk = waitingChunks.get(writtenChunkCount);
        if (chunk == null || isWriting) {
            return;
        }
        if (chunk.rows().length == 0) {
            group.follower.finishSnapshot(this, chunk);
            return;
        }
        try {
            writer.writeChunk(chunk.rows(), this::onChunkWritten);
            isWriting = true;
        } catch (DecodingException _) {
            // A damaged chunk counts as lost: the sender repeats it, and later starts a new snapshot.
            waitingChunks.remove(writtenChunkCount);
        }
    }

    private void onChunkWritten() {
        isWriting = false;
        if (isAborted) {
            return;
        }
        waitingChunks.remove(writtenChunkCount++);
        sendReply(0);
        writeNextChunk();
    }

    void sendReply(int queryId) {
        int receivedChunkCount = writtenChunkCount;
        while (waitingChunks.containsKey(receivedChunkCount)) {
            receivedChunkCount++;
        }
        group.sendMessage(
                senderId,
                new RaftMessage.SnapshotReply(
                        group.getTerm(), transferId, writtenChunkCount, receivedChunkCount, queryId));
    }
}
