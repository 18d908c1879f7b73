package wold.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.raft.log.CommitWitness;
import wold.raft.log.RaftLog;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.raft.recovery.RollbackDetector;
import wold.raft.replication.Leader;
import wold.raft.replication.Peer;
import wold.runtime.DiskTrust;
import wold.runtime.LoopContext;
import wold.runtime.LoopLoad;
import wold.runtime.LoopStorage;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/** The replicas of one loop. Every method runs on that loop. */
public final class RaftHost implements LoopStorage.Listener, MessageHandler {
    public static final int FIRST_MESSAGE_TYPE = 16;
    public static final int LAST_MESSAGE_TYPE = 47;

    /** Each group is visited once in this many retry intervals. */
    public static final int RETRIES_PER_MAINTENANCE = 4;
    /** Bounds the time that one iteration spends on a backlog, as after a restart. */
    private static final int MAX_BACKLOG_ENTRIES_PER_ITERATION = 4096;
    /** A checkpoint writes applied entries again up to this fraction of {@code maxLogBytes}. */
    private static final int CHECKPOINT_LOG_DIVISOR = 16;

    private static final int MAX_REPLAYED_HEAP_BYTES = 1 << 20;

    /** Leaves the rest of an iteration to clients and replication while followers apply a backlog. */
    private static final long MAX_BACKLOG_NANOS_PER_ITERATION = 2_000_000;

    /** Data format 4 allows this log record, which belongs to no group and has no effect. */
    private static final int UNUSED_RECORD_FORMAT = 64;

    private final RaftLoop loop;

    /** Includes removed groups, which keep their hard state. */
    private final List<RaftGroup> groups = new ArrayList<>();

    private final GroupRotation maintenanceRotation;
    private final GroupRotation applyRotation;

    private long tickClockNanos;
    private long epochRenewalNanos;
    private boolean isBacklogScheduled;

    /** Learns each value of {@link #getLeaderId}, which starts as {@code PeerStatus.NO_NODE}. Must not call the host. */
    public interface LeaderListener {
        void onLeaderChanged(int shard, int leaderId);
    }

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public RaftHost(
            LoopContext context,
            Outbox outbox,
            PeerStatus peers,
            LoopStorage storage,
            CommitWitness witness,
            RollbackDetector rollbackDetector,
            ShardPlacement placement,
            StateMachine.Factory stateMachines,
            int groupCount,
            RaftSettings settings) {
        this.loop = new RaftLoop(
                context,
                outbox,
                peers,
                storage,
                witness,
                rollbackDetector,
                placement,
                stateMachines,
                groupCount,
                settings);

        this.maintenanceRotation = new GroupRotation(
                groups,
                RETRIES_PER_MAINTENANCE * settings.retryNanos(),
                group -> group.runMaintenance(getLogShareBytes()));
        this.applyRotation =
                new GroupRotation(groups, settings.applyIntervalNanos(), group -> group.applier.queuePeriodicBatch());
    }

    public void setLeaderListener(LeaderListener listener) {
        loop.leaderListener = listener;
    }

    /** Calls {@link LoopStorage#start}, and starts to load the replicas. */
    public void start(DiskTrust diskTrust) {
        loop.diskTrust = diskTrust;
        loop.storage.start(this);
        for (int shard = loop.context.loopIndex(); shard < loop.knownGroupCount; shard += loop.context.loopCount()) {
            if (isInitialVoter(shard)) {
                getOrCreateGroup(shard);
            }
        }
        groups.forEach(group -> group.lifecycle.start());
        tickClockNanos = loop.context.clock().getNanos();
    }

    /** Starts the replicas of the groups below {@code groupCount} that the placement has just learned of. */
    public void addGroups(int groupCount) {
        while (loop.knownGroupCount < groupCount) {
            int shard = loop.knownGroupCount++;
            loop.growGroupArray(groupCount);
            RaftGroup group = findGroup(shard);
            if (group != null) {
                group.lifecycle.loadReplica();
            } else if (shard % loop.context.loopCount() == loop.context.loopIndex() && isInitialVoter(shard)) {
                getOrCreateGroup(shard).lifecycle.loadReplica();
            }
        }
    }

    /** Drives every timeout. Call it about every 5 ms. */
    public void tick() {
        long clockNanos = loop.context.clock().getNanos();
        long maintenanceNanos = RETRIES_PER_MAINTENANCE * loop.settings.retryNanos();
        long elapsedNanos = Math.min(clockNanos - tickClockNanos, maintenanceNanos);
        loop.nowNanos += elapsedNanos;
        loop.advanceCompilation(elapsedNanos);
        tickClockNanos = clockNanos;
        loop.isDiskFull = loop.storage.getPressure() == LoopStorage.Pressure.DISK_FULL;
        long maxStallNanos = 2 * loop.settings.heartbeatNanos();
        loop.isDiskStalled = loop.syncQueue.measureStallNanos(elapsedNanos) > maxStallNanos;
        loop.updateLoadReport(loop.storage.getStallNanos() > maxStallNanos);
        pollRollback();

        pollPeers();
        for (int remaining = loop.tickingGroups.size(); remaining > 0; remaining--) {
            loop.tickingGroups.remove().tick();
        }
        maintenanceRotation.visitDueGroups(loop.nowNanos);
        if (loop.nowNanos - epochRenewalNanos >= loop.settings.electionTimeoutNanos()) {
            // All groups renew in one tick, so that their records share a log frame, here and on the other members.
            epochRenewalNanos = loop.nowNanos;
            groups.forEach(group -> group.diskFence.renewEpoch());
        }
        applyRotation.visitDueGroups(loop.nowNanos);
        loop.lazyLeaders.expireEntries(loop.nowNanos);
        loop.peers.forEach(Peer::sendBacklog);
        loop.snapshots.sendChunks();
        loop.peers.forEach(Peer::sendPeriodicStamp);
        loop.syncReports.expireSources();
    }

    public void setLoad(LoopLoad load) {
        loop.delay.setLoad(load);
    }

    /** Lets leaders return at once after repeated faults, so that the warm-up does not wait. */
    public void resetLeaderBackoff() {
        loop.delay.resetBackoff();
    }

    /** While the JVM is compiling the leader's code, a busy leader moves here only if it must. */
    public void setWarmingUp(boolean isWarmingUp) {
        loop.isWarmingUp = isWarmingUp;
    }

    /** Slows the transfers of busy leaders to this loop, until it has led for long enough to compile that code. */
    public void recordSkippedWarmUp() {
        loop.remainingCompilationNanos = RaftLoop.COMPILATION_HEARTBEATS * loop.settings.heartbeatNanos();
    }

    public long getAppliedByteCount() {
        return loop.appliedByteCount;
    }

    /** Has no effect while a peer is suspected, because a quorum may then need the replicas that are behind. */
    public void limitCatchUpRate(long bytesPerSecond) {
        loop.maxCatchUpBytesPerSecond = loop.maxSuspicionNanos > 0 ? Long.MAX_VALUE : bytesPerSecond;
    }

    /** Returns whether the loop has recently had a backlog of committed entries. */
    public boolean hasApplyBacklog() {
        return loop.nowNanos < loop.applyBacklogExpiryNanos;
    }

    /** Writes and sends this iteration's urgent entries and confirmations. Call it before {@link LoopStorage#flush}. */
    public void flush() {
        while (!loop.dirtyLeaders.isEmpty()) {
            loop.dirtyLeaders.remove().flush();
        }
        loop.remainingApplyCount = MAX_BACKLOG_ENTRIES_PER_ITERATION;
        if (!loop.applyingGroups.isEmpty() && !isBacklogScheduled) {
            isBacklogScheduled = true;
            loop.context.executor().execute(this::applyBacklog);
        }
    }

    /** Returns null if this node has no replica of {@code shard}. Allocates. */
    public @Nullable ReplicaStatus getStatus(int shard) {
        RaftGroup group = findGroup(shard);
        return group == null || group.isRemoved() ? null : ReplicaStatuses.createStatus(group);
    }

    public List<ReplicaStatus> listStatuses() {
        return groups.stream()
                .filter(group -> !group.isRemoved() && group.shard < loop.knownGroupCount)
                .map(ReplicaStatuses::createStatus)
                .toList();
    }

    /** Returns the replicas with entries whose groups the placement lacks. They load only once it has them. */
    public List<ReplicaStatus> listUnplacedStatuses() {
        return groups.stream()
                .filter(group -> group.shard >= loop.knownGroupCount && group.log.getLastIndex() > 0)
                .map(ReplicaStatuses::createStatus)
                .toList();
    }

    /** Returns the leader that the local replica knows, or {@code PeerStatus.NO_NODE}. Takes constant time. */
    public int getLeaderId(int shard) {
        RaftGroup group = findGroup(shard);
        return group == null ? PeerStatus.NO_NODE : group.getLeaderId();
    }

    /** Any thread may call it. */
    public long getAppliedEntryCount() {
        return loop.appliedEntryCount.get();
    }

    public RaftStatistics getStatistics() {
        return new RaftStatistics(
                loop.electionCount,
                loop.retransmissionCount,
                loop.sentSnapshotCount,
                loop.installedSnapshotCount,
                loop.logBytes);
    }

    /** Hands off all leadership and campaigns no more. Poll {@link #getLeaderCount} for 0, with a deadline. */
    public void beginShutdown() {
        loop.isShuttingDown = true;
    }

    public void cancelShutdown() {
        loop.isShuttingDown = false;
    }

    /**
     * Applies an operator's order once the other members have confirmed its preconditions. Repeat the call while it is
     * pending. Every other node refuses the order until the source has applied it.
     *
     * @param removedIds nodes whose removal the placement has missed. They need not answer if they are suspected
     * @param commands the first entries of the new generation
     */
    public ResetResult resetShard(ResetOrder order, Set<Integer> removedIds, List<byte[]> commands) {
        if (order.shard() >= loop.knownGroupCount) {
            return ResetResult.PENDING;
        }
        RaftGroup group = findGroup(order.shard());
        if (group != null) {
            return group.lifecycle.resetReplica(order, removedIds, commands);
        }
        if (order.sourceId() == loop.nodeId) {
            getOrCreateGroup(order.shard()).lifecycle.start();
            return ResetResult.PENDING;
        }
        return ResetResult.APPLIED;
    }

    /**
     * Applies an operator's statement that the cluster is new to the included shards whose members are all
     * empty. Returns the number of their replicas that are not current yet. Repeat the call until that is 0.
     */
    public int bootstrapShards(IntPredicate isIncluded) {
        int pendingCount = 0;
        for (RaftGroup group : groups) {
            if (isIncluded.test(group.shard) && !group.isRemoved() && (!group.isReady() || group.isRecovering())) {
                pendingCount++;
                if (group.isReady() && group.getRecovery() != null) {
                    group.getRecovery().bootstrapShard();
                }
            }
        }
        return pendingCount;
    }

    /** Returns the highest index that the replica's log is known to have committed. After a restart, the witness knows more than the replica. */
    public long findCommittedIndex(int shard) {
        RaftGroup group = findGroup(shard);
        if (group == null) {
            return 0;
        }
        CommitWitness.Position witnessed = loop.witness.getPosition(shard);
        return Math.max(
                group.getCommitIndex(),
                group.log.hasPosition(witnessed.term(), witnessed.index()) ? witnessed.index() : 0);
    }

    /** {@code command} is valid during the call. */
    public interface CommandVisitor {
        void visitCommand(long term, long index, ByteReader command);
    }

    /** Visits the commands that the log has in memory, committed or not. Returns false if the replica of {@code shard} is missing or being loaded. */
    public boolean visitCommands(int shard, CommandVisitor visitor) {
        RaftGroup group = findGroup(shard);
        if (group == null || (group.isLoading() && shard < loop.knownGroupCount) || group.isRemoved()) {
            return false;
        }
        var reader = new ByteReader(new byte[0]);
        for (long index = group.log.getBaseIndex() + 1; index <= group.log.getLastIndex(); index++) {
            if (group.log.readEntry(index, reader) == RaftLog.COMMAND) {
                visitor.visitCommand(group.log.getTerm(index), index, reader);
            }
        }
        return true;
    }

    /**
     * Prepares the replicas that lack a voter for a start without the marker. Returns the number for which a partner has
     * yet to attest. Poll it for 0, with a deadline.
     */
    public int pinQuorumsForShutdown() {
        int pendingCount = 0;
        for (RaftGroup group : groups) {
            pendingCount += group.quorumPin.pinForShutdown() ? 1 : 0;
        }
        return pendingCount;
    }

    public int getLeaderCount() {
        return loop.leaderCount;
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {
        loop.prefetcher.prefetchQueued();
        pollRollback();
        if (type == RaftMessage.SYNC_REPORT) {
            loop.syncReports.handleReport(body);
            return;
        }
        if (type == RaftMessage.CLOCK_STAMP || type == RaftMessage.PERIODIC_CLOCK_STAMP) {
            if (loop.rollbackDetector.handleStamp(senderId, body)) {
                loop.sendClockStamp(senderId, address);
            }
            pollRollback();
            return;
        }
        if (address >= loop.knownGroupCount) {
            // The sender has a newer cluster map, and repeats the message.
            return;
        }
        RaftGroup group = findGroup(address);
        if (type == RaftMessage.RESET_QUERY || type == RaftMessage.RESET_REPLY) {
            if (group == null || !group.isLoading()) {
                MessageDispatcher.dispatchMessage(
                        group != null ? group : new RaftGroup(loop, address), senderId, type, body);
            }
        } else if (group != null && group.isReady()) {
            MessageDispatcher.dispatchMessage(group, senderId, type, body);
        } else if ((group == null || group.isRemoved()) && !loop.placement.isAbandoned(address)) {
            handleMessageWithoutReplica(group, senderId, address, type, body);
        }
    }

    @Override
    public void queueMessagePrefetch(int address, int type) {
        loop.prefetcher.queuePrefetch(address, type == RaftMessage.APPEND);
    }

    @Override
    public void replayRecord(int shard, ByteReader body) {
        if (body.getArray()[body.getPosition()] == UNUSED_RECORD_FORMAT) {
            return;
        }
        getOrCreateGroup(shard).storage.replayRecord(body, Math.min(MAX_REPLAYED_HEAP_BYTES, getLogShareBytes()));
    }

    @Override
    public void onSynced(long batch) {
        loop.syncQueue.recordSync(batch);
        loop.unsyncedPositions.onSynced(batch);
        loop.syncQueue.runSyncedTasks();
        loop.syncReports.sendReports(batch);
    }

    @Override
    public void preparePurge() {
        for (RaftGroup group : groups) {
            group.spilledLog.setPurgedIndex(group.getAppliedIndex());
            // A reachable member would need another snapshot, so the rotation waits for its catch-up.
            Leader leader = group.getLeader();
            if (leader == null) {
                group.spilledLog.discardSpans();
            } else {
                group.spilledLog.discardThrough(
                        Math.min(group.log.getBaseIndex(), leader.findUnsuspectedRetainedIndex()));
            }
        }
    }

    @Override
    public void prepareCheckpoint() {

        for (RaftGroup group : groups) {
            group.lifecycle.prepareCheckpoint(getLogShareBytes() / CHECKPOINT_LOG_DIVISOR);
        }
    }

    /** An append or a vote request creates the replica. The message is dropped, and its sender repeats it. */
    private void handleMessageWithoutReplica(
            @Nullable RaftGroup removedGroup, int senderId, int shard, int type, ByteReader body) {
        if (type == RaftMessage.TERM_QUERY && RaftMessage.readFrom(type, body) instanceof RaftMessage.TermQuery query) {
            MessageDispatcher.answerTermQuery(
                    removedGroup != null ? removedGroup : new RaftGroup(loop, shard), senderId, query.nonce());
        } else if (type == RaftMessage.PIN_QUERY) {
            MessageDispatcher.dispatchMessage(
                    removedGroup != null ? removedGroup : new RaftGroup(loop, shard), senderId, type, body);
        } else if (removedGroup == null && (type == RaftMessage.APPEND || type == RaftMessage.VOTE_REQUEST)) {
            getOrCreateGroup(shard).lifecycle.start();
        } else if (removedGroup != null && type == RaftMessage.APPEND) {
            removedGroup.lifecycle.recreateReplica();
        } else if (removedGroup != null && type == RaftMessage.VOTE_REQUEST) {
            RaftMessage.Ballot request = RaftMessage.Ballot.readFrom(body);
            if (!removedGroup.storage.getHardState().isBeforeRemoval(request.lastTerm(), request.lastIndex())) {
                removedGroup.lifecycle.recreateReplica();
            }
        }
    }

    private boolean isInitialVoter(int shard) {
        return loop.getInitialConfiguration(shard).isVoter(loop.nodeId) && !loop.placement.isAbandoned(shard);
    }

    private @Nullable RaftGroup findGroup(int shard) {
        return shard < loop.groupsByShard.length ? loop.groupsByShard[shard] : null;
    }

    private RaftGroup getOrCreateGroup(int shard) {
        RaftGroup group = findGroup(shard);
        if (group == null) {
            group = new RaftGroup(loop, shard);
            loop.growGroupArray(shard + 1);
            loop.groupsByShard[shard] = group;
            groups.add(group);
            loop.groupCount++;
        }
        return group;
    }

    private void pollRollback() {
        int rollbackCount = loop.rollbackDetector.getRollbackCount();
        if (rollbackCount != loop.handledRollbackCount) {
            loop.handledRollbackCount = rollbackCount;
            groups.forEach(group -> group.lifecycle.distrustState());
        }
    }

    private void pollPeers() {
        loop.maxSuspicionNanos = 0;
        // Handling a change can add peers.
        for (int index = 0; index < loop.peers.size(); index++) {
            Peer peer = loop.peers.get(index);
            Peer.Change change = peer.pollChange();
            if (peer.isSuspected() && peer.isInUse()) {
                loop.maxSuspicionNanos = Math.max(loop.maxSuspicionNanos, peer.getAbsenceNanos());
            }
            if (change != Peer.Change.NONE) {
                groups.forEach(group -> group.onPeerChanged(peer, change));
            }
        }
    }

    private void applyBacklog() {
        isBacklogScheduled = false;
        long deadlineNanos = loop.context.clock().getNanos() + MAX_BACKLOG_NANOS_PER_ITERATION;
        boolean isOverdue = false;
        for (int count = loop.applyingGroups.size(); count > 0 && loop.remainingApplyCount > 0; count--) {
            RaftGroup group = loop.applyingGroups.remove();
            if (!group.applier.isCatchingUp()) {
                group.applier.applyBacklog();
            } else if (isOverdue) {
                loop.applyingGroups.add(group);
            } else {
                group.applier.applyBacklog();
                isOverdue = loop.context.clock().getNanos() >= deadlineNanos;
            }
        }
    }

    private long getLogShareBytes() {
        return loop.settings.maxLogBytes() / groups.size();
    }
}
