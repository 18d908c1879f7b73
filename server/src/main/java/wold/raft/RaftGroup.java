package wold.raft;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.election.Election;
import wold.raft.log.Configuration;
import wold.raft.log.GroupStorage;
import wold.raft.log.HardState;
import wold.raft.log.RaftLog;
import wold.raft.log.SpilledLog;
import wold.raft.membership.Reconciler;
import wold.raft.recovery.DiskFence;
import wold.raft.recovery.QuorumPin;
import wold.raft.recovery.Recovery;
import wold.raft.replication.Follower;
import wold.raft.replication.Leader;
import wold.raft.replication.Peer;
import wold.runtime.Generations;
import wold.runtime.Invariants;

/**
 * This node's member of one Raft group. It owns the state that the roles share, and checks every change of it:
 *
 * <ul>
 *   <li>{@link ReplicaState} lists the transitions of the replica as a whole.
 *   <li>The term only increases, and each new term starts without a leader.
 *   <li>Only a ready replica without a leader, which has voted for itself, becomes the leader. A leader becomes a
 *       follower only in a later term.
 *   <li>The commit index stays within the log, and decreases only while the state is loaded.
 * </ul>
 */
public final class RaftGroup implements Replica {
    /** Further applied entries are spilled, because growing arrays fill the old generation (journal/site-loss-at-peak.md). */
    private static final int MAX_RETAINED_SPANS = 4;

    private static final int MAX_STEP_DOWN_FACTOR = 4;

    public final RaftLoop loop;
    public final int shard;
    public final RaftLog log;
    public final SpilledLog spilledLog;
    public final GroupStorage storage;
    public final Applier applier;
    public final Follower follower;
    public final Election election;
    public final Lifecycle lifecycle;
    public final DiskFence diskFence;
    public final QuorumPin quorumPin;

    private @Nullable Leader leader;
    /** Not null while the replica may have lost state that it had acknowledged. */
    private @Nullable Recovery recovery;
    /** A copy of the hard state's term, for the hot path. */
    private long term;
    /** The leader of {@code term}, unless it is unknown or presumed lost. */
    private int leaderId = NO_NODE;
    /** When the replica last lost a leader. */
    private long leaderLossNanos = Long.MIN_VALUE;

    private ReplicaState state = ReplicaState.LOADING;
    /** The newest configuration in the log. */
    private Configuration configuration;
    /** A copy of its index while the replica is ready, for the hot path. */
    private long configurationIndex;

    private long commitIndex;

    /** A term of a later generation than this replica's log, or 0 unless the replica is obsolete. */
    private long supersedingTerm;

    private boolean isOneOfThreeWithLeader;
    private int stepDownFactor = 1;
    private boolean isTicking;
    private long countedLogBytes;
    private long monitorNanos;

    RaftGroup(RaftLoop loop, int shard) {
        this.loop = loop;
        this.shard = shard;
        this.log = new RaftLog();
        this.spilledLog = new SpilledLog(loop.spillRing, log);
        this.configuration = loop.getInitialConfiguration(shard);
        this.storage = new GroupStorage(loop.storage, loop.syncQueue, loop.witness, shard, log, configuration);
        this.applier = new Applier(this, configuration);
        this.follower = new Follower(this);
        this.election = new Election(this);
        this.lifecycle = new Lifecycle(this);
        this.diskFence = new DiskFence(this);
        this.quorumPin = new QuorumPin(this);
    }

    @Override
    public int getShard() {
        return shard;
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public int getLeaderId() {
        return leaderId;
    }

    @Override
    public long getLastIndex() {
        return log.getLastIndex();
    }

    @Override
    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    @Override
    public long getCommitIndex() {
        return commitIndex;
    }

    @Override
    public void requestProgress(long index) {
        applier.requestProgress(index);
    }

    @Override
    public boolean isAcceptingWork() {
        return leader != null && leader.isAcceptingWork();
    }

    @Override
    public boolean isOnEveryVoter(long index) {
        return leader != null
                && leader.listMemberIds(member -> member.isVoter() && !member.hasSynced(index))
                        .isEmpty();
    }

    @Override
    public boolean lacksQuorumSpace() {
        return leader != null && leader.lacksQuorumSpace();
    }

    @Override
    public boolean isQuorumReserveLow() {
        return leader != null && leader.isQuorumReserveLow();
    }

    @Override
    public boolean isQuorumLogSpaceLow() {
        return leader != null && leader.isQuorumLogSpaceLow();
    }

    @Override
    public ByteWriter beginEntry() {
        return loop.beginEntry();
    }

    @Override
    public long endEntry(boolean urgent) {
        return getServingLeader().endEntry(RaftLog.COMMAND, urgent);
    }

    @Override
    public void endPeriodicEntry() {
        getServingLeader().endPeriodicEntry();
    }

    @Override
    public ByteReader readCommand(long index) {
        ByteReader reader = new ByteReader(new byte[0]);
        log.readEntry(index, reader);
        return reader;
    }

    @Override
    public void expediteEntries() {
        getServingLeader().expediteEntries();
    }

    @Override
    public boolean requestApply() {
        applier.queueCommittedEntries();
        return getAppliedIndex() < getCommitIndex();
    }

    @Override
    public long requestConfirmation() {
        return getServingLeader().requestConfirmation();
    }

    @Override
    public long getConfirmedRound() {
        return leader == null ? 0 : leader.getConfirmedRound();
    }

    @Override
    public boolean isCommitted(long entryTerm, long index) {
        return index <= commitIndex && log.getTerm(index) == entryTerm;
    }

    @Override
    public boolean formsMajorityWithLeader() {
        return isOneOfThreeWithLeader && recovery == null;
    }

    @Override
    public boolean hasVerifiedLeader() {
        return leader == null && follower.hasVerifiedLeader();
    }

    @Override
    public void queueAppendPrefetch() {
        loop.prefetcher.queuePrefetch(shard, true);
    }

    public @Nullable Leader getLeader() {
        return leader;
    }

    public @Nullable Recovery getRecovery() {
        return recovery;
    }

    public boolean isRecovering() {
        return recovery != null;
    }

    public Configuration getConfiguration() {
        return configuration;
    }

    /** Also considers the configuration with which this replica last discarded its log. */
    public Configuration getNewestKnownConfiguration() {
        Configuration removal = storage.getHardState().removalConfiguration();
        return removal.isNewerThan(configuration) ? removal : configuration;
    }

    /** Returns whether a {@link QuorumPin} keeps this replica from following {@code nodeId}, and from exchanging votes with it. */
    public boolean isOutsidePin(int nodeId) {
        return storage.isPinned() && !storage.getPinState().nodeIds().contains(nodeId) && !quorumPin.isSuspended();
    }

    /** A pinned leader still replicates to learners, which count in no quorum. */
    public boolean isVoterOutsidePin(int nodeId) {
        return isOutsidePin(nodeId) && configuration.isVoter(nodeId);
    }

    /** See {@link QuorumPin#hasStoppingPartner}. */
    public boolean hasStoppingPartner() {
        return quorumPin.hasStoppingPartner();
    }

    public long getConfigurationIndex() {
        return configurationIndex;
    }

    public boolean isReady() {
        return state == ReplicaState.READY;
    }

    boolean isLoading() {
        return state == ReplicaState.LOADING;
    }

    public boolean isRemoved() {
        return state == ReplicaState.REMOVED;
    }

    @Override
    public boolean isObsolete() {
        return state == ReplicaState.OBSOLETE;
    }

    /** Returns the term, or for an obsolete replica the term that superseded it. */
    public long getHighestKnownTerm() {
        return Math.max(term, supersedingTerm);
    }

    /** Returns the factor of the timeouts after which a leader without a majority steps down. */
    public int getStepDownFactor() {
        return stepDownFactor;
    }

    long prefetchFields() {
        return term + commitIndex + (leader == null ? 0 : 1) + (recovery == null ? 0 : 1);
    }

    long prefetchRoles() {
        return log.prefetchFields()
                + applier.prefetchFields()
                + (leader != null ? leader.prefetchFields() : follower.prefetchFields());
    }

    public void sendMessage(int targetId, RaftMessage message) {
        loop.sendMessage(targetId, shard, message);
    }

    long getLeaderLossNanos() {
        return leaderLossNanos;
    }

    private void setLeaderId(int newLeaderId) {
        if (leaderId != NO_NODE && newLeaderId == NO_NODE) {
            leaderLossNanos = loop.nowNanos;
        }
        leaderId = newLeaderId;
        loop.leaderListener.onLeaderChanged(shard, newLeaderId);
        isOneOfThreeWithLeader = configuration.voters().size() == 3
                && configuration.isVoter(loop.nodeId)
                && configuration.isVoter(leaderId);
    }

    public void refreshConfiguration() {
        Configuration applied = applier.getAppliedConfiguration();
        Configuration logged = log.getLastConfiguration();
        Configuration previous = configuration;
        configuration = logged != null && logged.index() > applied.index() ? logged : applied;
        if (!configuration.voters().equals(previous.voters())
                || !configuration.exchangedVoters().equals(previous.exchangedVoters())) {
            quorumPin.observeVoters();
        }
        configurationIndex = configuration.index();
        diskFence.recordPeerEpochs(configuration.diskEpochs());
        monitorNanos = 0;
        setLeaderId(leaderId);
    }

    public boolean isConfigurationCommitted() {
        return configuration.index() <= commitIndex;
    }

    /** Moves to {@code observedTerm} if it is higher, and returns whether it is the current term. */
    public boolean observeTerm(long observedTerm) {
        if (observedTerm > term) {
            enterTermUnlessObsolete(observedTerm, HardState.NO_VOTE);
        }
        return observedTerm == term;
    }

    /** Gives up the vote of {@code adoptedTerm}, in which this replica may have voted before it lost state. */
    public void adoptTerm(long adoptedTerm) {
        if (adoptedTerm > term) {
            enterTermUnlessObsolete(adoptedTerm, HardState.UNKNOWN_VOTE);
        } else if (adoptedTerm == term) {
            storage.writeHardState(storage.getHardState().withVote(term, HardState.UNKNOWN_VOTE));
        }
    }

    /** Runs after the WAL has been replayed. */
    void restoreTerm() {
        checkTransition(
                state == ReplicaState.LOADING && term == 0,
                "restore term",
                storage.getHardState().term());
        term = storage.getHardState().term();
    }

    void resetCommitIndex(long index) {
        checkTransition(state == ReplicaState.LOADING && index <= log.getLastIndex(), "reset commitIndex", index);
        commitIndex = index;
    }

    void advanceCommitIndex(long index) {
        checkTransition(index > commitIndex && index <= log.getLastIndex(), "advance to commitIndex", index);
        commitIndex = index;
    }

    void transitionToLoading() {
        checkTransition(leader == null, "replace the state of the leader of term", term);
        enterState(ReplicaState.LOADING);
    }

    void transitionToReady() {
        enterState(ReplicaState.READY);
        follower.recordContact();
        if (leaderId == NO_NODE) {
            election.scheduleCampaign(NO_NODE);
        }
        requestTicks();
    }

    void transitionToRemoved(Configuration removalConfiguration) {
        leaveTerm();
        enterState(ReplicaState.REMOVED);
        recovery = null;
        configuration = removalConfiguration;
    }

    public void transitionToLeader(Map<Integer, RaftMessage.Ballot> ballots) {
        int votedFor = storage.getHardState().votedFor();
        checkTransition(
                isReady() && leaderId == NO_NODE && votedFor == loop.nodeId && log.getLastTerm() < term,
                "lead with votedFor",
                votedFor);
        if (recovery != null) {
            recovery.finishAsLeader();
        }
        setLeaderId(loop.nodeId);
        election.onLeaderFound();
        leader = new Leader(this);
        leader.start(ballots);
        loop.reachFaultPoint("raft.afterElection");
    }

    public void transitionToFollower(int newLeaderId) {
        checkTransition(
                isReady() && leaderId == NO_NODE && newLeaderId != loop.nodeId, "follow newLeaderId", newLeaderId);
        setLeaderId(newLeaderId);
        stepDownFactor = 1;
        election.onLeaderFound();
        if (recovery != null) {
            recovery.sendQuery(newLeaderId);
        }
    }

    /** If this replica is elected again, its majority was slow and had not failed, so its timeouts then double. */
    public void stepDown() {
        checkTransition(leader != null, "step down in term", term);
        stepDownFactor = Math.min(2 * stepDownFactor, MAX_STEP_DOWN_FACTOR);
        clearLeader();
    }

    /** The follower's match index may have advanced. */
    public void onEntriesMatched() {
        if (recovery != null) {
            recovery.finishIfCaughtUp();
        }
    }

    public void finishRecovery() {
        long diskIdentity = storage.getHardState().diskIdentity();
        checkTransition(
                recovery != null && recovery.hasAdoptedTerm() && diskIdentity == loop.storage.getDiskIdentity(),
                "finish the recovery with diskIdentity",
                diskIdentity);
        recovery = null;
    }

    void enterGeneration(long firstTerm) {
        if (isObsolete()) {
            supersedingTerm = 0;
            enterState(ReplicaState.READY);
        }
        enterTerm(firstTerm, HardState.UNKNOWN_VOTE);
    }

    public void startRecovery() {
        checkTransition(!isRemoved(), "recover in term", term);
        stopLeading();
        election.cancelCampaign();
        diskFence.claimEpoch();
        quorumPin.stopAttesting();
        recovery = new Recovery(this);
        requestTicks();
    }

    private void enterTermUnlessObsolete(long newTerm, int votedFor) {
        if (log.getLastIndex() == 0 || !Generations.isLaterGeneration(newTerm, term)) {
            enterTerm(newTerm, votedFor);
            return;
        }
        supersedingTerm = newTerm;
        leaveTerm();
        enterState(ReplicaState.OBSOLETE);
    }

    private void leaveTerm() {
        stopLeading();
        setLeaderId(NO_NODE);
        follower.resetTermState();
    }

    private void enterState(ReplicaState newState) {
        if (!state.canTransitionTo(newState)) {
            throw Invariants.createViolation("shard=%d cannot change from state=%s to %s", shard, state, newState);
        }
        state = newState;
        election.cancelCampaign();
    }

    private void checkTransition(boolean isLegal, String transition, long value) {
        if (!isLegal) {
            throw Invariants.createViolation(
                    "cannot %s=%d: shard=%d, state=%s, term=%d, leaderId=%d, commitIndex=%d, lastIndex=%d",
                    transition, value, shard, state, term, leaderId, commitIndex, log.getLastIndex());
        }
    }

    public void enterTerm(long newTerm, int votedFor) {
        checkTransition(newTerm > term, "enter newTerm", newTerm);
        leaveTerm();
        term = newTerm;
        storage.writeHardState(storage.getHardState().withVote(newTerm, votedFor));
        applier.expediteApply();
        election.onTermChanged();
    }

    /** Presumes the current leader, which may be this replica, to be gone. */
    public void clearLeader() {
        int lostLeaderId = leaderId;
        stopLeading();
        setLeaderId(NO_NODE);
        // This replica may be the next leader, which serves only once it has applied its whole log.
        applier.expediteApply();
        election.scheduleCampaign(lostLeaderId);
    }

    private void stopLeading() {
        Leader formerLeader = leader;
        if (formerLeader != null) {
            leader = null;
            setLeaderId(NO_NODE);
            formerLeader.close();
            refreshConfiguration();
        }
    }

    /** A leader without a quorum sends no removal, because a reset can need the former member's rows. That member repeats its request. */
    public void answerFormerMember(int nodeId) {
        if (leader != null && !leader.lacksCaughtUpQuorum()) {
            notifyIfRemoved(nodeId);
        }
    }

    /** Tells {@code nodeId} to drop its replica, if this replica knows for certain that it is no member. */
    void notifyIfRemoved(int nodeId) {
        if (leader != null && leader.isServing() && isConfigurationCommitted() && !configuration.isMember(nodeId)) {
            sendMessage(nodeId, new RaftMessage.Removal(term, commitIndex, configuration));
        }
    }

    void onPeerChanged(Peer peer, Peer.Change change) {
        if (leader != null) {
            leader.onPeerChanged(peer, change);
        } else if (peer.nodeId == leaderId && change != Peer.Change.RETURNED) {
            clearLeader();
        }
    }

    public void requestTicks() {
        if (!isTicking) {
            isTicking = true;
            loop.tickingGroups.add(this);
        }
    }

    void tick() {
        isTicking = false;
        if (!isReady()) {
            return;
        }
        if (recovery != null) {
            recovery.tick();
        }
        follower.tick();
        if (leader != null) {
            leader.transfer.tick();
        } else if (leaderId == NO_NODE) {
            election.tick();
        }
    }

    /** The periodic work, several times per heartbeat interval. */
    void runMaintenance(long logShareBytes) {
        if (isReady()) {
            observeTerm(loop.placement.getInitialTerm(shard));
        }
        if ((isReady() || isObsolete()) && loop.placement.isAbandoned(shard)) {
            lifecycle.removeReplica(configuration);
        }
        quorumPin.monitorNoticedNodes();
        if (isReady()) {
            monitorVoters();
            quorumPin.runMaintenance();
            if (leader != null) {
                leader.checkTimeouts();
            } else {
                follower.checkTimeouts();
            }
            if (leader != null && leader.isReconciliationDue()) {
                Reconciler.reconcileMembers(this, leader);
            }
            compactLog(logShareBytes);
            if (recovery == null) {
                storage.updateWitness(commitIndex);
            }
            storage.writeDeferredEpochs();
        }
        long logBytes = log.getByteCount(log.getBaseIndex(), log.getLastIndex());
        loop.logBytes += logBytes - countedLogBytes;
        countedLogBytes = logBytes;
    }

    private void monitorVoters() {
        if (loop.nowNanos >= monitorNanos) {
            monitorNanos = loop.nowNanos + loop.settings.heartbeatNanos();
            for (int nodeId : configuration.voters()) {
                if (nodeId != loop.nodeId) {
                    loop.getPeer(nodeId);
                }
            }
        }
    }

    private void compactLog(long logShareBytes) {
        long appliedIndex = getAppliedIndex();
        long index = Math.min(appliedIndex, leader != null ? leader.getRetainedIndex() : follower.getRetainedIndex());
        spilledLog.discardThrough(index);
        int spanBytes = loop.settings.maxAppendBytes();
        long appliedBytes = log.getByteCount(log.getBaseIndex(), appliedIndex);
        boolean isMemoryFull = loop.logBytes > loop.settings.maxLogBytes() && appliedBytes > logShareBytes;
        // While a member is away, the array must stay within its share. If it were trimmed and grew again after every
        // spill, the collector would copy the whole log every few seconds (journal/two-paths.md).
        boolean isMemberAway = loop.maxSuspicionNanos > 0;
        long keptBytes =
                isMemberAway ? Math.min(spanBytes / 2, logShareBytes / 8) : Math.min(spanBytes, logShareBytes / 2);
        long maxAppliedBytes = MAX_RETAINED_SPANS * (isMemberAway ? keptBytes : spanBytes);
        if (isMemoryFull || appliedBytes > maxAppliedBytes) {
            long spillIndex = log.findSpanStart(appliedIndex, keptBytes);
            if (!spilledLog.spillThrough(spillIndex, spanBytes) && isMemoryFull) {
                spilledLog.discardThrough(spillIndex);
            }
        }
        log.trimCapacity(logShareBytes);
    }

    private Leader getServingLeader() {
        if (leader == null || !leader.isServing()) {
            throw Invariants.createViolation("shard=%d is not serving in term=%d, leaderId=%d", shard, term, leaderId);
        }
        return leader;
    }
}
