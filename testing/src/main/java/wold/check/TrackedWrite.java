package wold.check;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import wold.history.Mutation;
import wold.history.WriteRequest;

/**
 * A payload that clients may send several times. The token of a plain write is its invocation id.
 *
 * @param tokenCreationNanos precedes every use of the token, with any payload
 * @param hasOutcome set by the first send that receives a final answer
 */
record TrackedWrite(WriteRequest request, boolean isPlain, long tokenCreationNanos, AtomicBoolean hasOutcome) {
    static final long TOKEN_WINDOW_SECONDS = 600;

    /** Leaves time for a request to arrive inside the window. After the window a token may apply again. */
    static final long MAX_RESEND_AGE_SECONDS = 595;

    TrackedWrite(WriteRequest request, boolean isPlain, long tokenCreationNanos) {
        this(request, isPlain, tokenCreationNanos, new AtomicBoolean());
    }

    List<String> listKeys() {
        return request.mutations().stream().map(Mutation::key).toList();
    }

    long getAgeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - tokenCreationNanos);
    }

    boolean isResendable() {
        return request.token() != null && getAgeMillis() < 1000 * MAX_RESEND_AGE_SECONDS;
    }
}
