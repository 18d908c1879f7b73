package wold.tools.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import wold.node.NodeIdentity;
import wold.node.config.NodeConfig;
import wold.node.config.Resources;
import wold.node.process.Server;
import wold.transport.netty.HostAndPort;

/** Three nodes inside this process, with a fixed access key. They run until the process ends. */
public final class DevelopmentCluster {
    private static final String ACCESS_KEY_ID = "wold";
    private static final String SECRET_ACCESS_KEY = "wold-development";
    private static final int SHARD_COUNT = 4;
    /** Less than a node file may specify, because that minimum includes a JVM for each node. */
    private static final Resources NODE_RESOURCES = new Resources(1, 32);

    private DevelopmentCluster() {}

    /** Returns once every shard serves. The first node uses {@code port} and the next one, unless that is 0. The others use free ports. */
    public static ClusterFile startCluster(ClusterDirectory directory, int port) {
        ClusterFile file = createFiles(directory, port == 0 ? FreePorts.findRange(2) : reservePorts(port));
        CompletableFuture<?> firstFailure = CompletableFuture.anyOf(file.nodes().stream()
                .map(node -> CompletableFuture.runAsync(
                        () -> Server.runNode(
                                NodeConfig.readFile(getConfigFile(directory, node))
                                        .withResources(NODE_RESOURCES),
                                false),
                        Thread.ofPlatform().name(node.name()).daemon()::start))
                .toArray(CompletableFuture[]::new));
        new ClusterBootstrap(directory).bootstrapCluster(() -> {
            if (firstFailure.isDone()) {
                throw new CommandException(
                        "cannot start a node: " + firstFailure.exceptionNow().getMessage(),
                        firstFailure.exceptionNow());
            }
        });
        return file;
    }

    private static int reservePorts(int port) {
        if (port < 0 || port >= HostAndPort.MAX_PORT) {
            throw new CommandException("--port=" + port + " is outside 0 to 65534");
        }
        if (!FreePorts.tryReserveRange(port, 2)) {
            throw new CommandException("cannot listen on port " + port + " or " + (port + 1)
                    + "; choose another --port, or 0 for a free one");
        }
        return port;
    }

    private static ClusterFile createFiles(ClusterDirectory directory, int port) {
        var file = new ClusterFile(
                ACCESS_KEY_ID, SECRET_ACCESS_KEY, ClusterDirectory.REGION, null, "none", List.of(), List.of());
        for (String site : LocalCluster.SITES) {
            int nodePort = file.nodes().isEmpty() ? port : FreePorts.findRange(2);
            String endpoint = ClusterDirectory.formatEndpoint(file, LocalCluster.HOST, nodePort);
            file = file.withNode(new ClusterFile.Node(
                    file.computeNextNodeId(), file.computeNextNodeName(site), site, endpoint, null, null, false));
        }
        directory.createConfig(
                file,
                SHARD_COUNT,
                NodeIdentity.DEFAULT_REPLICA_COUNT,
                NetworkProfile.NONE,
                null,
                /* isCopiedToHosts= */ false);
        Map<String, Object> settings = Map.of(
                "cluster_file",
                "../" + ClusterDirectory.CONFIG_FILE,
                "data_directory",
                "data",
                "marker_directory",
                ".",
                "warm_up",
                false);
        for (ClusterFile.Node node : file.nodes()) {
            PrivateFiles.writeText(
                    getConfigFile(directory, node),
                    ConfigFiles.formatNode(
                            ClusterDirectory.createMember(node),
                            MasterKeyFile.addSetting(directory, settings),
                            List.of(),
                            false));
        }
        file.write(directory.getClusterFilePath());
        return file;
    }

    private static Path getConfigFile(ClusterDirectory directory, ClusterFile.Node node) {
        return directory.getPath().resolve(node.name()).resolve("node.toml");
    }
}
