package wold.tools.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import wold.client.RetryPolicy;
import wold.client.RetryPolicy.Failure;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Measurements.Counter;
import wold.tools.bench.report.Measurements.Kind;
import wold.tools.bench.report.Series;

/** One arrival, from its scheduled time through its retries to its final outcome. Runs on its driver's loop. */
abstract sealed class ScheduledCall permits TransactionCall, ReadCall, StatementCall {
    /** An outcome counts as goodput only within this time of the arrival. */
    static final long GOODPUT_LIMIT_NANOS = MILLISECONDS.toNanos(1000);

    final LoopDriver driver;
    final int site;
    /** A retry slot fits only the path of the request that got it, so a call keeps its substitute for a failed site. */
    final int fallbackOffset;

    final long arrivalNanos;
    private final boolean measured;
    private int retryCount;
    /** The number of the current token's latest request. The client library makes each request a first attempt. */
    int attemptNumber = 1;

    ScheduledCall(LoopDriver driver, int site, long arrivalNanos) {
        this.driver = driver;
        this.site = site;
        fallbackOffset = driver.client.drawFallbackOffset();
        this.arrivalNanos = arrivalNanos;
        measured = driver.isMeasured(arrivalNanos);
    }

    /** Sends a request. The first one is sent with {@code newToken}. */
    abstract void sendRequest(boolean newToken);

    /** Ends the call without a final outcome. */
    abstract void giveUp();

    abstract Kind getKind();

    /** Handles a reply that carries no outcome. */
    final void handleError(Reply reply) {
        if (reply.isUnsent()) {
            incrementCounter(Counter.DROPPED);
            giveUp();
        } else if (reply.isIndeterminate()) {
            recordError(reply.status() == 0 ? Counter.NO_REPLY : Counter.SERVER_ERRORS, reply);
            retryCall(Failure.UNAVAILABLE, reply);
        } else if (reply.isThrottled()) {
            recordError(Counter.REFUSALS, reply);
            retryCall(Failure.THROTTLED, reply);
        } else if (Token.isInProgress(reply)) {
            incrementCounter(Counter.IN_PROGRESS);
            retryCall(Failure.IN_PROGRESS, reply);
        } else {
            recordError(Counter.OTHER_ERRORS, reply);
            giveUp();
        }
    }

    final void retryCall(Failure failure, Reply reply) {
        long elapsedNanos = System.nanoTime() - arrivalNanos;
        switch (decideRetry(failure, reply, NANOSECONDS.toMillis(elapsedNanos))) {
            case RetryPolicy.GiveUp _ -> giveUp();
            case RetryPolicy.Retry(int delayMillis, boolean newToken) -> {
                // A refused request started nothing, so a client whose own timeout has passed can drop it.
                if (failure == Failure.THROTTLED
                        && elapsedNanos + MILLISECONDS.toNanos(delayMillis) >= GOODPUT_LIMIT_NANOS) {
                    giveUp();
                } else if (failure == Failure.THROTTLED && driver.isLagging()) {
                    incrementCounter(Counter.DROPPED);
                    giveUp();
                } else {
                    driver.runLater(delayMillis, () -> sendRequest(newToken));
                }
            }
        }
    }

    private RetryPolicy.Decision decideRetry(Failure failure, Reply reply, long elapsedMillis) {
        if (driver.clientKind == ClientKind.WOLD) {
            return driver.policy.decideRetry(
                    failure, retryCount++, reply.retryAfterMillis(), elapsedMillis, driver.random);
        }
        int failedAttemptNumber = attemptNumber;
        attemptNumber = failure == Failure.CONFLICT ? 1 : attemptNumber + 1;
        return ClientKind.decideStockRetry(
                failure, failedAttemptNumber, driver.policy.deadlineMillis() - elapsedMillis, driver.random);
    }

    /** Records the latency of an arrival that ends now, and returns it in nanoseconds. */
    @CanIgnoreReturnValue
    final long recordEnd(boolean hasOutcome) {
        long latencyNanos = System.nanoTime() - arrivalNanos;
        Series series = getSeries();
        if (!hasOutcome) {
            latencyNanos = Math.max(latencyNanos, MILLISECONDS.toNanos(driver.policy.deadlineMillis()));
            series.failureCount++;
        } else if (latencyNanos <= GOODPUT_LIMIT_NANOS) {
            series.goodCount++;
        }
        series.latencyMicros.recordValue(NANOSECONDS.toMicros(latencyNanos));
        return latencyNanos;
    }

    final Series getSeries() {
        return driver.getMeasurements(measured).getSeries(site, getKind());
    }

    final void incrementCounter(Counter counter) {
        driver.getMeasurements(measured).counts()[counter.ordinal()]++;
    }

    private void recordError(Counter counter, Reply reply) {
        incrementCounter(counter);
        driver.recordError(reply);
    }
}
