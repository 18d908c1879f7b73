package wold.raft.replication;

import static wold.runtime.PeerStatus.NO_NODE;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.log.RaftLog;
import wold.raft.recovery.Recovery;
import wold.raft.recovery.RollbackDetector;
import wold.runtime.Invariants;
import wold.runtime.LoopStorage;

/** Accepts the leader's entries and snapshots, acknowledges them once they are durable, and infers commits. */
public final class Follower {
    /** A backlog is written to the log and to a checkpoint, and may take half of the usable space. */
    private static final int BACKLOG_SPACE_FACTOR = 4;

    private record DroppedAppend(int epoch, long previousTerm, long previousIndex) {}

    private final RaftLoop loop;
    private final RaftGroup group;
    private final RaftLog log;
    /** The leader of the current term, even while it is presumed lost. */
    private int sourceId = NO_NODE;
    /** The log is known to equal the current leader's through this index. */
    private long matchIndex;
    /** The leader's WAL batch whose sync makes {@code matchIndex} durable there, or 0 if it is known to be durable. */
    private long matchLeaderBatch;
    /** Identifies the leader's loop. Valid unless {@code matchLeaderBatch} has been 0 throughout the term. */
    private long leaderNonce;

    /** Whether the leader may have been restored from a memory snapshot. Its entries could then replace committed ones. */
    private boolean isLeaderUnverified;

    /** The commit index of the latest append, even if that was rejected. */
    private long catchUpIndex;

    private boolean hasCaughtUp;
    private long round;
    private long retainedIndex;
    private long contactNanos;
    private long chunkNanos;
    /** Unlike {@code contactNanos}, this is on a clock that runs while the process is paused. */
    private long messageClockNanos;

    private long membershipQueryNanos;
    private @Nullable DroppedAppend droppedAppend;
    private @Nullable SnapshotReceiver snapshotReceiver;

    public Follower(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.log = group.log;
    }

    public long getMatchIndex() {
        return matchIndex;
    }

    /** Returns the index through which the leader last reported that no member needs entries. */
    public long getRetainedIndex() {
        return retainedIndex;
    }

    public long prefetchFields() {
        return matchIndex + group.shard;
    }

    /** Returns whether the log has lacked committed entries ever since this replica's start. */
    public boolean isCatchingUp() {
        return !hasCaughtUp && group.getCommitIndex() < catchUpIndex;
    }

    /** Returns whether the leader has had no silence since its last accepted message, which could hide its restore. */
    public boolean hasVerifiedLeader() {
        return sourceId != NO_NODE
                && !isLeaderUnverified
                && loop.context.clock().getNanos() - messageClockNanos <= RollbackDetector.MIN_GAP_NANOS;
    }

    public boolean isReceivingSnapshot() {
        return snapshotReceiver != null;
    }

    public void recordContact() {
        contactNanos = loop.nowNanos;
    }

    public void resetTermState() {
        droppedAppend = null;
        sourceId = NO_NODE;
        matchIndex = 0;
        matchLeaderBatch = 0;
        round = 0;
        retainedIndex = 0;
        abortSnapshot();
    }

    /** Decodes what {@link Progress#sendAppend} encodes. */
    public void handleAppend(int senderId, ByteReader body) {
        if (!acceptLeader(senderId, body.readVarlong(), body.readVarint())
                || !group.diskFence.observeOwnEpoch(senderId, body.readVarlong())
                || isRetainingOldState()) {
            return;
        }
        int epoch = body.readVarint();
        round = Math.max(round, body.readVarlong());
        long commitIndex = body.readVarlong();
        catchUpIndex = commitIndex;
        long leaderRetainedIndex = body.readVarlong();
        long backlogBytes = body.readVarlong();
        // As in handleSnapshotChunk, the check counts an append of a catch-up as a contact.
        isLeaderUnverified = backlogBytes > 0 && loop.rollbackDetector.isAwaitingEcho(senderId);
        long leaderBatch = body.readVarlong();
        if (leaderBatch != 0) {
            leaderNonce = body.readLong();
        }
        int spanOffset = body.getPosition();
        long previousIndex = body.readVarlong();
        long previousTerm = body.readVarlong();
        if (!log.hasPosition(previousTerm, previousIndex)) {
            rejectAppend(epoch, previousTerm, previousIndex);
            if (contradictsCommittedEntry(previousTerm, previousIndex)) {
                group.lifecycle.discardDivergedReplica();
            }
            return;
        }
        if (body.hasRemaining() && !hasMemoryForEntries()) {
            // The other members commit without this disk, so nothing else bounds its queue.
            droppedAppend = new DroppedAppend(epoch, previousTerm, previousIndex);
            group.requestTicks();
            return;
        }
        if (backlogBytes > loop.settings.maxAppendBytes() / 2 && !hasSpaceForBacklog(backlogBytes)) {
            // A catch-up can be of any length, and a disk without any space cannot even compact.
            group.sendMessage(senderId, new RaftMessage.BacklogRefusal(group.getTerm()));
            return;
        }
        long oldLastIndex = log.getLastIndex();
        long oldLastTerm = log.getLastTerm();
        long endIndex = log.mergeRuns(previousIndex, body, group.getCommitIndex());
        if (endIndex == RaftLog.UNKNOWN) {
            // Only a replica that has forgotten its term can be reached by a leader that lacks committed entries.
            if (!group.isRecovering()) {
                throw Invariants.createViolation(
                        "append conflicts with committed entries: shard=%d, term=%d, previousIndex=%d, commitIndex=%d",
                        group.shard, group.getTerm(), previousIndex, group.getCommitIndex());
            }
            group.lifecycle.discardDivergedReplica();
            return;
        }
        // Compaction of a log that does not match yet would hide a conflict.
        retainedIndex = leaderRetainedIndex;
        if (log.compareEnd(oldLastTerm, oldLastIndex) != 0) {
            group.storage.writeSpan(body.getArray(), spanOffset, body.getPosition() - spanOffset);
            if (log.pollConfigurationChange()) {
                group.refreshConfiguration();
                group.diskFence.notifyOutdatedMembers();
            }
        }
        if (endIndex >= matchIndex) {
            matchLeaderBatch = leaderBatch;
        }
        acknowledgeThrough(endIndex);
        group.applier.commitThrough(Math.min(commitIndex, matchIndex));
        hasCaughtUp |= matchIndex >= commitIndex && log.getLastTerm() == group.getTerm();
        group.applier.limitBacklog(body.getPosition() - spanOffset);
    }

    /**
     * An old disk counts in no quorum before it has adopted a term, and until then the shard may need a reset. That can need rows which
     * a catch-up would discard: those of a split's lost child.
     */
    private boolean isRetainingOldState() {
        Recovery recovery = group.getRecovery();
        return recovery != null
                && !recovery.hasAdoptedTerm()
                && group.storage.getHardState().isIncomplete()
                && matchIndex == 0
                && log.getLastIndex() > 0;
    }

    /** Returns whether a log with this position lacks an entry that is committed here. Terms never decrease along a log. */
    private boolean contradictsCommittedEntry(long term, long index) {
        return index < log.getBaseIndex()
                ? term > log.getTerm(log.getBaseIndex())
                : index <= group.getCommitIndex() && term != log.getTerm(index);
    }

    /** Asks for dropped entries once there is memory. They hold the leader's window, which all shards share. */
    public void tick() {
        if (droppedAppend != null && hasMemoryForEntries()) {
            rejectAppend(droppedAppend.epoch(), droppedAppend.previousTerm(), droppedAppend.previousIndex());
            droppedAppend = null;
        } else if (droppedAppend != null) {
            group.requestTicks();
        }
    }

    private boolean hasSpaceForBacklog(long backlogBytes) {
        int reservePercent = loop.storage.getReservePercent();
        long usableBytes =
                loop.storage.getReserveBytes() * (reservePercent - LoopStorage.CHECKPOINT_RESERVE_PERCENT) / 100;
        return reservePercent >= LoopStorage.MIN_RESERVE_PERCENT || backlogBytes <= usableBytes / BACKLOG_SPACE_FACTOR;
    }

    private boolean hasMemoryForEntries() {
        return loop.storage.canAcceptEntries() && loop.hasMemoryForUnsyncedEntries();
    }

    /** Records that the log matches the leader's through {@code index}, and tells the leader once that is durable. */
    public void acknowledgeThrough(long index) {
        matchIndex = Math.max(matchIndex, index);
        group.onEntriesMatched();
        if (group.storage.isSynced()) {
            onEntriesSynced(matchIndex, matchLeaderBatch);
        } else {
            loop.unsyncedPositions.addFollowerPosition(group, matchIndex, matchLeaderBatch);
        }
    }

    public void onEntriesSynced(long index, long leaderBatch) {
        if (sourceId == NO_NODE) {
            return;
        }
        boolean isBusy = loop.isShuttingDown || group.applier.hasBacklog();
        loop.outbox
                .beginMessage(sourceId, group.shard, RaftMessage.ACKNOWLEDGEMENT)
                .writeVarint(group.getTerm())
                .writeVarint(index)
                .writeVarint(leaderBatch)
                .writeVarint(loop.context.loopCount())
                .writeVarint(round)
                .writeVarint((group.isRecovering() ? RaftMessage.RECOVERING_FLAG : 0)
                        | (isBusy ? RaftMessage.BUSY_FLAG : 0)
                        | getDiskFlags()
                        | (loop.loadReportCode << RaftMessage.LOAD_REPORT_SHIFT)
                        | (loop.isUncompiled() ? RaftMessage.UNCOMPILED_FLAG : 0)
                        | (loop.isWarmingUp ? RaftMessage.WARMING_UP_FLAG : 0))
                .writeVarint(group.diskFence.getOwnEpoch());
        loop.outbox.endMessage();
        if (leaderBatch == 0) {
            inferCommit(index);
        } else if (group.formsMajorityWithLeader()) {
            loop.syncReports.inferAfterReport(group, index, leaderNonce, leaderBatch);
        }
    }

    /** The log through {@code index} must be durable both here and on the leader of the current term. */
    void inferCommit(long index) {
        if (group.formsMajorityWithLeader()
                && index >= group.getConfigurationIndex()
                && log.getTerm(index) == group.getTerm()) {
            group.applier.commitThrough(index);
        }
    }

    public void handleSnapshotChunk(int senderId, RaftMessage.SnapshotChunk chunk) {
        // The check counts the chunk as a contact. Otherwise the stamps that queue behind chunks would look like a
        // silence.
        isLeaderUnverified = true;
        if (!acceptLeader(senderId, chunk.term()) || isRetainingOldState()) {
            return;
        }
        if (isSnapshotRedundant(chunk)) {
            if (log.getTerm(chunk.lastIndex()) == chunk.lastTerm()) {
                acknowledgeThrough(chunk.lastIndex());
            } else if (contradictsCommittedEntry(chunk.lastTerm(), chunk.lastIndex())) {
                group.lifecycle.discardDivergedReplica();
            }
            return;
        }
        if (snapshotReceiver == null || snapshotReceiver.transferId < chunk.transferId()) {
            abortSnapshot();
            snapshotReceiver = new SnapshotReceiver(group, senderId, chunk.transferId(), chunk.lastIndex());
        }
        chunkNanos = loop.nowNanos;
        snapshotReceiver.handleChunk(chunk);
    }

    public void handleSnapshotQuery(int senderId, RaftMessage.SnapshotQuery query) {
        if (!acceptLeader(senderId, query.term())) {
            return;
        }
        if (snapshotReceiver != null && snapshotReceiver.transferId == query.transferId()) {
            chunkNanos = loop.nowNanos;
            snapshotReceiver.sendReply(query.queryId());
        } else {
            group.sendMessage(
                    senderId, new RaftMessage.SnapshotReply(query.term(), query.transferId(), 0, 0, query.queryId()));
        }
    }

    /** Every chunk before {@code endChunk} has been written. */
    void finishSnapshot(SnapshotReceiver receiver, RaftMessage.SnapshotChunk endChunk) {
        // The install would otherwise write the state after this check.
        group.applier.saveState();
        if (isSnapshotRedundant(endChunk) || !receiver.writer.canCommit()) {
            abortSnapshot();
            return;
        }
        snapshotReceiver = null;
        group.lifecycle.installSnapshot(receiver.writer, () -> {
            if (group.getTerm() == endChunk.term()) {
                acknowledgeThrough(endChunk.lastIndex());
            }
        });
    }

    public void checkTimeouts() {
        long sinceContactNanos = loop.nowNanos - contactNanos;
        long timeoutNanos = loop.settings.electionTimeoutNanos();
        // Flow control can delay the next chunk for any time, so only the leader's silence counts as a timeout. A full
        // disk may get no further chunk, and needs the space.
        if (snapshotReceiver != null
                && (sinceContactNanos > SnapshotSender.getDeliveryTimeoutNanos(loop.settings)
                        || (loop.isDiskFull
                                && loop.nowNanos - chunkNanos > SnapshotSender.getTimeoutNanos(loop.settings))
                        || matchIndex >= snapshotReceiver.lastIndex)) {
            abortSnapshot();
        }
        if (group.getLeaderId() != NO_NODE) {
            if (sinceContactNanos > timeoutNanos
                    || loop.getPeer(group.getLeaderId()).isSuspected()) {
                group.clearLeader();
            }
        } else if (sinceContactNanos > timeoutNanos && loop.nowNanos - membershipQueryNanos > timeoutNanos) {
            // This replica may have been removed while it was away, and may know none of the current members.
            membershipQueryNanos = loop.nowNanos;
            for (int nodeId : loop.placement.getDesiredVoters(group.shard)) {
                if (nodeId != loop.nodeId) {
                    group.sendMessage(nodeId, group.diskFence.createTermQuery(loop.nonce));
                }
            }
        }
    }

    private boolean isSnapshotRedundant(RaftMessage.SnapshotChunk chunk) {
        return chunk.lastIndex() <= group.getCommitIndex() || log.hasPosition(chunk.lastTerm(), chunk.lastIndex());
    }

    /** For the messages of a snapshot, which has only applied entries. */
    private boolean acceptLeader(int senderId, long term) {
        return acceptLeader(senderId, term, Integer.MAX_VALUE);
    }

    private boolean acceptLeader(int senderId, long term, int rollbackCount) {
        if (!group.observeTerm(term)) {
            group.sendMessage(senderId, new RaftMessage.TermNotice(group.getTerm()));
            return false;
        }
        long clockNanos = loop.context.clock().getNanos();
        if (group.getLeaderId() != senderId) {
            if (group.getLeader() != null || (sourceId != NO_NODE && sourceId != senderId)) {
                throw Invariants.createViolation(
                        "two leaders: shard=%d, term=%d, senderId=%d, leaderId=%d",
                        group.shard, term, senderId, group.getLeader() != null ? loop.nodeId : sourceId);
            }

            loop.sendClockStamp(senderId, group.shard);
            isLeaderUnverified = true;
            sourceId = senderId;
            group.transitionToFollower(senderId);
        } else if (clockNanos - messageClockNanos > RollbackDetector.MIN_GAP_NANOS) {
            loop.sendClockStamp(senderId, group.shard);
            isLeaderUnverified = true;
        }
        messageClockNanos = clockNanos;
        recordContact();
        // A restored leader's echo can overtake the appends that it sent before it detected the rollback.
        isLeaderUnverified = isLeaderUnverified
                && (loop.rollbackDetector.isAwaitingEcho(senderId)
                        || loop.rollbackDetector.hasLaterRollback(senderId, rollbackCount));
        return !isLeaderUnverified;
    }

    private void rejectAppend(int epoch, long previousTerm, long previousIndex) {
        long hintIndex = Math.max(log.findIndexAtMost(previousTerm, previousIndex), group.getCommitIndex());
        group.sendMessage(
                sourceId,
                new RaftMessage.Rejection(
                        group.getTerm(),
                        epoch,
                        previousIndex,
                        log.getTerm(hintIndex),
                        hintIndex,
                        group.isRecovering() ? 0 : getDiskFlags()));
    }

    private int getDiskFlags() {
        if (!loop.isDiskFull) {
            return 0;
        }
        return RaftMessage.DISK_FULL_FLAG
                | (loop.storage.getReservePercent() < LoopStorage.LOW_RESERVE_PERCENT
                        ? RaftMessage.LOW_RESERVE_FLAG
                        : 0)
                | (loop.storage.isLogSpaceLow() ? RaftMessage.LOW_LOG_SPACE_FLAG : 0);
    }

    private void abortSnapshot() {
        if (snapshotReceiver != null) {
            snapshotReceiver.abort();
            snapshotReceiver = null;
        }
    }
}
