package wold.tools.encryption;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import wold.node.admin.EncryptionReport;
import wold.node.admin.OperatorApi;
import wold.node.config.MasterKeySource;
import wold.node.monitoring.ClusterReport;
import wold.routing.NodeEntry;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.Polling;

/** Inspects and rotates the keys of every member of a cluster, also those that the cluster file omits. */
final class ClusterKeys implements AutoCloseable {
    private static final int MAX_CONCURRENT_CALLS = 64;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    private final AdminClient client;
    private final PrintWriter log;
    private final long deadlineNanos;
    private final SortedMap<String, EncryptionReport> reportByName = new ConcurrentSkipListMap<>();
    private List<ClusterFile.Node> nodes = List.of();
    private long progressNanos = System.nanoTime();

    private interface NodeCall {
        /** Returns what the node still waits for, or an empty string. */
        String callNode(ClusterFile.Node node) throws IOException;
    }

    private static final class MembersChangedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    ClusterKeys(ClusterFile file, PrintWriter log, Duration timeout) {
        this.client = new AdminClient(file);
        this.log = log;
        this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Starts {@code steps} again whenever a node has joined, was removed or has lost its disk before their end. */
    void runForAllMembers(Runnable steps) {
        waitUntilEmpty(this::updateMembers);
        while (true) {
            reportByName.clear();
            try {
                steps.run();
                waitUntilEmpty(this::checkMembers);
                return;
            } catch (MembersChangedException _) {
                log.println("The cluster's members or their disks have changed. Starting again.");
                log.flush();
            }
        }
    }

    /** Returns a line for each node that did not answer, and one if the members cannot be confirmed. */
    List<String> fetchReports() {
        nodes = listMembers(fetchCachedMembers());
        List<String> lines = new ArrayList<>(updateMembers());
        lines.addAll(callEveryNode(this::requestReport));
        return lines;
    }

    /** A node that is cut off lists outdated members. Returns a line if no node can read the current ones. */
    private List<String> updateMembers() {
        try {
            nodes = listMembers(client.fetchCurrentPlacement().nodes());
            return List.of();
        } catch (CommandException exception) {
            if (!String.valueOf(exception.getMessage()).startsWith("no node answered")) {
                throw exception;
            }
            return List.of("The members are unconfirmed: " + exception.getMessage());
        }
    }

    private List<String> checkMembers() {
        List<ClusterFile.Node> previousNodes = nodes;
        List<String> lines = updateMembers();
        if (!nodes.equals(previousNodes)) {
            throw new MembersChangedException();
        }
        return lines;
    }

    /** Returns the last report of each node, by its name. */
    SortedMap<String, EncryptionReport> copyReports() {
        return new TreeMap<>(reportByName);
    }

    void reloadMasterKeys() {
        waitForEveryNode(node -> {
            var _ = client.callNode(
                    node,
                    "ReloadMasterKeys",
                    Map.of(),
                    Map.of(),
                    AdminClient.OPERATION_TIMEOUT.plus(MasterKeySource.COMMAND_TIMEOUT));
            fetchReport(node);
            return "";
        });
    }

    /** Returns once every replica has applied every write that was confirmed before the call. */
    void waitForEarlierWrites() {
        waitForEveryNode(this::requestReport);
        Map<Integer, Long> lastIndexByShard = new HashMap<>();
        reportByName.values().stream()
                .flatMap(report -> report.replicas().stream())
                .forEach(replica -> lastIndexByShard.merge(replica.shard(), replica.lastIndex(), Math::max));
        waitForEveryNode(node -> describeUnfinishedReplicas(fetchReport(node).replicas(), lastIndexByShard));
    }

    /** Returns an empty string if all {@code replicas} have finished the entries through their shard's last index. */
    static String describeUnfinishedReplicas(
            List<EncryptionReport.Replica> replicas, Map<Integer, Long> lastIndexByShard) {
        List<Integer> outdatedShards = replicas.stream()
                .filter(EncryptionReport.Replica::isOutdated)
                .map(EncryptionReport.Replica::shard)
                .toList();
        if (!outdatedShards.isEmpty()) {
            return "keeps outdated replicas of shards=" + outdatedShards
                    + ", whose items no purge can reach. If they remain, start the node on an empty data directory, and delete the old one";
        }
        long shardCount = replicas.stream()
                .filter(replica -> replica.finishedIndex() < lastIndexByShard.getOrDefault(replica.shard(), 0L))
                .count();
        return shardCount == 0 ? "" : "finishing earlier writes in " + shardCount + " shards";
    }

    /** Returns the names of the removed nodes that the cluster map still lists. */
    List<String> listRemovedNames() {
        return client.fetchCurrentPlacement().nodes().stream()
                .filter(member -> member.state() == NodeEntry.State.REMOVED)
                .map(ClusterReport.Node::name)
                .toList();
    }

    /** Returns once each node has completed a rotation that started after its last report. */
    void rotateDataKeys() {
        Map<String, EncryptionReport> initialReports = copyReports();
        waitForEveryNode(node -> {
            int version = Objects.requireNonNull(initialReports.get(node.name()))
                    .keys()
                    .nextKeyVersion();
            EncryptionReport report = fetchReport(node);
            if (report.keys().nextKeyVersion() == version) {
                client.sendOperation(node, "RotateDataKey", Map.of("MinKeyVersion", version), Object.class);
            }
            if (report.keys().rewrittenVersion() < version) {
                return report.keys().isDiskFull()
                        ? "the disk is full"
                        : "rewriting the log and " + report.keys().outdatedFileCount() + " files";
            }
            return report.quarantinedStateCount() > 0
                    ? "keeping its damaged directories until every shard has a leader"
                    : "";
        });
    }

    @Override
    public void close() {
        client.close();
    }

    private String requestReport(ClusterFile.Node node) throws IOException {
        fetchReport(node);
        return "";
    }

    private EncryptionReport fetchReport(ClusterFile.Node node) throws IOException {
        EncryptionReport report = client.sendOperation(node, "DescribeEncryption", Map.of(), EncryptionReport.class);
        if (report.nodeId() != node.id()) {
            throw new CommandException(
                    "endpoint=" + node.endpoint() + " reaches nodeId=" + report.nodeId() + ", expected " + node.id());
        }
        EncryptionReport previous = reportByName.put(node.name(), report);
        if (previous != null && previous.diskIdentity() != report.diskIdentity()) {
            throw new MembersChangedException();
        }
        return report;
    }

    private void waitForEveryNode(NodeCall call) {
        waitUntilEmpty(() -> {
            List<String> lines = callEveryNode(call);
            if (!lines.isEmpty()) {
                var _ = checkMembers();
            }
            return lines;
        });
    }

    private void waitUntilEmpty(Supplier<List<String>> poll) {
        List<String> lines = new ArrayList<>();
        boolean isDone = Polling.waitUntil(Duration.ofNanos(deadlineNanos - System.nanoTime()), POLL_INTERVAL, () -> {
            lines.clear();
            if (lines.addAll(poll.get()) && System.nanoTime() - progressNanos > PROGRESS_INTERVAL.toNanos()) {
                progressNanos = System.nanoTime();
                log.printf("Waiting for %d nodes. %s%n", lines.size(), lines.getFirst())
                        .flush();
            }
            return lines.isEmpty();
        });
        if (!isDone) {
            throw new CommandException(
                    "not complete after --timeout-seconds; run the command again:\n  " + String.join("\n  ", lines));
        }
    }

    private List<String> callEveryNode(NodeCall call) {
        return nodes.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_CALLS, node -> {
                    try {
                        String result = call.callNode(node);
                        return result.isEmpty() ? "" : node.name() + ": " + result;
                    } catch (IOException exception) {
                        return node.name() + ": " + AdminClient.describeFailure(exception);
                    } catch (CommandException exception) {
                        throw new CommandException(node.name() + ": " + exception.getMessage(), exception);
                    }
                }))
                .filter(line -> !line.isEmpty())
                .toList();
    }

    private List<ClusterReport.Node> fetchCachedMembers() {
        return OperatorApi.MAPPER
                .treeToValue(client.callCluster("DescribeCluster", Map.of()), ClusterReport.class)
                .nodes();
    }

    private List<ClusterFile.Node> listMembers(List<ClusterReport.Node> members) {
        return members.stream()
                .filter(member -> member.state() != NodeEntry.State.REMOVED)
                .map(member -> client.getClusterFile().nodes().stream()
                        .filter(node -> node.id() == member.id())
                        .findFirst()
                        .orElseGet(() -> new ClusterFile.Node(
                                member.id(), member.name(), member.site(), member.endpoint(), null, null, false)))
                .toList();
    }
}
