package wold.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import wold.runtime.LoopLoad;
import wold.runtime.ResourceMeter;
import wold.runtime.ResourceMeter.ThreadTimes;

/** Samples one loop's {@link LoopLoad} (journal/leader-selection.md). A pause of any length falls into one sample. */
final class LoadMeter {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final int SUSTAINED_SAMPLE_COUNT = 3;
    private static final double MAX_DELAY_MILLIS = 2_000;

    /** A loop that runs for more of the time is delayed by its own load. One that runs for less of its busy time is starved. */
    private static final double MIN_CPU_BOUND_SHARE = 0.6;

    /** The backlog of a pause or a failover drains within this time. It would move with the leaders, so it does not count as sustained. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(1_500);

    /** Keeps the wake-ups of a lightly loaded loop from deciding its speed. */
    private static final int SPEED_BIAS_PERCENT = 10;

    // The weights of a new sample in the means.
    private static final double RISING_DELAY_WEIGHT = 0.5;
    private static final double FALLING_DELAY_WEIGHT = 0.2;
    private static final double UTILIZATION_WEIGHT = 0.25;

    /** The factor by which the sustained delay of a starved loop falls in one sample, so that its first transfers do not end the handover. */
    private static final double STARVED_DECAY_FACTOR = 0.9;

    private record Sample(double lastingDelayMillis, boolean isStarved) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private ResourceMeter resourceMeter = ResourceMeter.NONE;
    private ThreadTimes sampledTimes = new ThreadTimes(0, 0);
    private long sampleNanos;
    private long tickNanos;
    private long undelayedNanos;
    /** The sum of each tick's lag, multiplied by the time since the previous tick. */
    private double weightedLagNanos;

    private double recentDelayMillis;
    private double busyPercent;
    private double cpuPercent;
    private LoopLoad load = LoopLoad.IDLE;

    LoadMeter(long nowNanos) {
        sampleNanos = nowNanos;
        tickNanos = nowNanos;
        undelayedNanos = nowNanos;
    }

    void setResourceMeter(ResourceMeter meter) {
        resourceMeter = meter;
    }

    LoopLoad getLoad() {
        return load;
    }

    boolean isDelayed() {
        return recentDelayMillis * 1e6 > AdmissionLevel.TARGET_DELAY_NANOS / 2.0;
    }

    /** Returns whether {@link #takeSample} is due. */
    boolean recordTick(long nowNanos, long lagNanos) {
        weightedLagNanos += (double) lagNanos * (nowNanos - tickNanos);
        tickNanos = nowNanos;
        return nowNanos - sampleNanos >= SAMPLE_INTERVAL_NANOS;
    }

    /**
     * Updates {@link #getLoad}.
     *
     * @param queueDelayNanos the wait of new writes for the loop's CPU time, which follows the lag
     * @param lastingWeight the share with which a lasting delay counts as sustained if the loop's own load causes it
     */
    void takeSample(
            long queueDelayNanos,
            long readDelayNanos,
            double lastingWeight,
            boolean hasRequests,
            boolean hasSteadyWrites) {
        double elapsedNanos = (double) (tickNanos - sampleNanos);
        double cpuDelayMillis = Math.min((weightedLagNanos / elapsedNanos + queueDelayNanos) / 1e6, MAX_DELAY_MILLIS);
        double delayMillis = Math.min(cpuDelayMillis + readDelayNanos / 1e6, MAX_DELAY_MILLIS);
        ThreadTimes times = resourceMeter.readThreadTimes();
        double busyShare = (times.busyNanos() - sampledTimes.busyNanos()) / elapsedNanos;
        double cpuShare = (times.cpuNanos() - sampledTimes.cpuNanos()) / elapsedNanos;
        sampledTimes = times;
        sampleNanos = tickNanos;
        weightedLagNanos = 0;

        recentDelayMillis += (delayMillis - recentDelayMillis)
                * (delayMillis > recentDelayMillis ? RISING_DELAY_WEIGHT : FALLING_DELAY_WEIGHT);
        busyPercent += (100 * busyShare - busyPercent) * UTILIZATION_WEIGHT;
        cpuPercent += (100 * cpuShare - cpuPercent) * UTILIZATION_WEIGHT;
        boolean isStarvedSample = computeSpeed(100 * cpuShare, 100 * busyShare) < MIN_CPU_BOUND_SHARE;
        if (samples.size() == SUSTAINED_SAMPLE_COUNT) {
            samples.remove();
        }
        undelayedNanos = isDelayed() ? undelayedNanos : tickNanos;
        // A successor would have to read the same rows, so that wait always counts as the loop's own load.
        double ownLoadMillis =
                cpuShare > MIN_CPU_BOUND_SHARE && !isStarvedSample ? delayMillis : delayMillis - cpuDelayMillis;
        double ownLoadWeight = tickNanos - undelayedNanos > BURST_NANOS ? lastingWeight : 0;
        samples.add(new Sample(delayMillis - (1 - ownLoadWeight) * ownLoadMillis, isStarvedSample));

        int sparePercent = computeSparePercent(hasSteadyWrites);
        boolean isStarved = 2 * samples.stream().filter(Sample::isStarved).count() > SUSTAINED_SAMPLE_COUNT;
        double sustainedMillis =
                samples.stream().mapToDouble(Sample::lastingDelayMillis).min().orElseThrow();
        if (isStarved) {
            // The node's other threads wait for a core too, which the loop's lag does not show.
            sustainedMillis = Math.max(
                    Math.max(sustainedMillis, STARVED_DECAY_FACTOR * load.sustainedDelayMillis()),
                    LoopLoad.estimateDelayMillis(sparePercent));
        }
        load = new LoopLoad(
                hasRequests ? (int) sustainedMillis : 0,
                (int) recentDelayMillis,
                roundPercent(busyPercent),
                roundPercent(cpuPercent),
                sparePercent,
                isStarved);
    }

    /**
     * Assumes that further work waits for a core as the present work does. A follower on full cores rarely waits, since it
     * needs less than its fair share, so their idle time bounds the result too. Without steady writes, any share suffices.
     */
    private int computeSparePercent(boolean hasSteadyWrites) {
        double idleCorePercent = hasSteadyWrites ? 100 * (1 - resourceMeter.getCoreUtilization()) : 100;
        return roundPercent(Math.min((100 - busyPercent) * computeSpeed(cpuPercent, busyPercent), idleCorePercent));
    }

    /** Returns the share of its busy time in which the loop runs. */
    private static double computeSpeed(double cpuPercent, double busyPercent) {
        return Math.min(1, (cpuPercent + SPEED_BIAS_PERCENT) / (busyPercent + SPEED_BIAS_PERCENT));
    }

    private static int roundPercent(double percent) {
        return Math.clamp(Math.round(percent), 0, 100);
    }
}
