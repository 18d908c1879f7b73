package wold.tools.backup;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wold.node.backup.SnapshotApi;
import wold.tools.archive.ArchiveOptions;
import wold.tools.archive.Archiver;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.FileKeyOptions;
import wold.tools.location.Location;
import wold.tools.location.Locations;

@Command(
        name = "backup",
        description = "Write a consistent snapshot of a running cluster's tables, in DynamoDB's export format.")
public final class BackupCommand implements Runnable {
    @Mixin
    private ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    private FileKeyOptions keyOptions = new FileKeyOptions();

    @Mixin
    private ArchiveOptions archive = new ArchiveOptions();

    @Mixin
    private BackupOptions options = new BackupOptions();

    @Mixin
    private Locations locations = new Locations();

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "A new or empty directory or s3://BUCKET/PREFIX, or the archive to continue.")
    String output = "";

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public void run() {
        if (options.concurrency < 1) {
            throw new CommandException("--concurrency must be positive, got " + options.concurrency);
        }
        if (options.leaseSeconds < 1 || options.leaseSeconds > SnapshotApi.MAX_LEASE_SECONDS) {
            throw new CommandException("--lease-seconds must be from 1 to " + SnapshotApi.MAX_LEASE_SECONDS + ", got "
                    + options.leaseSeconds);
        }
        if (options.workerIndex < 0 || options.workerIndex >= options.workerCount) {
            throw new CommandException("--worker-index must be at least 0 and below --workers " + options.workerCount
                    + ", got " + options.workerIndex);
        }
        if (options.name == null && options.workerCount > 1) {
            throw new CommandException("--workers needs --name, so that all workers read the same snapshot");
        }
        if (options.name != null && !options.name.matches("[A-Za-z0-9_.:-]{1,36}")) {
            throw new CommandException(
                    "--name must have 1 to 36 characters of [A-Za-z0-9_.:-], got \"" + options.name + "\"");
        }
        FileCipher cipher = keyOptions.createCipher();
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        if (commandLine.getParseResult().hasMatchedOption("--output") == archive.stopsRecording
                || (archive.stopsRecording && archive.isContinuous)) {
            throw new CommandLine.ParameterException(
                    commandLine, "Expected either '--output=DIR' or '--stop-continuous' alone");
        }
        if (archive.isContinuous
                && (options.workerCount > 1 || options.name != null || !options.tableNames.isEmpty())) {
            throw new CommandException(
                    "--continuous archives all tables with one worker, so it cannot be combined with --table, --workers or --name");
        }
        try (var client = new AdminClient(cluster.readFile());
                var _ = locations) {
            if (archive.stopsRecording) {
                commandLine.getOut().println(Archiver.stopRecording(new ClusterClient(client)));
                return;
            }
            Location location = locations.parseLocation(output);
            if (archive.isContinuous) {
                new Archiver(location, cipher, archive, options, client, commandLine.getErr()).runWithLock();
            } else {
                commandLine
                        .getOut()
                        .println(new Backup(options, location, cipher, client, commandLine.getErr()).runBackup());
            }
        }
    }
}
