package wold.client;

import java.util.random.RandomGenerator;

/**
 * Decides whether, when and under which token a transaction is sent again. Performs no I/O and uses no SDK type.
 *
 * @param requestTimeoutMillis how long one request waits for its reply. With several endpoints, {@link WoldClient}
 *     lowers it to half of {@code deadlineMillis}, but not below 400, so that a call has time to fail over
 * @param deadlineMillis the time from the first request after which no retry starts
 * @param usesBackoff if false, a conflict is retried at once and every hint is ignored; that is for load tests, since
 *     contending clients then collide repeatedly
 */
public record RetryPolicy(int requestTimeoutMillis, int deadlineMillis, boolean usesBackoff) {
    public static final RetryPolicy DEFAULT = new RetryPolicy(1000, 5000, true);

    /** The reply header that carries the server's hint: the milliseconds until the retry. */
    public static final String RETRY_AFTER_HEADER = "x-amz-retry-after";

    /** The value of {@code retryAfterMillis} for a reply without {@link #RETRY_AFTER_HEADER}. */
    public static final int NO_HINT = -1;

    private static final int MAX_DOUBLINGS = 4;

    /** Why a request produced no final result. */
    public enum Failure {
        /** The token's recorded outcome is a cancellation by a conflict. The store replays it for that token. */
        CONFLICT(50),
        /** The token's first attempt is still running. */
        IN_PROGRESS(10),
        /** The node refused this request because of overload. */
        THROTTLED(100),
        /** A timeout, a closed connection, a 5xx status or a skewed clock: the request may or may not apply. */
        UNAVAILABLE(25);

        private final int baseBackoffMillis;

        Failure(int baseBackoffMillis) {
            this.baseBackoffMillis = baseBackoffMillis;
        }
    }

    /** What the caller does next. */
    public sealed interface Decision {}

    /** Send the transaction again after {@code delayMillis}, under the same token unless {@code newToken}. */
    public record Retry(int delayMillis, boolean newToken) implements Decision {}

    /** The next request would start after the deadline. */
    public record GiveUp() implements Decision {}

    public RetryPolicy {
        if (requestTimeoutMillis <= 0 || deadlineMillis <= 0) {
            throw new IllegalArgumentException("requestTimeoutMillis=%d and deadlineMillis=%d must be positive"
                    .formatted(requestTimeoutMillis, deadlineMillis));
        }
    }

    /**
     * Returns the step that follows {@code failure}.
     *
     * @param retryCount the number of earlier retries of this transaction
     * @param retryAfterMillis the server's hint, or {@link #NO_HINT}
     * @param elapsedMillis the time since the first request
     */
    public Decision decideRetry(
            Failure failure, int retryCount, int retryAfterMillis, long elapsedMillis, RandomGenerator random) {
        int hintMillis = usesBackoff ? retryAfterMillis : NO_HINT;
        int jitterMillis = random.nextInt(1 + (failure.baseBackoffMillis << Math.min(retryCount, MAX_DOUBLINGS)));
        long delayMillis = switch (failure) {
            // The server spaces the hints of an item's writers by more than its conflict window. Jitter would undo
            // that.
            case CONFLICT -> !usesBackoff ? 0 : hintMillis >= 0 ? hintMillis : jitterMillis;
            case IN_PROGRESS, THROTTLED, UNAVAILABLE -> (long) Math.max(hintMillis, 0) + jitterMillis;
        };
        if (elapsedMillis + delayMillis >= deadlineMillis) {
            return new GiveUp();
        }
        return new Retry((int) delayMillis, failure == Failure.CONFLICT);
    }
}
