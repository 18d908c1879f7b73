package wold.raft.election;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.Set;
import java.util.TreeSet;
import wold.raft.Message;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.log.HardState;
import wold.raft.membership.Configuration;

/**
 * Makes a replica trustworthy that may have forgotten votes and acknowledged entries. It first adopts the highest term
 * of all other members as one in which it has voted. It then catches up with a leader of at least that term, through
 * the last index that this leader had after the query, or wins an election with every voter.
 */
public final class Recovery {
    private final RaftLoop loop;
    private final RaftGroup group;
    private final long nonce;
    private final Set<Integer> answeredNodeIds = new TreeSet<>();
    /** The newest configuration known from the log or from any reply. */
    private Configuration configuration;

    private long highestTerm;
    private long targetTerm;
    private long targetIndex;
    private long queryNanos;
    private boolean hasAdoptedTerm;
    private boolean isFinishing;

    public Recovery(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.nonce = loop.context.random().nextLong();
        this.configuration = group.storage.getHardState().removalConfiguration();
    }

    public boolean hasAdoptedTerm() {
        return hasAdoptedTerm;
    }

    /** Returns a member whose term is still missing, preferably a suspected one, or {@code NO_NODE}. */
    public int getAwaitedNodeId() {
        int result = NO_NODE;
        for (int nodeId : configuration.getMembers()) {
            if (isAwaited(nodeId) && (result == NO_NODE || loop.getPeer(nodeId).isSuspected())) {
                result = nodeId;
            }
        }
        return result;
    }

    public void tick() {
        group.requestTicks();
        if (loop.nowNanos < queryNanos) {
            return;
        }
        queryNanos = loop.nowNanos + 6 * loop.settings.retryNanos();
        observeConfiguration(group.configuration);
        for (int nodeId : configuration.getMembers()) {
            if (isAwaited(nodeId) && nodeId != group.leaderId) {
                sendQuery(nodeId);
            }
        }
        if (group.leaderId != NO_NODE && (!hasAdoptedTerm || targetTerm != group.term)) {
            sendQuery(group.leaderId);
        }
    }

    public void sendQuery(int nodeId) {
        group.sendMessage(nodeId, new Message.TermQuery(nonce));
    }

    public void handleReply(int senderId, Message.TermReply reply) {
        if (reply.nonce() != nonce) {
            return;
        }
        if (reply.leaderLastIndex() > 0
                && (reply.term() > targetTerm || (reply.term() == targetTerm && reply.isConclusive()))) {
            targetTerm = reply.term();
            targetIndex = reply.leaderLastIndex();
        }
        if (!hasAdoptedTerm) {
            observeConfiguration(group.configuration);
            observeConfiguration(reply.configuration());
            answeredNodeIds.add(senderId);
            highestTerm = Math.max(highestTerm, reply.term());
            if (reply.isConclusive() || getAwaitedNodeId() == NO_NODE) {
                adoptTerm();
            }
        }
        finishIfCaughtUp();
    }

    public void finishIfCaughtUp() {
        // The current term is at least the adopted one.
        if (isFinishing
                || !hasAdoptedTerm
                || targetIndex == 0
                || targetTerm != group.term
                || group.follower.getMatchIndex() < targetIndex) {
            return;
        }
        isFinishing = true;
        writeDiskIdentity();
        loop.syncQueue.runAfterSync(() -> {
            if (equals(group.recovery)) {
                loop.reachFaultPoint("raft.afterRecovery");
                group.recovery = null;
                if (group.isReady && group.follower.getMatchIndex() > 0) {
                    group.follower.acknowledgeThrough(0);
                }
            }
        });
    }

    /** The record precedes the leader's first entry, so it is durable before that entry is committed. */
    void finishAsLeader() {
        writeDiskIdentity();
        group.recovery = null;
    }

    private boolean isAwaited(int nodeId) {
        return !hasAdoptedTerm && nodeId != loop.nodeId && !answeredNodeIds.contains(nodeId);
    }

    private void observeConfiguration(Configuration observed) {
        if (!hasAdoptedTerm && observed.isNewerThan(configuration)) {
            configuration = observed;
            answeredNodeIds.clear();
            queryNanos = loop.nowNanos;
        }
    }

    private void adoptTerm() {
        hasAdoptedTerm = true;
        if (highestTerm > group.term) {
            group.enterTerm(highestTerm, HardState.UNKNOWN_VOTE);
        } else if (highestTerm == group.term) {
            group.storage.writeHardState(group.storage.getHardState().withVote(highestTerm, HardState.UNKNOWN_VOTE));
        }
        if (group.leaderId == NO_NODE) {
            group.election.scheduleCampaign(NO_NODE);
        }
        loop.reachFaultPoint("raft.afterTermAdoption");
    }

    private void writeDiskIdentity() {
        group.storage.writeHardState(group.storage.getHardState().withDiskIdentity(loop.storage.getDiskIdentity()));
    }
}
