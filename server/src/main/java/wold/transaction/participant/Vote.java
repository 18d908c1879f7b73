package wold.transaction.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.Generations;
import wold.runtime.PeerStatus;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;

/** A vote in a leader's tail state, in one object with its mark. A no vote marks nothing and starts as released. */
public final class Vote extends Mark {
    final int attemptShard;
    final long attemptTerm;
    final long attemptIndex;
    final long term;
    /** A lower bound of the commit timestamp. */
    final long timestamp;

    final List<Reason> reasons;

    /** The node that last sent a message about the attempt. */
    int coordinatorId = PeerStatus.NO_NODE;

    int retryDelayMillis;

    /** When its Prepare arrived; 0 for an inherited vote. */
    long requestNanos;

    /** The capacity units of each change; empty if all have 1. */
    List<Integer> writeUnits = List.of();
    /** The number of its changes with a stream record. */
    int recordCount;

    /** The index by which later entries refer to it: its own, or that of the result of its record. */
    long entryIndex;

    /** Its record, until the result of that is appended. */
    @Nullable
    PendingRecord record;

    /** The epoch that the predecessors of its record have passed on. */
    int minEpoch;
    /** Whether the coordinator was told of it before it was durable. */
    boolean reportedTentative;

    /** Whether a last agent installed it directly after its append. */
    boolean installedAtOnce;

    /** Whether it holds the item of a plain write. It is not stored. */
    boolean isPlainWrite;

    /** The {@code writerId} of its Prepare. It is not stored, so an inherited vote has none. */
    int writerId;

    /** Null until a writer needs to know whether a client has the outcome. */
    OutcomeQueries.@Nullable State queries;

    /** The {@code noticeNodeId} of its Prepare. */
    int noticeNodeId = PeerStatus.NO_NODE;

    /** When it was first reported as durable. */
    long durableReportNanos = Long.MAX_VALUE;

    boolean dropped;
    boolean watermarkQueued;

    int queryTargetId = PeerStatus.NO_NODE;
    long queryMillis;

    Vote(
            ShardLeader leader,
            Position attempt,
            long term,
            long index,
            long timestamp,
            List<Reason> reasons,
            long createdNanos) {
        super(leader, index, createdNanos);
        attemptShard = attempt.shard();
        attemptTerm = attempt.term();
        attemptIndex = attempt.index();
        this.term = term;
        entryIndex = index;
        this.timestamp = timestamp;
        this.reasons = reasons;
        reservedBytes = PayloadSizes.getReasonBytes(reasons);
        resolution = reasons.isEmpty() ? Resolution.PENDING : Resolution.RELEASED;
    }

    @Override
    public long prefetchFields() {
        return super.prefetchFields() + attemptTerm + (watermarkQueued ? 1 : 0);
    }

    @Override
    boolean isUncommittedInstall() {
        return installedAtOnce && !leader.isCommitted(index);
    }

    /**
     * Returns whether a coordinator can know of this vote. Until then, its attempt has not taken effect. A vote that
     * precedes a snapshot's cut counts too, because its attempt may be in the snapshot, and so precede every later read.
     */
    public boolean isDisclosed() {
        return reportedTentative
                || leader.isCommitted(index)
                || (leader.hasOpenSnapshot && leader.getEpoch(index) == 0);
    }

    /** Returns whether it may be of the token of {@code prepare}, from an attempt that lost its Begin or was abandoned. */
    boolean mayShareToken(Message.Prepare prepare) {
        Position abandoned = prepare.abandonedAttempt();
        if (abandoned != null && abandoned.shard() != prepare.attempt().shard() && attemptShard == abandoned.shard()) {
            // A split has moved the token.
            return (term < leader.term || writerId == prepare.writerId()) && attemptIndex < abandoned.index();
        }
        return attemptShard == prepare.attempt().shard()
                && (term < leader.term || writerId == prepare.writerId())
                && (attemptTerm < prepare.attempt().term() || (abandoned != null && attemptIndex < abandoned.index()));
    }

    @Override
    boolean isRecorded() {
        return record != null || entryIndex != index;
    }

    int getEpoch() {
        return Math.max(minEpoch, leader.getEpoch(index));
    }

    boolean isAttemptDecided(Watermarks watermarks) {
        return Generations.qualifyIndex(attemptTerm, attemptIndex) <= watermarks.getDecidedIndex(attemptShard);
    }

    public Position getAttempt() {
        return new Position(attemptShard, attemptTerm, attemptIndex);
    }

    public Position getId() {
        return new Position(leader.shard, term, index);
    }
}
