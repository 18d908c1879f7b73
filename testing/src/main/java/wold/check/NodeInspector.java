package wold.check;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wold.item.ShardSplit;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterFile.Node;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.LocalCluster;

/** Checks what the nodes of a local cluster say about themselves: status, metrics and logs. */
record NodeInspector(LocalCluster cluster, CheckRun run) {
    private static final Pattern PENDING_GAUGE = Pattern.compile("wold_pending_(marks|votes|attempts)\\b.* (\\S+)");
    private static final Pattern LOGGED_ERROR = Pattern.compile(" ERROR |^Exception in thread|^# A fatal error");
    private static final int GAUGE_COUNT = 3;
    private static final int METRICS_TIMEOUT_MILLIS = 10_000;

    /** Waits until every replica is current and in its final position, so that any one site may fail again. */
    void waitUntilRecovered() {
        try (var client = new AdminClient(cluster.getClusterFile())) {
            run.audit.waitUntil(
                    Promise.MAJORITY_COMMITS,
                    run.recoveryTimeout,
                    () -> "a full recovery: " + describeStatus(ClusterStatus.fetchStatus(client)),
                    () -> isRecovered(ClusterStatus.fetchStatus(client)));
        }
    }

    void waitUntilAnswering(List<Node> nodes) {
        nodes.forEach(node -> cluster.startNode(node.name()));
    }

    /** Without load, every replica must drop its marks, votes and attempts. */
    void waitUntilNothingPending() {
        for (Node node : cluster.getClusterFile().nodes()) {
            run.audit.waitUntil(
                    Promise.NO_PENDING_ITEM,
                    run.recoveryTimeout,
                    () -> GAUGE_COUNT + " gauges at zero on node=" + node.name() + ", got " + fetchPendingGauges(node),
                    () -> fetchPendingGauges(node).stream()
                                    .filter(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))) == 0)
                                    .count()
                            == GAUGE_COUNT);
        }
    }

    void checkLogs() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        for (String name : Stream.concat(file.nodes().stream().map(Node::name), file.removedNodes().stream())
                .toList()) {
            try (Stream<String> lines = Files.lines(cluster.getLogFile(name))) {
                lines.filter(LOGGED_ERROR.asPredicate())
                        .forEach(line -> run.findings.addViolation(Promise.NO_ERROR, name + " logged " + line));
            }
        }
    }

    private static String describeStatus(ClusterStatus status) {
        Stream<String> unreadyNodes = status.nodes().stream()
                .filter(view -> !view.isReady())
                .map(view -> view.node().name() + ": " + status.describeNode(view));
        return Stream.concat(unreadyNodes, status.listProblems().stream())
                .collect(Collectors.joining("; ", status.formatSummary() + " ", ""));
    }

    private boolean isRecovered(ClusterStatus status) {
        for (ClusterStatus.NodeView view : status.nodes()) {
            String name = view.node().name();
            if (view.report() == null && !cluster.isRunning(name)) {
                throw new FatalViolationException(Promise.NO_ERROR, "node=" + name + " has exited by itself");
            }
        }
        return status.isSettled()
                && status.listProblems().isEmpty()
                && Objects.requireNonNull(status.placement()).moveCount() == 0
                && status.placement().splits().stream().noneMatch(ShardSplit::isUnfinished);
    }

    private static List<String> fetchPendingGauges(Node node) {
        try {
            URLConnection connection =
                    URI.create(node.endpoint() + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
            connection.setReadTimeout(METRICS_TIMEOUT_MILLIS);
            try (InputStream input = connection.getInputStream()) {
                return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                        .lines()
                        .filter(PENDING_GAUGE.asMatchPredicate())
                        .toList();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot fetch the metrics of node=" + node.name(), exception);
        }
    }
}
