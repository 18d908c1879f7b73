package wold.tools.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * What the clients of one loop observed, or the sum for several loops and generators. Not thread-safe.
 *
 * @param series by site and then by {@link Kind}
 * @param counts by {@link Counter} ordinal
 * @param schedulingLagMicros how long after its scheduled arrival each transaction was started
 */
public record Measurements(List<Series> series, long[] counts, Histogram schedulingLagMicros, Timeline timeline) {
    private static final int KIND_COUNT = Kind.values().length;

    /** The kinds of request that are reported separately. */
    public enum Kind {
        ORDINARY,
        HOT,
        BUSY,
        READ,
        STATEMENT
    }

    /** Events of the transactions and reads that arrived in the measured period. */
    public enum Counter {
        /** TransactWriteItems requests, with retries and duplicates. */
        REQUESTS,
        CONFLICTS,
        /** ThrottlingException replies. */
        REFUSALS,
        IN_PROGRESS,
        /** Timeouts and connection failures. */
        NO_REPLY,
        SERVER_ERRORS,
        /** Errors that no retry can cure, such as a rejected signature. */
        OTHER_ERRORS,
        DUPLICATES,
        /** Tokens whose outcome was asked for after the client had given up. */
        SETTLED,
        /** Arrivals, and retries of refused requests, that a saturated generator did not send. All count as failed. */
        DROPPED
    }

    public static Measurements createEmpty(int siteCount) {
        return new Measurements(
                Stream.generate(Series::new)
                        .limit((long) siteCount * KIND_COUNT)
                        .toList(),
                new long[Counter.values().length],
                new Histogram(2),
                new Timeline(new ArrayList<>()));
    }

    public Series getSeries(int site, Kind kind) {
        return series.get(site * KIND_COUNT + kind.ordinal());
    }

    public Series sumSite(int site, Kind... kinds) {
        var sum = new Series();
        for (Kind kind : kinds) {
            sum.merge(getSeries(site, kind));
        }
        return sum;
    }

    public Series sumSites(Kind... kinds) {
        var sum = new Series();
        for (int site = 0; site < series.size() / KIND_COUNT; site++) {
            sum.merge(sumSite(site, kinds));
        }
        return sum;
    }

    public void merge(Measurements other) {
        for (int index = 0; index < series.size(); index++) {
            series.get(index).merge(other.series.get(index));
        }
        for (int index = 0; index < counts.length; index++) {
            counts[index] += other.counts[index];
        }
        schedulingLagMicros.add(other.schedulingLagMicros);
        timeline.merge(other.timeline);
    }
}
