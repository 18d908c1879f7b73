package wold.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Gatherers;
import wold.node.monitoring.FoundShardsOperation;

/** Tells the founders, once, that their disks are empty because the cluster is new. */
public final class ClusterFounding {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterDirectory directory;

    public ClusterFounding(ClusterDirectory directory) {
        this.directory = directory;
    }

    /**
     * Waits for every founder, and returns once every shard has a leader. It can be repeated after an interruption.
     *
     * @param checkNodes runs before each attempt, and throws to end the wait
     */
    public void foundCluster(Runnable checkNodes) {
        ClusterFile file = directory.readClusterFile();
        if (!directory.isFoundingPending()) {
            throw new CommandException(
                    "the cluster in " + directory.getPath() + " has been founded already. If its nodes"
                            + " have empty disks, bring the disks back, or see `wold cluster recover`");
        }
        try (AdminClient client = new AdminClient(file)) {
            foundShards(client, false, checkNodes);
            foundShards(client, true, checkNodes);
        }
        directory.recordFounding();
    }

    private static void foundShards(AdminClient client, boolean includesMetadata, Runnable checkNodes) {
        if (!Polling.waitUntil(TIMEOUT, POLL_INTERVAL, () -> {
            checkNodes.run();
            return !client.getClusterFile().nodes().stream()
                    .filter(node -> !node.gatewayOnly())
                    .gather(Gatherers.mapConcurrent(
                            MAX_CONCURRENT_REQUESTS, node -> sendOrder(client, node, includesMetadata)))
                    .toList()
                    .contains(false);
        })) {
            throw new CommandException("the cluster is not founded after " + TIMEOUT.toSeconds()
                    + " s; start every node, and run the command again:\n"
                    + ClusterStatus.fetchStatus(client).formatText());
        }
    }

    /** Returns whether all replicas of the node that the order covers are current. */
    private static boolean sendOrder(AdminClient client, ClusterFile.Node node, boolean includesMetadata) {
        try {
            return client.sendOperation(
                                    node,
                                    "FoundShards",
                                    Map.of("IncludesMetadata", includesMetadata),
                                    FoundShardsOperation.Reply.class)
                            .pendingCount()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
