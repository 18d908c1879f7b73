package wold.raft.recovery;

import java.util.Map;
import java.util.TreeMap;
import wold.raft.RaftGroup;
import wold.raft.RaftMessage;
import wold.raft.replication.Leader;

/**
 * Answers a recovering member's term query again once a quorum has confirmed the leader, so that the member need not wait for
 * absent ones. A voter gets this reply only after an election timeout, because it then starts a new term.
 */
public final class ConclusiveReplies {
    /** The first arrival of a member's query with {@code nonce}. */
    private record FirstQuery(long nonce, long arrivalNanos) {}

    /** It is answered once {@code round} is confirmed. */
    private record PendingQuery(long nonce, long round) {}

    private final RaftGroup group;
    private final Leader leader;
    private final Map<Integer, FirstQuery> firstQueryByNodeId = new TreeMap<>();
    private final Map<Integer, PendingQuery> pendingQueryByNodeId = new TreeMap<>();

    public ConclusiveReplies(RaftGroup group, Leader leader) {
        this.group = group;
        this.leader = leader;
    }

    public void handleQuery(int senderId, long nonce) {
        if (!group.getConfiguration().isMember(senderId)) {
            return;
        }
        firstQueryByNodeId.merge(
                senderId,
                new FirstQuery(nonce, group.loop.nowNanos),
                (first, next) -> first.nonce() == nonce ? first : next);
        PendingQuery query = pendingQueryByNodeId.get(senderId);
        if (canAnswer(senderId) && (query == null || query.nonce() != nonce)) {
            pendingQueryByNodeId.put(senderId, new PendingQuery(nonce, leader.requestConfirmation()));
        }
    }

    public void answerQueries() {
        if (pendingQueryByNodeId.isEmpty()) {
            return;
        }
        pendingQueryByNodeId.forEach((nodeId, query) -> {
            if (query.round() <= leader.getConfirmedRound() && canAnswer(nodeId)) {
                group.sendMessage(
                        nodeId,
                        new RaftMessage.TermReply(
                                query.nonce(),
                                group.getTerm(),
                                group.getConfiguration(),
                                group.log.getLastIndex(),
                                true,
                                false,
                                group.diskFence.copyDurableEpochs(),
                                group.quorumPin.getAttestedPin(nodeId)));
            }
        });
        pendingQueryByNodeId.values().removeIf(query -> query.round() <= leader.getConfirmedRound());
    }

    private boolean canAnswer(int nodeId) {
        FirstQuery first = firstQueryByNodeId.get(nodeId);
        boolean isWaitingVoter = group.getConfiguration().isVoter(nodeId)
                && first != null
                && group.loop.nowNanos - first.arrivalNanos() >= group.loop.settings.electionTimeoutNanos();
        return leader.isServing()
                && group.isConfigurationCommitted()
                && (isWaitingVoter || group.getConfiguration().learners().contains(nodeId));
    }
}
