package wold.raft.recovery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wold.raft.RaftGroup;
import wold.raft.RaftMessage.PinReply;

/**
 * The partners for which a replica attests, whether or not it has a {@link QuorumPin} itself. Nothing is stored, so that no disk
 * from an earlier time attests.
 */
final class PinAttestation {
    private final RaftGroup group;
    private final Map<Integer, List<Integer>> pinByPartnerId = new TreeMap<>();

    /** Each partner's first valid reply in this term. A follower under load might never reach the latest one's position. */
    private final Map<Integer, PinReply> firstReplyByPartnerId = new TreeMap<>();

    PinAttestation(RaftGroup group) {
        this.group = group;
    }

    /** Returns the pinned quorum if this replica attests for {@code partnerId}, and otherwise nothing. */
    List<Integer> getAttestedPin(int partnerId) {
        return pinByPartnerId.getOrDefault(partnerId, List.of());
    }

    void handleReply(int partnerId, PinReply reply) {
        if (!isMinimalQuorum(reply.nodeIds())) {
            stopAttesting(partnerId);
            return;
        }
        firstReplyByPartnerId.merge(
                partnerId,
                reply,
                (first, next) -> first.term() == next.term() && first.nodeIds().equals(next.nodeIds()) ? first : next);
        attestIfCaughtUp();
    }

    /** Attests once this replica is in the term, and has the log, that a partner had while it was pinned. */
    void attestIfCaughtUp() {
        firstReplyByPartnerId.forEach((partnerId, reply) -> {
            if (reply.term() == group.getTerm()
                    && group.log.compareEnd(reply.lastTerm(), reply.lastIndex()) >= 0
                    && isMinimalQuorum(reply.nodeIds())) {
                pinByPartnerId.put(partnerId, reply.nodeIds());
            }
        });
    }

    /** Must precede the handling of a vote or a vote request. A partner that learns of that election's leader drops its pin. */
    void observeVote(int senderId) {
        pinByPartnerId.values().removeIf(nodeIds -> !nodeIds.contains(senderId));
    }

    /** A partner that is demoted discards its pin, and so does one that learns of a quorum without any of its partners. */
    void observeVoters() {
        pinByPartnerId.values().removeIf(nodeIds -> !isMinimalQuorum(nodeIds));
    }

    void stopAttesting(int partnerId) {
        pinByPartnerId.remove(partnerId);
        firstReplyByPartnerId.remove(partnerId);
    }

    void stopAttesting() {
        pinByPartnerId.clear();
        discardReplies();
    }

    void discardReplies() {
        firstReplyByPartnerId.clear();
    }

    /** Returns whether this replica may pin {@code nodeIds}, or attest under that pin, in its current configuration. */
    boolean isMinimalQuorum(List<Integer> nodeIds) {
        return group.getConfiguration().isMinimalQuorum(nodeIds) && nodeIds.contains(group.loop.nodeId);
    }
}
