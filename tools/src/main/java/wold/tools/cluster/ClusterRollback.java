package wold.tools.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wold.node.config.ClusterConfig;
import wold.node.config.ClusterIds;
import wold.node.config.NodeConfig;
import wold.node.process.RestoredCopy;

/** Gives a stopped cluster a new {@code cluster_id} for the rollback of an upgrade. A repeated run completes an interrupted one. */
public record ClusterRollback(ClusterDirectory directory) {
    private static final Pattern CLUSTER_ID_ENTRY =
            Pattern.compile("(?m)^(\\h*[\"']?cluster_id[\"']?\\h*=\\h*[\"']+)[\\w-]+(?=[\"'])");

    /** Returns the operator's remaining steps. */
    public String rollBackCluster() {
        ClusterFile file = directory.readClusterFile();
        checkStopped(file);
        return LocalCluster.isLocal(directory) ? rollBackLocalCluster(file) : rollBackDeployment(file);
    }

    private static void checkStopped(ClusterFile file) {
        try (AdminClient client = new AdminClient(file)) {
            List<String> runningNames = ClusterStatus.fetchStatus(client).nodes().stream()
                    .filter(view -> view.report() != null)
                    .map(view -> view.node().name())
                    .toList();
            if (!runningNames.isEmpty()) {
                throw new CommandException("stop every node before a rollback; running: " + runningNames);
            }
        }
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
        return summary
                + (otherNames.isEmpty()
                        ? ""
                        : "These nodes have no data of an earlier release: " + String.join(", ", otherNames)
                                + ". Empty their data directories, or restore their copies and repeat this command.\n")
                + "Start the earlier release on every node.";
    }

    private String rollBackDeployment(ClusterFile file) {
        List<Path> hostFiles = file.nodes().stream()
                .map(node -> Deployment.getHostDirectory(
                                directory,
                                ClusterDirectory.getClientAddress(node).host())
                        .resolve(ClusterDirectory.CONFIG_FILE))
                .filter(Files::exists)
                .toList();
        return replaceClusterId(hostFiles)
                + "Copy cluster.toml to every host, also to those that were added after the upgrade.\n"
                + "Run `wold rollback --config FILE` for each restored node, and empty the other data directories.\n"
                + "Then start the earlier release on every node.";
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
