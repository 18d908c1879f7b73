package wold.tools.archive;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wold.tools.cluster.CommandException;

/** Ends an archiver whose reading of the changes stands still, or keeps failing before the next checkpoint. */
final class StallDetector {
    private final Duration timeout;
    private final LongSupplier clockNanos;
    private long advanceNanos;
    private long readTimestamp;
    private @Nullable Long firstFailureNanos;

    StallDetector(Duration timeout, LongSupplier clockNanos) {
        this.timeout = timeout;
        this.clockNanos = clockNanos;
        advanceNanos = clockNanos.getAsLong();
    }

    void recordCheckpoint() {
        advanceNanos = clockNanos.getAsLong();
        firstFailureNanos = null;
    }

    /** Throws if the reader has been at {@code timestamp} for the timeout, without a backlog to read. */
    void checkPosition(long timestamp, boolean isReadingBacklog) {
        if (timestamp != readTimestamp || isReadingBacklog) {
            readTimestamp = timestamp;
            advanceNanos = clockNanos.getAsLong();
        } else if (clockNanos.getAsLong() - advanceNanos > timeout.toNanos()) {
            throw new CommandException(
                    "the changes have not advanced beyond timestamp=%d for %d s; `cluster status` shows shards without a leader or space, and replicas that are behind"
                            .formatted(timestamp, timeout.toSeconds()));
        }
    }

    /** Throws if an earlier failure is older than the timeout, and no checkpoint has followed it. */
    void recordFailure(RuntimeException failure) {
        if (firstFailureNanos == null) {
            firstFailureNanos = clockNanos.getAsLong();
        } else if (clockNanos.getAsLong() - firstFailureNanos > timeout.toNanos()) {
            throw new CommandException(
                    "cannot read the changes for %d s: %s".formatted(timeout.toSeconds(), failure.getMessage()),
                    failure);
        }
    }
}
