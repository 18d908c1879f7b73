package wold.tools.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import tools.jackson.databind.JsonNode;
import wold.node.monitoring.NodeReport;
import wold.node.tls.CertificateStatus;
import wold.runtime.LoopStorage;

/** Restarts every node, in batches within one site. No site has a majority of any shard, so a healthy cluster keeps every quorum. */
public final class RollingRestart {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** A replica that follows the live log is behind by the entries of one round trip. */
    private static final int MAX_LAG_ENTRIES = 10_000;

    private static final int MAX_ATTEMPT_COUNT = 3;

    private final ClusterDirectory directory;
    private final AdminClient client;
    private final Duration timeout;

    /** {@code timeout} applies to each wait. */
    public RollingRestart(ClusterDirectory directory, AdminClient client, Duration timeout) {
        this.directory = directory;
        this.client = client;
        this.timeout = timeout;
    }

    /** A batch has {@code batchPercent} of its site. The first has one node, so that a bad release or configuration stops only that one. */
    public void restartNodes(int batchPercent, Consumer<String> printProgress) {
        try (var _ = directory.lockCommand("restart")) {
            restartBatches(batchPercent, printProgress);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + directory.getPath(), exception);
        }
    }

    private void restartBatches(int batchPercent, Consumer<String> printProgress) {
        ClusterStatus status = waitUntilHealthy(printProgress);
        List<String> siteOrder =
                Objects.requireNonNull(status.placement()).leaderSites().reversed();
        List<ClusterFile.Node> nodes = status.nodes().stream()
                .filter(ClusterStatus.NodeView::isReady)
                .map(ClusterStatus.NodeView::node)
                .sorted(Comparator.comparingInt(node -> siteOrder.indexOf(node.site())))
                .toList();
        Map<Integer, Long> oldStartMillis = collectStartMillis(status);
        List<ClusterFile.Node> pendingNodes = nodes;
        for (int attemptCount = 1; !pendingNodes.isEmpty(); attemptCount++) {
            List<ClusterFile.Node> batch = selectBatch(nodes, pendingNodes, batchPercent);
            String names = batch.stream().map(ClusterFile.Node::name).collect(Collectors.joining(", "));
            if (attemptCount > MAX_ATTEMPT_COUNT) {
                throw new CommandException(
                        "nodes " + names + " did not restart in " + MAX_ATTEMPT_COUNT + " attempts; see their logs");
            }
            printProgress.accept("Restarting %s (%d of %d nodes done)."
                    .formatted(names, nodes.size() - pendingNodes.size(), nodes.size()));
            var _ = batch.stream()
                    .gather(Gatherers.mapConcurrent(batch.size(), node -> {
                        restartNode(node, Objects.requireNonNull(oldStartMillis.get(node.id())));
                        return node;
                    }))
                    .toList();
            Map<Integer, Long> startMillis = collectStartMillis(waitUntilHealthy(printProgress));
            int previousCount = pendingNodes.size();
            pendingNodes = pendingNodes.stream()
                    .filter(node -> Objects.equals(startMillis.get(node.id()), oldStartMillis.get(node.id())))
                    .toList();
            attemptCount = pendingNodes.size() < previousCount ? 0 : attemptCount;
        }
        printProgress.accept("Restarted " + nodes.size() + " nodes.");
    }

    static List<ClusterFile.Node> selectBatch(
            List<ClusterFile.Node> nodes, List<ClusterFile.Node> pendingNodes, int batchPercent) {
        String site = pendingNodes.getFirst().site();
        long siteSize = nodes.stream().filter(node -> node.site().equals(site)).count();
        long batchSize = pendingNodes.size() == nodes.size() ? 1 : Math.max(1, siteSize * batchPercent / 100);
        return pendingNodes.stream()
                .filter(node -> node.site().equals(site))
                .limit(batchSize)
                .toList();
    }

    /** Returns once a new process answers, or the old one has cancelled its restart. */
    private void restartNode(ClusterFile.Node node, long startMillis) {
        try {
            var _ = client.sendOperation(node, "RestartNode", Map.of("StartMillis", startMillis), JsonNode.class);
        } catch (IOException _) {
            // The node's report shows whether the request took effect.
        } catch (ErrorResponseException exception) {
            throw new CommandException(
                    "node " + node.name() + " refuses to restart: " + exception.getMessage(), exception);
        }
        // A report can be 50 ms old.
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        var isLaunched = new AtomicBoolean();
        if (!Polling.waitUntil(timeout, POLL_INTERVAL, () -> pollRestart(node, isLaunched))) {
            throw new CommandException("node " + node.name() + " has not returned after " + timeout.toSeconds()
                    + " s; read its log, and check that a supervisor starts it after exit status 75");
        }
    }

    private boolean pollRestart(ClusterFile.Node node, AtomicBoolean isLaunched) {
        if (LocalCluster.isLocal(directory)) {
            LocalCluster cluster = LocalCluster.open(directory.getPath());
            if (isLaunched.get()) {
                cluster.checkRunning(cluster.getClusterFile().getNode(node.name()));
            } else if (!cluster.isRunning(node.name())) {
                cluster.launchNode(node.name(), false);
                isLaunched.set(true);
            }
        }
        NodeReport report = ClusterStatus.fetchNode(client, node).report();
        return report != null && !NodeReport.SHUTTING_DOWN.equals(report.unreadyReason());
    }

    private ClusterStatus waitUntilHealthy(Consumer<String> printProgress) {
        ClusterStatus[] status = {ClusterStatus.fetchStatus(client)};
        if (!isHealthy(status[0])) {
            printProgress.accept("Waiting until every node is ready, accepts writes and has warmed up.");
            if (!Polling.waitUntil(timeout, POLL_INTERVAL, () -> {
                status[0] = ClusterStatus.fetchStatus(client);
                return isHealthy(status[0]);
            })) {
                throw new CommandException("restarting no further node, because the cluster is not healthy after "
                        + timeout.toSeconds() + " s:\n" + status[0].formatText());
            }
        }
        return status[0];
    }

    static boolean isHealthy(ClusterStatus status) {
        return status.isServing()
                && status.streamUnremovedNodes().allMatch(ClusterStatus.NodeView::isReady)
                && !status.isWarmingUp()
                && status.listReports().stream().allMatch(RollingRestart::isHealthy);
    }

    /** A ready node that refuses writes completes no quorum, and one with invalid TLS files cannot start again. */
    private static boolean isHealthy(NodeReport report) {
        CertificateStatus certificate = report.certificate();
        return report.maxLagEntries() <= MAX_LAG_ENTRIES
                && report.pressure() == LoopStorage.Pressure.NONE
                && (certificate == null
                        || (certificate.reloadError() == null
                                && certificate.expiryMillis() > System.currentTimeMillis()));
    }

    private static Map<Integer, Long> collectStartMillis(ClusterStatus status) {
        return status.listReports().stream()
                .collect(Collectors.toMap(NodeReport::id, NodeReport::startMillis, Math::max));
    }
}
