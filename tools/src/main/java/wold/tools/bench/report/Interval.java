package wold.tools.bench.report;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** The transactions that ended in one interval of a {@link Timeline}. Times are from the start of the warm-up. */
public final class Interval {
    public Histogram latencyMillis = new PackedHistogram(2);
    public long goodCount;
    public long commitCount;
    public long failureCount;

    /** Requests that were refused, timed out or ended in a 5xx status, whatever became of their transactions. */
    public long errorCount;

    public long firstCommitMillis = Long.MAX_VALUE;
    public long lastCommitMillis = Long.MIN_VALUE;

    public void recordCommit(long timeMillis) {
        commitCount++;
        firstCommitMillis = Math.min(firstCommitMillis, timeMillis);
        lastCommitMillis = Math.max(lastCommitMillis, timeMillis);
    }

    public void merge(Interval other) {
        latencyMillis.add(other.latencyMillis);
        goodCount += other.goodCount;
        commitCount += other.commitCount;
        failureCount += other.failureCount;
        errorCount += other.errorCount;
        firstCommitMillis = Math.min(firstCommitMillis, other.firstCommitMillis);
        lastCommitMillis = Math.max(lastCommitMillis, other.lastCommitMillis);
    }
}
