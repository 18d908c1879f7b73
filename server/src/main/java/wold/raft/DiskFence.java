package wold.raft;

import java.util.List;
import java.util.Map;
import wold.raft.log.DiskEpoch;
import wold.raft.log.GroupStorage;
import wold.raft.log.HardState;

/**
 * Keeps every disk of a member but its newest out of the group's quorums. A marker cannot show that the node has since run
 * on another machine, so each member stores the {@link DiskEpoch} of a recovering replica before it answers its term query.
 * Votes and acknowledgements name the sender's epoch, and appends the receiver's, since a follower infers commits.
 */
public final class DiskFence {
    private final RaftLoop loop;
    private final RaftGroup group;
    private final GroupStorage storage;
    private long renewedIndex;
    private long renewalNanos;
    /** Whether the last increment of the epoch is unsynced. A peer that knew it would refuse this disk after a crash. */
    private boolean isRenewing;

    DiskFence(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.storage = group.storage;
    }

    public long getOwnEpoch() {
        return storage.getDiskEpoch(loop.nodeId).claimed() - (isRenewing ? 1 : 0);
    }

    /** Returns the known epochs for a leader's message that does not wait for a sync. */
    public Map<Integer, DiskEpoch> copyDurableEpochs() {
        Map<Integer, DiskEpoch> epochsByNodeId = storage.copyDiskEpochs();
        epochsByNodeId.put(loop.nodeId, new DiskEpoch(getOwnEpoch(), getOwnEpoch()));
        return epochsByNodeId;
    }

    /** Returns whether {@code claimedEpoch} is the sender's newest. Otherwise tells the sender, which then recovers. */
    public boolean acceptSender(int senderId, long claimedEpoch) {
        long knownEpoch = storage.getDiskEpoch(senderId).claimed();
        if (claimedEpoch < knownEpoch) {
            sendKnownEpoch(senderId);
            return false;
        }
        if (claimedEpoch > knownEpoch) {
            storage.raiseDiskEpoch(senderId, new DiskEpoch(claimedEpoch, 0));
        }
        return true;
    }

    /** Starts a recovery if a peer knows of a newer disk of this node. */
    public void observeOwnEpoch(long claimedEpoch) {
        if (claimedEpoch > getOwnEpoch()) {
            distrustDisk(new DiskEpoch(claimedEpoch, 0));
        }
    }

    public void recordRecovery() {
        announceEpoch(getOwnEpoch());
    }

    /** Called periodically on a current replica. The other members then recognize any earlier copy of its disk. */
    void renewEpoch() {
        if (loop.nowNanos - renewalNanos >= loop.settings.electionTimeoutNanos()
                && renewedIndex != group.getLastIndex()
                && !isRenewing
                && !loop.isDiskFull) {
            long epoch = getOwnEpoch() + 1;
            renewalNanos = loop.nowNanos;
            renewedIndex = group.getLastIndex();
            isRenewing = true;
            announceEpoch(epoch);
        }
    }

    /** Tells the other members only once the record is durable, since a disk without it counts as incomplete. */
    private void announceEpoch(long currentEpoch) {
        var epoch = new DiskEpoch(currentEpoch, currentEpoch);
        storage.raiseDiskEpoch(loop.nodeId, epoch);
        var notice = new RaftMessage.EpochNotice(Map.of(loop.nodeId, epoch));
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

    void claimEpoch() {
        isRenewing = false;
        storage.raiseDiskEpoch(loop.nodeId, storage.getDiskEpoch(loop.nodeId).claimNext(loop.context.random()));
    }

    void observeEpochs(Map<Integer, DiskEpoch> epochsByNodeId) {
        recordPeerEpochs(epochsByNodeId);
        DiskEpoch observed = epochsByNodeId.getOrDefault(loop.nodeId, DiskEpoch.NONE);
        if (observed.exceeds(storage.getDiskEpoch(loop.nodeId))) {
            distrustDisk(observed);
        }
    }

    void recordPeerEpochs(Map<Integer, DiskEpoch> epochsByNodeId) {
        epochsByNodeId.forEach((nodeId, epoch) -> {
            if (nodeId != loop.nodeId) {
                storage.raiseDiskEpoch(nodeId, epoch);
            }
        });
    }

    private void distrustDisk(DiskEpoch newerEpoch) {
        // A disk that never finished its recovery, such as an unmounted volume's empty directory, acknowledged nothing.
        boolean isIncomplete = storage.getHardState().isIncomplete()
                || newerEpoch.recovered() > storage.getDiskEpoch(loop.nodeId).recovered();
        // This record comes first, so that a crash cannot leave the newer epoch on a replica that counts as current.
        storage.writeDiskIdentity(isIncomplete ? HardState.INCOMPLETE : HardState.UNPROVEN);
        storage.raiseDiskEpoch(loop.nodeId, newerEpoch);
        group.startRecovery();
    }

    public void sendKnownEpoch(int nodeId) {
        group.sendMessage(nodeId, new RaftMessage.EpochNotice(Map.of(nodeId, storage.getDiskEpoch(nodeId))));
    }

    private List<Integer> listOtherMembers() {
        return group.getConfiguration().getMembers().stream()
                .filter(nodeId -> nodeId != loop.nodeId)
                .toList();
    }
}
