package wold.time;

import java.time.Duration;

/** The periods for which a request can be resent and must be recognized, all derived from the token window and the permitted skew. */
public final class RetentionPolicy {
    /** A client may resend a request for this long. */
    public static final Duration TOKEN_WINDOW = Duration.ofMinutes(10);

    /** The largest difference between the date of a signature and the clock of the node that accepts it. */
    public static final Duration MAX_SIGNATURE_SKEW = Duration.ofMinutes(5);

    /** An outcome is replayed to a request of any date for this long. The margin covers the request's transfer and age, and clock drift. */
    public static final Duration REPLAY_PERIOD = TOKEN_WINDOW.plusSeconds(35);

    /**
     * An idempotency item outlasts the last resend, whose signature is valid for twice the skew if its clock is ahead. The margin
     * covers the drift of monotonic clocks.
     */
    public static final Duration IDEMPOTENCY_ITEM_RETENTION =
            TOKEN_WINDOW.plus(MAX_SIGNATURE_SKEW.multipliedBy(2)).plusMinutes(1);

    /** No resend arrives later: a ledger record's lifetime of two replay periods, rounded up to a whole minute. */
    public static final Duration RESEND_WINDOW =
            Duration.ofMinutes(REPLAY_PERIOD.multipliedBy(2).toMinutes() + 1);

    private RetentionPolicy() {}
}
