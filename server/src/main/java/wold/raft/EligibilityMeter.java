package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import wold.runtime.ResourceMeter;
import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * Measures one loop's {@link LeaderEligibility} from the time for which its work waits for a core or for the disk. The wait
 * for the loop's other work is no reason to move leaders, because that work would move with them.
 */
public final class EligibilityMeter {
    private static final long SAMPLE_NANOS = MILLISECONDS.toNanos(100);
    /** A pause of any length affects at most two samples, and so not their median. */
    private static final int SAMPLE_COUNT = 5;

    private static final int CONTENDED_WAIT_PERCENT = 25;
    private static final int STARVED_WAIT_PERCENT = 35;
    private static final long CONTENTION_HOLD_NANOS = MILLISECONDS.toNanos(1_500);

    /** Admission control keeps the iterations of a merely overloaded loop far shorter. */
    private static final long STARVED_LAG_NANOS = MILLISECONDS.toNanos(45);
    /** After a single pause, the mean lag is below {@link #STARVED_LAG_NANOS} again within 200 ms. */
    private static final long MIN_HIGH_LAG_DURATION_NANOS = MILLISECONDS.toNanos(500);

    /** About a round trip between sites, above which the followers commit first. */
    private static final long SLOW_SYNC_NANOS = MILLISECONDS.toNanos(50);

    private static final int MIN_SLOW_SYNC_COUNT = 3;
    /** A leader with a slow disk still has the nearest quorum, so it stays through the refusals after a pause. */
    private static final long MIN_REFUSAL_DURATION_NANOS = MILLISECONDS.toNanos(2_000);

    private final int[] waitPercents = new int[SAMPLE_COUNT];
    private ResourceMeter resourceMeter = ResourceMeter.NONE;
    private ThreadTimes sampledTimes = new ThreadTimes(0, 0);
    private int sampleIndex;
    private long sampleNanos;
    private long contendedUntilNanos = Long.MIN_VALUE;
    private long highLagStartNanos = Long.MAX_VALUE;
    private long meanLagNanos;
    /** The recent slow syncs minus the fast ones. A process's first sync decides, because leaders may return right after it. */
    private int slowSyncCount = MIN_SLOW_SYNC_COUNT - 1;
    /** Lasts as long as the contention, because the delay already ends when the leaders have left. */
    private boolean lacksProcessorTime;

    /** Likewise lasts as long as the syncs are slow. */
    private boolean lacksDiskThroughput;

    private long refusalStartNanos = Long.MAX_VALUE;
    private LeaderEligibility processorEligibility = LeaderEligibility.ELIGIBLE;
    private LeaderEligibility diskEligibility = LeaderEligibility.ELIGIBLE;

    public void setResourceMeter(ResourceMeter meter) {
        resourceMeter = meter;
    }

    public LeaderEligibility getEligibility() {
        return LeaderEligibility.selectWorse(processorEligibility, diskEligibility);
    }

    /** Returns whether the machine is the known cause of a delay that is worse than a leader in another site. */
    public boolean requiresHandover() {
        return lacksProcessorTime || lacksDiskThroughput || diskEligibility.isWorseThan(LeaderEligibility.SLOW_DISK);
    }

    /** Returns whether requests have waited for lack of a core, and the contention for it has lasted since. */
    public boolean lacksProcessorTime() {
        return lacksProcessorTime;
    }

    /** Runs on every tick. {@code isSaturated} says whether new requests wait for this loop. */
    public void recordLoad(long nowNanos, long newMeanLagNanos, boolean isSaturated) {
        meanLagNanos = newMeanLagNanos;
        highLagStartNanos = meanLagNanos > STARVED_LAG_NANOS ? Math.min(highLagStartNanos, nowNanos) : Long.MAX_VALUE;
        if (nowNanos - sampleNanos >= SAMPLE_NANOS) {
            int waitPercent = sampleMedianWaitPercent(nowNanos);
            if (waitPercent >= CONTENDED_WAIT_PERCENT) {
                contendedUntilNanos = nowNanos + CONTENTION_HOLD_NANOS;
            }
            lacksProcessorTime |= isSaturated && waitPercent >= STARVED_WAIT_PERCENT;
        }
        boolean isContended = nowNanos < contendedUntilNanos;
        lacksProcessorTime &= isContended;
        if (lacksProcessorTime || nowNanos - highLagStartNanos > MIN_HIGH_LAG_DURATION_NANOS) {
            processorEligibility = LeaderEligibility.STARVED;
        } else {
            processorEligibility = isContended ? LeaderEligibility.CONTENDED : LeaderEligibility.ELIGIBLE;
        }
    }

    /** Runs on every tick. {@code isRefusing} says whether this node's queue makes gateways refuse requests. */
    public void recordAdmission(long nowNanos, boolean isRefusing) {
        refusalStartNanos = isRefusing ? Math.min(refusalStartNanos, nowNanos) : Long.MAX_VALUE;
        lacksDiskThroughput = diskEligibility.isSlow()
                && (lacksDiskThroughput || nowNanos - refusalStartNanos > MIN_REFUSAL_DURATION_NANOS);
    }

    /** The loop has measured {@code durationNanos}, so that includes its own lag at the start and at the end. */
    void recordSync(long durationNanos) {
        boolean isSlow = durationNanos - 2 * meanLagNanos > SLOW_SYNC_NANOS;
        slowSyncCount = Math.clamp(slowSyncCount + (isSlow ? 1L : -1L), 0, 2 * MIN_SLOW_SYNC_COUNT - 1);
        recordDiskState(
                diskEligibility == LeaderEligibility.FULL_DISK, diskEligibility == LeaderEligibility.BLOCKED_DISK);
    }

    /** Runs on every tick. */
    void recordDiskState(boolean isFull, boolean isBlocked) {
        if (isBlocked) {
            diskEligibility = LeaderEligibility.BLOCKED_DISK;
        } else if (isFull) {
            diskEligibility = LeaderEligibility.FULL_DISK;
        } else {
            diskEligibility =
                    slowSyncCount >= MIN_SLOW_SYNC_COUNT ? LeaderEligibility.SLOW_DISK : LeaderEligibility.ELIGIBLE;
        }
    }

    private int sampleMedianWaitPercent(long nowNanos) {
        ThreadTimes times = resourceMeter.readThreadTimes();
        long waitNanos = (times.busyNanos() - sampledTimes.busyNanos()) - (times.cpuNanos() - sampledTimes.cpuNanos());
        waitPercents[sampleIndex] = Math.clamp(100 * waitNanos / (nowNanos - sampleNanos), 0, 100);
        sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
        sampledTimes = times;
        sampleNanos = nowNanos;
        return Arrays.stream(waitPercents).sorted().toArray()[SAMPLE_COUNT / 2];
    }
}
