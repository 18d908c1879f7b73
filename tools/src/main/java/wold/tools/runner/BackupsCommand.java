package wold.tools.runner;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.node.admin.OperatorApi;
import wold.node.backup.RunnerStart;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;

@Command(name = "backups", description = "Configure and list the backups that the cluster runs itself.")
public final class BackupsCommand {
    private static final String ROW_FORMAT = "%-23s %-15s %-9s %-20s %-24s %s%n";

    @Spec
    @Nullable
    CommandSpec spec;

    @Command(name = "configure", description = "Set the destination, and replace all other options.")
    void configureBackups(@Mixin ClusterFileOption cluster, @Mixin ConfigureOptions options) {
        BackupConfiguration configuration = options.createConfiguration();
        try (var client = new AdminClient(cluster.readFile())) {
            client.callCluster(
                    "ConfigureBackups",
                    OperatorApi.MAPPER.convertValue(configuration, new TypeReference<Map<String, Object>>() {}));
        }
        getOutput().println("The cluster writes its backups to " + configuration.destination() + ".");
    }

    @Command(name = "list", description = "Show the configuration, the backups and the latest jobs.")
    void listJobs(@Mixin ClusterFileOption cluster) {
        JobList list;
        try (var client = new AdminClient(cluster.readFile())) {
            list = OperatorApi.MAPPER.treeToValue(
                    client.callCluster("DescribeBackupJobs", Map.of("UnfinishedOnly", false)), JobList.class);
        }
        PrintWriter output = getOutput();
        output.println(
                list.configuration() == null
                        ? "No destination is set."
                        : "Configuration: " + OperatorApi.MAPPER.writeValueAsString(list.configuration()));
        output.printf(ROW_FORMAT, "ID", "KIND", "STATE", "TABLE", "TIME OF THE ITEMS", "LOCATION OR MESSAGE");
        for (JobList.Job job : list.jobs()) {
            BackupJob.Progress progress = job.progress();
            output.printf(
                    ROW_FORMAT,
                    job.id(),
                    job.kind(),
                    job.state(),
                    job.tableName(),
                    progress.timeMillis() == 0 ? "-" : Instant.ofEpochMilli(progress.timeMillis()),
                    job.kind() == BackupJob.Kind.BACKUP && job.state() == BackupJob.State.COMPLETED
                            ? job.getParameter(BackupJob.DESTINATION) + "/" + progress.directory()
                            : progress.message());
        }
        output.flush();
    }

    /** A node starts it. */
    @Command(name = "run", hidden = true)
    void runTasks() throws IOException {
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        RunnerStart start = JsonMapper.shared().readValue(input.readLine(), RunnerStart.class);
        // A runner without its archiver or one of its jobs would go on reporting that it is well.
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
            error.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        Thread.ofPlatform().name("node-watcher").daemon().start(() -> haltAtEnd(input));
        new Runner(start).runTasks();
    }

    /** The input ends with the node's process. */
    private static void haltAtEnd(BufferedReader input) {
        try {
            input.transferTo(Writer.nullWriter());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        Runtime.getRuntime().halt(0);
    }

    private PrintWriter getOutput() {
        return Objects.requireNonNull(spec).commandLine().getOut();
    }
}
