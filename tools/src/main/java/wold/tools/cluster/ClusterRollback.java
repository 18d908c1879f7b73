package wold.tools.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tomlj.Toml;
import wold.node.config.ClusterConfig;
import wold.node.config.ClusterIds;
import wold.node.config.NodeConfig;
import wold.node.process.RestoredCopy;
import wold.transport.netty.HostAndPort;

/** Gives a stopped cluster a new {@code cluster_id} for the rollback of an upgrade. A repeated run completes an interrupted one. */
public record ClusterRollback(ClusterDirectory directory) {
    private static final Pattern CLUSTER_ID_ENTRY =
            Pattern.compile("(?m)^(\\h*[\"']?cluster_id[\"']?\\h*=\\h*[\"']+)[\\w-]+(?=[\"'])");

    /** Written only at the creation of a cluster, from release 0.4.0 on. */
    private static final String CREATION_TIME_KEY = "access_key_creation_time";

    private static final String SCOPE_HINT =
            "this command only returns to 0.3.0 or earlier. To return to 0.4.0, install it and run `wold cluster restart`";

    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int MAX_CONCURRENT_PROBES = 128;

    private enum PortState {
        OPEN,
        CLOSED,
        UNKNOWN
    }

    /** Returns the operator's remaining steps. {@code poweredOffNames} are the nodes whose silence counts as a stop. */
    public String rollBackCluster(List<String> poweredOffNames) {
        ClusterFile file = directory.readClusterFile();
        poweredOffNames.forEach(file::getNode);
        if (!LocalCluster.isLocal(directory)) {
            requireEarlierOrigin();
        }
        // A rolling restart would start the nodes of a local cluster again.
        try (var _ = directory.lockCommand("rollback");
                var _ = directory.lockCommand("restart")) {
            checkStopped(file, poweredOffNames);
            return LocalCluster.isLocal(directory) ? rollBackLocalCluster(file) : rollBackDeployment(file);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot lock " + directory.getPath(), exception);
        }
    }

    /** A deployment's data is on other hosts, so only its cluster.toml shows whether copies of release 0.3.0 or earlier can exist. */
    private void requireEarlierOrigin() {
        Path configFile = directory.getPath().resolve(ClusterDirectory.CONFIG_FILE);
        if (Toml.parse(PrivateFiles.readText(configFile)).contains(CREATION_TIME_KEY)) {
            throw new CommandException(
                    "%s has %s, so release 0.4.0 or later created this cluster, and %s. If you added that key by hand, remove it"
                            .formatted(configFile, CREATION_TIME_KEY, SCOPE_HINT));
        }
    }

    /** Only a refused connection shows that a node has stopped. */
    private void checkStopped(ClusterFile file, List<String> poweredOffNames) {
        Map<PortState, List<String>> namesByState = file.nodes().stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PROBES, node -> Map.entry(probeNode(node), node.name())))
                .filter(entry -> entry.getKey() != PortState.UNKNOWN || !poweredOffNames.contains(entry.getValue()))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        if (namesByState.containsKey(PortState.OPEN)) {
            throw new CommandException("stop every node before a rollback; running: " + namesByState.get(PortState.OPEN)
                    + ". Note that " + SCOPE_HINT);
        }
        if (namesByState.containsKey(PortState.UNKNOWN)) {
            throw new CommandException(
                    "cannot verify that nodes " + namesByState.get(PortState.UNKNOWN)
                            + " have stopped, because their hosts do not answer. Add --powered-off NAME for each whose host is off");
        }
    }

    /** A node that is starting or stopping listens only for peers, whose port a firewall may hide from the operator. */
    private PortState probeNode(ClusterFile.Node node) {
        HostAndPort peerAddress =
                HostAndPort.parse(ClusterDirectory.createMember(node).peerAddress());
        boolean isRunning = LocalCluster.isLocal(directory)
                && LocalCluster.open(directory.getPath()).isRunning(node.name());
        return isRunning || probePort(peerAddress) == PortState.OPEN
                ? PortState.OPEN
                : probePort(ClusterDirectory.getClientAddress(node));
    }

    private static PortState probePort(HostAndPort address) {
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
            return PortState.OPEN;
        } catch (ConnectException _) {
            return PortState.CLOSED;
        } catch (IOException _) {
            return PortState.UNKNOWN;
        }
    }

    private static String disableNewerKeys(Stream<Path> files, int dataFormat) {
        return files.map(file -> NewerConfigKeys.disableKeys(file, dataFormat)).collect(Collectors.joining());
    }

    private String rollBackLocalCluster(ClusterFile file) {
        LocalCluster cluster = LocalCluster.open(directory.getPath());
        List<Path> restoredConfigFiles = new ArrayList<>();
        List<String> otherNames = new ArrayList<>();
        for (ClusterFile.Node node : file.nodes()) {
            Path configFile = cluster.getConfigFile(node.name());
            if (RestoredCopy.isRestored(NodeConfig.readFile(configFile))) {
                restoredConfigFiles.add(configFile);
            } else {
                otherNames.add(node.name());
            }
        }
        if (restoredConfigFiles.isEmpty()) {
            throw new CommandException("no node in " + directory.getPath()
                    + " has data of an earlier release; first restore the copies of the data directories");
        }
        String summary = replaceClusterId(List.of());
        restoredConfigFiles.forEach(configFile -> RestoredCopy.bindClusterId(NodeConfig.readFile(configFile)));
        int dataFormat = restoredConfigFiles.stream()
                .map(NodeConfig::readFile)
                .mapToInt(RestoredCopy::readDataFormat)
                .max()
                .orElseThrow();
        Stream<Path> configFiles = Stream.concat(
                Stream.of(directory.getPath().resolve(ClusterDirectory.CONFIG_FILE)),
                file.nodes().stream().map(node -> cluster.getConfigFile(node.name())));
        return summary + disableNewerKeys(configFiles, dataFormat)
                + (otherNames.isEmpty()
                        ? ""
                        : "These nodes have no data of an earlier release: " + String.join(", ", otherNames)
                                + ". Empty their data directories, or restore their copies and repeat this command.\n")
                + "Start the earlier release on every node.";
    }

    private String rollBackDeployment(ClusterFile file) {
        List<Path> nodeFiles = file.nodes().stream()
                .map(node -> Deployment.getHostDirectory(
                                directory,
                                ClusterDirectory.getClientAddress(node).host())
                        .resolve(node.name() + ".toml"))
                .toList();
        List<Path> hostFiles = nodeFiles.stream()
                .map(nodeFile -> nodeFile.resolveSibling(ClusterDirectory.CONFIG_FILE))
                .distinct()
                .filter(Files::exists)
                .toList();
        String summary = replaceClusterId(hostFiles);
        Stream<Path> configFiles = Stream.of(
                        List.of(directory.getPath().resolve(ClusterDirectory.CONFIG_FILE)), hostFiles, nodeFiles)
                .flatMap(List::stream)
                .filter(Files::exists);
        return summary + disableNewerKeys(configFiles, NewerConfigKeys.NEWEST_DATA_FORMAT)
                + "Copy cluster.toml to every host, and their node files too to those that were added after the upgrade.\n"
                + "Run `wold rollback --config FILE` for each restored node.\n"
                + "If it binds none, empty nothing: no data has changed, so undo the edits above to keep the cluster.\n"
                + "Otherwise empty the other data directories, and start the earlier release on every node.";
    }

    /** Keeps the operator's settings and comments in each file. Returns a line that names both ids. */
    private String replaceClusterId(List<Path> hostFiles) {
        Path configFile = directory.getPath().resolve(ClusterDirectory.CONFIG_FILE);
        String previousId = ClusterConfig.readFile(configFile).clusterId();
        String clusterId = ClusterIds.createRollbackId(previousId);
        Map<Path, String> textsByFile = new LinkedHashMap<>();
        hostFiles.forEach(hostFile -> textsByFile.put(hostFile, readWithClusterId(hostFile, clusterId)));
        textsByFile.put(configFile, readWithClusterId(configFile, clusterId));
        textsByFile.forEach(PrivateFiles::writeText);
        return "Replaced cluster_id=" + previousId + " with cluster_id=" + clusterId + ".\n";
    }

    private static String readWithClusterId(Path configFile, String clusterId) {
        Matcher entry = CLUSTER_ID_ENTRY.matcher(PrivateFiles.readText(configFile));
        if (!entry.find()) {
            throw new CommandException(configFile + " has no line of the form cluster_id = \"ID\"");
        }
        return entry.replaceFirst(match -> match.group(1) + clusterId);
    }
}
