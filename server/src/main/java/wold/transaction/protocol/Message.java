package wold.transaction.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the commit protocol. In votes, an empty list of reasons means yes. An {@code epoch} names the open
 * snapshot that excludes the vote or its attempt, and is 0 if there is none. {@code writeUnits} are as in {@link Result.Committed}.
 * A participant's {@code timestamp} is that of its vote, and a coordinator's is the highest among the votes that it holds.
 * Likewise, {@code recordCount} is the number of stream records of that vote, or their sum.
 */
public sealed interface Message {
    /** Needs a serving leader; any other replica holds it during an election, or redirects the sender. */
    sealed interface LeaderMessage extends Message {}

    /** A message from an attempt's coordinator, which a participant ignores if {@code senderTerm} is fenced. */
    sealed interface CoordinatorMessage extends LeaderMessage {
        Position attempt();

        long senderTerm();
    }

    /** A message from a participant to an attempt's coordinator. */
    sealed interface ParticipantMessage extends LeaderMessage {
        Position attempt();

        int participantShard();
    }

    /**
     * The {@code sendCount}th transmission of a request from loop {@code loopIndex} of the sender, which
     * received it no earlier than {@code clusterMillis}.
     */
    record Call(
            long requestId,
            int sendCount,
            int loopIndex,
            int timeoutMillis,
            long clusterMillis,
            long mapVersion,
            Request request)
            implements LeaderMessage {
        public Call withRequest(Request newRequest) {
            return new Call(requestId, sendCount, loopIndex, timeoutMillis, clusterMillis, mapVersion, newRequest);
        }
    }

    record Reply(long requestId, Result result) implements Message {}

    /**
     * {@code result} is final once all {@code positions} have committed.
     *
     * @param confirmsTerm whether a voter must also confirm that the position's term is current, as a read requires
     */
    record Notice(long requestId, Result result, List<Position> positions, boolean confirmsTerm) implements Message {}

    /** The reply to a first pass, with the tail position at which it was evaluated. */
    record Collected(long requestId, Result result, Position position) implements Message {}

    /** The call must be sent again. Unless {@code mayHaveStarted}, this transmission appended nothing. */
    record Retry(long requestId, int sendCount, int leaderId, boolean mayHaveStarted) implements Message {}

    /** The sender's {@link wold.load.AdmissionLevel}, which it reports only while that refuses requests. */
    record LoadReport(int levelPermille) implements Message {}

    /** Asks a replica in the gateway's site to report when it knows a notice's position to be committed. */
    record Watch(long requestId, int loopIndex, Position position, boolean confirmsTerm) implements Message {}

    record Watched(long requestId, Position position) implements Message {}

    /** The sender does not serve {@code shard}. */
    record NotLeader(int shard, int leaderId) implements Message {}

    /**
     * Asks for a vote on the operations that the participant owns.
     *
     * @param abandonedAttempt the token's previous attempt, whose marks this message releases
     * @param released whether the attempt is already released, so that a yes vote must not keep its marks
     * @param reportsTentative whether the coordinator has a use for a yes vote before it is durable
     * @param replacesVote whether the participant has reported a tentative vote, which a failover may have lost
     * @param noticeNodeId the gateway that can have the outcome before this vote is known to be durable, or no node
     * @param retryLatencyMillis the least time from a conflict until the client's retry is back at the participant
     * @param writerId part of the payload digest, by which the participant recognizes a retry under a new token
     * @param allowedBytes 0, the size that answers a {@link SizeReport}, or {@link #TOO_LARGE}
     * @param delegation set only in a final Prepare
     * @param sendMillis the low bits of the cluster time at which this copy was sent; 0 from release 0.5.0
     */
    record Prepare(
            Position attempt,
            List<Operation> operations,
            @Nullable Position abandonedAttempt,
            boolean released,
            boolean reportsTentative,
            boolean replacesVote,
            int noticeNodeId,
            int retryLatencyMillis,
            int writerId,
            Kind kind,

            int allowedBytes,
            @Nullable Delegation delegation,
            int sendMillis)
            implements CoordinatorMessage {
        /** The transaction exceeds its size limit, so the participant votes no. */
        public static final int TOO_LARGE = Integer.MAX_VALUE;

        /** The answers that a participant without a vote may give instead of casting one. */
        public enum Kind {
            /** DelegationRequest. A participant of release 0.5.0 may also defer its vote. */
            FIRST,
            /** DelegationRequest. */
            LATER,
            /** None. */
            MUST_VOTE
        }

        public boolean hasPeers() {
            return delegation != null && !delegation.peers().isEmpty();
        }

        @Override
        public long senderTerm() {
            return attempt.term();
        }
    }

    /**
     * States that Begin has committed and that every vote except those of the receiver and its peers is a durable yes.
     *
     * @param requestPosition the {@code tailPosition} of the receiver's DelegationRequest
     */
    record Delegation(Position requestPosition, int epoch, long timestamp, int recordCount, Peers peers) {}

    /**
     * Tells a peer the vote that the record of {@code attempt} has at {@code shard}. It is sent once, since Commit or Release follows.
     *
     * @param isDurable false only for a record that was rejected before its evaluation
     */
    record PeerVote(
            Position attempt, int shard, boolean isYes, boolean isDurable, int epoch, long timestamp, int recordCount)
            implements LeaderMessage {}

    /** Commit of exactly {@code voteId}, or Release if that is null; with {@code drop}, Finalize. */
    record Resolve(
            Position attempt,
            long senderTerm,
            @Nullable Position voteId,
            boolean drop,
            int epoch,
            long timestamp,
            int recordCount)
            implements CoordinatorMessage {}

    record Query(Position attempt, long senderTerm) implements CoordinatorMessage {}

    /** A vote; after a conflict, {@code retryDelayMillis} is the time from its evaluation to that of the caller's retry. */
    record VoteReport(
            Position attempt,
            Position voteId,
            boolean durable,
            List<Reason> reasons,
            List<Integer> writeUnits,
            int retryDelayMillis,

            int epoch,
            long timestamp,
            int recordCount)
            implements ParticipantMessage {
        @Override
        public int participantShard() {
            return voteId.shard();
        }
    }

    /**
     * Answers a Prepare of a hot item: the participant has no vote at {@code tailPosition}, logs
     * nothing, and asks for a final Prepare after all other votes. {@code weight} is the recent number of requests that a mark would reject.
     * {@code acceptsPeers} needs cluster version 6.
     */
    record DelegationRequest(Position attempt, Position tailPosition, int weight, boolean acceptsPeers)
            implements ParticipantMessage {
        @Override
        public int participantShard() {
            return tailPosition.shard();
        }
    }

    /** Answers a Prepare without a vote, because its items have {@code itemBytes}, more than it allows. */
    record SizeReport(Position attempt, int participantShard, int itemBytes) implements ParticipantMessage {}

    /** Answers a Prepare without a vote, because the participant's leader or quorum has no disk space. */
    record SpaceRefusal(Position attempt, int participantShard) implements ParticipantMessage {}

    /** Answers a Prepare without a vote, because the participant does not own one of its keys. */
    record RangeRefusal(Position attempt, int participantShard) implements ParticipantMessage {}

    record FinalizeAcknowledgement(Position attempt, int participantShard) implements ParticipantMessage {}

    /** The participant's vote, or none, after a fence at {@code queryTerm} has committed. */
    record QueryAnswer(
            Position attempt,
            int participantShard,
            long queryTerm,
            @Nullable Position voteId,
            List<Reason> reasons,
            List<Integer> writeUnits,
            boolean released,
            int epoch,
            long timestamp,
            int recordCount)
            implements ParticipantMessage {}

    record OrphanQuery(Position attempt, Position voteId) implements ParticipantMessage {
        @Override
        public int participantShard() {
            return voteId.shard();
        }
    }

    record OrphanRelease(Position attempt, Position voteId) implements LeaderMessage {}

    /**
     * Asks whether a client can have had the attempt's outcome {@code writerAgeNanos} ago. The answer is OutcomePending, or a
     * message that resolves the vote. {@code queryId} counts the queries about this vote.
     */
    record OutcomeQuery(Position attempt, Position voteId, int queryId, long writerAgeNanos)
            implements ParticipantMessage {
        @Override
        public int participantShard() {
            return voteId.shard();
        }
    }

    /** Forwards the {@code query} of node {@code participantId} to the gateway that got the attempt's notice. */
    record NoticeQuery(long requestId, int participantId, OutcomeQuery query) implements Message {}

    /** No client had the attempt's outcome at the time that {@code query} names. */
    record OutcomePending(OutcomeQuery query) implements CoordinatorMessage {
        @Override
        public Position attempt() {
            return query.attempt();
        }

        @Override
        public long senderTerm() {
            return query.attempt().term();
        }
    }

    /** One shard's {@link Watermarks}. */
    record Watermark(int shard, long decidedIndex, long resolvedIndex) {}

    /** A report to a collector names the loop that awaits its answer. */
    record WatermarkReport(
            List<Watermark> watermarks, @Nullable Integer answerLoopIndex) implements Message {}
}
