package wold.tools.bench.report;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** The transactions that ended in one interval of a {@link Timeline}. Times are from the start of the warm-up. */
public final class Interval {
    /** The number of equal ranges of token hashes. With the default shard count, each is one shard's. */
    public static final int TOKEN_RANGE_COUNT = 1024;

    public Histogram latencyMillis = new PackedHistogram(2);
    public long goodCount;
    public long commitCount;
    public long failureCount;

    /** Requests that were refused, timed out or ended in a 5xx status, whatever became of their transactions. */
    public long errorCount;

    public long firstCommitMillis = Long.MAX_VALUE;
    public long lastCommitMillis = Long.MIN_VALUE;

    /** One bit for each range of token hashes in which a transaction committed. */
    public long[] committedRanges = new long[TOKEN_RANGE_COUNT / Long.SIZE];

    /** Unlike the other fields, these four count the transactions that arrived in this interval. */
    public long arrivalCount;

    public long lateCount;
    public long hotArrivalCount;
    public long hotLateCount;

    /** {@code isLate} means that the transaction had no outcome within 1 s. */
    public void recordArrival(boolean isHot, boolean isLate) {
        arrivalCount++;
        lateCount += isLate ? 1 : 0;
        hotArrivalCount += isHot ? 1 : 0;
        hotLateCount += isHot && isLate ? 1 : 0;
    }

    public void recordCommittedRange(int range) {
        committedRanges[range / Long.SIZE] |= 1L << (range % Long.SIZE);
    }

    boolean hasCommittedRange(int range) {
        return (committedRanges[range / Long.SIZE] & 1L << (range % Long.SIZE)) != 0;
    }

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
        arrivalCount += other.arrivalCount;
        lateCount += other.lateCount;
        hotArrivalCount += other.hotArrivalCount;
        hotLateCount += other.hotLateCount;
        for (int index = 0; index < committedRanges.length; index++) {
            committedRanges[index] |= other.committedRanges[index];
        }
        firstCommitMillis = Math.min(firstCommitMillis, other.firstCommitMillis);
        lastCommitMillis = Math.max(lastCommitMillis, other.lastCommitMillis);
    }
}
