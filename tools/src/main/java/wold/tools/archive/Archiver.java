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
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import wold.client.stream.StreamTransaction;
import wold.client.stream.TransactionReader;
import wold.tools.backup.BackupCommand;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.DataFile;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/** One run of {@code wold backup --continuous}. It appends a checkpoint in each cycle, while another thread writes a base. */
public final class Archiver {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(1_500);
    private static final Duration CATCH_UP_REPORT_INTERVAL = Duration.ofSeconds(3);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final BackupCommand options;
    private final AdminClient adminClient;
    private final ClusterClient cluster;
    private final CatalogWatcher catalog;
    private final ArchiveDirectory archive;
    private final BaseWriter baseWriter;
    private final PrintWriter log;
    private final StallDetector stallDetector;

    /**
     * The highest timestamp that the cluster has confirmed to this process. A report precedes each checkpoint, so disks that were
     * copied before that checkpoint have a lower one.
     */
    private long reportedTimestamp;

    public Archiver(BackupCommand options, AdminClient adminClient, PrintWriter log) {
        this(options, adminClient, log, System::nanoTime);
    }

    /** {@code stallClockNanos} measures for how long the archive has not advanced. */
    public Archiver(BackupCommand options, AdminClient adminClient, PrintWriter log, LongSupplier stallClockNanos) {
        stallDetector = new StallDetector(ClusterClient.RETRY_TIMEOUT, stallClockNanos);
        this.options = options;
        this.adminClient = adminClient;
        this.log = log;
        cluster = new ClusterClient(adminClient);
        catalog = new CatalogWatcher(cluster);
        archive = new ArchiveDirectory(options.outputDirectory, options.cipher);
        baseWriter = new BaseWriter(options, adminClient, new ArchiveDirectory(archive.path()), log);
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
        try (var _ = archive.openForWriting();
                baseWriter) {
            archive.requireMatchingCipher();
            archive.requireKeysOfLastBase();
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
                        stallDetector.recordFailure(exception);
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
        List<Checkpoint> checkpoints =
                periods.isEmpty() ? List.of() : periods.getLast().readIfUndamaged(this::logDamage);
        if (!checkpoints.isEmpty()) {
            reportedTimestamp =
                    Math.max(reportedTimestamp, checkpoints.getLast().timestamp());
            ArchiveDescription description = ArchiveDescription.fetchDescription(cluster);
            // The next period would vouch for one whose signatures were removed.
            if (needsSignatures(description)
                    && !periods.getLast().isSigned()
                    && !UnsignedPeriods.hasUnsignedHistory(archive)) {
                log.printf(
                                "%s has neither signatures nor an encrypted item from before the upgrade, so it is not continued.%n",
                                periods.getLast().path())
                        .flush();
            } else if (description.hasHistory(archiveId, periods.getLast().readStreamArn(), reportedTimestamp)) {
                log.printf(
                                "Resuming after %s.%n",
                                Instant.ofEpochMilli(checkpoints.getLast().wallMillis()))
                        .flush();
                return periods.getLast();
            }
        }
        return startRecording(archiveId);
    }

    private void logDamage(String damage) {
        log.printf("The times of a period are lost: %s%n", damage).flush();
    }

    private Period startRecording(String archiveId) throws IOException, InterruptedException {
        baseWriter.close();
        Map<String, Object> request = Map.of(
                "Action",
                "START",
                "ArchiveId",
                archiveId,
                "RetentionDays",
                options.archive.getRetentionDays(),
                "StreamId",
                ArchiveDescription.fetchDescription(cluster).getHighestId());
        if (cluster.callUnlessError("UpdateArchive", request, "ResourceInUseException")
                .isEmpty()) {
            throw new CommandException(
                    "the cluster has a continuous backup in another directory; continue that, or end it with `backup --stop-continuous`");
        }
        if (!archive.listPeriods().isEmpty()) {
            log.printf(
                            "The archive has a gap: the cluster's records have expired, it was stopped, recovered or rolled back, or the last period is damaged. Starting with a new base.%n")
                    .flush();
        }
        long startTimestamp = cluster.fenceTimestamps();
        CatalogWatcher.Catalog startCatalog = catalog.fetchCatalog(null);
        ArchiveDescription start = startCatalog.description();
        var first = new Checkpoint(
                startTimestamp,
                start.getWallMillis() - (start.getTimestamp() - startTimestamp) / 1_000,
                List.of(),
                start.getDeletionCount(),
                startCatalog.tables(),
                start.getEventCount(),
                null,
                null,
                null);
        reportedTimestamp = start.getArchivedTimestamp();
        // archiveChanges detects a refusal.
        var _ = reportProgress(start, startTimestamp, first, new TableWindows());
        return createPeriod(start, first, false);
    }

    /** Until the upgrade is finalized, release 0.4.0 may continue the archive, and it appends unsigned lines. */
    private boolean needsSignatures(ArchiveDescription description) {
        return options.cipher.signsManifests() && description.isVersion5Active();
    }

    private Period createPeriod(ArchiveDescription description, Checkpoint first, boolean continuesUnsignedPeriod)
            throws IOException {
        if (!needsSignatures(description)) {
            return archive.createPeriod(description.createPeriodHeader(null), first);
        }
        ArchiveHead.initializeHead(archive);
        return archive.createPeriod(
                description.createPeriodHeader(new Period.Signing(first.timestamp(), continuesUnsignedPeriod)), first);
    }

    /** Returns once the cluster no longer continues the archive. */
    private void archiveChanges(String archiveId, Period firstPeriod) throws IOException, InterruptedException {
        Period period = firstPeriod;
        String streamArn = period.readStreamArn();
        List<Checkpoint> checkpoints = period.readCheckpoints();
        Checkpoint first = checkpoints.getFirst();
        Checkpoint last = period.readCheckpointsWithTables(checkpoints.size() - 1, checkpoints.size() - 1)
                .getFirst();
        ArchiveDescription start = ArchiveDescription.fetchDescription(cluster);
        var windows = TableWindows.readWindows(new ArchiveDirectory(archive.path()), this::logDamage);
        // The increment reveals a rollback to disks from before this run, during the first read of the changes.
        if (!start.hasHistory(archiveId, streamArn, last.timestamp())
                || !reportProgress(start, start.getArchivedTimestamp() + 1, last, windows)) {
            return;
        }
        String site = Objects.requireNonNullElse(
                options.archive.site, adminClient.getClusterFile().listSites().getLast());
        Deque<StreamTransaction> pending = new ArrayDeque<>();
        try (var reader = TransactionReader.openReaderAfter(
                adminClient.connectToStreams(site), List.of(start.getStreamArn()), last.timestamp())) {
            while (true) {
                baseWriter.requireProgress(windows.hasBase());
                baseWriter.ensureBase(period);
                long startNanos = System.nanoTime();
                CatalogWatcher.Catalog endCatalog = catalog.fetchCatalog(last.eventCount());
                ArchiveDescription end = endCatalog.description();
                if (!end.hasHistory(archiveId, streamArn, reportedTimestamp)) {
                    return;
                }
                // The clock of another node can be behind.
                long timestamp = Math.max(end.getTimestamp(), reportedTimestamp + 1);
                Checkpoint previous = last;
                List<DataFile> files =
                        writeChanges(reader, pending, period, last.timestamp(), timestamp, readTimestamp -> {
                            // The report after the last change detects a refusal.
                            var _ = reportProgress(end, readTimestamp, previous, windows);
                        });
                // The records may have come from a cluster that was rolled back, or that stopped recording, meanwhile.
                if (!reportProgress(end, timestamp, last, windows)) {
                    return;
                }
                var checkpoint = new Checkpoint(
                        timestamp,
                        end.getWallMillis(),
                        files,
                        end.getDeletionCount(),
                        endCatalog.tables(),
                        end.getEventCount(),
                        end.listEventsAfter(last.eventCount()),
                        end.parseDeletedTables(),
                        end.parsePreviousDefinitions());
                period.appendCheckpoint(checkpoint, last);
                last = checkpoint.withoutChanges();
                stallDetector.recordCheckpoint();
                baseWriter.completeBase(period, last);
                windows.addCheckpoint(last, period.readBaseEnd());
                if (period.isSigned() && windows.hasBase()) {
                    new ArchiveHead(period.getNumber(), last.timestamp()).writeHead(archive);
                }
                if (!reportProgress(end, timestamp, last, windows)) {
                    return;
                }
                if (baseWriter.isNextBaseDue(period, first, last, needsSignatures(end))) {
                    ArchiveDescription current = ArchiveDescription.fetchDescription(cluster);
                    if (!current.hasHistory(archiveId, streamArn, reportedTimestamp)) {
                        return;
                    }
                    period = createPeriod(current, last, !period.isSigned());
                    first = last;
                }
                Thread.sleep(CHECKPOINT_INTERVAL.minusNanos(System.nanoTime() - startNanos));
            }
        }
    }

    /**
     * Writes and syncs the transactions through {@code endTimestamp}, and leaves later ones in {@code pending}.
     * During a catch-up it passes its progress to {@code reportTimestamp}, because the cluster stops recording once its last report has expired.
     */
    private List<DataFile> writeChanges(
            TransactionReader reader,
            Deque<StreamTransaction> pending,
            Period period,
            long startTimestamp,
            long endTimestamp,
            LongConsumer reportTimestamp)
            throws IOException, InterruptedException {
        long reportNanos = System.nanoTime();
        try (var writer = new ChangeWriter(period, startTimestamp, period.getWritingCipher())) {
            while (true) {
                while (!pending.isEmpty() && pending.getFirst().position().commitTimestamp() <= endTimestamp) {
                    pending.removeFirst().records().forEach(record -> writer.addLine(record.getJson()));
                }
                if (reader.getPosition().commitTimestamp() >= endTimestamp || reader.isEnded()) {
                    return writer.finishFiles();
                }
                long readTimestamp = reader.getPosition().commitTimestamp();
                if (readTimestamp > reportedTimestamp
                        && System.nanoTime() - reportNanos > CATCH_UP_REPORT_INTERVAL.toNanos()) {
                    reportTimestamp.accept(readTimestamp);
                    reportNanos = System.nanoTime();
                }
                pending.addAll(reader.pollTransactions(POLL_TIMEOUT));
                stallDetector.checkPosition(reader.getPosition().commitTimestamp(), reader.isReadingBacklog());
            }
        }
    }

    /** Reports {@code timestamp}, and the restorable times through {@code last}. Returns false if the cluster no longer continues the archive. */
    private boolean reportProgress(
            ArchiveDescription description, long timestamp, Checkpoint last, TableWindows windows) {
        Map<String, Object> request = description.createUpdate("REPORT");
        request.putAll(Map.of(
                "ArchivedTimestamp",
                Long.toString(timestamp),
                "ExpectedTimestamp",
                Long.toString(reportedTimestamp),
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
        if (cluster.callUnlessError("UpdateArchive", request, "ResourceNotFoundException")
                .isEmpty()) {
            return false;
        }
        reportedTimestamp = Math.max(reportedTimestamp, timestamp);
        return true;
    }
}
