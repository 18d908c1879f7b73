package wold.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/** When commits were first reported. Thread-safe. */
final class CommitTimeline {
    /** An interval without a commit. */
    record Gap(long startNanos, long lengthNanos) {}

    private long lastCommitNanos = System.nanoTime();
    private long newestTokenNanos = lastCommitNanos;
    private Gap longestGap = new Gap(lastCommitNanos, 0);

    synchronized void recordCommit(long tokenCreationNanos, long nowNanos) {
        longestGap = getLongestGap(nowNanos);
        lastCommitNanos = Math.max(lastCommitNanos, nowNanos);
        newestTokenNanos = Math.max(newestTokenNanos, tokenCreationNanos);
    }

    /** Returns the longest gap since the last call, and starts a new measurement. */
    @CanIgnoreReturnValue
    synchronized Gap takeLongestGap(long nowNanos) {
        Gap gap = getLongestGap(nowNanos);
        lastCommitNanos = nowNanos;
        longestGap = new Gap(nowNanos, 0);
        return gap;
    }

    /** Returns whether a write that was created after {@code sinceNanos} has committed. */
    synchronized boolean hasCommitSince(long sinceNanos) {
        return newestTokenNanos > sinceNanos;
    }

    private Gap getLongestGap(long nowNanos) {
        long lengthNanos = nowNanos - lastCommitNanos;
        return lengthNanos > longestGap.lengthNanos() ? new Gap(lastCommitNanos, lengthNanos) : longestGap;
    }
}
