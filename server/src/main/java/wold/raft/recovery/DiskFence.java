package wold.raft.recovery;

import java.util.List;
import java.util.Map;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.log.DiskEpoch;
import wold.raft.log.GroupStorage;
import wold.runtime.Generations;
import wold.runtime.PeerStatus;

/**
 * Keeps every disk of a member but its newest out of the group's quorums. A marker cannot show that the node has since run
 * on another machine, so each member stores the {@link DiskEpoch} of a recovering replica before it answers its term query.
 * Votes and acknowledgements name the sender's epoch, and appends the receiver's, since a follower infers commits.
 */
public final class DiskFence {
    private final RaftLoop loop;
    private final RaftGroup group;
    private final GroupStorage storage;
    /** No renewal starts within an election timeout after this time. */
    private long renewalNanos;
    /** Whether the last increment of the epoch is unsynced. A peer that knew it would refuse this disk after a crash. */
    private boolean isRenewing;

    private long epochBeforeRenewal;

    public DiskFence(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.storage = group.storage;
    }

    /** A trusted disk names the epoch in which it was last current, because its claim would hide that it is a copy. */
    public long getOwnEpoch() {
        if (isRenewing) {
            return epochBeforeRenewal;
        }
        DiskEpoch epoch = storage.getDiskEpoch(loop.nodeId);
        return group.isRecovering() ? epoch.claimed() : epoch.recovered();
    }

    /** Returns the known epochs for a leader's message that does not wait for a sync. */
    public Map<Integer, DiskEpoch> copyDurableEpochs() {
        Map<Integer, DiskEpoch> epochsByNodeId = storage.copyDiskEpochs();
        epochsByNodeId.put(loop.nodeId, new DiskEpoch(getOwnEpoch(), getOwnEpoch()));
        return epochsByNodeId;
    }

    public RaftMessage.TermQuery createTermQuery(long nonce) {
        return new RaftMessage.TermQuery(
                nonce, getOwnEpoch(), storage.getDiskEpoch(loop.nodeId).recovered(), group.getTerm());
    }

    /**
     * Returns whether the query may be answered. A new claim that precedes the node's last recovery may be a delayed message of a lost
     * disk, and would fence the current one. So its sender is told that epoch instead, and claims again if it still runs.
     */
    public boolean storeClaim(int senderId, RaftMessage.TermQuery query) {
        DiskEpoch known = storage.getDiskEpoch(senderId);
        // A sender of a later generation would ignore the notice.
        if (query.diskEpoch() > known.claimed()
                && query.recoveredEpoch() < known.recovered()
                && !Generations.isLaterGeneration(query.term(), group.getTerm())) {
            sendKnownEpoch(senderId);
            return false;
        }
        storage.raiseDiskEpoch(senderId, new DiskEpoch(query.diskEpoch(), 0));
        return true;
    }

    /** Like {@link #acceptSender}, but a recovering sender's claim fences a disk that has been current only through {@link #storeClaim}. */
    public boolean acceptAcknowledgement(int senderId, long claimedEpoch, boolean isRecovering) {
        if (isRecovering) {
            DiskEpoch known = storage.getDiskEpoch(senderId);
            if (claimedEpoch > known.claimed() && known.recovered() > 0) {
                return false;
            }
        }
        return acceptSender(senderId, claimedEpoch);
    }

    /** Returns whether {@code claimedEpoch} is the sender's newest. Otherwise tells the sender, which then recovers. */
    public boolean acceptSender(int senderId, long claimedEpoch) {
        long knownEpoch = storage.getDiskEpoch(senderId).claimed();
        if (claimedEpoch < knownEpoch) {
            sendKnownEpoch(senderId);
            return false;
        }
        if (claimedEpoch > knownEpoch) {
            storage.observeDiskEpoch(senderId, new DiskEpoch(claimedEpoch, 0));
        }
        return true;
    }

    /** Starts a recovery if the leader knows of a newer disk of this node. Returns whether to handle its append. */
    public boolean observeOwnEpoch(int leaderId, long claimedEpoch) {
        if (claimedEpoch > getOwnEpoch()) {
            if (isTrustedWithoutProof() || isRenewing) {
                // Only the reply shows whether that disk has been current.
                renewalNanos = loop.nowNanos;
                group.sendMessage(leaderId, createTermQuery(loop.nonce));
                return false;
            }
            distrustDisk(new DiskEpoch(claimedEpoch, 0));
        }
        return true;
    }

    public void recordRecovery() {
        announceEpoch(getOwnEpoch());
    }

    /**
     * Called once per election timeout. The other members then recognize any earlier copy of its disk. It needs a
     * leader, because an isolated copy would otherwise increment its epoch until it reaches the newest.
     */
    public void renewEpoch() {
        if (group.isReady()
                && !group.isRecovering()
                && loop.nowNanos - renewalNanos >= loop.settings.electionTimeoutNanos()
                && (group.getLeader() != null
                        || (group.getLeaderId() != PeerStatus.NO_NODE && group.follower.getMatchIndex() > 0))
                && !isRenewing
                && !loop.storage.isLogSpaceLow()) {
            incrementEpoch(storage.getDiskEpoch(loop.nodeId).claimed());
        }
    }

    private void incrementEpoch(long highestEpoch) {
        epochBeforeRenewal = getOwnEpoch();
        isRenewing = true;
        announceEpoch(highestEpoch + 1);
    }

    /** Tells the other members only once the record is durable, since a disk without it counts as incomplete. */
    private void announceEpoch(long currentEpoch) {
        var epoch = new DiskEpoch(currentEpoch, currentEpoch);
        storage.raiseDiskEpoch(loop.nodeId, epoch);
        var notice = new RaftMessage.EpochNotice(group.getTerm(), Map.of(loop.nodeId, epoch));
        loop.syncQueue.runAfterSync(() -> {
            isRenewing = false;
            listOtherMembers().forEach(nodeId -> group.sendMessage(nodeId, notice));
        });
    }

    /** A learner asks only its leader, so it learns here of a higher epoch for which this replica would refuse its votes. */
    public void notifyOutdatedMembers() {
        Map<Integer, DiskEpoch> leaderEpochs = group.getConfiguration().diskEpochs();
        for (int nodeId : listOtherMembers()) {
            if (storage.getDiskEpoch(nodeId).exceeds(leaderEpochs.getOrDefault(nodeId, DiskEpoch.NONE))) {
                sendKnownEpoch(nodeId);
            }
        }
    }

    public void claimEpoch() {
        isRenewing = false;
        storage.raiseDiskEpoch(loop.nodeId, storage.getDiskEpoch(loop.nodeId).claimNext(loop.context.random()));
    }

    /** Ignores a sender of an earlier generation, because a reset continues from the epochs that have survived. */
    public void observeEpochs(long senderTerm, Map<Integer, DiskEpoch> epochsByNodeId) {
        if (Generations.isLaterGeneration(group.getTerm(), senderTerm)) {
            return;
        }
        recordPeerEpochs(epochsByNodeId);
        DiskEpoch observed = epochsByNodeId.getOrDefault(loop.nodeId, DiskEpoch.NONE);
        DiskEpoch own = storage.getDiskEpoch(loop.nodeId);
        if (isTrustedWithoutProof() && observed.recovered() <= own.recovered()) {
            if (observed.claimed() > own.recovered()) {
                // The disk of that claim has not finished its recovery, so it has acknowledged nothing.
                incrementEpoch(Math.max(own.claimed(), observed.claimed()));
            }
        } else if (observed.exceeds(own)) {
            distrustDisk(observed);
        }
    }

    /** Returns whether {@code --trust-disk} has made the replica current, and its epoch was not renewed since. */
    private boolean isTrustedWithoutProof() {
        DiskEpoch own = storage.getDiskEpoch(loop.nodeId);
        return !group.isRecovering() && own.claimed() > own.recovered();
    }

    public void recordPeerEpochs(Map<Integer, DiskEpoch> epochsByNodeId) {
        epochsByNodeId.forEach((nodeId, epoch) -> {
            if (nodeId != loop.nodeId) {
                storage.observeDiskEpoch(nodeId, epoch);
            }
        });
    }

    private void distrustDisk(DiskEpoch newerEpoch) {
        // This record comes first, so that a crash cannot leave the newer epoch on a replica that counts as current.
        group.lifecycle.recordEvidence(new DiskEvidence.LaterEpoch(storage.getDiskEpoch(loop.nodeId), newerEpoch));
        storage.raiseDiskEpoch(loop.nodeId, newerEpoch);
        group.startRecovery();
    }

    public void sendKnownEpoch(int nodeId) {
        group.sendMessage(
                nodeId, new RaftMessage.EpochNotice(group.getTerm(), Map.of(nodeId, storage.getDiskEpoch(nodeId))));
    }

    private List<Integer> listOtherMembers() {
        return group.getConfiguration().getMembers().stream()
                .filter(nodeId -> nodeId != loop.nodeId)
                .toList();
    }
}
