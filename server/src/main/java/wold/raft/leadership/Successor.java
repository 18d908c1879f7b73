package wold.raft.leadership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import wold.runtime.LoopLoad;

/** Another node as the target of one loop's transfers: the delay that it would give, and the pace of those transfers. */
public final class Successor {
    /** Unused time of up to this length lets several transfers start in one long iteration. */
    private static final long MAX_CREDIT_NANOS = MILLISECONDS.toNanos(50);

    /** An older report can precede a delay that all nodes have. */
    private static final long MAX_REPORT_AGE_NANOS = MILLISECONDS.toNanos(150);

    private final UnmeasuredLoad transferredPercent = new UnmeasuredLoad();
    private int reportCode;
    private long reportNanos;
    private long pacedUntilNanos = Long.MIN_VALUE / 2;

    public void recordReport(long nowNanos, int code) {
        reportNanos = nowNanos;
        reportCode = code;
    }

    public boolean hasRecentReport(long nowNanos) {
        return nowNanos - reportNanos <= MAX_REPORT_AGE_NANOS;
    }

    /** Returns the delay that the node would give with the leaders that it has been sent. */
    public double predictDelayMillis(long nowNanos) {
        LoadReport report = LoadReport.decode(reportCode);
        return Math.max(
                report.delayMillis(),
                LoopLoad.estimateDelayMillis(report.sparePercent() - transferredPercent.getValue(nowNanos)));
    }

    /** Returns whether {@code intervalNanos} have passed since the previous transfer, and if so counts a new one. */
    public boolean tryAcquireTransfer(long nowNanos, long intervalNanos, double shardPercent) {
        if (nowNanos < pacedUntilNanos + intervalNanos) {
            return false;
        }
        pacedUntilNanos = Math.max(pacedUntilNanos + intervalNanos, nowNanos - MAX_CREDIT_NANOS);
        transferredPercent.addValue(nowNanos, shardPercent);
        return true;
    }
}
