package wold.tools.command;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wold.node.config.Resources;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterOptions;
import wold.tools.cluster.NetworkProfile;
import wold.transport.Transport;

@Command(
        name = "start",
        description = "Create and start a cluster, or restart the one in DIR with its data and settings.",
        sortOptions = false)
final class ClusterStartCommand implements Runnable {
    private static final int MAX_NODES_PER_SITE = 1000;

    @Mixin
    ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Default: 2, or 1 below 8 cores.")
    @Nullable
    Integer nodesPerSite;

    @Option(
            names = "--profile",
            paramLabel = "standard|far|none",
            description = "Round trips between sites: 40, 60 and 80 ms (default), twice those, or none.")
    NetworkProfile profile = LocalClusterOptions.DEFAULT.profile();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Each node takes two ports from here on. Default: ${DEFAULT-VALUE}.")
    int basePort = LocalClusterOptions.DEFAULT.basePort();

    @Option(names = "--loops", paramLabel = "N", description = "Event loops per node. Default: from the cores.")
    @Nullable
    Integer loopCount;

    @Option(names = "--memory", paramLabel = "MIB", description = "MiB per node. Default: from the machine's memory.")
    @Nullable
    Integer memoryMib;

    @Mixin
    ShardOptions shards = new ShardOptions();

    @Option(names = "--tls", description = "Use TLS for clients and peers, with a generated authority.")
    boolean tls;

    @Option(names = "--trust-disk", description = ServerCommand.TRUST_DISK_DESCRIPTION)
    boolean trustDisk;

    @Override
    public void run() {
        LocalClusterOptions options = new LocalClusterOptions(
                checkRange("--nodes-per-site", nodesPerSite, 1, MAX_NODES_PER_SITE),
                profile,
                basePort,
                checkRange("--loops", loopCount, 1, Transport.MAX_LOOP_COUNT),
                checkRange("--memory", memoryMib, Resources.MIN_MEMORY_MIB, Resources.MAX_MEMORY_MIB),
                Objects.requireNonNullElse(shards.shardCount, LocalClusterOptions.AUTOMATIC),
                Objects.requireNonNullElse(shards.replicaCount, LocalClusterOptions.DEFAULT.replicaCount()),
                tls);
        LocalCluster cluster;
        if (new ClusterDirectory(directory.path).exists()) {
            cluster = directory.openCluster();
            System.out.println("Restarting the cluster in " + directory.path + " with the settings stored there.");
            cluster.startNodes(trustDisk);
        } else {
            cluster = LocalCluster.start(directory.path, options);
        }
        cluster.waitUntilWarm(() -> System.out.println("Waiting for the nodes' warm-up."));
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            System.out.println(node.name() + "  " + node.endpoint());
        }
        System.out.println("Every shard serves. The access key is in " + cluster.getClusterFilePath());
    }

    private static int checkRange(String option, @Nullable Integer value, int min, int max) {
        if (value == null) {
            return LocalClusterOptions.AUTOMATIC;
        }
        if (value < min || value > max) {
            throw new CommandException(option + " is " + value + ", expected " + min + " to " + max);
        }
        return value;
    }
}
