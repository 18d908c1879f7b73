package wold.raft.replication;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.log.RaftLog;

/** The leader's replication to one other member. */
public final class Progress {
    /** A backlog below this fraction of {@code maxAppendBytes}, as after a failover, bypasses flow control. */
    private static final int SMALL_BACKLOG_DIVISOR = 32;

    private static final long MAX_IDLE_PACING_NANOS = 10_000_000_000L;

    /** The election timeouts between two snapshots that are meant to free a member's disk space. */
    private static final int TIMEOUTS_PER_RECLAIMING_SNAPSHOT = 6;

    private enum Mode {
        /** Entries are sent as soon as they are written to the WAL. */
        STREAMING,
        /** Only empty appends are sent, until one is acknowledged or rejected. */
        PROBING,
        /** Old entries are sent as the peer's window allows. */
        CATCHING_UP,
        /** The next old entries are being read from the disk. */
        READING_SPILL,
        /** A snapshot is queued or being sent. */
        SNAPSHOT,
        CLOSED
    }

    public final Peer peer;
    public final int nodeId;
    /** The weight in quorums; 0 for a learner. */
    int weight;
    /** The highest index acknowledged while not recovering. */
    long quorumIndex;
    /** The highest round acknowledged while not recovering. */
    long quorumRound;
    /** The member needs no entry through this index. Below the spilled log's base, it needs a snapshot. */
    long retainedIndex;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final RaftLog log;
    private final Leader leader;
    private Mode mode = Mode.STREAMING;
    private int flags;
    /** Incremented whenever {@code sentIndex} is rewound, to ignore rejections of appends that were already sent. */
    private int epoch;

    private long matchIndex;
    private long sentIndex;
    private long sendNanos;
    private long replyNanos;
    private long windowBytes;
    private long windowEndIndex;
    /** The part of the peer's window that the running read of spilled entries holds. */
    private int reservedBytes;

    /** The leader's last index at a rejection, which a member that keeps up acknowledges before the deadline. */
    private long retransmissionEndIndex;

    private long retransmissionDeadlineNanos;

    /** The {@code matchIndex} at the last rejection, or -1. */
    private long stalledIndex = -1;

    /** Whether the member counts as caught up until {@code retransmissionDeadlineNanos}. */
    private boolean isKeepingUp;

    private @Nullable SnapshotSender snapshotSender;

    /** Whether the member stays in {@link Mode#PROBING} because its disk is full. */
    private boolean isPaused;

    /** When {@code matchIndex} last advanced, or the member last had space or no backlog to receive. */
    private long progressNanos;

    private long nextSnapshotNanos;

    Progress(RaftGroup group, Leader leader, int nodeId) {
        this.loop = group.loop;
        this.group = group;
        this.log = group.log;
        this.leader = leader;
        this.nodeId = nodeId;
        this.peer = loop.getPeer(nodeId);
        this.sentIndex = leader.getWrittenIndex();
        this.retainedIndex = group.spilledLog.getBaseIndex();
        this.replyNanos = loop.nowNanos;
        this.progressNanos = loop.nowNanos;
        if (peer.isSuspected()) {
            mode = Mode.PROBING;
        }
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long prefetchFields() {
        return quorumIndex + windowBytes + (snapshotSender == null ? 0 : 1);
    }

    public boolean isVoter() {
        return weight > 0;
    }

    boolean isRecovering() {
        return (flags & RaftMessage.RECOVERING_FLAG) != 0;
    }

    /** Returns whether the member counts toward the leader's contact with a majority. */
    boolean isReachable() {
        int factor = group.getStepDownFactor();
        return loop.nowNanos - replyNanos < factor * loop.settings.electionTimeoutNanos()
                && !(peer.isSuspected() && peer.getStableNanos() >= factor * loop.settings.heartbeatNanos());
    }

    /** Returns whether the member follows the live log, has the current configuration, and counts in quorums. */
    public boolean isCaughtUp() {
        return ((mode == Mode.STREAMING && windowBytes == 0)
                        || (isKeepingUp && loop.nowNanos < retransmissionDeadlineNanos))
                && !peer.isSuspected()
                && quorumIndex
                        >= Math.max(leader.firstIndex, group.getConfiguration().index());
    }

    /** Returns whether the member shuts down, or has a backlog of entries to apply. */
    public boolean isBusy() {
        return (flags & RaftMessage.BUSY_FLAG) != 0;
    }

    /** A recovering member has synced nothing that counts. */
    public boolean hasSynced(long index) {
        return quorumIndex >= index;
    }

    /**
     * Pacing protects writes. It does not apply if they wait for this catch-up, or if the loop has long had none, unless the
     * member drops what it is sent.
     */
    boolean isPaced() {
        return matchIndex == stalledIndex
                || (!isRequired() && loop.nowNanos - loop.lastWriteNanos < MAX_IDLE_PACING_NANOS);
    }

    /** Returns whether commits wait for this member's catch-up. */
    boolean isRequired() {
        return isVoter() && leader.lacksCaughtUpQuorum();
    }

    public boolean canLead() {
        return isVoter() && (flags & (RaftMessage.RECOVERING_FLAG | RaftMessage.BUSY_FLAG)) == 0 && isCaughtUp();
    }

    public boolean isWarmingUp() {
        return (flags & RaftMessage.WARMING_UP_FLAG) != 0;
    }

    boolean isReserveLow() {
        return (flags & RaftMessage.LOW_RESERVE_FLAG) != 0;
    }

    boolean isLogSpaceLow() {
        return (flags & RaftMessage.LOW_LOG_SPACE_FLAG) != 0;
    }

    public boolean isDiskFull() {
        return (flags & RaftMessage.DISK_FULL_FLAG) != 0;
    }

    public boolean isUncompiled() {
        return (flags & RaftMessage.UNCOMPILED_FLAG) != 0;
    }

    /** A leader whose disk is stalled sends nothing, so that its followers time out. {@link #checkTimeouts} resumes. */
    void streamEntries() {
        if (mode == Mode.STREAMING && sentIndex < log.getBaseIndex()) {
            // The log was compacted during the stall.
            resumeAfter(sentIndex);
        }
        while (mode == Mode.STREAMING && sentIndex < leader.getWrittenIndex() && !loop.isDiskStalled) {
            sendEntries(log);
        }
    }

    /** Sends the round and the commit index. A follower that lacks what was sent before rejects it. */
    public void sendHeartbeat() {
        if (!loop.isDiskStalled) {
            long previousIndex =
                    sentIndex >= log.getBaseIndex() ? sentIndex : Math.max(sentIndex, group.spilledLog.getBaseIndex());
            sendAppend(log, previousIndex, previousIndex);
        }
    }

    void sendHeartbeatIfStreaming() {
        if (mode == Mode.STREAMING) {
            sendHeartbeat();
        }
    }

    void recordAcknowledgement(long index, long round, int newFlags) {
        replyNanos = loop.nowNanos;
        flags = newFlags;
        peer.successor.recordReport(loop.nowNanos, newFlags >>> RaftMessage.LOAD_REPORT_SHIFT);
        if (isRecovering()) {
            quorumIndex = 0;
        } else {
            quorumIndex = Math.max(quorumIndex, index);
            quorumRound = Math.max(quorumRound, round);
        }
        if (index > matchIndex) {
            matchIndex = index;
            progressNanos = loop.nowNanos;
        }
        retainedIndex = Math.max(retainedIndex, index);
        if (windowBytes > 0 && matchIndex >= Math.min(windowEndIndex, log.getBaseIndex())) {
            shrinkWindow(matchIndex >= windowEndIndex ? 0 : log.getByteCount(matchIndex, windowEndIndex));
        }
        if (mode == Mode.CATCHING_UP) {
            sentIndex = Math.max(sentIndex, index);
        } else if (mode == Mode.PROBING && index >= sentIndex) {
            resumeAfter(index);
        } else if (mode == Mode.SNAPSHOT
                && index
                        >= (snapshotSender != null
                                ? snapshotSender.lastIndex
                                : isPaused ? Long.MAX_VALUE : group.spilledLog.getBaseIndex())) {
            resumeAfter(index);
        }
    }

    public void handleRejection(RaftMessage.Rejection rejection) {
        replyNanos = loop.nowNanos;
        flags = (flags & ~RaftMessage.DISK_FLAGS) | rejection.diskFlags();
        if (rejection.epoch() != epoch || mode == Mode.SNAPSHOT) {
            return;
        }
        recordRetransmission();
        if (mode == Mode.PROBING && rejection.rejectedIndex() <= matchIndex) {
            // The member has lost entries that it had acknowledged.
            matchIndex = 0;
            quorumIndex = 0;
        }
        if (rejection.hintIndex() < matchIndex && matchIndex >= group.spilledLog.getBaseIndex()) {
            // Either the rejection was overtaken by an acknowledgement, or entries were lost; a probe tells which.
            probeAt(matchIndex);
        } else if (hasDivergedBeforeBase(rejection)) {
            // The member rejects every position before its base, so it needs this one to detect the conflict.
            long index = Math.min(rejection.hintIndex(), leader.getWrittenIndex());
            if (mode != Mode.PROBING || index != sentIndex) {
                probeAt(index);
            }
        } else {
            seekPosition(rejection.hintTerm(), rejection.hintIndex());
        }
    }

    /** A hint above the rejected index is the member's commit position. */
    private boolean hasDivergedBeforeBase(RaftMessage.Rejection rejection) {
        return rejection.hintIndex() > rejection.rejectedIndex()
                && rejection.hintIndex() >= group.spilledLog.getBaseIndex()
                && log.getTerm(rejection.hintIndex()) != rejection.hintTerm();
    }

    /** Continues from the last position that may be common with a log that has the given position. */
    void seekPosition(long term, long index) {
        long commonIndex = log.findIndexAtMost(term, Math.min(index, leader.getWrittenIndex()));
        if (commonIndex < group.spilledLog.getBaseIndex() || log.getTerm(commonIndex) == term) {
            resumeAfter(commonIndex);
        } else if (mode != Mode.PROBING || commonIndex != sentIndex) {
            probeAt(commonIndex);
        }
    }

    public void handleSnapshotReply(RaftMessage.SnapshotReply reply) {
        replyNanos = loop.nowNanos;
        if (snapshotSender != null) {
            snapshotSender.handleReply(reply);
        }
    }

    /** A snapshot outlasts a suspicion, which its own chunks can cause on a slow link. */
    void handlePeerChange(Peer.Change change) {
        if (change == Peer.Change.RESTARTED
                || (snapshotSender == null && (change == Peer.Change.SUSPECTED || !isCaughtUp()))) {
            sendProbe();
        }
    }

    void sendProbe() {
        probeAt(sentIndex);
    }

    /** Sends one message of old entries, and returns whether more remain. */
    boolean sendCatchUp() {
        if (mode == Mode.CATCHING_UP && sentIndex < group.spilledLog.getBaseIndex()) {
            resumeAfter(sentIndex);
        } else if (mode == Mode.CATCHING_UP && sentIndex < log.getBaseIndex()) {
            readSpilledEntries();
        } else if (mode == Mode.CATCHING_UP) {
            sendOldEntries(log);
            if (sentIndex == leader.getWrittenIndex()) {
                mode = Mode.STREAMING;
            }
        }
        return mode == Mode.CATCHING_UP;
    }

    void startSnapshot() {
        if (mode == Mode.SNAPSHOT && snapshotSender == null) {
            if (!group.storage.getStore().canOpenSnapshot()) {
                loop.snapshots.waitingMembers.add(this);
                return;
            }
            loop.reachFaultPoint("raft.beforeSnapshotSend");
            snapshotSender = new SnapshotSender(group, this);
            loop.snapshots.senders.add(snapshotSender);
            retainEntriesAfterSnapshot();
            stalledIndex = -1;
        }
    }

    /**
     * Pauses a full member that no quorum needs. Deletions through {@code deletionIndex} still reach it, since they free its
     * space: in the log while half of its reserve is left, and then in a snapshot, whose size the receiver limits.
     */
    void limitDiskUse(boolean isNeeded, long deletionIndex) {
        boolean lacksDeletions = matchIndex < deletionIndex;
        boolean wasPaused = isPaused;
        isPaused = isDiskFull() && !isNeeded && !isRecovering() && (isReserveLow() || !lacksDeletions);
        if (isPaused || !isReserveLow() || matchIndex >= leader.getWrittenIndex()) {
            progressNanos = loop.nowNanos;
        }
        if (isPaused != wasPaused && snapshotSender == null) {
            sendProbe();
        } else if (isPaused && lacksDeletions && mode == Mode.PROBING && isReachable()) {
            offerSnapshot();
        }
    }

    /** A snapshot can be smaller than the backlog. The member first has time to free space by a checkpoint. */
    public void handleBacklogRefusal() {
        if (mode != Mode.SNAPSHOT && loop.nowNanos - progressNanos > SnapshotSender.getTimeoutNanos(loop.settings)) {
            offerSnapshot();
        }
    }

    /** A complete backlog stays retained too, because it may fit on a disk on which the snapshot does not. */
    private void retainEntriesAfterSnapshot() {
        if (snapshotSender != null && retainedIndex < group.spilledLog.getBaseIndex()) {
            retainedIndex = snapshotSender.lastIndex;
        }
    }

    private void offerSnapshot() {
        if (loop.nowNanos >= nextSnapshotNanos) {
            nextSnapshotNanos = loop.nowNanos + TIMEOUTS_PER_RECLAIMING_SNAPSHOT * loop.settings.electionTimeoutNanos();
            enterMode(Mode.SNAPSHOT, sentIndex);
            loop.snapshots.waitingMembers.add(this);
        }
    }

    void checkTimeouts() {
        peer.recordUse();
        retainEntriesAfterSnapshot();
        streamEntries();
        long heartbeatNanos = loop.settings.heartbeatNanos();
        if (snapshotSender != null && !snapshotSender.hasTimedOut()) {
            snapshotSender.sendQueryIfDue();
        } else if (snapshotSender != null
                || (mode != Mode.PROBING && loop.nowNanos - replyNanos > 2 * heartbeatNanos)) {
            sendProbe();
        }
        boolean isAwaitingReply = !isPaused
                && (mode == Mode.PROBING
                        || (mode != Mode.SNAPSHOT && matchIndex < sentIndex)
                        || (isVoter() && quorumRound < leader.getSentRound()));
        long idleNanos = loop.nowNanos - sendNanos;
        if (idleNanos >= heartbeatNanos
                || (isAwaitingReply && !peer.isSuspected() && idleNanos >= peer.getReplyTimeoutNanos())) {
            sendHeartbeat();
        }
    }

    void close() {
        enterMode(Mode.CLOSED, sentIndex);
    }

    /** An append that was lost or overtaken delays a member by a round trip, which does not make it fall behind. */
    private void recordRetransmission() {
        loop.retransmissionCount++;
        stalledIndex = matchIndex;
        if (matchIndex >= retransmissionEndIndex) {
            isKeepingUp = isCaughtUp() || loop.nowNanos < retransmissionDeadlineNanos;
            retransmissionEndIndex = leader.getWrittenIndex();
            retransmissionDeadlineNanos = loop.nowNanos + 2 * peer.getReplyTimeoutNanos();
        }
    }

    private void readSpilledEntries() {
        mode = Mode.READING_SPILL;
        int readEpoch = epoch;
        reservedBytes = group.spilledLog.readSpans(sentIndex, peer.getMaxBurstBytes(), entries -> {
            if (epoch != readEpoch) {
                return;
            }
            cancelReservation();
            while (entries != null && sentIndex < entries.getLastIndex()) {
                sendOldEntries(entries);
            }
            mode = Mode.CATCHING_UP;
            // A shard that finishes first stops adding to the backlog.
            peer.catchUpQueue.addFirst(this);
            peer.sendLogBacklog();
        });
        peer.acquireWindow(reservedBytes);
    }

    private void cancelReservation() {
        peer.acquireWindow(-reservedBytes);
        reservedBytes = 0;
    }

    private void sendOldEntries(RaftLog source) {
        long previousIndex = sentIndex;
        sendEntries(source);
        long byteCount = source.getByteCount(previousIndex, sentIndex);
        if (!isPaced() || (isVoter() && previousIndex >= group.getCommitIndex())) {
            // Commits wait for these entries, so they are the live traffic that the pacing protects.
            peer.acquireUnpacedWindow(byteCount);
        } else {
            peer.acquireWindow(byteCount);
        }
        windowBytes += byteCount;
        windowEndIndex = sentIndex;
    }

    private void probeAt(long index) {
        enterMode(Mode.PROBING, index);
        loop.sendClockStamp(nodeId, group.shard);
        sendHeartbeat();
    }

    private void resumeAfter(long index) {
        retainedIndex = index;
        if (isPaused) {
            enterMode(Mode.PROBING, index);
        } else if (index < group.spilledLog.getBaseIndex()) {
            enterMode(Mode.SNAPSHOT, index);
            loop.snapshots.waitingMembers.add(this);
        } else if (index >= log.getBaseIndex()
                && log.getByteCount(index, leader.getWrittenIndex())
                        <= loop.settings.maxAppendBytes() / SMALL_BACKLOG_DIVISOR) {
            enterMode(Mode.STREAMING, index);
            streamEntries();
        } else {
            enterMode(Mode.CATCHING_UP, index);
            peer.catchUpQueue.add(this);
        }
    }

    private void enterMode(Mode newMode, long newSentIndex) {
        mode = newMode;
        sentIndex = newSentIndex;
        epoch = (epoch + 1) & Integer.MAX_VALUE;
        shrinkWindow(0);
        cancelReservation();
        if (snapshotSender != null) {
            snapshotSender.close();
            snapshotSender = null;
        }
    }

    private void shrinkWindow(long maxBytes) {
        if (windowBytes > maxBytes) {
            peer.releaseWindow(windowBytes - maxBytes);
            windowBytes = maxBytes;
        }
    }

    private void sendEntries(RaftLog source) {
        long endIndex = source.findSpanEnd(
                sentIndex, Math.min(leader.getWrittenIndex(), source.getLastIndex()), loop.settings.maxAppendBytes());
        sendAppend(source, sentIndex, endIndex);
        sentIndex = endIndex;
    }

    private void sendAppend(RaftLog source, long previousIndex, long endIndex) {
        if (group.isVoterOutsidePin(nodeId)) {
            // The member would infer commits that this leader's partners lack.
            return;
        }
        long unsyncedBatch = leader.getUnsyncedBatch();
        long backlogBytes = previousIndex < Math.min(endIndex, group.getCommitIndex())
                ? group.spilledLog.estimateByteCount(previousIndex, group.getCommitIndex())
                : 0;
        ByteWriter writer = loop.outbox
                .beginMessage(nodeId, group.shard, RaftMessage.APPEND)
                .writeVarint(group.getTerm())
                .writeVarint(loop.handledRollbackCount)
                .writeVarint(group.storage.getDiskEpoch(nodeId).claimed())
                .writeVarint(epoch)
                .writeVarint(leader.getSentRound())
                .writeVarint(group.getCommitIndex())
                .writeVarint(leader.getRetainedIndex())
                .writeVarint(backlogBytes)
                .writeVarint(unsyncedBatch);
        if (unsyncedBatch != 0) {
            writer.writeLong(loop.nonce);
            peer.recordAwaitedBatch(group.shard, unsyncedBatch);
        }
        source.writeSpan(writer, previousIndex, endIndex);
        loop.outbox.endMessage();
        sendNanos = loop.nowNanos;
    }
}
