package wold.raft;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.raft.recovery.ResetCheck;
import wold.raft.replication.Leader;
import wold.raft.replication.Progress;
import wold.runtime.Generations;

/** Passes a message to the role of a ready group that handles it. */
final class MessageDispatcher {
    private MessageDispatcher() {}

    static void dispatchMessage(RaftGroup group, int senderId, int type, ByteReader body) {
        if (group.isOutsidePin(senderId) && !group.quorumPin.acceptOutsideMessage(senderId, type, body)) {
            return;
        }
        if (type == RaftMessage.APPEND) {
            group.follower.handleAppend(senderId, body);
        } else if (type != RaftMessage.ACKNOWLEDGEMENT) {
            dispatchControlMessage(group, senderId, RaftMessage.readFrom(type, body));
        } else if (body.readVarlong() == group.getTerm() && group.getLeader() != null) {
            group.getLeader().handleAcknowledgement(senderId, body);
        }
    }

    private static void dispatchControlMessage(RaftGroup group, int senderId, RaftMessage message) {
        switch (message) {
            case RaftMessage.VoteRequest(var ballot) -> {
                if (group.log.getLastIndex() == 0 && Generations.isLaterGeneration(ballot.term(), group.getTerm())) {
                    // A reset leaves an empty replica alone. If it refuses the candidate's disk epoch, the candidate
                    // must heed its notice.
                    group.adoptTerm(Generations.getFirstTerm(Generations.getGeneration(ballot.term())));
                }
                group.election.handleVoteRequest(senderId, ballot);
            }
            case RaftMessage.VoteReply(var ballot) -> group.election.handleVoteReply(senderId, ballot);
            case RaftMessage.LogTail tail -> group.election.handleLogTail(senderId, tail);
            case RaftMessage.TimeoutNow order -> group.election.handleTimeoutNow(order);
            case RaftMessage.TermNotice(long term) -> group.observeTerm(term);
            case RaftMessage.TermQuery query -> {
                if (group.diskFence.storeClaim(senderId, query)) {
                    group.quorumPin.onTermQuery(senderId);
                    answerTermQuery(group, senderId, query.nonce());
                }
            }
            case RaftMessage.EpochNotice(long term, var diskEpochs) -> group.diskFence.observeEpochs(term, diskEpochs);
            case RaftMessage.ResetQuery(long nonce) ->
                group.sendMessage(senderId, ResetCheck.createReply(group, nonce));
            case RaftMessage.ResetReply reply -> group.lifecycle.handleResetReply(senderId, reply);
            case RaftMessage.PinQuery query -> group.quorumPin.handleQuery(senderId, query);
            case RaftMessage.PinReply reply -> group.quorumPin.handleReply(senderId, reply);
            case RaftMessage.AbsenceNotice(int nodeId, long absenceNanos) ->
                group.quorumPin.handleAbsenceNotice(nodeId, absenceNanos);
            case RaftMessage.Removal removal -> group.lifecycle.handleRemoval(removal);
            case RaftMessage.SnapshotChunk chunk -> group.follower.handleSnapshotChunk(senderId, chunk);
            case RaftMessage.SnapshotQuery query -> group.follower.handleSnapshotQuery(senderId, query);
            case RaftMessage.TermReply reply -> {
                group.diskFence.observeEpochs(reply.term(), reply.diskEpochs());
                if (group.getRecovery() != null) {
                    group.getRecovery().handleReply(senderId, reply);
                }
            }
            case RaftMessage.Rejection rejection -> {
                Progress member = findMember(group, senderId, rejection.term());
                if (member != null) {
                    member.handleRejection(rejection);
                }
            }
            case RaftMessage.BacklogRefusal(long term) -> {
                Progress member = findMember(group, senderId, term);
                if (member != null) {
                    member.handleBacklogRefusal();
                }
            }
            case RaftMessage.SnapshotReply reply -> {
                Progress member = findMember(group, senderId, reply.term());
                if (member != null) {
                    member.handleSnapshotReply(reply);
                }
            }
        }
    }

    /** Also valid for a removed group, which remembers its term and the configuration that removed it. */
    static void answerTermQuery(RaftGroup group, int senderId, long nonce) {
        Leader leader = group.getLeader();
        var reply = new RaftMessage.TermReply(
                nonce,
                group.getTerm(),
                group.getNewestKnownConfiguration(),
                leader != null ? group.getLastIndex() : 0,
                false,
                group.storage.getHardState().isIncomplete(),
                group.storage.copyDiskEpochs(),
                group.quorumPin.getAttestedPin(senderId));
        // The sender's epoch must survive a crash of this node.
        group.loop.syncQueue.runAfterSync(() -> group.sendMessage(senderId, reply));
        if (leader != null) {
            leader.handleTermQuery(senderId, nonce);
            group.answerFormerMember(senderId);
        }
    }

    private static @Nullable Progress findMember(RaftGroup group, int nodeId, long term) {
        return group.getLeader() != null && term == group.getTerm()
                ? group.getLeader().findMember(nodeId)
                : null;
    }
}
