package wold.tools.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A run in intervals of 100 ms, by completion time. All times are from the start of the warm-up. */
public record Timeline(List<Interval> intervals) {
    public static final int INTERVAL_MILLIS = 100;

    private static final int COARSE_RANGE_COUNT = 256;
    private static final int INTERVALS_PER_SECOND = 1000 / INTERVAL_MILLIS;

    /**
     * The times without a commit in a period, in whole intervals.
     *
     * @param longestMillis each range of token hashes' longest gap, in ascending order
     * @param openMillis the longest gap that had not ended when the period did
     */
    record ShardGaps(long[] longestMillis, long openMillis) {
        long getPercentileMillis(int percent) {
            return longestMillis[Math.ceilDiv(percent * longestMillis.length, 100) - 1];
        }
    }

    ShardGaps measureShardGaps(long startMillis, long endMillis) {
        long[] longestMillis = new long[Interval.TOKEN_RANGE_COUNT];
        long[] currentMillis = new long[Interval.TOKEN_RANGE_COUNT];
        for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += INTERVAL_MILLIS) {
            Interval interval = getInterval(timeMillis);
            for (int range = 0; range < longestMillis.length; range++) {
                currentMillis[range] = interval.hasCommittedRange(range) ? 0 : currentMillis[range] + INTERVAL_MILLIS;
                longestMillis[range] = Math.max(longestMillis[range], currentMillis[range]);
            }
        }
        Arrays.sort(longestMillis);
        return new ShardGaps(longestMillis, Arrays.stream(currentMillis).max().orElseThrow());
    }

    public Interval getInterval(long timeMillis) {
        int index = (int) (timeMillis / INTERVAL_MILLIS);
        while (intervals.size() <= index) {
            intervals.add(new Interval());
        }
        return intervals.get(index);
    }

    public Interval sumIntervals(long startMillis, long endMillis) {
        var sum = new Interval();
        for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += INTERVAL_MILLIS) {
            sum.merge(getInterval(timeMillis));
        }
        return sum;
    }

    void merge(Timeline other) {
        for (int index = 0; index < other.intervals.size(); index++) {
            getInterval((long) index * INTERVAL_MILLIS).merge(other.intervals.get(index));
        }
    }

    /** Returns the longest time without a commit on any shard. A gap inside one interval is not seen. */
    long findLongestCommitGap(long startMillis, long endMillis) {
        long longestMillis = 0;
        long previousMillis = startMillis;
        for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += INTERVAL_MILLIS) {
            Interval interval = getInterval(timeMillis);
            if (interval.commitCount > 0) {
                longestMillis = Math.max(longestMillis, interval.firstCommitMillis - previousMillis);
                previousMillis = interval.lastCommitMillis;
            }
        }
        return Math.max(longestMillis, endMillis - previousMillis);
    }

    /**
     * Returns how long after {@code startMillis} the last abnormal interval ends: one whose 90th percentile exceeds 1.5
     * times that of the final second, or in which nothing committed.
     */
    long findRecoveryMillis(long startMillis, long endMillis) {
        double limitMillis =
                1.5 * sumIntervals(endMillis - 1000, endMillis).latencyMillis.getValueAtPercentile(90);
        long recoveredMillis = startMillis;
        for (long timeMillis = startMillis; timeMillis < endMillis; timeMillis += INTERVAL_MILLIS) {
            Interval interval = getInterval(timeMillis);
            if (interval.commitCount == 0 || interval.latencyMillis.getValueAtPercentile(90) > limitMillis) {
                recoveredMillis = timeMillis + INTERVAL_MILLIS;
            }
        }
        return recoveredMillis - startMillis;
    }

    /**
     * The column {@code seconds} is negative during the warm-up. Every range of token hashes has had a commit between
     * {@code shard_gap_ms} before a row's start and its end. {@code coarse_gap_ms} is the same for 256 ranges, which is a tighter bound for up to 128 shards.
     */
    public String formatCsv(long startWallMillis, long warmupMillis) {
        var csv = new StringBuilder("unix_ms,seconds,goodput_per_s,commits_per_s,p50_ms,p99_ms,max_ms,failures,errors,"
                + "shard_gap_ms,arrivals,late,hot_arrivals,hot_late,p999_ms,coarse_gap_ms\n");
        int[] commitIndexByRange = new int[Interval.TOKEN_RANGE_COUNT];
        for (int index = 0; index < intervals.size(); index++) {
            Interval interval = intervals.get(index);
            long timeMillis = (long) index * INTERVAL_MILLIS;
            int oldestCommitIndex = index;
            for (int range = 0; range < commitIndexByRange.length; range++) {
                if (interval.hasCommittedRange(range)) {
                    commitIndexByRange[range] = index;
                }
                oldestCommitIndex = Math.min(oldestCommitIndex, commitIndexByRange[range]);
            }
            csv.append(String.format(
                    Locale.ROOT,
                    "%d,%.1f,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d,%d\n",
                    startWallMillis + timeMillis,
                    (timeMillis - warmupMillis) / 1000.0,
                    interval.goodCount * INTERVALS_PER_SECOND,
                    interval.commitCount * INTERVALS_PER_SECOND,
                    interval.latencyMillis.getValueAtPercentile(50),
                    interval.latencyMillis.getValueAtPercentile(99),
                    interval.latencyMillis.getMaxValue(),
                    interval.failureCount,
                    interval.errorCount,
                    (index - oldestCommitIndex) * INTERVAL_MILLIS,
                    interval.arrivalCount,
                    interval.lateCount,
                    interval.hotArrivalCount,
                    interval.hotLateCount,
                    interval.latencyMillis.getValueAtPercentile(99.9),
                    (index - findOldestCoarseCommitIndex(commitIndexByRange)) * INTERVAL_MILLIS));
        }
        return csv.toString();
    }

    private static int findOldestCoarseCommitIndex(int[] commitIndexByRange) {
        int width = commitIndexByRange.length / COARSE_RANGE_COUNT;
        return IntStream.range(0, COARSE_RANGE_COUNT)
                .map(range -> Arrays.stream(commitIndexByRange, range * width, (range + 1) * width)
                        .max()
                        .orElseThrow())
                .min()
                .orElseThrow();
    }
}
