package wold.check;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import wold.tools.cluster.ClusterFile.Node;

/** Since when each site or node has been cut off from the majority. Thread-safe. */
final class IsolationLog {
    /** Nodes poll the isolation file and frames are in transit, so an isolation takes effect within this time. */
    private static final long ONSET_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private final Map<String, Long> startNanosByName = new ConcurrentHashMap<>();

    /** Called after the isolation has been requested. */
    void recordIsolation(String siteOrNode) {
        startNanosByName.putIfAbsent(siteOrNode, System.nanoTime() + ONSET_NANOS);
    }

    /** Called before the network is healed. */
    void clearIsolations() {
        startNanosByName.clear();
    }

    /** Returns whether {@code node} has been isolated without interruption from {@code sinceNanos} until now. */
    boolean isIsolatedSince(Node node, long sinceNanos) {
        return startNanosByName.getOrDefault(node.site(), Long.MAX_VALUE) <= sinceNanos
                || startNanosByName.getOrDefault(node.name(), Long.MAX_VALUE) <= sinceNanos;
    }
}
