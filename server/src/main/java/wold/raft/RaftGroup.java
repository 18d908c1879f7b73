package wold.raft;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.raft.ReplicaStatus.Role;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.election.Election;
import wold.raft.election.Recovery;
import wold.raft.log.GroupStorage;
import wold.raft.log.HardState;
import wold.raft.log.RaftLog;
import wold.raft.log.SpilledLog;
import wold.raft.membership.Configuration;
import wold.raft.replication.Follower;
import wold.raft.replication.Leader;
import wold.raft.replication.Peer;
import wold.runtime.ByteWriter;
import wold.runtime.Generations;
import wold.runtime.Invariants;

/** This node's member of one Raft group: the state that its roles share, and the transitions between them. */
public final class RaftGroup implements Replica {
    public final RaftLoop loop;
    public final int shard;
    public final RaftLog log;
    public final SpilledLog spilledLog;
    public final GroupStorage storage;
    public final Applier applier;
    public final Follower follower;
    public final Election election;
    public final Lifecycle lifecycle;

    public @Nullable Leader leader;
    /** Not null while the replica may have lost state that it had acknowledged. */
    public @Nullable Recovery recovery;
    /** A copy of the hard state's term, for the hot path. */
    public long term;
    /** The leader of {@code term}, unless it is unknown or presumed lost. */
    public int leaderId = NO_NODE;
    /** Whether the state is loaded, and the replica is not removed, obsolete or installing a snapshot. */
    public boolean isReady;
    /** The newest configuration in the log. */
    public Configuration configuration;
    /** A copy of its index while the replica is ready, for the hot path. */
    public long configurationIndex;
    /** Only {@link Applier} changes it. */
    public long commitIndex;

    /** A term of a later generation than this replica's log, or 0 unless the replica is obsolete. */
    private long supersedingTerm;

    private boolean isOneOfThreeWithLeader;
    private boolean isTicking;
    private int countedLogBytes;
    private long monitorNanos;

    RaftGroup(RaftLoop loop, int shard) {
        this.loop = loop;
        this.shard = shard;
        this.log = new RaftLog();
        this.spilledLog = new SpilledLog(loop.spillRing, log);
        this.storage = new GroupStorage(loop, shard, log);
        this.configuration = loop.getInitialConfiguration(shard);
        this.applier = new Applier(this, configuration);
        this.follower = new Follower(this);
        this.election = new Election(this);
        this.lifecycle = new Lifecycle(this);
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
    public ByteWriter beginEntry() {
        return loop.beginEntry();
    }

    @Override
    public long endEntry(boolean urgent) {
        return getServingLeader().endEntry(RaftLog.COMMAND, urgent);
    }

    @Override
    public void expediteEntries() {
        getServingLeader().expediteEntries();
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
    public void announceAppend() {
        loop.prefetcher.announceVisit(shard, true);
    }

    long prefetchFields() {
        return term + commitIndex + (leader == null ? 0 : 1) + (recovery == null ? 0 : 1);
    }

    long prefetchRoles() {
        return log.prefetchFields()
                + applier.prefetchFields()
                + (leader != null ? leader.prefetchFields() : follower.prefetchFields());
    }

    public void sendMessage(int targetId, Message message) {
        loop.sendMessage(targetId, shard, message);
    }

    public void setLeaderId(int newLeaderId) {
        leaderId = newLeaderId;
        loop.leaderListener.onLeaderChanged(shard, newLeaderId);
        isOneOfThreeWithLeader = configuration.voters().size() == 3
                && configuration.isVoter(loop.nodeId)
                && configuration.isVoter(leaderId);
    }

    public void refreshConfiguration() {
        Configuration applied = applier.getAppliedConfiguration();
        Configuration logged = log.getLastConfiguration();
        configuration = logged != null && logged.index() > applied.index() ? logged : applied;
        configurationIndex = configuration.index();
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

    /** Returns whether the log precedes a reset of the shard. Such a replica keeps its data and drops every message. */
    public boolean isObsolete() {
        return supersedingTerm != 0;
    }

    void enterGeneration(long firstTerm) {
        supersedingTerm = 0;
        isReady = true;
        enterTerm(firstTerm, HardState.UNKNOWN_VOTE);
    }

    void startRecovery() {
        stopLeading();
        election.cancelCampaign();
        recovery = new Recovery(this);
        requestTicks();
    }

    private void enterTermUnlessObsolete(long newTerm, int votedFor) {
        if (log.getLastIndex() == 0 || !Generations.isLaterGeneration(newTerm, term)) {
            enterTerm(newTerm, votedFor);
            return;
        }
        supersedingTerm = newTerm;
        isReady = false;
        stopLeading();
        setLeaderId(NO_NODE);
        follower.resetTermState();
        election.cancelCampaign();
    }

    public void enterTerm(long newTerm, int votedFor) {
        stopLeading();
        term = newTerm;
        storage.writeHardState(storage.getHardState().withVote(newTerm, votedFor));
        setLeaderId(NO_NODE);
        follower.resetTermState();
        applier.expediteApply();
        election.onTermChanged();
    }

    /** Presumes the current leader, which may be this replica, to be gone. */
    public void forgetLeader() {
        int lostLeaderId = leaderId;
        stopLeading();
        setLeaderId(NO_NODE);
        // This replica may be the next leader, which serves only once it has applied its whole log.
        applier.expediteApply();
        election.scheduleCampaign(lostLeaderId);
    }

    void stopLeading() {
        Leader formerLeader = leader;
        if (formerLeader != null) {
            leader = null;
            setLeaderId(NO_NODE);
            formerLeader.close();
            refreshConfiguration();
        }
    }

    /** Tells {@code nodeId} to drop its replica, if this replica knows for certain that it is no member. */
    public void notifyIfRemoved(int nodeId) {
        if (leader != null && leader.isServing() && isConfigurationCommitted() && !configuration.isMember(nodeId)) {
            sendMessage(nodeId, new Message.Removal(term, commitIndex, configuration));
        }
    }

    void onPeerChanged(Peer peer, Peer.Change change) {
        if (leader != null) {
            leader.onPeerChanged(peer, change);
        } else if (peer.nodeId == leaderId && change != Peer.Change.RETURNED) {
            forgetLeader();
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
        if (!isReady) {
            return;
        }
        if (recovery != null) {
            recovery.tick();
        }
        if (leader != null) {
            leader.transfer.tick();
        } else if (leaderId == NO_NODE) {
            election.tick();
        }
    }

    /** The periodic work, several times per heartbeat interval. */
    void sweep(long logShareBytes) {
        if (isReady) {
            monitorVoters();
            if (leader != null) {
                leader.sweep();
            } else {
                follower.sweep();
            }
            compactLog(logShareBytes);
            if (recovery == null) {
                storage.updateWitness(commitIndex);
            }
        }
        int logBytes = log.getByteCount(log.getBaseIndex(), log.getLastIndex());
        loop.logBytes += logBytes - countedLogBytes;
        countedLogBytes = logBytes;
    }

    ReplicaStatus getStatus() {
        Role role = leader != null ? Role.LEADER : election.isCampaigning() ? Role.CANDIDATE : Role.FOLLOWER;
        WaitReason waitReason = getWaitReason();
        int awaitedNodeId = recovery == null ? NO_NODE : recovery.getAwaitedNodeId();
        return new ReplicaStatus(
                shard,
                role,
                Math.max(term, supersedingTerm),
                leaderId,
                leader != null && leader.isServing(),
                storage.getHardState().diskIdentity() != loop.storage.getDiskIdentity() || recovery != null,
                storage.getHardState().isIncomplete(),
                configuration,
                isConfigurationCommitted(),
                log.getLastTerm(),
                log.getLastIndex(),
                getAppliedIndex(),
                leader == null ? 0 : leader.getMaxLagEntries(),
                leader == null ? List.of() : leader.listMemberIds(member -> member.isVoter() && member.isCaughtUp()),
                leader == null ? List.of() : leader.listMemberIds(member -> member.canLead() && !member.isWarmingUp()),
                waitReason,
                awaitedNodeId);
    }

    private WaitReason getWaitReason() {
        if (!isReady) {
            return isObsolete() ? WaitReason.OBSOLETE_DISK : WaitReason.LOADING_STATE;
        } else if (leader != null) {
            return leader.isServing() ? WaitReason.NONE : WaitReason.FIRST_COMMIT;
        } else if (recovery != null && recovery.isQuorumLost()) {
            return WaitReason.LOST_DISKS;
        } else if (follower.isReceivingSnapshot()) {
            return WaitReason.SNAPSHOT;
        } else if (recovery != null && !recovery.hasAdoptedTerm()) {
            return WaitReason.TERM_OF_MEMBER;
        } else if (leaderId == NO_NODE) {
            return WaitReason.ELECTION;
        }
        return recovery == null ? WaitReason.NONE : WaitReason.CATCH_UP;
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
        if (loop.logBytes > loop.settings.maxLogBytes()
                && log.getByteCount(log.getBaseIndex(), appliedIndex) > logShareBytes) {
            spilledLog.spillThrough(log.findSpanStart(appliedIndex, logShareBytes / 2), loop.settings.maxAppendBytes());
        }
    }

    private Leader getServingLeader() {
        if (leader == null || !leader.isServing()) {
            throw Invariants.createViolation("shard=%d is not serving in term=%d, leaderId=%d", shard, term, leaderId);
        }
        return leader;
    }
}
