package wold.raft.leadership;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.LoopLoad;

/**
 * The delay that one loop gives as a leader, and the delay that it reports as a successor. Some faults show only while a
 * loop leads. So after it has lost leaders that it had just received, it reports a high delay for a time that grows with
 * each repetition, unless its load falls.
 */
public final class LoopDelay {
    /** The delay that costs a transaction about as much as a leader of the next rank does. */
    public static final int RANK_MILLIS = 20;

    /** What a loop reports while it should receive leaders only from a much slower one. */
    public static final int UNREADY_MILLIS = 50;

    private static final Logger LOG = LoggerFactory.getLogger(LoopDelay.class);
    private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(10);

    /** A loss within this time after a transfer to this loop starts a backoff. It exceeds the election timeout. */
    private static final long RELAPSE_NANOS = SECONDS.toNanos(10);

    private static final long MIN_BACKOFF_NANOS = SECONDS.toNanos(2);
    private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(32);
    private static final int BACKOFF_FACTOR = 4;

    /** The backoff does not apply while the loop is this many points less busy than before the transfers. */
    private static final int RELIEF_PERCENT = 10;

    /** Each further share of this size of the loop's shards moves only for a delay that is e times as high. */
    private static final double RELIEF_SHARE = 0.25;

    private final UnmeasuredLoad transferredShare = new UnmeasuredLoad();
    private LoopLoad load = LoopLoad.IDLE;
    private int diskDelayMillis;
    private boolean hasReceivedSinceLoss;
    private long receiptNanos;
    private int receiptBusyPercent;
    private long backoffNanos;
    private long backoffEndNanos;
    private int backoffBusyPercent;
    private int leaderDelayMillis;
    private long nextLogNanos;
    private LoadReport report = LoadReport.IDLE;

    /** Runs on every tick. */
    public void updateReport(long nowNanos, boolean isDiskBlocked, boolean isDiskFull) {
        diskDelayMillis = isDiskBlocked ? LoadReport.BLOCKED_DISK_MILLIS : isDiskFull ? LoadReport.FULL_DISK_MILLIS : 0;
        updateLeaderDelay(nowNanos);
        boolean isBackingOff = nowNanos < backoffEndNanos && load.busyPercent() > backoffBusyPercent;
        report = new LoadReport(
                Math.max(diskDelayMillis, Math.max(load.recentDelayMillis(), isBackingOff ? UNREADY_MILLIS : 0)),
                load.sparePercent());
    }

    public void setLoad(LoopLoad newLoad) {
        load = newLoad;
    }

    public LoopLoad getLoad() {
        return load;
    }

    public LoadReport getReport() {
        return report;
    }

    /** Returns the delay by which this loop's leaders are judged. */
    public int getLeaderDelayMillis() {
        return leaderDelayMillis;
    }

    /** Returns whether a voter of a worse rank could be a better leader. */
    public boolean isSlowLeader() {
        return getLeaderDelayMillis() > RANK_MILLIS;
    }

    /** Returns whether the loop should leave an election to the other voters. */
    public boolean isSlowCandidate() {
        return Math.max(diskDelayMillis, load.recentDelayMillis()) > 2 * RANK_MILLIS;
    }

    public boolean isDiskBlocked() {
        return diskDelayMillis == LoadReport.BLOCKED_DISK_MILLIS;
    }

    /** This loop has transferred {@code share} of its shards, which will lower its delay. */
    public void recordSentLeader(long nowNanos, double share) {
        if (isSlowLeader() && nowNanos >= nextLogNanos) {
            nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
            LOG.info("Transferring leaders: leaderDelayMillis={}, {}", leaderDelayMillis, load);
        }
        transferredShare.addValue(nowNanos, share);
        updateLeaderDelay(nowNanos);
    }

    /** The transfers of a starved loop do not end its wait for a core. */
    private void updateLeaderDelay(long nowNanos) {
        double factor = load.isStarved() ? 1 : StrictMath.exp(-transferredShare.getValue(nowNanos) / RELIEF_SHARE);
        leaderDelayMillis = Math.max(diskDelayMillis, (int) (factor * load.sustainedDelayMillis()));
    }

    /** Another loop has transferred a leader to this one. */
    public void recordReceivedLeader(long nowNanos) {
        if (!hasReceivedSinceLoss) {
            hasReceivedSinceLoss = true;
            receiptBusyPercent = load.busyPercent();
        }
        receiptNanos = nowNanos;
    }

    public void resetBackoff() {
        backoffNanos = 0;
        backoffEndNanos = 0;
    }

    /** A leader has been deposed, or leaves because this loop is slow. */
    public void recordLostLeader(long nowNanos) {
        if (hasReceivedSinceLoss) {
            hasReceivedSinceLoss = false;
            backoffNanos = nowNanos - receiptNanos < RELAPSE_NANOS
                    ? Math.clamp(BACKOFF_FACTOR * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS)
                    : 0;
            backoffEndNanos = nowNanos + backoffNanos;
            backoffBusyPercent = receiptBusyPercent - RELIEF_PERCENT;
        }
    }
}
