package wold.tools.bench.driver;

import java.util.Locale;
import java.util.random.RandomGenerator;
import wold.client.RetryPolicy;
import wold.client.RetryPolicy.Failure;

/** The client whose retries the benchmark imitates. */
public enum ClientKind {
    /** The client library, which follows the server's retry hints. */
    WOLD,
    /**
     * An AWS SDK with short backoffs and no retry hints, inside an application that repeats a conflict at once.
     * StockClientTest compares it with the AWS SDK for Java.
     */
    STOCK;

    private static final int SDK_BASE_BACKOFF_MILLIS = 25;
    private static final int SDK_MAX_ATTEMPTS = 9;

    /** Returns the stock client's next step after request number {@code attemptNumber} of a token, counted from 1. */
    static RetryPolicy.Decision decideStockRetry(
            Failure failure, int attemptNumber, long remainingMillis, RandomGenerator random) {
        boolean isConflict = failure == Failure.CONFLICT;
        if (!isConflict && attemptNumber >= SDK_MAX_ATTEMPTS) {
            return new RetryPolicy.GiveUp();
        }
        int delayMillis = isConflict ? 0 : random.nextInt(SDK_BASE_BACKOFF_MILLIS << (attemptNumber - 1));
        return delayMillis < remainingMillis
                ? new RetryPolicy.Retry(delayMillis, isConflict)
                : new RetryPolicy.GiveUp();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
