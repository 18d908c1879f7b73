package wold.tools.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import wold.node.admin.BootstrapShardsOperation;
import wold.node.recovery.ReplicaInventory;
import wold.raft.ReplicaStatus.WaitReason;

/** Tells the founders, once, that their disks are empty because the cluster is new. */
public final class ClusterBootstrap {
    private static final int MAX_CONCURRENT_REQUESTS = 64;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterDirectory directory;

    public ClusterBootstrap(ClusterDirectory directory) {
        this.directory = directory;
    }

    /**
     * Waits for every founder, and returns once every shard has a leader. It can be repeated after an interruption.
     *
     * @param checkNodes runs before each attempt, and throws to end the wait
     */
    public void bootstrapCluster(Runnable checkNodes) {
        ClusterFile file = directory.readClusterFile();
        if (!directory.isBootstrapPending()) {
            throw createAlreadyBootstrappedError();
        }
        try (AdminClient client = new AdminClient(file)) {
            boolean isResumed = directory.hasBootstrappedDataShards();
            if (!isResumed) {
                bootstrapShards(client, node -> sendOrder(client, node, false), checkNodes);
                // The cluster can commit as soon as the next order arrives.
                directory.recordDataShardBootstrap();
            }
            bootstrapShards(
                    client,
                    node -> checkDataReplicas(client, node, isResumed) && sendOrder(client, node, true),
                    checkNodes);
        }
        directory.recordBootstrap();
    }

    private static void bootstrapShards(
            AdminClient client, Predicate<ClusterFile.Node> bootstrapReplicas, Runnable checkNodes) {
        if (!Polling.waitUntil(TIMEOUT, POLL_INTERVAL, () -> {
            checkNodes.run();
            return !client.getClusterFile().nodes().stream()
                    .filter(node -> !node.gatewayOnly())
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_REQUESTS, bootstrapReplicas::test))
                    .toList()
                    .contains(false);
        })) {
            throw new CommandException("the cluster is not founded after " + TIMEOUT.toSeconds()
                    + " s; start every node, with the master key that the cluster was created with, and run the command again:\n"
                    + ClusterStatus.fetchStatus(client).formatText());
        }
    }

    private CommandException createAlreadyBootstrappedError() {
        return new CommandException("the cluster in " + directory.getPath() + " has been founded already. If its nodes"
                + " have empty disks, bring the disks back, or see `wold cluster recover`");
    }

    /** Returns whether the node's data replicas are complete. Throws if an order would found one again. */
    private boolean checkDataReplicas(AdminClient client, ClusterFile.Node node, boolean isResumed) {
        ReplicaInventory inventory;
        try {
            inventory = client.sendOperation(node, "DescribeReplicas", Map.of(), ReplicaInventory.class);
        } catch (IOException _) {
            return false;
        }
        List<ReplicaInventory.Replica> replicas = inventory.replicas().stream()
                .filter(replica -> replica.shard() != inventory.metadataShard())
                .toList();
        // The node caches its report, which can therefore precede the orders of this run.
        if (isResumed && replicas.stream().anyMatch(replica -> replica.waitReason() == WaitReason.BOOTSTRAP)) {
            throw createAlreadyBootstrappedError();
        }
        return replicas.stream().allMatch(replica -> replica.term() > 0 && !replica.incomplete());
    }

    /** Returns whether all replicas of the node that the order covers are current. */
    private static boolean sendOrder(AdminClient client, ClusterFile.Node node, boolean includesMetadata) {
        try {
            return client.sendOperation(
                                    node,
                                    "FoundShards",
                                    Map.of("IncludesMetadata", includesMetadata),
                                    BootstrapShardsOperation.Reply.class)
                            .pendingCount()
                    == 0;
        } catch (IOException _) {
            return false;
        }
    }
}
