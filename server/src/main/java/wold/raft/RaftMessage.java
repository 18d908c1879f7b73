package wold.raft;

import java.util.List;
import java.util.Map;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.raft.log.Configuration;
import wold.raft.log.DiskEpoch;
import wold.raft.recovery.QuorumPin;
import wold.raft.replication.Follower;
import wold.raft.replication.Progress;
import wold.raft.replication.SyncReports;
import wold.runtime.Outbox;

/**
 * The messages off the hot path. Appends, acknowledgements and sync reports have no object: {@link Progress},
 * {@link Follower} and {@link SyncReports} encode them directly.
 */
public sealed interface RaftMessage {
    int APPEND = 16;
    int ACKNOWLEDGEMENT = 17;
    int REJECTION = 18;
    int VOTE_REQUEST = 19;
    int VOTE_REPLY = 20;
    int TIMEOUT_NOW = 21;
    int TERM_QUERY = 22;
    int TERM_REPLY = 23;
    int REMOVAL = 24;
    int SNAPSHOT_CHUNK = Outbox.BULK_TYPE;
    int SNAPSHOT_REPLY = 26;
    int TERM_NOTICE = 27;
    int SYNC_REPORT = 28;
    int LOG_TAIL = 29;
    int CLOCK_STAMP = 30;
    /** A clock stamp that bypasses queued entries and chunks, so that a slow link is not taken for a silence. */
    int PERIODIC_CLOCK_STAMP = Outbox.CONTACT_TYPE;

    int EPOCH_NOTICE = 31;
    int RESET_QUERY = 32;
    int RESET_REPLY = 33;
    int BACKLOG_REFUSAL = 34;
    int PIN_QUERY = 35;
    int PIN_REPLY = 36;
    int ABSENCE_NOTICE = 37;

    /** Flag of an acknowledgement: it counts in no quorum. */
    int RECOVERING_FLAG = 1;
    /** Flag of an acknowledgement: the sender should not be made leader now. */
    int BUSY_FLAG = 2;
    /** Flag of an acknowledgement: the sender has yet to compile the leader's code, so optional transfers must wait. */
    int WARMING_UP_FLAG = 8;
    /** Flag of an acknowledgement: the sender's free disk space is below its reserve. */
    int DISK_FULL_FLAG = 16;
    /** Flag of an acknowledgement: the sender has used half of its reserve. */
    int LOW_RESERVE_FLAG = 32;
    /** Flag of an acknowledgement: the sender's write-ahead log is in its last segment, and cannot grow. */
    int LOW_LOG_SPACE_FLAG = 64;
    /** Flag of an acknowledgement: the sender compiles the leader's code only by leading, so optional transfers must be slow. */
    int UNCOMPILED_FLAG = 128;

    /** The flags are a varint, whose bits from this one on are the sender's {@link wold.raft.leadership.LoadReport}. Release 0.5.0 also sets the flag 4. */
    int LOAD_REPORT_SHIFT = 8;

    int DISK_FLAGS = DISK_FULL_FLAG | LOW_RESERVE_FLAG | LOW_LOG_SPACE_FLAG;

    int getType();

    void writeTo(ByteWriter writer);

    /** The log lacks the position before an append's entries. The hint is the last position that may match. */
    record Rejection(long term, int epoch, long rejectedIndex, long hintTerm, long hintIndex, int diskFlags)
            implements RaftMessage {
        @Override
        public int getType() {
            return REJECTION;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(term).writeVarint(epoch).writeVarint(rejectedIndex);
            writer.writeVarint(hintTerm).writeVarint(hintIndex).writeByte(diskFlags);
        }
    }

    /**
     * What vote requests and replies say about their sender. In a pre-vote, {@code term} is not yet incremented.
     *
     * @param isLowPriority whether the sender is slow, and asks only voters that are slow too for a pre-vote
     * @param attestingIds the voters with whose votes that of a recovering sender counts, or nothing
     */
    record Ballot(
            boolean isPreVote,
            long term,
            long nonce,
            boolean isRecovering,
            boolean isIncomplete,
            boolean isLowPriority,
            long lastTerm,
            long lastIndex,
            long diskEpoch,
            List<Integer> attestingIds) {
        void writeTo(ByteWriter writer) {
            writer.writeBoolean(isPreVote)
                    .writeVarint(term)
                    .writeLong(nonce)
                    .writeBoolean(isRecovering)
                    .writeBoolean(isIncomplete)
                    .writeBoolean(isLowPriority);
            writer.writeVarint(lastTerm).writeVarint(lastIndex).writeVarint(diskEpoch);
            Configuration.writeNodeIds(writer, attestingIds);
        }

        public static Ballot readFrom(ByteReader body) {
            return new Ballot(
                    body.readBoolean(),
                    body.readVarlong(),
                    body.readLong(),
                    body.readBoolean(),
                    body.readBoolean(),
                    body.readBoolean(),
                    body.readVarlong(),
                    body.readVarlong(),
                    body.readVarlong(),
                    Configuration.readNodeIds(body));
        }
    }

    record VoteRequest(Ballot ballot) implements RaftMessage {
        @Override
        public int getType() {
            return VOTE_REQUEST;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ballot.writeTo(writer);
        }
    }

    /** A granted vote, with the nonce of the request. Refusals are not sent. */
    record VoteReply(Ballot ballot) implements RaftMessage {
        @Override
        public int getType() {
            return VOTE_REPLY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ballot.writeTo(writer);
        }
    }

    /** A granted pre-vote, with the span of the current term's entries that the candidate lacks. */
    record LogTail(Ballot ballot, byte[] span) implements RaftMessage {
        @Override
        public int getType() {
            return LOG_TAIL;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            ballot.writeTo(writer);
            writer.writeBytes(span);
        }
    }

    /** The leader hands off: the receiver campaigns at once if it has the log through {@code lastIndex}. */
    record TimeoutNow(long term, long lastIndex) implements RaftMessage {
        @Override
        public int getType() {
            return TIMEOUT_NOW;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(term).writeVarint(lastIndex);
        }
    }

    /**
     * Asks for the term and the configuration, and claims {@code diskEpoch} for the sender's disk.
     *
     * @param recoveredEpoch the latest epoch in which the sender knows its node to have been current; the maximum from release 0.5.0
     */
    record TermQuery(long nonce, long diskEpoch, long recoveredEpoch, long term) implements RaftMessage {
        @Override
        public int getType() {
            return TERM_QUERY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(nonce)
                    .writeVarint(diskEpoch)
                    .writeVarint(recoveredEpoch)
                    .writeVarint(term);
        }

        static TermQuery readFrom(ByteReader body) {
            long nonce = body.readLong();
            long diskEpoch = body.readVarlong();
            return body.hasRemaining()
                    ? new TermQuery(nonce, diskEpoch, body.readVarlong(), body.readVarlong())
                    : new TermQuery(nonce, diskEpoch, Long.MAX_VALUE, 0);
        }
    }

    /**
     * The answer to a {@link TermQuery}.
     *
     * @param leaderLastIndex 0 unless the sender leads
     * @param isConclusive a majority confirmed the sender as leader after the query
     * @param isIncomplete the sender has no replica, or one that is new or has lost entries
     * @param attestedPin see {@link QuorumPin#getAttestedPin}
     */
    record TermReply(
            long nonce,
            long term,
            Configuration configuration,
            long leaderLastIndex,
            boolean isConclusive,
            boolean isIncomplete,
            Map<Integer, DiskEpoch> diskEpochs,
            List<Integer> attestedPin)
            implements RaftMessage {
        @Override
        public int getType() {
            return TERM_REPLY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            configuration.writeTo(writer.writeLong(nonce).writeVarint(term));
            writer.writeVarint(leaderLastIndex).writeBoolean(isConclusive).writeBoolean(isIncomplete);
            DiskEpoch.writeEpochs(writer, diskEpochs);
            Configuration.writeNodeIds(writer, attestedPin);
        }
    }

    /** As of the committed entry at {@code term} and {@code commitIndex}, the configuration is the given one, which excludes the receiver. */
    record Removal(long term, long commitIndex, Configuration configuration) implements RaftMessage {
        @Override
        public int getType() {
            return REMOVAL;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            configuration.writeTo(writer.writeVarint(term).writeVarint(commitIndex));
        }
    }

    /**
     * Transfer ids increase within a term. Empty {@code rows} end the snapshot.
     *
     * @param isRequired whether commits wait for the receiver
     */
    record SnapshotChunk(
            long term, long transferId, long lastTerm, long lastIndex, int sequence, boolean isRequired, byte[] rows)
            implements RaftMessage {
        @Override
        public int getType() {
            return SNAPSHOT_CHUNK;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBoolean(false)
                    .writeVarint(term)
                    .writeVarint(transferId)
                    .writeVarint(lastTerm)
                    .writeVarint(lastIndex);
            writer.writeVarint(sequence).writeBoolean(isRequired).writeBytes(rows);
        }
    }

    /** Asks which chunks have arrived. It has their message type, so that it follows them on their connection. */
    record SnapshotQuery(long term, long transferId, int queryId) implements RaftMessage {
        @Override
        public int getType() {
            return SNAPSHOT_CHUNK;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBoolean(true).writeVarint(term).writeVarint(transferId).writeVarint(queryId);
        }
    }

    /**
     * The progress of a transfer.
     *
     * @param receivedChunkCount the lowest sequence that has not arrived
     * @param queryId that of the {@link SnapshotQuery} that this answers, or 0
     */
    record SnapshotReply(long term, long transferId, int writtenChunkCount, int receivedChunkCount, int queryId)
            implements RaftMessage {
        @Override
        public int getType() {
            return SNAPSHOT_REPLY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(term).writeVarint(transferId).writeVarint(writtenChunkCount);
            writer.writeVarint(receivedChunkCount).writeVarint(queryId);
        }
    }

    /** The sender has dropped an append, because its disk has no space for the committed entries that it lacks. */
    record BacklogRefusal(long term) implements RaftMessage {
        @Override
        public int getType() {
            return BACKLOG_REFUSAL;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(term);
        }
    }

    /** The answer to a request of an earlier term. */
    record TermNotice(long term) implements RaftMessage {
        @Override
        public int getType() {
            return TERM_NOTICE;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(term);
        }
    }

    /** See {@link DiskFence}. */
    record EpochNotice(long term, Map<Integer, DiskEpoch> diskEpochs) implements RaftMessage {
        @Override
        public int getType() {
            return EPOCH_NOTICE;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            DiskEpoch.writeEpochs(writer.writeVarint(term), diskEpochs);
        }
    }

    /** See {@link ResetCheck}. A node answers it for an obsolete or missing replica too. */
    record ResetQuery(long nonce) implements RaftMessage {
        @Override
        public int getType() {
            return RESET_QUERY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(nonce);
        }
    }

    /** {@code isIncomplete} also holds for an obsolete replica. */
    record ResetReply(
            long nonce,
            long term,
            long lastTerm,
            long lastIndex,
            boolean isIncomplete,
            Configuration configuration,
            long placementVersion)
            implements RaftMessage {
        @Override
        public int getType() {
            return RESET_REPLY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeLong(nonce).writeVarint(term).writeVarint(lastTerm).writeVarint(lastIndex);
            configuration.writeTo(writer.writeBoolean(isIncomplete));
            writer.writeVarint(placementVersion);
        }
    }

    /**
     * Names the sender's {@link QuorumPin}, or else the only voters that it reaches. With empty {@code nodeIds}, it asks the
     * receiver to stop attesting, and to release its own pin.
     *
     * @param isStopping the sender's process is about to end
     */
    record PinQuery(long nonce, List<Integer> nodeIds, boolean isStopping) implements RaftMessage {
        @Override
        public int getType() {
            return PIN_QUERY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            Configuration.writeNodeIds(writer.writeLong(nonce), nodeIds);
            if (isStopping) {
                writer.writeBoolean(true);
            }
        }
    }

    /** Tells a new member that the sender has not reached the voter {@code nodeId} for {@code absenceNanos}. */
    record AbsenceNotice(int nodeId, long absenceNanos) implements RaftMessage {
        @Override
        public int getType() {
            return ABSENCE_NOTICE;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(nodeId).writeVarint(absenceNanos);
        }
    }

    /** The sender's durable state. {@code nodeIds} is empty if it has no pin, or releases it. */
    record PinReply(
            long nonce,
            List<Integer> nodeIds,
            boolean isAttesting,
            long term,
            long lastTerm,
            long lastIndex,
            long diskEpoch)
            implements RaftMessage {
        public static final long NO_REPLICA = -1;

        @Override
        public int getType() {
            return PIN_REPLY;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            Configuration.writeNodeIds(writer.writeLong(nonce), nodeIds);
            writer.writeBoolean(isAttesting)
                    .writeVarint(term)
                    .writeVarint(lastTerm)
                    .writeVarint(lastIndex)
                    .writeLong(diskEpoch);
        }
    }

    static RaftMessage readFrom(int type, ByteReader body) {
        return switch (type) {
            case REJECTION ->
                new Rejection(
                        body.readVarlong(),
                        body.readVarint(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readByte());
            case VOTE_REQUEST -> new VoteRequest(Ballot.readFrom(body));
            case VOTE_REPLY -> new VoteReply(Ballot.readFrom(body));
            case LOG_TAIL -> new LogTail(Ballot.readFrom(body), body.readBytes());
            case TIMEOUT_NOW -> new TimeoutNow(body.readVarlong(), body.readVarlong());
            case TERM_QUERY -> TermQuery.readFrom(body);
            case TERM_REPLY ->
                new TermReply(
                        body.readLong(),
                        body.readVarlong(),
                        Configuration.readFrom(body),
                        body.readVarlong(),
                        body.readBoolean(),
                        body.readBoolean(),
                        DiskEpoch.readEpochs(body),
                        Configuration.readNodeIds(body));
            case REMOVAL -> new Removal(body.readVarlong(), body.readVarlong(), Configuration.readFrom(body));
            case SNAPSHOT_CHUNK ->
                body.readBoolean()
                        ? new SnapshotQuery(body.readVarlong(), body.readVarlong(), body.readVarint())
                        : new SnapshotChunk(
                                body.readVarlong(),
                                body.readVarlong(),
                                body.readVarlong(),
                                body.readVarlong(),
                                body.readVarint(),
                                body.readBoolean(),
                                body.readBytes());
            case SNAPSHOT_REPLY ->
                new SnapshotReply(
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readVarint(),
                        body.readVarint(),
                        body.readVarint());
            case BACKLOG_REFUSAL -> new BacklogRefusal(body.readVarlong());
            case PIN_QUERY ->
                new PinQuery(
                        body.readLong(), Configuration.readNodeIds(body), body.hasRemaining() && body.readBoolean());
            case PIN_REPLY ->
                new PinReply(
                        body.readLong(),
                        Configuration.readNodeIds(body),
                        body.readBoolean(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readLong());
            case ABSENCE_NOTICE -> new AbsenceNotice(body.readVarint(), body.readVarlong());
            case TERM_NOTICE -> new TermNotice(body.readVarlong());
            case EPOCH_NOTICE -> new EpochNotice(body.readVarlong(), DiskEpoch.readEpochs(body));
            case RESET_QUERY -> new ResetQuery(body.readLong());
            case RESET_REPLY ->
                new ResetReply(
                        body.readLong(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readVarlong(),
                        body.readBoolean(),
                        Configuration.readFrom(body),
                        body.readVarlong());
            default -> throw new DecodingException("unknown raft message type=" + type);
        };
    }
}
