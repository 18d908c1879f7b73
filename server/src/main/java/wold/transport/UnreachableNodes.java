package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes that their relays have recently reported as silent. A node's loops share it. */
final class UnreachableNodes {
    /** Afterwards a message to the node either arrives or causes another report. */
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(500);

    private final Map<Integer, Long> reportNanosByNodeId = new ConcurrentHashMap<>();

    void recordReport(int nodeId, long nowNanos) {
        reportNanosByNodeId.put(nodeId, nowNanos);
    }

    boolean isUnreachable(int nodeId, long nowNanos) {
        Long reportNanos = reportNanosByNodeId.get(nodeId);
        return reportNanos != null && nowNanos - reportNanos < VALIDITY_NANOS;
    }
}
