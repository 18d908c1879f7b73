package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.function.IntSupplier;
import wold.runtime.LeaderEligibility;
import wold.runtime.ResourceMeter;
import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * Measures the part of one loop's {@link LeaderEligibility} that its CPU decides. Unlike the lag, the wait for a core
 * distinguishes starvation from overload, and remains after the leaders have left (journal/slow-leaders.md).
 */
public final class EligibilityMeter {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    /** A pause of any length counts as at most two samples, and so is not their median. */
    private static final int SAMPLE_COUNT = 5;
    /** A loop counts as busy for at least this long in each sample, because wake-ups dominate the time of an idle one. */
    private static final long MIN_BUSY_NANOS = SAMPLE_INTERVAL_NANOS * 2 / 3;

    private static final int RECOVERED_WAIT_PERCENT = 15;
    private static final int CONTENDED_WAIT_PERCENT = 25;
    private static final int STARVED_WAIT_PERCENT = 40;
    /** A follower may need so little CPU that it rarely waits, although other processes still fill the cores. */
    private static final double MAX_RECOVERED_CORE_UTILIZATION = 0.97;
    /** Single samples of a contended follower can look healthy. */
    private static final long CONTENTION_HOLD_NANOS = MILLISECONDS.toNanos(1_500);
    /** The delay ends when the leaders have left. Within this time, the controller has recorded that in the map. */
    private static final long STARVATION_HOLD_NANOS = SECONDS.toNanos(20);
    /** Spans the gaps in a backlog, and the round trips until the first leader has left. */
    private static final long BACKLOG_HOLD_NANOS = MILLISECONDS.toNanos(500);

    /** Admission control usually keeps the iterations far shorter. */
    private static final long OVERLOADED_LAG_NANOS = MILLISECONDS.toNanos(45);
    /** After a single pause, the mean lag is below {@link #OVERLOADED_LAG_NANOS} again within 200 ms. */
    private static final long MIN_OVERLOAD_DURATION_NANOS = MILLISECONDS.toNanos(500);

    private static final int HEAVY_LOAD_CPU_PERCENT = 50;

    private final int[] cpuPercents = new int[SAMPLE_COUNT];
    private final int[] waitPercents = new int[SAMPLE_COUNT];
    private ResourceMeter resourceMeter = ResourceMeter.NONE;
    private ThreadTimes sampledTimes = new ThreadTimes(0, 0);
    private long sampleNanos;
    private boolean isHeavilyLoaded;
    private boolean wasStarved;
    private int sampleIndex;
    private int medianWaitPercent;
    private long nextSampleNanos = Long.MIN_VALUE;
    private long contendedUntilNanos = Long.MIN_VALUE;
    private long starvedUntilNanos = Long.MIN_VALUE;
    private long backlogUntilNanos = Long.MIN_VALUE;
    /** The most leaders that the loop has had during a backlog of the current starvation. */
    private int backlogLeaderCount;

    private long highLagStartNanos = Long.MAX_VALUE;
    private LeaderEligibility eligibility = LeaderEligibility.ELIGIBLE;

    public void setResourceMeter(ResourceMeter newMeter) {
        resourceMeter = newMeter;
    }

    public LeaderEligibility getEligibility() {
        return eligibility;
    }

    /** Returns whether the loop has run for over half of the time in most of the recent samples. */
    boolean isHeavilyLoaded() {
        return isHeavilyLoaded;
    }

    /**
     * Runs on every tick.
     *
     * @param isQueueing whether new work would wait for the loop's own resources
     * @param hasRequestBacklog whether requests do wait for its leaders
     */
    public void recordLoad(
            long nowNanos,
            long meanLagNanos,
            boolean isQueueing,
            boolean hasRequestBacklog,
            IntSupplier getLeaderCount) {
        if (nowNanos >= nextSampleNanos) {
            nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
            sampleCoreWait(nowNanos);
        }
        boolean isContended = nowNanos < contendedUntilNanos;
        if (isQueueing && medianWaitPercent >= STARVED_WAIT_PERCENT) {
            starvedUntilNanos = nowNanos + STARVATION_HOLD_NANOS;
            wasStarved = true;
            if (hasRequestBacklog) {
                backlogUntilNanos = nowNanos + BACKLOG_HOLD_NANOS;
                backlogLeaderCount = Math.max(backlogLeaderCount, getLeaderCount.getAsInt());
            }
        } else if (!isContended) {
            wasStarved = false;
            starvedUntilNanos = nowNanos;
        }
        highLagStartNanos =
                meanLagNanos > OVERLOADED_LAG_NANOS ? Math.min(highLagStartNanos, nowNanos) : Long.MAX_VALUE;
        if (nowNanos >= starvedUntilNanos) {
            backlogLeaderCount = 0;
        }
        if (nowNanos < starvedUntilNanos && !keepsLeaders(nowNanos, getLeaderCount.getAsInt())) {
            eligibility = LeaderEligibility.STARVED;
        } else if (nowNanos - MIN_OVERLOAD_DURATION_NANOS > highLagStartNanos) {
            eligibility = LeaderEligibility.OVERLOADED;
        } else {
            eligibility = isContended ? LeaderEligibility.CONTENDED : LeaderEligibility.ELIGIBLE;
        }
    }

    /** Leaders stay while no request waits for them, unless the backlog has ended because some of them have left. */
    private boolean keepsLeaders(long nowNanos, int leaderCount) {
        return leaderCount > 0 && leaderCount >= backlogLeaderCount && nowNanos >= backlogUntilNanos;
    }

    private void sampleCoreWait(long nowNanos) {
        ThreadTimes times = resourceMeter.readThreadTimes();
        long busyNanos = times.busyNanos() - sampledTimes.busyNanos();
        long cpuNanos = times.cpuNanos() - sampledTimes.cpuNanos();
        long waitNanos = busyNanos - cpuNanos;
        int cpuPercent = Math.clamp(100 * cpuNanos / Math.max(nowNanos - sampleNanos, SAMPLE_INTERVAL_NANOS), 0, 100);
        sampledTimes = times;
        sampleNanos = nowNanos;
        for (int count = busyNanos >= 2 * SAMPLE_INTERVAL_NANOS ? 2 : 1; count > 0; count--) {
            waitPercents[sampleIndex] = Math.clamp(100 * waitNanos / Math.max(busyNanos, MIN_BUSY_NANOS), 0, 100);
            cpuPercents[sampleIndex] = cpuPercent;
            sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
        }
        isHeavilyLoaded = Arrays.stream(cpuPercents).sorted().toArray()[SAMPLE_COUNT / 2] > HEAVY_LOAD_CPU_PERCENT;
        int[] sortedPercents = Arrays.stream(waitPercents).sorted().toArray();
        medianWaitPercent = sortedPercents[SAMPLE_COUNT / 2];
        // If all nodes lose their cores at once, a follower reports that one sample before its leader is starved.
        if (medianWaitPercent >= (nowNanos < contendedUntilNanos ? RECOVERED_WAIT_PERCENT : CONTENDED_WAIT_PERCENT)
                || sortedPercents[SAMPLE_COUNT / 2 + 1] >= STARVED_WAIT_PERCENT
                || (wasStarved && resourceMeter.getCoreUtilization() > MAX_RECOVERED_CORE_UTILIZATION)) {
            contendedUntilNanos = nowNanos + CONTENTION_HOLD_NANOS;
        }
    }
}
