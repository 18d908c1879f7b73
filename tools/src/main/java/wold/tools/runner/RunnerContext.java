package wold.tools.runner;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.crypto.MasterKey;
import wold.gateway.api.backup.RunnerRequests;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.node.backup.RunnerStart;
import wold.node.config.MasterKeySource;
import wold.routing.Member;
import wold.tools.backup.BackupOptions;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.JsonFiles;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.MasterKeyFile;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;
import wold.tools.location.Locations;

/** What the tasks of one runner share. Any thread may use it. */
final class RunnerContext {
    static final String KEY_COMMAND_FILE = "backup-key-command";

    /** A successor waits this long for the snapshot of a runner that has died. */
    private static final int SNAPSHOT_LEASE_SECONDS = 20;

    private static final Logger LOG = LoggerFactory.getLogger("BackupRunner");

    final RunnerStart start;
    final BackupConfiguration configuration;

    /** They use only the nodes of the runner's site. */
    final AdminClient client;

    final ClusterClient cluster;

    /** A cluster has one snapshot at a time. */
    final Semaphore snapshotPermit = new Semaphore(1, true);

    /** The heap has room for one merge of an archive beside the archiver. */
    final Semaphore mergePermit = new Semaphore(1, true);

    private final Locations locations = new Locations();
    private final Path configDirectory;

    RunnerContext(RunnerStart start, BackupConfiguration configuration) {
        this.start = start;
        this.configuration = configuration;
        configDirectory = Path.of(start.configDirectory());
        client = connectToNodes(start, start.nodes());
        cluster = new ClusterClient(client);
        locations.endpoint = configuration.s3Endpoint().isEmpty() ? null : URI.create(configuration.s3Endpoint());
        locations.region = configuration.s3Region().isEmpty() ? null : configuration.s3Region();
    }

    static AdminClient connectToNodes(RunnerStart start, List<Member> members) {
        return new AdminClient(new ClusterFile(
                start.accessKeyId(),
                start.secretAccessKey(),
                start.region(),
                start.caFile(),
                null,
                members.stream()
                        .map(node -> new ClusterFile.Node(
                                node.id(), node.name(), node.site(), node.endpoint(), null, null, node.gatewayOnly()))
                        .toList(),
                List.of()));
    }

    Location locateArchive() {
        return locateDestination(configuration.destination()).resolve("archive");
    }

    /** Returns the directory of all attempts of {@code backup}. */
    Location locateBackup(JobList.Job backup) {
        return locateDestination(backup.getParameter(BackupJob.DESTINATION)).resolve(formatBackupKey(backup));
    }

    static String formatBackupKey(JobList.Job backup) {
        return "on-demand/" + backup.tableName() + "/" + backup.id();
    }

    /** The configuration can have changed since the request. */
    Location locateBucket(String bucket) {
        if (!configuration.allowsBucket(bucket)) {
            throw new CommandException("the bucket " + bucket + " is no longer among the configured ones");
        }
        return configuration.hasDirectoryBuckets()
                ? locateDestination(configuration.destination()).resolve("buckets/" + bucket)
                : locations.parseLocation(BackupConfiguration.S3_SCHEME + bucket);
    }

    FileCipher createArchiveCipher() {
        return configuration.isEncrypted() ? readKeys() : FileCipher.PLAINTEXT;
    }

    FileCipher createCipher(JobList.Job backup) {
        return Boolean.parseBoolean(backup.getParameter(BackupJob.ENCRYPTED)) ? readKeys() : FileCipher.PLAINTEXT;
    }

    private FileCipher readKeys() {
        Path commandFile = configDirectory.resolve(KEY_COMMAND_FILE);
        if (Files.exists(commandFile)) {
            String command = new String(JsonFiles.readBytes(new FileLocation(commandFile)), StandardCharsets.UTF_8);
            return new FileCipher(
                    new MasterKeySource.KeyCommand(command, configDirectory, MasterKeySource.COMMAND_TIMEOUT)
                            .readKeys());
        }
        return new FileCipher(new MasterKeySource.KeyFile(ensureKeyFile()).readKeys());
    }

    BackupOptions createBackupOptions() {
        var options = new BackupOptions();
        options.leaseSeconds = SNAPSHOT_LEASE_SECONDS;
        options.maxMibPerSecond =
                configuration.maxMibPerSecond() == 0 ? null : (double) configuration.maxMibPerSecond();
        return options;
    }

    /** Returns a new directory that only this user can read. */
    Path createWorkDirectory() throws IOException {
        return Files.createTempDirectory(getWorkParent().path(), getWorkPrefix());
    }

    /** Deletes those of this node's earlier runners, which have ended. */
    void deleteWorkDirectories() {
        getWorkParent().listNames().stream()
                .filter(name -> name.startsWith(getWorkPrefix()))
                .forEach(name -> getWorkParent().resolve(name).deleteTree());
    }

    /** Returns a writer that passes each flushed line to the node's log and to {@code listener}. */
    static PrintWriter createLog(String subject, Consumer<String> listener) {
        return new PrintWriter(new StringWriter() {
            @Override
            public void flush() {
                String text = toString();
                getBuffer().setLength(0);
                text.lines().map(RunnerContext::sanitizeMessage).forEach(line -> {
                    LOG.info("{}: {}", subject, line);
                    listener.accept(line);
                });
            }
        });
    }

    /** A message can quote an item or a server's response, and reaches logs, terminals and the cluster map. */
    static String sanitizeMessage(String message) {
        return message.substring(0, Math.min(message.length(), RunnerRequests.MAX_MESSAGE_CHARS))
                .replaceAll("[\\p{Cntrl}\\p{Cs}]", " ");
    }

    private Location locateDestination(String destination) {
        return destination.startsWith(BackupConfiguration.S3_SCHEME)
                ? locations.parseLocation(destination)
                : new FileLocation(configDirectory.resolve(destination));
    }

    /** A key that one machine of several has created would be lost with it. */
    private synchronized Path ensureKeyFile() {
        var file = new FileLocation(configDirectory.resolve(MasterKeyFile.BACKUP_NAME));
        if (!file.exists() && start.isOneMachine()) {
            MasterKey key = MasterKey.generateKey(new SecureRandom());
            file.writeNewFile(MasterKeyFile.formatKey(key).getBytes(StandardCharsets.UTF_8));
        }
        if (!file.exists()) {
            throw new CommandException("node " + start.nodes().getFirst().name() + " lacks " + file
                    + "; create it with `wold encryption add-key`, and copy it to each host");
        }
        return file.path();
    }

    private FileLocation getWorkParent() {
        return new FileLocation(configDirectory.resolve(
                configuration.workDirectory().isEmpty()
                        ? System.getProperty("java.io.tmpdir")
                        : configuration.workDirectory()));
    }

    private String getWorkPrefix() {
        return "wold-runner-" + start.clusterId() + "-"
                + start.nodes().getFirst().id() + "-";
    }
}
