package wold.client;

import java.time.Instant;
import java.time.InstantSource;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.utils.DateUtils;

/**
 * The latest of this host's wall clock and those of the nodes that have answered. The SDK signs with one of these, so a
 * node that accepts a request is ahead of this clock by at most the signature's maximum age.
 */
final class ClusterClock implements InstantSource, ExecutionInterceptor {
    /** The highest difference between a response's {@code Date} and the monotonic clock. */
    private final AtomicLong offsetMillis = new AtomicLong(System.currentTimeMillis() - getMonotonicMillis());

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(Math.max(System.currentTimeMillis(), offsetMillis.get() + getMonotonicMillis()));
    }

    @Override
    public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
        context.httpResponse().firstMatchingHeader("Date").ifPresent(this::recordDate);
    }

    private void recordDate(String date) {
        try {
            offsetMillis.accumulateAndGet(
                    DateUtils.parseRfc1123Date(date).toEpochMilli() - getMonotonicMillis(), Math::max);
        } catch (DateTimeParseException exception) {
            // The header is a proxy's, and the SDK ignores it too.
        }
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
