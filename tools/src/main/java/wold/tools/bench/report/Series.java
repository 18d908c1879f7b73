package wold.tools.bench.report;

import org.HdrHistogram.Histogram;

/** The outcomes and latencies of one kind of request that arrived in the measured period. */
public final class Series {
    /** Has one value for each arrival. An arrival without a final outcome counts as the whole deadline. */
    public Histogram latencyMicros = new Histogram(3);

    /** Committed, rightly declined or read within 1 s of the arrival. */
    public long goodCount;

    public long commitCount;
    public long declineCount;

    /** Arrivals for which the client gave up without a final outcome. */
    public long failureCount;

    /** The tokens that the committed transactions used. */
    public long committedTokenCount;

    public long countArrivals() {
        return latencyMicros.getTotalCount();
    }

    public void merge(Series other) {
        latencyMicros.add(other.latencyMicros);
        goodCount += other.goodCount;
        commitCount += other.commitCount;
        declineCount += other.declineCount;
        failureCount += other.failureCount;
        committedTokenCount += other.committedTokenCount;
    }
}
