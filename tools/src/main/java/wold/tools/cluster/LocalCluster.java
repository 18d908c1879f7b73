package wold.tools.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import wold.node.config.NodeConfig;
import wold.node.config.Resources;
import wold.node.process.IsolationWatcher;
import wold.routing.Member;

/**
 * A cluster whose nodes are processes on this machine. All of its state is in its directory, where each node has a
 * subdirectory with {@code node.toml}, {@code node.log} and {@code data}. Any thread may call it.
 */
public final class LocalCluster implements AutoCloseable {
    static final List<String> SITES = List.of("a", "b", "c");
    static final String HOST = "127.0.0.1";
    private static final String ISOLATION_FILE = "isolated";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
    private static final int LOG_TAIL_LINES = 15;

    private final ClusterDirectory directory;
    private final Duration servingTimeout;

    private LocalCluster(ClusterDirectory directory) {
        this(directory, Duration.ofMinutes(5));
    }

    /** {@code servingTimeout} starts once the nodes have opened their data. */
    LocalCluster(ClusterDirectory directory, Duration servingTimeout) {
        this.directory = directory;
        this.servingTimeout = servingTimeout;
    }

    /**
     * Creates the cluster unless {@code path} has one, starts the nodes that are not running, and waits until every
     * shard serves at its preferred leader. If that fails, it kills the nodes that it has started.
     */
    public static LocalCluster start(Path path, LocalClusterOptions options) {
        LocalCluster cluster = new ClusterDirectory(path).exists() ? open(path) : create(path, options);
        cluster.startNodes(false);
        return cluster;
    }

    /** Writes the files of a new cluster, and starts nothing. */
    public static LocalCluster create(Path path, LocalClusterOptions options) {
        ClusterDirectory directory = new ClusterDirectory(path);
        LocalCluster cluster = new LocalCluster(directory);
        String caFile =
                directory.getPath().resolve(CertificateAuthority.CA_FILE).toString();
        ClusterFile file = ClusterDirectory.createClusterFile(
                options.tls() ? caFile : null, options.profile().name().toLowerCase(Locale.ROOT));
        for (String site : SITES) {
            for (int i = 0; i < options.computeNodesPerSite(); i++) {
                file = file.withNode(cluster.createNode(file, site, options.basePort()));
            }
        }
        directory.createConfig(
                file,
                options.shardCount(),
                options.replicaCount(),
                options.profile(),
                Path.of(ISOLATION_FILE),
                /* isCopiedToHosts= */ false);
        for (ClusterFile.Node node : file.nodes()) {
            cluster.writeNodeFiles(
                    node, options.computeResources(), file.nodes().size(), List.of(), options.tls());
        }
        cluster.endIsolation();
        file.write(directory.getClusterFilePath());
        return cluster;
    }

    public static LocalCluster open(Path path) {
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.readClusterFile();
        if (!isLocal(directory)) {
            throw new CommandException("the cluster in " + path + " runs on other machines; this command needs a"
                    + " cluster that `wold cluster start` has created");
        }
        return new LocalCluster(directory);
    }

    public static boolean isLocal(ClusterDirectory directory) {
        return Files.exists(directory.getPath().resolve(ISOLATION_FILE));
    }

    public ClusterFile getClusterFile() {
        return directory.readClusterFile();
    }

    public Path getClusterFilePath() {
        return directory.getClusterFilePath();
    }

    public Path getConfigFile(String name) {
        return directory.getPath().resolve(name).resolve("node.toml");
    }

    public Path getLogFile(String name) {
        return getConfigFile(name).resolveSibling("node.log");
    }

    /** Returns the file whose deletion, while the node is down, simulates a reboot. */
    public Path getMarkerFile(String name) {
        return NodeConfig.readFile(getConfigFile(name)).getMarkerFile();
    }

    public boolean isRunning(String name) {
        return getProcess(getClusterFile().getNode(name)).isRunning();
    }

    /** Heals the network, starts every node that is not running, bootstraps a new cluster, and waits as {@link #start} does. */
    public void startNodes(boolean trustDisk) {
        endIsolation();
        List<ClusterFile.Node> stoppedNodes = getClusterFile().nodes().stream()
                .filter(node -> !getProcess(node).isRunning())
                .toList();
        try {
            stoppedNodes.forEach(node -> launchNode(node.name(), trustDisk));
            getClusterFile().nodes().forEach(this::waitUntilListening);
            if (directory.isBootstrapPending()) {
                new ClusterBootstrap(directory)
                        .bootstrapCluster(() -> getClusterFile().nodes().forEach(this::checkRunning));
            }
            waitUntilServing();
        } catch (RuntimeException exception) {
            stoppedNodes.forEach(node -> killNode(node.name()));
            throw exception;
        }
    }

    /** Starts the node's process unless it is running, and returns at once. */
    public void launchNode(String name, boolean trustDisk) {
        getClusterFile().getNode(name);
        CertificateAuthority.prepareRecoveryAuthority(directory.getPath());
        directory.updateClusterFile(file -> file.withNodes(file.nodes().stream()
                .map(node -> node.name().equals(name) && !getProcess(node).isRunning()
                        ? node.withPid(NodeProcess.startProcess(getConfigFile(name), getLogFile(name), trustDisk)
                                .pid())
                        : node)
                .toList()));
    }

    public void startNode(String name) {
        startNode(name, false);
    }

    /** Starts the node unless it is running, and waits until it answers. Its replicas may still be catching up. */
    public void startNode(String name, boolean trustDisk) {
        launchNode(name, trustDisk);
        ClusterFile file = getClusterFile();
        ClusterFile.Node node = file.getNode(name);
        waitUntilListening(node);
        try (AdminClient client = new AdminClient(file)) {
            if (!Polling.waitUntil(servingTimeout, Duration.ofMillis(50), () -> {
                checkRunning(node);
                ClusterStatus.NodeView view = ClusterStatus.fetchNode(client, node);
                if (view.failure().startsWith("InvalidSignatureException")) {
                    throw new CommandException("node " + name + " is running, but refuses requests: " + view.failure());
                }
                // A node without a cluster map cannot verify the access key while its peers are down.
                return view.report() != null || view.failure().startsWith("ServiceUnavailable");
            })) {
                throw new CommandException("node " + name + " does not answer; see " + getLogFile(name));
            }
        }
    }

    /** Waits until every node is ready and every shard serves at its preferred leader. */
    public void waitUntilServing() {
        ClusterFile file = getClusterFile();
        try (AdminClient client = new AdminClient(file)) {
            if (!Polling.waitUntil(servingTimeout, Duration.ofMillis(200), () -> {
                file.nodes().forEach(this::checkRunning);
                return ClusterStatus.fetchStatus(client).isSettled();
            })) {
                throw new CommandException("the cluster does not serve every shard after "
                        + servingTimeout.toSeconds() + " s:\n"
                        + ClusterStatus.fetchStatus(client).formatText());
            }
        }
    }

    /** Waits until no node warms up, since that takes CPU from requests. Calls {@code onWaiting} first if one does. */
    public void waitUntilWarm(Runnable onWaiting) {
        try (AdminClient client = new AdminClient(getClusterFile())) {
            BooleanSupplier isWarm = () -> !ClusterStatus.fetchStatus(client).isWarmingUp();
            if (isWarm.getAsBoolean()) {
                return;
            }
            onWaiting.run();
            if (!Polling.waitUntil(servingTimeout, Duration.ofMillis(200), isWarm)) {
                throw new CommandException("the cluster serves, but is still warming up after "
                        + servingTimeout.toSeconds() + " s:\n"
                        + ClusterStatus.fetchStatus(client).formatText());
            }
        }
    }

    /** Sends SIGKILL and waits for the exit. */
    public void killNode(String name) {
        endProcesses(List.of(getClusterFile().getNode(name)), "KILL");
    }

    /** Sends SIGTERM, on which the node drains, and waits for the exit. */
    public void stopNode(String name) {
        endProcesses(List.of(getClusterFile().getNode(name)), "TERM");
    }

    public void pauseNode(String name) {
        getProcess(getClusterFile().getNode(name)).sendSignal("STOP");
    }

    public void resumeNode(String name) {
        getProcess(getClusterFile().getNode(name)).sendSignal("CONT");
    }

    /** Silently drops the peer traffic between a site or node and the rest, in addition to earlier isolations. */
    public synchronized void isolateNodes(String siteOrNode) {
        if (!SITES.contains(siteOrNode)) {
            getClusterFile().getNode(siteOrNode);
        }
        writeIsolationFile(PrivateFiles.readText(directory.getPath().resolve(ISOLATION_FILE)) + siteOrNode + "\n");
    }

    public synchronized void endIsolation() {
        writeIsolationFile("");
    }

    public List<String> listIsolatedNames() {
        return PrivateFiles.readText(directory.getPath().resolve(ISOLATION_FILE))
                .lines()
                .distinct()
                .toList();
    }

    /** Starts a new node, waits until the cluster lists it and returns its name. Replicas move to it afterwards. */
    public String addNode(String site) {
        if (!SITES.contains(site)) {
            throw new CommandException("unknown site \"" + site + "\"; expected one of " + SITES);
        }
        String[] addedName = new String[1];
        directory.updateClusterFile(file -> {
            ClusterFile.Node template = file.nodes().getFirst();
            int basePort = ClusterDirectory.getClientAddress(template).port() - 2 * (template.id() - 1);
            ClusterFile.Node node = createNode(file, site, basePort);
            Resources resources =
                    NodeConfig.readFile(getConfigFile(template.name())).resources();
            writeNodeFiles(
                    node,
                    resources,
                    file.nodes().size() + 1,
                    ClusterDirectory.selectSeeds(file),
                    file.caFile() != null);
            addedName[0] = node.name();
            return file.withNode(node);
        });
        startNode(addedName[0]);
        new MembershipCommands(directory).waitUntilJoined(addedName[0], servingTimeout);
        return addedName[0];
    }

    /** Waits until the node's replicas have moved, and stops it. Its files stay. */
    public void removeNode(String name) {
        endProcesses(List.of(new MembershipCommands(directory).removeNode(name)), "TERM");
    }

    /** Ends every node at once. Nothing drains, because no node would remain to take over; no commit is lost. */
    public void stop() {
        endProcesses(getClusterFile().nodes(), "KILL");
    }

    /** Stops the cluster and deletes its markers, so a restart has to wait for all nodes. The directory stays. */
    @Override
    public void close() {
        stop();
        try {
            for (ClusterFile.Node node : getClusterFile().nodes()) {
                NodeConfig config = NodeConfig.readFile(getConfigFile(node.name()));
                Files.deleteIfExists(config.getMarkerFile());
                Files.deleteIfExists(config.getPendingLineFile());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot delete a marker file", exception);
        }
    }

    private ClusterFile.Node createNode(ClusterFile file, String site, int basePort) {
        int id = file.computeNextNodeId();
        String name = file.computeNextNodeName(site);
        String endpoint = ClusterDirectory.formatEndpoint(file, HOST, basePort + 2 * (id - 1));
        return new ClusterFile.Node(
                id,
                name,
                site,
                endpoint,
                null,
                getConfigFile(name).resolveSibling("data").toString(),
                false);
    }

    private void writeNodeFiles(
            ClusterFile.Node node, Resources resources, int nodeCount, List<Member> seeds, boolean tls) {
        Map<String, Object> settings = Map.of(
                "cluster_file",
                "../" + ClusterDirectory.CONFIG_FILE,
                "data_directory",
                "data",
                "loops",
                resources.loopCount(),
                "memory_mib",
                resources.memoryMib(),
                "warm_up",
                resources.canAffordWarmUp(nodeCount));
        PrivateFiles.writeText(
                getConfigFile(node.name()),
                ConfigFiles.formatNode(
                        ClusterDirectory.createMember(node),
                        MasterKeyFile.addSetting(directory, settings),
                        seeds,
                        tls));
        if (tls) {
            new ClusterCertificates(directory)
                    .issueNodeCertificate(node, SITES, directory.getPath().resolve(node.name()));
        }
    }

    private void writeIsolationFile(String text) {
        PrivateFiles.writeText(directory.getPath().resolve(ISOLATION_FILE), text);
        LockSupport.parkNanos(2 * IsolationWatcher.POLL_INTERVAL_NANOS);
    }

    private NodeProcess getProcess(ClusterFile.Node node) {
        return new NodeProcess(node.pid() == null ? 0 : node.pid(), getConfigFile(node.name()));
    }

    /** Has no timeout, because a node first converts its data and replays its log, in a time that grows with their size. */
    private void waitUntilListening(ClusterFile.Node node) {
        if (!Polling.waitUntil(Duration.ofNanos(Long.MAX_VALUE), Duration.ofMillis(50), () -> {
            checkRunning(node);
            return FreePorts.isListening(ClusterDirectory.getClientAddress(node).port());
        })) {
            throw new CommandException("interrupted while node " + node.name() + " was opening its data");
        }
    }

    void checkRunning(ClusterFile.Node node) {
        if (!getProcess(node).isRunning()) {
            List<String> lines =
                    PrivateFiles.readText(getLogFile(node.name())).lines().toList();
            throw new CommandException("node " + node.name() + " is not running; the end of "
                    + getLogFile(node.name()) + ":\n"
                    + lines.stream()
                            .skip(Math.max(0, lines.size() - LOG_TAIL_LINES))
                            .collect(Collectors.joining("\n")));
        }
    }

    private void endProcesses(List<ClusterFile.Node> nodes, String signal) {
        List<NodeProcess> processes = nodes.stream().map(this::getProcess).toList();
        processes.forEach(process -> process.sendSignal(signal));
        processes.forEach(process -> process.sendSignal("CONT"));
        if (!Polling.waitUntil(
                EXIT_TIMEOUT, Duration.ofMillis(5), () -> processes.stream().noneMatch(NodeProcess::isRunning))) {
            throw new CommandException("processes still run " + EXIT_TIMEOUT.toSeconds() + " s after SIG" + signal
                    + ": " + processes.stream().filter(NodeProcess::isRunning).toList());
        }
    }
}
