package wold.tools.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import wold.client.stream.StreamTransaction;
import wold.client.stream.TransactionReader;
import wold.tools.backup.BackupCommand;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.DataFile;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/** One run of {@code wold backup --continuous}. It appends a checkpoint in each cycle, while another thread writes a base. */
public final class Archiver {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(1_500);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final BackupCommand options;
    private final AdminClient adminClient;
    private final ClusterClient cluster;
    private final CatalogWatcher catalog;
    private final ArchiveDirectory archive;
    private final BaseWriter baseWriter;
    private final PrintWriter log;

    public Archiver(BackupCommand options, AdminClient adminClient, PrintWriter log) {
        this.options = options;
        this.adminClient = adminClient;
        this.log = log;
        cluster = new ClusterClient(adminClient);
        catalog = new CatalogWatcher(cluster);
        archive = new ArchiveDirectory(options.outputDirectory);
        baseWriter = new BaseWriter(options, adminClient, archive, log);
    }

    /** Ends the cluster's recording. Returns the summary line. */
    public String stopRecording() {
        ArchiveDescription description = ArchiveDescription.fetchDescription(cluster);
        if (description.getStreamArn().isEmpty()) {
            return "The cluster has no continuous backup.";
        }
        var _ = cluster.callOperation("UpdateArchive", description.createUpdate("STOP"));
        return "Stopped the continuous backup. Its archive stays restorable.";
    }

    /** Runs until the thread is interrupted, or an error occurs that a retry cannot change. */
    public void runArchiver() {
        try (var _ = archive.openForWriting(!options.cipher.keys().isEmpty());
                baseWriter) {
            archive.requireMatchingCipher(options.cipher);
            String archiveId = archive.readManifest().archiveId();
            Period period = openPeriod(archiveId);
            while (true) {
                try {

                    archiveChanges(archiveId, period);
                    if (ArchiveDescription.fetchDescription(cluster)
                            .getStreamArn()
                            .isEmpty()) {
                        throw new CommandException(
                                "the cluster has stopped recording; repeat the command to continue with a new base");
                    }
                    period = startRecording(archiveId);
                } catch (SdkException exception) {
                    log.printf("Cannot read the changes: %s%n", exception.getMessage())
                            .flush();
                    if (exception instanceof AwsServiceException error
                            && "TrimmedDataAccessException"
                                    .equals(error.awsErrorDetails().errorCode())) {
                        period = startRecording(archiveId);
                    } else {
                        Thread.sleep(RETRY_DELAY);
                        period = openPeriod(archiveId);
                    }
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write the archive " + archive.path(), exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private Period openPeriod(String archiveId) throws IOException, InterruptedException {
        List<Period> periods = archive.listPeriods();
        if (!periods.isEmpty()) {
            List<Checkpoint> checkpoints = periods.getLast().readCheckpoints();
            // A crash can separate the last checkpoint from its report.
            long reportedTimestamp =
                    checkpoints.get(Math.max(0, checkpoints.size() - 2)).timestamp();
            if (ArchiveDescription.fetchDescription(cluster)
                    .hasHistory(archiveId, periods.getLast().readStreamArn(), reportedTimestamp)) {
                log.printf(
                                "Resuming after %s.%n",
                                Instant.ofEpochMilli(checkpoints.getLast().wallMillis()))
                        .flush();
                return periods.getLast();
            }
        }
        return startRecording(archiveId);
    }

    private Period startRecording(String archiveId) throws IOException, InterruptedException {
        baseWriter.close();
        Map<String, Object> request =
                Map.of("Action", "START", "ArchiveId", archiveId, "RetentionDays", options.archive.getRetentionDays());
        if (cluster.callUnlessError("UpdateArchive", request, "ResourceInUseException")
                .isEmpty()) {
            throw new CommandException(
                    "the cluster has a continuous backup in another directory; continue that, or end it with `backup --stop-continuous`");
        }
        if (!archive.listPeriods().isEmpty()) {
            log.printf(
                            "The archive has a gap: the cluster's records have expired, or it was stopped, recovered or rolled back. Starting with a new base.%n")
                    .flush();
        }
        long startTimestamp = cluster.fenceTimestamps();
        CatalogWatcher.Catalog startCatalog = catalog.fetchCatalog(Map.of());
        ArchiveDescription start = startCatalog.description();
        var first = new Checkpoint(
                startTimestamp,
                start.getWallMillis() - (start.getTimestamp() - startTimestamp) / 1_000,
                List.of(),
                start.getDeletionCount(),
                startCatalog.tables());
        reportProgress(start, first, new TableWindows());
        return archive.createPeriod(start.createPeriodHeader(), first);
    }

    /** Returns once the cluster no longer continues the archive. */
    private void archiveChanges(String archiveId, Period firstPeriod) throws IOException, InterruptedException {
        Period period = firstPeriod;
        String streamArn = period.readStreamArn();
        List<Checkpoint> checkpoints = period.readCheckpoints();
        Checkpoint first = checkpoints.getFirst();
        Checkpoint last = checkpoints.getLast();
        ArchiveDescription start = ArchiveDescription.fetchDescription(cluster);
        if (!start.getStreamArn().equals(streamArn)) {
            return;
        }
        var windows = TableWindows.readWindows(archive);
        reportProgress(start, last, windows);
        String site = Objects.requireNonNullElse(
                options.archive.site, adminClient.getClusterFile().listSites().getLast());
        Deque<StreamTransaction> pending = new ArrayDeque<>();
        try (var reader = TransactionReader.openReaderAfter(
                adminClient.connectToStreams(site), List.of(streamArn), last.timestamp())) {
            while (true) {
                baseWriter.ensureBase(period);
                long startNanos = System.nanoTime();
                CatalogWatcher.Catalog endCatalog = catalog.fetchCatalog(last.requireTables());
                ArchiveDescription end = endCatalog.description();
                if (!end.hasHistory(archiveId, streamArn, last.timestamp())) {
                    return;
                }
                Map<Integer, TableSchema> tables = endCatalog.tables();
                // The clock of another node can be behind.
                long timestamp = Math.max(end.getTimestamp(), last.timestamp() + 1);
                List<DataFile> files = writeChanges(reader, pending, period, last.timestamp(), timestamp);
                // The records may have come from a cluster that was rolled back, or that stopped recording, meanwhile.
                ArchiveDescription current = ArchiveDescription.fetchDescription(cluster);
                if (!current.hasHistory(archiveId, streamArn, last.timestamp())) {
                    return;
                }
                period.appendCheckpoint(new Checkpoint(
                        timestamp,
                        end.getWallMillis(),
                        files,
                        end.getDeletionCount(),
                        tables.equals(last.tables()) ? null : tables));
                last = new Checkpoint(timestamp, end.getWallMillis(), List.of(), end.getDeletionCount(), tables);
                windows.addCheckpoint(last, period.readBaseEnd());
                reportProgress(end, last, windows);
                if (baseWriter.isNextBaseDue(period, first, last)) {
                    period = archive.createPeriod(current.createPeriodHeader(), last);
                    first = last;
                }
                Thread.sleep(CHECKPOINT_INTERVAL.minusNanos(System.nanoTime() - startNanos));
            }
        }
    }

    /** Writes and syncs the transactions through {@code endTimestamp}, and leaves later ones in {@code pending}. */
    private List<DataFile> writeChanges(
            TransactionReader reader,
            Deque<StreamTransaction> pending,
            Period period,
            long startTimestamp,
            long endTimestamp)
            throws IOException, InterruptedException {
        try (var writer = new ChangeWriter(period, startTimestamp, options.cipher)) {
            while (true) {
                while (!pending.isEmpty() && pending.getFirst().position().commitTimestamp() <= endTimestamp) {
                    pending.removeFirst().records().forEach(record -> writer.addLine(record.getJson()));
                }
                if (reader.getPosition().commitTimestamp() >= endTimestamp || reader.isEnded()) {
                    return writer.finishFiles();
                }
                pending.addAll(reader.pollTransactions(POLL_TIMEOUT));
            }
        }
    }

    private void reportProgress(ArchiveDescription description, Checkpoint last, TableWindows windows) {
        Map<String, Object> request = description.createUpdate("REPORT");
        request.putAll(Map.of(
                "ArchivedTimestamp",
                Long.toString(last.timestamp()),
                "LatestMillis",
                Long.toString(last.wallMillis()),
                "RetentionDays",
                options.archive.getRetentionDays()));
        List<Map<String, String>> tables =
                windows.getEarliestMillisByTableId(options.archive.retention).entrySet().stream()
                        .map(entry -> Map.of(
                                "TableId",
                                entry.getKey(),
                                "EarliestMillis",
                                entry.getValue().toString()))
                        .toList();
        if (!tables.isEmpty()) {
            request.put("Tables", tables);
        }
        // The next cycle detects a recording that has ended.
        var _ = cluster.callUnlessError("UpdateArchive", request, "ResourceNotFoundException");
    }
}
