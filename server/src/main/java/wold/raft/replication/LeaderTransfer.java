package wold.raft.replication;

import org.jspecify.annotations.Nullable;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;

/**
 * Hands leadership to another voter. The leader refuses new work, and at its next tick freezes
 * the log: later entries stay in memory only, so the target's log cannot fall behind, and they are dropped when the
 * target's term arrives. It serves until then, and simply resumes if the target does not campaign.
 */
public final class LeaderTransfer {
    private final RaftLoop loop;
    private final RaftGroup group;
    private final Leader leader;
    private @Nullable Progress target;
    private boolean isLogFrozen;
    private long phaseDeadlineNanos;
    private long freezeNanos;
    private boolean isTargetReady;
    private long timeoutNowNanos;
    private long nextAttemptNanos;

    public LeaderTransfer(RaftGroup group, Leader leader) {
        this.loop = group.loop;
        this.group = group;
        this.leader = leader;
    }

    public boolean isLogFrozen() {
        return isLogFrozen;
    }

    /** Returns false shortly after a failed transfer. */
    public boolean canStart() {
        return loop.nowNanos >= nextAttemptNanos;
    }

    public void start(Progress newTarget) {
        target = newTarget;
        leader.isTransferring = true;
        leader.expediteEntries();
        group.requestTicks();
    }

    public void tick() {
        Progress member = target;
        if (member == null) {
            return;
        }
        if (!member.canLead() || (isLogFrozen && loop.nowNanos >= phaseDeadlineNanos)) {
            abortTransfer();
            return;
        }
        if (!isLogFrozen) {
            leader.writeEntries();
            isLogFrozen = true;
            freezeNanos = loop.nowNanos;
            isTargetReady = false;
            // The campaign waits for the syncs of the last entries.
            phaseDeadlineNanos = loop.nowNanos + loop.settings.electionTimeoutNanos();
        }
        // The leader must be able to commit its last entries before the target's term arrives.
        boolean awaitsOwnSync = leader.getUnsyncedBatch() != 0 && group.getCommitIndex() < leader.getWrittenIndex();
        if (!awaitsOwnSync && loop.nowNanos >= timeoutNowNanos) {
            if (!isTargetReady && member.getMatchIndex() >= leader.getWrittenIndex()) {
                // An abort while the target campaigns leaves the shard without a leader. The deadline allows for
                // the sync of its vote, and for another that is running.
                isTargetReady = true;
                phaseDeadlineNanos =
                        loop.nowNanos + 2 * (member.peer.getReplyTimeoutNanos() + loop.nowNanos - freezeNanos);
            }
            loop.reachFaultPoint("raft.beforeLeaderTransfer");
            timeoutNowNanos = loop.nowNanos + loop.settings.retryNanos();
            group.sendMessage(member.nodeId, new RaftMessage.TimeoutNow(group.getTerm(), leader.getWrittenIndex()));
        }
        group.requestTicks();
    }

    private void abortTransfer() {
        target = null;
        leader.isTransferring = false;
        isLogFrozen = false;
        nextAttemptNanos = loop.nowNanos + (loop.isShuttingDown ? 0 : loop.settings.electionTimeoutNanos());
        leader.expediteEntries();
    }
}
