package wold.runtime;

/**
 * The load of one loop. Its delay is the time for which new work waits for the loop's own CPU or disk reads.
 *
 * @param sustainedDelayMillis the delay that is expected to last, which a single pause does not raise; 0 without requests
 * @param recentDelayMillis a mean of the delay that rises faster than it falls
 * @param busyPercent the share of the time in which the loop ran or was kept from running
 * @param cpuPercent the share of the time in which it ran
 * @param sparePercent the share of a core that it could still use
 * @param isStarved whether it waits for a core for much of its busy time
 */
public record LoopLoad(
        int sustainedDelayMillis,
        int recentDelayMillis,
        int busyPercent,
        int cpuPercent,
        int sparePercent,
        boolean isStarved) {
    public static final LoopLoad IDLE = new LoopLoad(0, 0, 0, 0, 100, false);

    private static final double SERVICE_MILLIS = 1;
    private static final double MIN_SPARE_PERCENT = 0.5;

    /** Returns the wait in a queue whose server has that capacity left: 9 ms at 10%, and at most 200 ms. */
    public static double estimateDelayMillis(double sparePercent) {
        return SERVICE_MILLIS * (100 / Math.max(sparePercent, MIN_SPARE_PERCENT) - 1);
    }
}
