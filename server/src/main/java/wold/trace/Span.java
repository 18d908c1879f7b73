package wold.trace;

/**
 * One node's share of a transaction. Each time counts microseconds from the span's own start, so the spans of different nodes
 * combine without comparing their clocks.
 */
public sealed interface Span {
    /** The time of an event that did not occur within the span. */
    int NEVER = -1;

    int totalMicros();

    /**
     * From the arrival of a request's headers to its response.
     *
     * @param requestId identifies the request among those of its gateway
     * @param coordinatorId the receiver of the last transmission
     * @param noticeMicros the arrival of the coordinator's notice, or {@link #NEVER}
     */
    record Gateway(
            long requestId,
            Status status,
            int coordinatorId,
            int sendCount,
            int firstSendMicros,
            int lastSendMicros,
            int noticeMicros,
            int totalMicros)
            implements Span {}

    /**
     * From the arrival of the request's {@code sendCount}th transmission to the decision of its attempt.
     *
     * @param lastVoteShard the participant whose durable vote arrived last, or one whose vote is missing
     * @param startMicros the append of Begin
     * @param lastRoundMicros when the last participant was asked for its vote, after the votes that had to precede it
     * @param noticeMicros when the notice was sent, or {@link #NEVER}
     */
    record Coordinator(
            int gatewayId,
            long requestId,
            int sendCount,
            long attemptId,
            Status status,
            int lastVoteShard,
            int startMicros,
            int lastRoundMicros,
            int noticeMicros,
            int totalMicros)
            implements Span {}

    /**
     * From the arrival of the request for a vote until that vote is durable.
     *
     * @param syncMicros when the leader's own log had the entry durably, or {@link #NEVER} if its followers were faster
     */
    record Participant(long attemptId, int shard, int appendMicros, int syncMicros, int totalMicros) implements Span {}

    enum Status {
        COMMITTED,
        CANCELLED,
        REFUSED,
        IN_PROGRESS,
        UNKNOWN,
        ABANDONED,
        /** A mismatch of payloads, a revocation, or a lookup without a record. */
        OTHER
    }
}
