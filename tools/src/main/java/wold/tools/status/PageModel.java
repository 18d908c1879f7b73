package wold.tools.status;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.node.monitoring.NodeReport;
import wold.tools.cluster.ClusterStatus;

/** Everything that the page shows, as its script receives it. */
record PageModel(
        String summary,
        boolean serving,
        List<String> problems,
        List<Node> nodes,
        List<TrafficHistory.Sample> samples,
        List<NodeReport.ContendedKey> contendedKeys) {
    private static final int MAX_CONTENDED_KEYS = 10;
    private static final int MAX_PROBLEMS = 20;

    /** {@code figures} is null if the node does not answer. */
    record Node(
            String name,
            String site,
            String state,
            boolean ready,
            @Nullable Figures figures) {}

    record Figures(
            int replicaCount,
            int leaderCount,
            long maxLagEntries,
            long oldestMarkMillis,
            long ledgerEntryCount,
            long ledgerBytes) {}

    static PageModel createFrom(ClusterStatus status, List<TrafficHistory.Sample> samples) {
        return new PageModel(
                status.formatSummary(),
                status.isServing(),
                status.listProblems().stream().limit(MAX_PROBLEMS).toList(),
                status.nodes().stream()
                        .map(view -> new Node(
                                view.node().name(),
                                view.node().site(),
                                status.describeNode(view),
                                view.isReady(),
                                view.report() == null ? null : createFigures(view.report())))
                        .toList(),
                samples,
                status.listReports().stream()
                        .flatMap(report -> report.contendedKeys().stream())
                        .sorted(Comparator.comparingLong(NodeReport.ContendedKey::conflictCount)
                                .reversed())
                        .limit(MAX_CONTENDED_KEYS)
                        .toList());
    }

    private static Figures createFigures(NodeReport report) {
        return new Figures(
                report.replicaCount(),
                report.ledShards().size(),
                report.maxLagEntries(),
                report.oldestMarkMillis(),
                report.ledgerEntryCount(),
                report.ledgerBytes());
    }
}
