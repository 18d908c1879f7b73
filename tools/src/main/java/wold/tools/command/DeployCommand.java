package wold.tools.command;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.Deployment;

@Command(
        name = "deploy",
        description = "Generate configuration, keys and certificates for real machines, or for further ones.",
        sortOptions = false)
public final class DeployCommand implements Runnable {
    @Mixin
    ClusterCommand.DirectoryOption directory = new ClusterCommand.DirectoryOption();

    @Option(
            names = "--hosts",
            required = true,
            paramLabel = "FILE",
            description = "Lines of HOST SITE [NODES [GATEWAYS]].")
    Path hostsFile = Path.of("");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description =
                    "On each new host, each node takes two ports from here on. Default: as on the newest host, or "
                            + Deployment.DEFAULT_BASE_PORT + ".")
    @Nullable
    Integer basePort;

    @Option(
            names = "--data-directory",
            paramLabel = "PATH",
            description = "Where each new host keeps its nodes' data. Default: as on the newest host, or "
                    + Deployment.DEFAULT_DATA_DIRECTORY + ".")
    @Nullable
    Path dataDirectory;

    @Mixin
    ShardOptions shards = new ShardOptions();

    @Override
    public void run() {
        ClusterDirectory cluster = new ClusterDirectory(directory.path);
        int addedCount = new Deployment(cluster, basePort, shards.shardCount, shards.replicaCount, dataDirectory)
                .generateFiles(hostsFile)
                .size();
        if (addedCount == 0) {
            System.out.printf(
                    "No host is new. The hosts' files are in %s%n",
                    cluster.getPath().resolve("hosts"));
            return;
        }
        System.out.printf(
                "New nodes: %d. Copy %s/HOST to each new host, and run `wold server --config NODE.toml` there for"
                        + " each node.%nThe access key is in %s%n",
                addedCount, cluster.getPath().resolve("hosts"), cluster.getClusterFilePath());
        if (cluster.isBootstrapPending()) {
            System.out.println("Once every node runs: wold cluster found --dir " + cluster.getPath());
        }
    }
}
