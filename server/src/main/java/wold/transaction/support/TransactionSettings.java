package wold.transaction.support;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.concurrent.TimeUnit;
import wold.time.RetentionPolicy;

/**
 * Timeouts and limits of one loop. No safety rule depends on them, except that a token is forgotten after
 * {@code tokenRetentionMillis}.
 *
 * @param tokenRetentionMillis ten minutes, plus margins for the drift of monotonic clocks and for a request's transfer and age
 * @param clientTimeoutMillis how long clients wait for an outcome; under contention or overload, later requests yield
 * @param requestTimeoutMillis how long a gateway carries a request across failovers
 * @param resendMillis the silence after which a message is sent again, although its target has not changed
 * @param voteTimeoutMillis how long a coordinator waits for votes before it releases the items and abandons the attempt
 * @param markWaitMillis how long a resent token waits for its outcome, and a read for all its items to be unmarked
 * @param maxLedgerBytes the off-heap ledger memory above which new writes are refused
 * @param maxRequestBytes for the whole node, the size from which the {@link RequestMemory} budgets follow
 * @param hotConflictCount the number of conflicts that make an item hot. Fewer happen by chance, and a hot item costs a second round trip
 */
@RecordBuilder
public record TransactionSettings(
        long tokenRetentionMillis,
        int clientTimeoutMillis,
        int requestTimeoutMillis,
        int resendMillis,
        int voteTimeoutMillis,
        int markWaitMillis,

        long maxLedgerBytes,
        long maxRequestBytes,
        int hotConflictCount) {

    public static final TransactionSettings DEFAULT = new TransactionSettings(
            RetentionPolicy.REPLAY_PERIOD.toMillis(), 1_000, 2_000, 400, 700, 200, 1L << 30, 48L << 20, 3);

    /** Returns the longest wait for admission. It ends before the gateway sends the request again. */
    public long getMaxQueueNanos() {
        return TimeUnit.MILLISECONDS.toNanos(resendMillis) * 3 / 4;
    }

    /** Returns the time until the next copy of a message whose last copy followed the first by {@code ageMillis}. */
    public long getResendIntervalMillis(long ageMillis) {
        return Math.clamp(ageMillis, resendMillis, 8L * resendMillis);
    }

    /** Returns the cluster time since a write reached its gateway beyond which a leader does not start it. */
    public long getMaxRequestAgeMillis() {
        return 2L * requestTimeoutMillis;
    }

    /** Returns the age at which a resolved vote or a committed attempt stops waiting for a watermark, and asks. */
    public long getWatermarkWaitMillis() {
        return 5L * resendMillis;
    }

    /** Returns the minimum time for which a leader keeps a first pass. On slow loops it exceeds {@code requestTimeoutMillis}. */
    public long getSecondPassWaitMillis() {
        return 5L * resendMillis;
    }

    /**
     * Returns settings in which a message is resent after no less than twice {@code roundTripMillis}, but within half
     * of the request's time. On a slow path, resends and abandoned attempts would only add to the delay.
     */
    public TransactionSettings withTimeoutsFor(int roundTripMillis) {
        int newResendMillis = Math.min(2 * roundTripMillis, requestTimeoutMillis / 2);
        return newResendMillis <= resendMillis
                ? this
                : TransactionSettingsBuilder.builder(this)
                        .resendMillis(newResendMillis)
                        .voteTimeoutMillis(voteTimeoutMillis * newResendMillis / resendMillis)
                        .build();
    }

    public TransactionSettings withTokenRetentionMillis(long newTokenRetentionMillis) {
        return TransactionSettingsBuilder.builder(this)
                .tokenRetentionMillis(newTokenRetentionMillis)
                .build();
    }

    public TransactionSettings withClientTimeoutMillis(int millis) {
        return TransactionSettingsBuilder.builder(this)
                .clientTimeoutMillis(millis)
                .build();
    }

    public TransactionSettings withMemoryLimits(long newMaxLedgerBytes, long newMaxRequestBytes) {
        return TransactionSettingsBuilder.builder(this)
                .maxLedgerBytes(newMaxLedgerBytes)
                .maxRequestBytes(newMaxRequestBytes)
                .build();
    }
}
