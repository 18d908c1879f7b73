package wold.raft.replication;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.log.Configuration;
import wold.raft.log.RaftLog;
import wold.raft.recovery.ConclusiveReplies;
import wold.runtime.Invariants;

/**
 * A group's leadership in one term. An entry is sent when it is written to the WAL, so the leader's sync overlaps with
 * the followers'. Any quorum commits it, with or without the leader, which serves once it has synced its first. An
 * append names the WAL batch that it depends on and the acknowledgement returns that number, so a sync does not visit the
 * leaders whose entries it contains.
 */
public final class Leader {
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** The index of the empty entry that starts the term. */
    final long firstIndex;

    public final long electedAtNanos;

    public final LeaderTransfer transfer;
    /** The other members. */
    public Progress[] members = new Progress[0];
    /** Set by {@code transfer}, which the hot path does not load. */
    boolean isTransferring;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final RaftLog log;
    private final ConclusiveReplies termQueries;
    private long writtenIndex;
    /** The WAL batch that contains {@code writtenIndex}. */
    private long writtenBatch;
    /** A lower bound, which advances with acknowledgements. */
    private long syncedIndex;

    private long retainedIndex;
    private long sentRound;
    private long confirmedRound;
    private long lazyDeadlineNanos;
    private long idleCheckIndex;
    private long idleFromNanos;
    /** The commit index that has stood without a caught-up quorum since {@code stallStartNanos}, or -1. */
    private long stallIndex = -1;

    private long stallStartNanos;
    /** The placement under which the members and the leader were last found as desired, or -1. */
    private long settledPlacementVersion = -1;
    /** The weight that the other members must add to the leader's for a quorum. */
    private int requiredWeight;

    private int quorumWeight;

    private boolean isServing;
    /** False while the reachable voters are a majority only with some that are recovering. */
    private boolean canCommit;

    /** Whether the current voters with free space are no quorum, and another voter has used half of its reserve. */
    private boolean isQuorumReserveLow;

    private boolean isClosed;
    private boolean isDirty;
    private boolean isLazy;
    private boolean hasUrgentEntries;
    private boolean isConfirmationRequested;

    /** The whole log must be synced, which the vote for itself implies. */
    public Leader(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.termQueries = new ConclusiveReplies(group, this);
        this.log = group.log;
        this.writtenIndex = log.getLastIndex();
        this.syncedIndex = writtenIndex;
        this.electedAtNanos = loop.nowNanos;
        this.firstIndex = writtenIndex + 1;
        this.idleCheckIndex = firstIndex;
        this.transfer = new LeaderTransfer(group, this);
        loop.leaderCount++;
    }

    /** The voters' ballots tell where their logs end, which saves a round trip to those that are behind. */
    public void start(Map<Integer, RaftMessage.Ballot> ballots) {
        updateMembers();
        for (Progress member : members) {
            RaftMessage.Ballot ballot = ballots.get(member.nodeId);
            if (ballot != null) {
                member.seekPosition(ballot.lastTerm(), ballot.lastIndex());
            }
        }
        loop.beginEntry();
        endEntry(RaftLog.NO_OPERATION, true);
        group.applier.expediteApply();
    }

    public boolean isServing() {
        return isServing;
    }

    public boolean isAcceptingWork() {
        return isServing
                && canCommit
                && !isTransferring
                && !log.exceedsByteCount(
                        group.getCommitIndex(), log.getLastIndex(), loop.settings.maxUncommittedBytes())
                && loop.hasMemoryForUnsyncedEntries();
    }

    public boolean lacksQuorumSpace() {
        boolean hasFullVoter = false;
        int weightWithSpace = 0;
        for (Progress member : members) {
            if (member.isVoter() && member.isReachable()) {
                hasFullVoter |= member.isDiskFull();
                weightWithSpace += member.isDiskFull() ? 0 : member.weight;
            }
        }
        return hasFullVoter && (weightWithSpace < requiredWeight || isQuorumReserveLow);
    }

    public boolean isQuorumReserveLow() {
        return isQuorumReserveLow;
    }

    public boolean isQuorumLogSpaceLow() {
        return loop.storage.isLogSpaceLow()
                || (isQuorumReserveLow
                        && Arrays.stream(members)
                                .anyMatch(
                                        member -> member.isVoter() && member.isLogSpaceLow() && member.isReachable()));
    }

    private void limitDiskUse() {
        long deletionIndex = group.applier.pollDeletionIndex();
        int weightWithSpace = 0;
        boolean hasLowReserve = false;
        for (Progress member : members) {
            weightWithSpace += member.isCaughtUp() && !member.isDiskFull() ? member.weight : 0;
            hasLowReserve |= member.isVoter() && member.isReserveLow() && member.isReachable();
        }
        boolean needsFullVoters = weightWithSpace < requiredWeight;
        isQuorumReserveLow = needsFullVoters && hasLowReserve;
        for (Progress member : members) {
            member.limitDiskUse(member.isVoter() && (needsFullVoters || loop.delay.isDiskBlocked()), deletionIndex);
        }
    }

    /** Returns whether commits wait until a further voter has caught up. */
    public boolean lacksCaughtUpQuorum() {
        int caughtUpWeight = 0;
        for (Progress member : members) {
            caughtUpWeight += member.isCaughtUp() ? member.weight : 0;
        }
        return caughtUpWeight < requiredWeight;
    }

    /** Returns whether nothing has committed for {@link #STALL_NANOS}, because no quorum has caught up. */
    public boolean isStalled() {
        return stallIndex == group.getCommitIndex()
                && loop.nowNanos - stallStartNanos >= STALL_NANOS
                && lacksCaughtUpQuorum();
    }

    public void endPeriodicEntry() {
        if (endEntry(RaftLog.COMMAND, false) == idleCheckIndex + 1) {
            idleCheckIndex++;
        }
    }

    /** Returns whether only periodic entries were appended recently, so that a transfer delays no request and moves little load. */
    public boolean isIdle() {
        return idleCheckIndex == log.getLastIndex() && loop.nowNanos >= idleFromNanos;
    }

    public long getWrittenIndex() {
        return writtenIndex;
    }

    /** Returns the WAL batch whose sync makes every written entry durable, or 0 if they are durable. */
    public long getUnsyncedBatch() {
        return loop.syncQueue.isSynced(writtenBatch) ? 0 : writtenBatch;
    }

    /** Returns the index through which the entries are committed, and survive a crash of this node. */
    public long getSyncedCommitIndex() {
        return Math.min(group.getCommitIndex(), syncedIndex);
    }

    /** Returns the index through which no member needs entries. */
    public long getRetainedIndex() {
        return retainedIndex;
    }

    /** Returns the index through which no unsuspected member needs a retained entry. */
    public long findUnsuspectedRetainedIndex() {
        return Arrays.stream(members)
                .filter(member -> !member.peer.isSuspected() && member.retainedIndex >= group.spilledLog.getBaseIndex())
                .mapToLong(member -> member.retainedIndex)
                .reduce(getSyncedCommitIndex(), Math::min);
    }

    long getSentRound() {
        return sentRound;
    }

    public long getConfirmedRound() {
        return confirmedRound;
    }

    public long getMaxLagEntries() {
        return Arrays.stream(members)
                .mapToLong(member -> log.getLastIndex() - member.getMatchIndex())
                .max()
                .orElse(0);
    }

    public List<Integer> listMemberIds(Predicate<Progress> filter) {
        return Arrays.stream(members)
                .filter(filter)
                .map(member -> member.nodeId)
                .toList();
    }

    public long prefetchFields() {
        return writtenIndex + lazyDeadlineNanos + requiredWeight + members.length;
    }

    public long prefetchMembers() {
        long sum = 0;
        for (Progress member : members) {
            sum += member.prefetchFields();
        }
        return sum;
    }

    public @Nullable Progress findMember(int nodeId) {
        for (Progress member : members) {
            if (member.nodeId == nodeId) {
                return member;
            }
        }
        return null;
    }

    public long endEntry(int kind, boolean isUrgent) {
        long index = log.appendEntry(group.getTerm(), kind, loop.entryWriter, loop.placement.isVersion6Active());
        if (isUrgent) {
            loop.lastWriteNanos = loop.nowNanos;
            expediteEntries();
        } else if (index == writtenIndex + 1) {
            lazyDeadlineNanos = loop.nowNanos + loop.settings.lazyDelayNanos();
            if (!isLazy) {
                isLazy = true;
                loop.lazyLeaders.addLeader(this, lazyDeadlineNanos);
            }
        }
        return index;
    }

    public void appendConfiguration(List<Integer> voters, List<Integer> learners, List<Integer> exchangedVoters) {
        if (group.getCommitIndex() < Math.max(firstIndex, group.getConfigurationIndex())) {
            throw Invariants.createViolation(
                    "shard=%d cannot change members at commitIndex=%d, before firstIndex=%d and %s have committed",
                    group.shard, group.getCommitIndex(), firstIndex, group.getConfiguration());
        }
        new Configuration(
                        group.getTerm(),
                        log.getLastIndex() + 1,
                        voters,
                        learners,
                        exchangedVoters,
                        loop.placement.getVersion(),
                        group.diskFence.copyDurableEpochs())
                .writeTo(loop.beginEntry());
        endEntry(RaftLog.CONFIGURATION, true);
        group.refreshConfiguration();
        updateMembers();
        loop.reachFaultPoint("raft.afterConfigurationAppend");
    }

    public void expediteEntries() {
        hasUrgentEntries = true;
        markDirty();
    }

    long getLazyDeadlineNanos() {
        return lazyDeadlineNanos;
    }

    /** Expedites entries that have waited long enough. Returns whether the leader leaves the lazy list. */
    boolean expireLazyEntries() {
        if (!isClosed && writtenIndex < log.getLastIndex()) {
            if (loop.nowNanos < lazyDeadlineNanos) {
                return false;
            }
            expediteEntries();
        }
        isLazy = false;
        return true;
    }

    public long requestConfirmation() {
        isConfirmationRequested = true;
        markDirty();
        return sentRound + 1;
    }

    public void flush() {
        isDirty = false;
        if (isClosed) {
            return;
        }
        boolean hasNewRound = isConfirmationRequested;
        if (hasNewRound) {
            isConfirmationRequested = false;
            sentRound++;
        }
        long previousWrittenIndex = writtenIndex;
        if (hasUrgentEntries && !(isTransferring && transfer.isLogFrozen())) {
            writeEntries();
        }
        // New entries have carried the round.
        if (hasNewRound && writtenIndex == previousWrittenIndex) {
            for (Progress member : members) {
                if (member.isVoter()) {
                    member.sendHeartbeatIfStreaming();
                }
            }
        }
    }

    public void writeEntries() {
        hasUrgentEntries = false;
        if (writtenIndex < log.getLastIndex()) {
            group.storage.writeEntries(writtenIndex, log.getLastIndex());
            writtenIndex = log.getLastIndex();
            writtenBatch = group.storage.getLastBatch();
            for (Progress member : members) {
                member.streamEntries();
            }
        }
    }

    /** Called only for an {@code index} that a member acknowledged before the leader had synced it. */
    public void onEntriesSynced(long index) {
        syncedIndex = Math.max(syncedIndex, index);
        advanceCommitIndex();
        if (!isServing) {
            group.applier.queueCommittedEntries();
        }
    }

    /** Decodes what {@link Follower#onEntriesSynced} encodes after the term. */
    public void handleAcknowledgement(int senderId, ByteReader body) {
        Progress member = findMember(senderId);
        if (member == null) {
            return;
        }
        long index = body.readVarlong();
        if (index > writtenIndex) {
            throw Invariants.createViolation(
                    "senderId=%d acknowledged index=%d of shard=%d above writtenIndex=%d",
                    senderId, index, group.shard, writtenIndex);
        }
        long batch = body.readVarlong();
        int loopCount = body.readVarint();
        long round = body.readVarlong();
        int flags = body.readVarint();
        if (!group.diskFence.acceptAcknowledgement(
                senderId, body.readVarlong(), (flags & RaftMessage.RECOVERING_FLAG) != 0)) {
            return;
        }
        member.peer.setLoopCount(loopCount);
        member.recordAcknowledgement(index, round, flags);
        if (loop.syncQueue.isSynced(batch)) {
            syncedIndex = Math.max(syncedIndex, index);
        } else {
            loop.unsyncedPositions.addLeaderPosition(group, index, batch);
        }
        boolean hasConfirmed = member.quorumRound > confirmedRound && advanceConfirmedRound();
        if (member.quorumIndex > group.getCommitIndex()) {
            advanceCommitIndex();
        }
        if (hasConfirmed) {
            termQueries.answerQueries();
            group.applier.notifyProgress();
        }
    }

    public void onApplied(long appliedIndex) {
        if (!isServing && appliedIndex >= firstIndex) {
            isServing = true;
            loop.reachFaultPoint("raft.beforeServing");
            group.applier.notifyServing(true);
        }
    }

    public void onPeerChanged(Peer peer, Peer.Change change) {
        Progress member = findMember(peer.nodeId);
        if (member != null) {
            member.handlePeerChange(change);
        }
    }

    public void handleTermQuery(int senderId, long nonce) {
        termQueries.handleQuery(senderId, nonce);
    }

    public void checkTimeouts() {
        limitDiskUse();
        int reachableWeight = 0;
        int countedWeight = 0;
        // A heartbeat carries retainedIndex, so that field must never hold a partial minimum.
        long newRetainedIndex = getSyncedCommitIndex();
        for (Progress member : members) {
            member.checkTimeouts();
            if (member.isReachable()) {
                reachableWeight += member.weight;
                countedWeight += member.isRecovering() ? 0 : member.weight;
            }
            if (member.retainedIndex >= group.spilledLog.getBaseIndex()) {
                newRetainedIndex = Math.min(newRetainedIndex, member.retainedIndex);
            }
        }
        retainedIndex = newRetainedIndex;
        canCommit = countedWeight >= requiredWeight;
        if (!lacksCaughtUpQuorum()) {
            stallIndex = -1;
        } else if (stallIndex != group.getCommitIndex()) {
            stallIndex = group.getCommitIndex();
            stallStartNanos = loop.nowNanos;
        }
        // Recovering voters need this leader to catch up with, so they prevent a step-down.
        if (reachableWeight < requiredWeight) {
            group.stepDown();
        }
        if (idleCheckIndex != log.getLastIndex()) {
            idleCheckIndex = log.getLastIndex();
            idleFromNanos = loop.nowNanos + loop.settings.heartbeatNanos() / 2;
        }
    }

    public boolean isReconciliationDue() {
        return isServing
                && (loop.placement.getVersion() != settledPlacementVersion
                        || loop.isShuttingDown
                        || loop.delay.isSlowLeader())
                && !isTransferring
                && group.isConfigurationCommitted();
    }

    public void recordSettledPlacement(long placementVersion) {
        settledPlacementVersion = placementVersion;
    }

    public void close() {
        if (group.getCommitIndex() > writtenIndex) {
            throw Invariants.createViolation(
                    "shard=%d has commitIndex=%d above writtenIndex=%d",
                    group.shard, group.getCommitIndex(), writtenIndex);
        }
        isClosed = true;
        loop.leaderCount--;
        if (!isTransferring) {
            loop.delay.recordLostLeader(loop.nowNanos);
        }
        if (isServing) {
            isServing = false;
            group.applier.notifyServing(false);
        }
        for (Progress member : members) {
            member.close();
        }
        // Every other role assumes that the whole log is in the WAL.
        log.truncateAfter(writtenIndex);
    }

    private void markDirty() {
        if (!isDirty) {
            isDirty = true;
            loop.dirtyLeaders.add(this);
        }
    }

    private void updateMembers() {
        Configuration configuration = group.getConfiguration();
        for (Progress member : members) {
            if (!configuration.isMember(member.nodeId)) {
                member.close();
            }
        }
        members = configuration.getMembers().stream()
                .filter(nodeId -> nodeId != loop.nodeId)
                .map(nodeId -> {
                    Progress existing = findMember(nodeId);
                    Progress member = existing != null ? existing : new Progress(group, this, nodeId);
                    member.weight = configuration.getWeight(nodeId);
                    return member;
                })
                .toArray(Progress[]::new);
        quorumWeight = configuration.getQuorumWeight();
        requiredWeight = quorumWeight - configuration.getWeight(loop.nodeId);
    }

    private void advanceCommitIndex() {
        long index = findQuorumValue(false, requiredWeight);
        if (index > syncedIndex) {
            index = Math.max(syncedIndex, findQuorumValue(false, quorumWeight));
        }
        if (index < firstIndex || index <= group.getCommitIndex()) {
            return;
        }
        canCommit = true;
        group.applier.commitThrough(index);
        boolean canVotersInfer = group.formsMajorityWithLeader();
        for (Progress member : members) {
            if (!canVotersInfer || !member.isVoter() || member.isRecovering()) {
                member.sendHeartbeatIfStreaming();
            }
        }
    }

    private boolean advanceConfirmedRound() {
        long previousRound = confirmedRound;
        confirmedRound = Math.max(previousRound, findQuorumValue(true, requiredWeight));
        return confirmedRound > previousRound;
    }

    /** Returns the highest round or index that other members of {@code minWeight} have acknowledged. */
    private long findQuorumValue(boolean isRound, int minWeight) {
        long result = 0;
        for (Progress candidate : members) {
            long value = isRound ? candidate.quorumRound : candidate.quorumIndex;
            int weight = 0;
            for (Progress member : members) {
                weight += (isRound ? member.quorumRound : member.quorumIndex) >= value ? member.weight : 0;
            }
            if (weight >= minWeight) {
                result = Math.max(result, value);
            }
        }
        return result;
    }
}
