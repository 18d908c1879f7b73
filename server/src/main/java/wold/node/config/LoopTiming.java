package wold.node.config;

/**
 * When an event loop wakes up. journal/event-loop.md compares other values.
 *
 * @param minPeriodNanos the period of a loaded loop that does not wait for a core; 0 turns pacing off
 * @param busyPeriodNanos the period while the machine's cores are busy
 * @param maxPeriodNanos the limit of the period's growth with the wait for a core
 * @param periodPerWait the period over the wait for a core in one iteration
 * @param tickSlackNanos how long the loop may sleep beyond a tick, whether it is idle or short of a core
 * @param toleratedLagNanos the part of a tick's lag that is no sign of overload
 */
public record LoopTiming(
        long minPeriodNanos,
        long busyPeriodNanos,
        long maxPeriodNanos,
        int periodPerWait,
        long tickSlackNanos,
        long toleratedLagNanos) {
    /** A link thread has no timers, and is idle in a small cluster. */
    private static final long LINK_TICK_SLACK_NANOS = 20_000_000;

    /** A node that tolerates lag shares a core, where each wake-up costs up to a millisecond. */
    public boolean wakesForFrames() {
        return toleratedLagNanos == 0;
    }

    /** Every message waits for a link thread twice, so its period does not grow with the wait for a core. */
    public LoopTiming forLinkThread() {
        return new LoopTiming(minPeriodNanos, busyPeriodNanos, 0, 0, LINK_TICK_SLACK_NANOS, 0);
    }
}
