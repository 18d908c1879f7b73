package wold.node.config;

/**
 * When an event loop runs its timers.
 *
 * @param tickSlackNanos how long an idle loop may sleep beyond a tick
 * @param toleratedLagNanos the part of a tick's lag that is no sign of overload
 */
public record LoopTiming(long tickSlackNanos, long toleratedLagNanos) {
    /** A link thread has no timers, and is idle in a small cluster. */
    public static final LoopTiming LINK_THREAD = new LoopTiming(20_000_000, 0);
}
