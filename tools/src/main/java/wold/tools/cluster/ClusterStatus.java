package wold.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.node.backup.BackupReport;
import wold.node.monitoring.ClusterReport;
import wold.node.monitoring.NodeReport;
import wold.node.monitoring.NodeVersions;
import wold.node.tls.CertificateStatus;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;
import wold.runtime.LoopStorage;

/**
 * What the nodes of a cluster file, and any further members, say about themselves.
 *
 * @param placement from the node with the newest map; null if no node answers
 */
public record ClusterStatus(List<NodeView> nodes, @Nullable ClusterReport placement) {
    private static final int MAX_CONCURRENT_REQUESTS = 128;
    private static final int MAX_LISTED_SHARDS = 8;
    private static final Duration MIN_CERTIFICATE_VALIDITY = Duration.ofDays(30);

    private static final double LOSSY_RETRANSMISSION_RATE = 0.0005;

    /** {@code report} is null if the node did not answer, and then {@code failure} says why. */
    public record NodeView(ClusterFile.Node node, @Nullable NodeReport report, String failure) {
        /** Returns whether the node answered, but did not accept the access key. */
        boolean hasRefusedKey() {
            return Stream.of("UnrecognizedClientException", "AccessDeniedException", "InvalidSignatureException")
                    .anyMatch(failure::startsWith);
        }

        /** Is empty if the node did not answer. */
        public Optional<NodeVersions> findVersions() {
            return Optional.ofNullable(report).map(NodeReport::versions);
        }

        public boolean isReady() {
            return report != null && report.unreadyReason() == null;
        }

        /** Returns the conditions that need an operator although the node may be ready. */
        List<String> listWarnings() {
            List<String> warnings = new ArrayList<>();
            if (report != null && report.pressure() != LoopStorage.Pressure.NONE) {
                warnings.add("refuses writes: " + report.pressure());
                long deletedBytes = report.deletedTableBytes();
                if (report.pressure() == LoopStorage.Pressure.DISK_FULL && deletedBytes > 0) {
                    warnings.add("`wold table purge` of the deleted tables would free about "
                            + Math.ceilDiv(deletedBytes, 1 << 20) + " MiB");
                }
            }
            if (report != null) {
                describeLossyLinks(report.retransmissionRateByPeer()).ifPresent(warnings::add);
            }
            CertificateStatus certificate = report == null ? null : report.certificate();
            if (certificate != null) {
                Instant expiry = Instant.ofEpochMilli(certificate.expiryMillis());
                if (expiry.isBefore(Instant.now().plus(MIN_CERTIFICATE_VALIDITY))) {
                    warnings.add("certificate expires at " + expiry);
                }
                if (certificate.reloadError() != null) {
                    warnings.add("cannot reload TLS files: " + certificate.reloadError());
                }
            }
            return warnings;
        }
    }

    public static ClusterStatus fetchStatus(AdminClient client) {
        List<ClusterFile.Node> listedNodes = client.getClusterFile().nodes();
        List<NodeView> nodes = new ArrayList<>(fetchNodes(client, listedNodes.stream()));
        checkClusterIds(nodes);
        ClusterReport placement = fetchPlacement(client, nodes);
        if (placement != null) {
            Set<Integer> listedIds =
                    listedNodes.stream().map(ClusterFile.Node::id).collect(Collectors.toSet());
            nodes.addAll(fetchNodes(
                    client,
                    placement.nodes().stream()
                            .filter(node -> node.state() != NodeEntry.State.REMOVED && !listedIds.contains(node.id()))
                            .map(node -> new ClusterFile.Node(
                                    node.id(), node.name(), node.site(), node.endpoint(), null, null, false))));
        }
        checkClusterIds(nodes);
        return new ClusterStatus(nodes, placement);
    }

    /** A node of another cluster can accept the same access keys, and its map and logs can appear to be the newest. */
    private static void checkClusterIds(List<NodeView> nodes) {
        Map<String, List<String>> namesByClusterId = new TreeMap<>();
        for (NodeView view : nodes) {
            if (view.report() != null) {
                namesByClusterId
                        .computeIfAbsent(view.report().clusterId(), _ -> new ArrayList<>())
                        .add(view.node().name());
            }
        }
        if (namesByClusterId.size() > 1) {
            throw new CommandException(
                    "the nodes differ in their cluster_id; stop those whose cluster.toml is outdated: "
                            + namesByClusterId);
        }
    }

    private static List<NodeView> fetchNodes(AdminClient client, Stream<ClusterFile.Node> nodes) {
        return nodes.gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, node -> fetchNode(client, node)))
                .toList();
    }

    /** Replaces the view of each of {@code nodes} that refuses the request, as after a revocation of the key since its report. */
    private static @Nullable ClusterReport fetchPlacement(AdminClient client, List<NodeView> nodes) {
        List<NodeView> newestFirst = nodes.stream()
                .filter(view -> view.report() != null)
                .sorted(Comparator.comparingLong(
                        view -> -Objects.requireNonNull(view.report()).mapVersion()))
                .toList();
        for (NodeView view : newestFirst) {
            try {
                return client.fetchReport(view.node(), "DescribeCluster", ClusterReport.class);
            } catch (IOException exception) {
                // The node has just failed, and the next one has the same map or a slightly older one.
            } catch (CommandException refusal) {
                nodes.set(nodes.indexOf(view), new NodeView(view.node(), null, AdminClient.describeFailure(refusal)));
            }
        }
        return null;
    }

    static NodeView fetchNode(AdminClient client, ClusterFile.Node node) {
        try {
            return new NodeView(node, client.fetchReport(node, "DescribeNode", NodeReport.class), "");
        } catch (IOException | CommandException exception) {
            return new NodeView(node, null, AdminClient.describeFailure(exception));
        }
    }

    public List<NodeReport> listReports() {
        return nodes.stream().map(NodeView::report).filter(Objects::nonNull).toList();
    }

    /** Returns the report of the node with the newest map. */
    public Optional<BackupReport> findBackupReport() {
        return listReports().stream()
                .max(Comparator.comparingLong(NodeReport::mapVersion))
                .map(NodeReport::backups);
    }

    /** Returns whether every shard has a serving leader. */
    public boolean isServing() {
        return placement != null && listLeaderlessShards(placement).isEmpty();
    }

    /** Returns the names of the nodes that are unreachable, not ready, dead in the cluster map, or have a warning. */
    public List<String> listDegradedNodes() {
        Stream<String> deadNames = placement == null
                ? Stream.empty()
                : placement.nodes().stream()
                        .filter(node -> node.state() == NodeEntry.State.DEAD)
                        .map(ClusterReport.Node::name);
        Stream<String> unhealthyNames = streamUnremovedNodes()
                .filter(view -> !view.isReady() || !view.listWarnings().isEmpty())
                .map(view -> view.node().name());
        return Stream.concat(unhealthyNames, deadNames).distinct().toList();
    }

    /** A copy of the cluster file can still list a removed node. */
    Stream<NodeView> streamUnremovedNodes() {
        Set<Integer> removedIds = placement == null
                ? Set.of()
                : placement.nodes().stream()
                        .filter(node -> node.state() == NodeEntry.State.REMOVED)
                        .map(ClusterReport.Node::id)
                        .collect(Collectors.toSet());
        return nodes.stream().filter(view -> !removedIds.contains(view.node().id()));
    }

    /** Returns whether every node is ready and every shard serves at its preferred leader. */
    public boolean isSettled() {
        return placement != null
                && streamUnremovedNodes().allMatch(NodeView::isReady)
                && countPreferredLeaders(placement)
                        == placement.listPublishedShards().size();
    }

    /** Returns whether a node that answers is still compiling the code of a failover. */
    public boolean isWarmingUp() {
        return listReports().stream().anyMatch(NodeReport::warmingUp);
    }

    /** Returns the node's state in the cluster map, or null if the map does not list it. */
    public NodeEntry.@Nullable State findState(String name) {
        return placement == null
                ? null
                : placement.nodes().stream()
                        .filter(node -> node.name().equals(name))
                        .map(ClusterReport.Node::state)
                        .findFirst()
                        .orElse(null);
    }

    public String describeNode(NodeView view) {
        NodeReport report = view.report();
        List<String> parts = new ArrayList<>();
        if (report == null) {
            parts.add((view.hasRefusedKey() ? "refuses the access key: " : "unreachable: ") + view.failure());
        } else {
            parts.add(Objects.requireNonNullElse(report.unreadyReason(), "ready"));
            if (report.warmingUp()) {
                parts.add("warming up");
            }
            parts.addAll(view.listWarnings());
            parts.addAll(report.slowdown().listWarnings());
        }
        NodeEntry.State state = findState(view.node().name());
        if (state != null && state != NodeEntry.State.ACTIVE) {
            parts.add("listed as " + state);
        }
        return String.join("; ", parts);
    }

    public String formatSummary() {
        if (placement == null) {
            return nodes.stream()
                    .filter(NodeView::hasRefusedKey)
                    .findFirst()
                    .map(view ->
                            "The cluster refuses the access key, which may be revoked, expired or lack the right monitor. "
                                    + view.failure())
                    .orElse("No node answers.");
        }
        int groupCount = placement.listPublishedShards().size();
        int splitCount = placement.splits().isEmpty()
                ? 0
                : placement.createRangeTable().listUnfinishedSplits().size();
        return "%d of %d shards (the metadata group included) serve, %d at their preferred leader. Leader site: %s. Replicas moving: %d."
                        .formatted(
                                groupCount - listLeaderlessShards(placement).size(),
                                groupCount,
                                countPreferredLeaders(placement),
                                placement.leaderSites().getFirst(),
                                placement.moveCount())
                + (splitCount == 0 ? "" : " Shards splitting: " + splitCount + ".");
    }

    /** Returns one line for each group of shards that wait for the same reason. */
    public List<String> listProblems() {
        List<String> lines = new ArrayList<>();
        if (placement != null && !isServing()) {
            lines.add("No serving leader: " + formatShards(listLeaderlessShards(placement)));
        }
        for (NodeView view : nodes) {
            if (view.report() != null) {
                Map<String, List<Integer>> shardsByReason = view.report().waitingReplicas().stream()
                        .collect(Collectors.groupingBy(
                                this::describeWait,
                                TreeMap::new,
                                Collectors.mapping(NodeReport.WaitingReplica::shard, Collectors.toList())));
                shardsByReason.forEach(
                        (reason, shards) -> lines.add(view.node().name() + " " + reason + ": " + formatShards(shards)));
            }
        }
        return lines;
    }

    public List<String> listSettingDifferences() {
        Map<String, List<String>> namesByDifference = new TreeMap<>();
        for (NodeView view : nodes) {
            if (view.report() != null) {
                for (String difference : view.report().settings().differences()) {
                    namesByDifference
                            .computeIfAbsent(difference, _ -> new ArrayList<>())
                            .add(view.node().name());
                }
            }
        }
        return namesByDifference.entrySet().stream()
                .map(entry ->
                        "The cluster file of " + String.join(", ", entry.getValue()) + " has " + entry.getKey() + ".")
                .toList();
    }

    public String formatText() {
        String rowFormat = "%-8s %-6s %-26s %-8s %8s %8s  %s%n";
        StringBuilder text = new StringBuilder(
                rowFormat.formatted("NODE", "SITE", "ENDPOINT", "RELEASE", "REPLICAS", "LEADERS", "STATE"));
        for (NodeView view : nodes) {
            NodeReport report = view.report();
            text.append(rowFormat.formatted(
                    view.node().name(),
                    view.node().site(),
                    view.node().endpoint(),
                    view.findVersions().map(NodeVersions::release).orElse("-"),
                    report == null ? "-" : report.replicaCount(),
                    report == null ? "-" : report.ledShards().size(),
                    describeNode(view)));
        }
        text.append(formatSummary());
        listSettingDifferences().forEach(line -> text.append('\n').append(line));
        new ClusterUpgrade(this)
                .describeVersion()
                .ifPresent(line -> text.append('\n').append(line));
        findBackupReport()
                .ifPresent(report ->
                        report.formatLines().forEach(line -> text.append('\n').append(line)));
        listProblems().forEach(line -> text.append('\n').append(line));
        return text.toString();
    }

    static Optional<String> describeLossyLinks(Map<String, Double> retransmissionRateByPeer) {
        return retransmissionRateByPeer.entrySet().stream()
                .filter(entry -> entry.getValue() > LOSSY_RETRANSMISSION_RATE)
                .map(entry -> String.format(
                        Locale.ROOT, "%s (%.2f%% of packets resent)", entry.getKey(), 100 * entry.getValue()))
                .sorted()
                .reduce((first, second) -> first + ", " + second)
                .map(links -> "lossy link to " + links);
    }

    private String describeWait(NodeReport.WaitingReplica replica) {
        return switch (replica.reason()) {
            case NONE -> "does not wait";
            case LOADING_STATE -> "loads its state from disk";
            case TERM_OF_MEMBER ->
                "cannot prove that its disk is current, and waits for "
                        + getNodeName(nodes.stream().map(NodeView::node), replica.awaitedNodeId());
            case PINNED_PARTNER ->
                "pinned its quorum during an outage, and waits for "
                        + getNodeName(nodes.stream().map(NodeView::node), replica.awaitedNodeId())
                        + " (start that node, if necessary on an empty disk)";
            case BOOTSTRAP -> NodeReport.BOOTSTRAP_ADVICE;
            case LOST_DISKS -> NodeReport.LOST_DISKS_ADVICE;
            case OBSOLETE_DISK -> NodeReport.OBSOLETE_DISK_ADVICE;
            case CATCH_UP -> "catches up with the leader";
            case SNAPSHOT -> "receives a snapshot";
            case ELECTION -> "waits for an election";
            case QUORUM -> "leads, but waits for a majority to catch up";
            case FIRST_COMMIT -> "waits for a majority to accept it as leader";
        };
    }

    static String getNodeName(Stream<ClusterFile.Node> nodes, int nodeId) {
        return nodes.filter(node -> node.id() == nodeId)
                .map(ClusterFile.Node::name)
                .findFirst()
                .orElse("node " + nodeId);
    }

    private List<Integer> listLeaderlessShards(ClusterReport cluster) {
        Set<Integer> ledShards = new HashSet<>();
        listReports().forEach(report -> ledShards.addAll(report.ledShards()));
        // A leader whose followers have lost their disks, or are far behind, keeps its role, but commits nothing.
        listReports().stream()
                .flatMap(report -> report.waitingReplicas().stream())
                .filter(replica -> replica.reason() == ReplicaStatus.WaitReason.LOST_DISKS
                        || replica.reason() == ReplicaStatus.WaitReason.QUORUM)
                .forEach(replica -> ledShards.remove(replica.shard()));
        return cluster.listPublishedShards().stream()
                .filter(shard -> !ledShards.contains(shard))
                .toList();
    }

    private long countPreferredLeaders(ClusterReport cluster) {
        Set<Integer> shards = Set.copyOf(cluster.listPublishedShards());
        return listReports().stream()
                .flatMap(report -> report.ledShards().stream()
                        .filter(shard -> shards.contains(shard)
                                && cluster.preferredLeaderIds().get(shard) == report.id()))
                .count();
    }

    static String formatShards(List<Integer> shards) {
        String listed =
                shards.stream().limit(MAX_LISTED_SHARDS).map(String::valueOf).collect(Collectors.joining(", "));
        int omittedCount = shards.size() - MAX_LISTED_SHARDS;
        return "shards " + listed + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
    }
}
