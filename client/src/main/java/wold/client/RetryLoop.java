package wold.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;
import software.amazon.awssdk.services.dynamodb.model.TransactionInProgressException;
import wold.client.RetryPolicy.Failure;

/** The deadline, backoff and failover state of one call. */
final class RetryLoop {
    private final Endpoints endpoints;
    private final RetryPolicy policy;
    private final long startNanos = System.nanoTime();
    private int retryCount;
    private int failoverCount;

    /** The deadline left no time for a retry after {@code error}. */
    static final class DeadlineException extends Exception {
        private static final long serialVersionUID = 1;

        final SdkException error;

        private DeadlineException(SdkException error) {
            super(error);
            this.error = error;
        }
    }

    RetryLoop(Endpoints endpoints, RetryPolicy policy) {
        this.endpoints = endpoints;
        this.policy = policy;
    }

    /** Repeats one idempotent request until it succeeds. Throws any error that a resend would not change. */
    @CanIgnoreReturnValue
    <T> T sendRequest(BiFunction<DynamoDbClient, AwsRequestOverrideConfiguration, T> request) throws DeadlineException {
        while (true) {
            Endpoints.Endpoint endpoint = endpoints.selectEndpoint(failoverCount);
            long timeoutMillis =
                    Math.clamp(policy.deadlineMillis() - getElapsedMillis(), 1, policy.requestTimeoutMillis());
            try {
                return request.apply(
                        endpoint.client,
                        AwsRequestOverrideConfiguration.builder()
                                .apiCallTimeout(Duration.ofMillis(timeoutMillis))
                                .build());
            } catch (SdkException e) {
                Failure failure = classifyError(e);
                if (failure == Failure.UNAVAILABLE) {
                    failoverCount++;
                    // A timeout that the deadline shortened says nothing about the node.
                    if (timeoutMillis == policy.requestTimeoutMillis()) {
                        endpoint.recordFailure();
                    }
                }
                waitBeforeRetry(failure, e);
            }
        }
    }

    /** Rethrows {@code error} if it is permanent. */
    private static Failure classifyError(SdkException error) {
        return switch (error) {
            case AbortedException _ -> throw error;
            case SdkClientException _ -> Failure.UNAVAILABLE;
            case TransactionInProgressException _ -> Failure.IN_PROGRESS;
            case AwsServiceException service when service.statusCode() >= 500 -> Failure.UNAVAILABLE;
            case AwsServiceException service when service.isThrottlingException() -> Failure.THROTTLED;
            default -> throw error;
        };
    }

    void waitBeforeRetry(Failure failure, SdkException error) throws DeadlineException {
        switch (policy.decideRetry(
                failure, retryCount++, getRetryAfterMillis(error), getElapsedMillis(), ThreadLocalRandom.current())) {
            case RetryPolicy.GiveUp _ -> throw new DeadlineException(error);
            case RetryPolicy.Retry retry -> {
                try {
                    Thread.sleep(retry.delayMillis());
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    throw AbortedException.create("interrupted before a retry; the outcome is unknown", e);
                }
            }
        }
    }

    private static int getRetryAfterMillis(SdkException error) {
        if (error instanceof AwsServiceException service) {
            return service.awsErrorDetails()
                    .sdkHttpResponse()
                    .firstMatchingHeader(RetryPolicy.RETRY_AFTER_HEADER)
                    .filter(value -> value.matches("[0-9]{1,9}"))
                    .map(Integer::parseInt)
                    .orElse(RetryPolicy.NO_HINT);
        }
        return RetryPolicy.NO_HINT;
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
