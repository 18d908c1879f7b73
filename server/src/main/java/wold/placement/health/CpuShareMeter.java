package wold.placement.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * The share of the time in which a loop has work that it also has a core. Unlike the lag, it does not depend on the load, so
 * it distinguishes a starved node from an overloaded one, and still shows the starvation after the leaders have left.
 */
final class CpuShareMeter {
    static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** A pause of any length counts as at most two samples, and so not their median. */
    private static final int SAMPLE_COUNT = 5;

    /** A loop counts as busy for at least this long in each sample, because wake-ups dominate the time of an idle one. */
    private static final long MIN_BUSY_NANOS = SAMPLE_INTERVAL_NANOS * 2 / 3;

    private final int[] waitPercents = new int[SAMPLE_COUNT];
    private ThreadTimes sampledTimes = new ThreadTimes(0, 0);
    private int sampleIndex;

    void recordSample(ThreadTimes times) {
        long busyNanos = times.busyNanos() - sampledTimes.busyNanos();
        long waitNanos = busyNanos - (times.cpuNanos() - sampledTimes.cpuNanos());
        for (int count = busyNanos >= 2 * SAMPLE_INTERVAL_NANOS ? 2 : 1; count > 0; count--) {
            waitPercents[sampleIndex] = Math.clamp(100 * waitNanos / Math.max(busyNanos, MIN_BUSY_NANOS), 0, 100);
            sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
        }
        sampledTimes = times;
    }

    int getSharePercent() {
        return 100 - Arrays.stream(waitPercents).sorted().toArray()[SAMPLE_COUNT / 2];
    }
}
