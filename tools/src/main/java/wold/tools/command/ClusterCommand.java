package wold.tools.command;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.node.backup.BackupReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterBootstrap;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.ClusterUpgrade;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.DisasterRecovery;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.MembershipCommands;
import wold.tools.cluster.RollingRestart;

@Command(
        name = "cluster",
        description =
                "Run a three-site cluster on this machine; found, status, restart, finalize, reset-date-floor, remove-node and recover also serve a deployed one.",
        subcommands = ClusterStartCommand.class)
public final class ClusterCommand {
    /** Exit code 2 denotes a usage error. */
    private static final int DEGRADED_EXIT_CODE = 3;

    static final class StatusSource {
        @ArgGroup(exclusive = false)
        @Nullable
        DirectoryOption directory;

        @ArgGroup(exclusive = false)
        @Nullable
        ClusterFileOption file;

        ClusterFile readClusterFile() {
            return directory == null
                    ? Objects.requireNonNull(file).readFile()
                    : new ClusterDirectory(directory.path).readClusterFile();
        }

        List<String> listIsolatedNames() {
            return directory != null && LocalCluster.isLocal(new ClusterDirectory(directory.path))
                    ? directory.openCluster().listIsolatedNames()
                    : List.of();
        }
    }

    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path path = Path.of("");

        LocalCluster openCluster() {
            return LocalCluster.open(path);
        }
    }

    @Command(
            name = "found",
            description = "Make a newly deployed cluster serve, once all of its nodes run. Needed once.")
    void bootstrapCluster(@Mixin DirectoryOption directory) {
        new ClusterBootstrap(new ClusterDirectory(directory.path)).bootstrapCluster(() -> {});
        System.out.println("Founded the cluster.");
    }

    @Command(name = "stop", description = "Stop every node. The data stays.")
    void stopCluster(@Mixin DirectoryOption directory) {
        directory.openCluster().stop();
        System.out.println("Stopped.");
    }

    @Command(
            name = "status",
            description =
                    "Show nodes, leaders and waiting shards. Exits with 0 if all is healthy, 1 if a shard does not serve, and 3 if all shards serve but a node is degraded.")
    int printStatus(@ArgGroup(multiplicity = "1") StatusSource source) {
        try (AdminClient client = new AdminClient(source.readClusterFile())) {
            ClusterStatus status = ClusterStatus.fetchStatus(client);
            System.out.println(status.formatText());
            List<String> isolatedNames = source.listIsolatedNames();
            if (!isolatedNames.isEmpty()) {
                System.out.println("Isolated: " + String.join(", ", isolatedNames));
            }
            List<String> degradedNames = new ArrayList<>(status.listDegradedNodes());
            if (status.findBackupReport().filter(BackupReport::needsOperator).isPresent()) {
                degradedNames.add("backups");
            }
            if (!degradedNames.isEmpty()) {
                System.out.println("Degraded: " + String.join(", ", degradedNames));
            }
            if (!status.isServing()) {
                return 1;
            }
            return degradedNames.isEmpty() ? 0 : DEGRADED_EXIT_CODE;
        }
    }

    @Command(
            name = "restart",
            description =
                    "Restart every node while the cluster serves. Deployed nodes need a supervisor, such as systemd.")
    void restartCluster(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--batch-percent",
                            defaultValue = "25",
                            paramLabel = "N",
                            description =
                                    "The share of a site's nodes that restart together. Default: ${DEFAULT-VALUE}.")
                    int batchPercent,
            @Option(
                            names = "--timeout-seconds",
                            defaultValue = "600",
                            paramLabel = "N",
                            description =
                                    "The longest wait for a node or for a healthy cluster. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds) {
        if (batchPercent < 1 || batchPercent > 100 || timeoutSeconds < 1) {
            throw new CommandException("expected --batch-percent=%d from 1 to 100, and a positive --timeout-seconds=%d"
                    .formatted(batchPercent, timeoutSeconds));
        }
        var cluster = new ClusterDirectory(directory.path);
        try (AdminClient client = new AdminClient(cluster.readClusterFile())) {
            ClusterUpgrade.requireSupportedVersion(ClusterStatus.fetchStatus(client));
            new RollingRestart(cluster, client, Duration.ofSeconds(timeoutSeconds))
                    .restartNodes(batchPercent, System.out::println);
        }
    }

    @Command(
            name = "finalize",
            description = "End a rolling upgrade: start to write the new release's formats. Cannot be undone.")
    void finalizeUpgrade(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--timeout-seconds",
                            defaultValue = "60",
                            paramLabel = "N",
                            description = "The longest wait for the nodes. Default: ${DEFAULT-VALUE}.")
                    int timeoutSeconds) {
        if (timeoutSeconds < 1) {
            throw new CommandException("expected a positive --timeout-seconds=" + timeoutSeconds);
        }
        try (AdminClient client = new AdminClient(new ClusterDirectory(directory.path).readClusterFile())) {
            System.out.println(ClusterUpgrade.finalizeUpgrade(client, Duration.ofSeconds(timeoutSeconds)));
        }
    }

    @Command(name = "start-node", description = "Start a stopped node.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NODE") String name,
            @Option(names = "--trust-disk", description = ServerCommand.TRUST_DISK_DESCRIPTION) boolean trustDisk) {
        directory.openCluster().startNode(name, trustDisk);
        System.out.println("Node " + name + " is running.");
    }

    @Command(name = "stop-node", description = "Stop a node after it has handed off its leaders and requests.")
    void stopNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String name) {
        directory.openCluster().stopNode(name);
        System.out.println("Node " + name + " is stopped.");
    }

    @Command(name = "isolate", description = "Silently drop a site's or node's peer traffic. Clients still reach it.")
    void isolateSiteOrNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "SITE_OR_NODE") String name) {
        directory.openCluster().isolateNodes(name);
        System.out.println("Isolated " + name + ".");
    }

    @Command(name = "heal", description = "End every isolation.")
    void healNetwork(@Mixin DirectoryOption directory) {
        directory.openCluster().endIsolation();
        System.out.println("Healed.");
    }

    @Command(
            name = "recover",
            description = "Restart the shards that have lost most of their disks, from the data that survives.")
    int recoverShards(
            @Mixin DirectoryOption directory,
            @Option(
                            names = "--accept-data-loss",
                            description = "Without it, only print what may be lost, and exit with 1.")
                    boolean acceptsDataLoss,
            @Option(
                            names = "--keep-key",
                            paramLabel = "ACCESS_KEY_ID",
                            description = "A key that was never revoked; repeatable. A recovery of the metadata group"
                                    + " revokes all others, except that of cluster.json.")
                    @Nullable
                    List<String> keyIds,
            @Option(
                            names = "--skip-token-wait",
                            description =
                                    "Do not wait for lost tokens to expire. Safe only if the disks were lost over 22"
                                            + " minutes ago, or no client resends.")
                    boolean skipsTokenWait)
            throws InterruptedException {
        var options = new DisasterRecovery.Options(
                acceptsDataLoss, Objects.requireNonNullElse(keyIds, List.of()), skipsTokenWait);
        return DisasterRecovery.recoverCluster(new ClusterDirectory(directory.path), options, Thread::sleep);
    }

    @Command(
            name = "reset-date-floor",
            description =
                    "Accept current dates again after the clocks of two sites were ahead. Correct all clocks first.")
    void resetDateFloor(@Mixin DirectoryOption directory) {
        try (AdminClient client = new AdminClient(new ClusterDirectory(directory.path).readClusterFile())) {
            client.callCluster("ResetDateFloor", Map.of());
        }
        System.out.println("Every shard accepts current dates.");
    }

    @Command(name = "add-node", description = "Start a new node. Replicas then move to it.")
    void addNode(
            @Mixin DirectoryOption directory,
            @Option(names = "--site", required = true, paramLabel = "SITE", description = "a, b or c.") String site) {
        System.out.println("Added node " + directory.openCluster().addNode(site) + ".");
    }

    @Command(
            name = "remove-node",
            description = "Move a node's replicas away, wait for that, and remove it permanently.")
    void removeNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String name) {
        ClusterDirectory cluster = new ClusterDirectory(directory.path);
        if (LocalCluster.isLocal(cluster)) {
            directory.openCluster().removeNode(name);
        } else {
            new MembershipCommands(cluster).removeNode(name);
        }
        System.out.println("Removed node " + name + ".");
    }
}
