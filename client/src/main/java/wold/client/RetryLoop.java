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
                    Math.max(1, Math.min(policy.deadlineMillis() - getElapsedMillis(), policy.requestTimeoutMillis()));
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
        if (error instanceof SdkClientException && !(error instanceof AbortedException)) {
            return Failure.UNAVAILABLE;
        }
        if (error instanceof TransactionInProgressException) {
            return Failure.IN_PROGRESS;
        }
        if (error instanceof AwsServiceException service) {
            if (service.statusCode() >= 500 || isClockSkew(service)) {
                return Failure.UNAVAILABLE;
            }
            if (service.isThrottlingException()) {
                return Failure.THROTTLED;
            }
        }
        throw error;
    }

    /** The wrong clock may be this node's alone. A wrong secret has the same error code and another message. */
    private static boolean isClockSkew(AwsServiceException error) {
        String message = String.valueOf(error.getMessage());
        return message.startsWith("Signature expired") || message.startsWith("Signature not yet current");
    }

    void waitBeforeRetry(Failure failure, SdkException error) throws DeadlineException {
        RetryPolicy.Decision decision = policy.decideRetry(
                failure, retryCount++, getRetryAfterMillis(error), getElapsedMillis(), ThreadLocalRandom.current());
        if (!(decision instanceof RetryPolicy.Retry retry)) {
            throw new DeadlineException(error);
        }
        try {
            Thread.sleep(retry.delayMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw AbortedException.create("interrupted before a retry; the outcome is unknown", e);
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
