package wold.node.monitoring;

import java.util.ArrayList;
import java.util.List;

/**
 * How much a node's disk and other users of its cores have recently delayed it.
 *
 * @param syncMillis the mean duration of a sync of the log
 * @param coreWaitPercent the share of the time in which the most affected loop had work and no core
 */
public record Slowdown(long syncMillis, long coreWaitPercent) {
    public static final Slowdown NONE = new Slowdown(0, 0);

    /** examples/prometheus/alerts.yml has the same limits. */
    private static final int MAX_SYNC_MILLIS = 20;

    private static final int MAX_CORE_WAIT_PERCENT = 25;

    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        if (syncMillis > MAX_SYNC_MILLIS) {
            warnings.add("slow disk (" + syncMillis + " ms per sync)");
        }
        if (coreWaitPercent > MAX_CORE_WAIT_PERCENT) {
            warnings.add("starved of CPU (waits for a core " + coreWaitPercent + "% of the time)");
        }
        return warnings;
    }
}
