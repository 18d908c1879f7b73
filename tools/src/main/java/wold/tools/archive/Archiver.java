package wold.tools.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import wold.client.stream.IntervalReader;
import wold.tools.backup.BackupOptions;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.DataFile;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/** One run of a continuous backup, by a command or by the cluster's runner. It appends a checkpoint in each cycle, while another thread writes a base. */
public final class Archiver {
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(1_500);
    private static final Duration CATCH_UP_REPORT_INTERVAL = Duration.ofSeconds(3);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final ArchiveOptions options;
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

    private ArchiveLock lock = ArchiveLock.NONE;
    private Runnable checkpointListener = () -> {};

    public Archiver(
            Location location,
            FileCipher cipher,
            ArchiveOptions options,
            BackupOptions baseOptions,
            AdminClient adminClient,
            PrintWriter log) {
        this(location, cipher, options, baseOptions, adminClient, log, System::nanoTime);
    }

    /** {@code stallClockNanos} measures for how long the archive has not advanced. */
    public Archiver(
            Location location,
            FileCipher cipher,
            ArchiveOptions options,
            BackupOptions baseOptions,
            AdminClient adminClient,
            PrintWriter log,
            LongSupplier stallClockNanos) {
        stallDetector = new StallDetector(ClusterClient.RETRY_TIMEOUT, stallClockNanos);
        this.options = options;
        this.adminClient = adminClient;
        this.log = log;
        cluster = new ClusterClient(adminClient);
        catalog = new CatalogWatcher(cluster);
        archive = new ArchiveDirectory(location, cipher);
        baseWriter = new BaseWriter(options, baseOptions, adminClient, new ArchiveDirectory(archive.path()), log);
    }

    /** Ends the cluster's recording. Returns the summary line. */
    public static String stopRecording(ClusterClient cluster) {
        ArchiveDescription description = ArchiveDescription.fetchDescription(cluster);
        if (description.getStreamArn().isEmpty()) {
            return "The cluster has no continuous backup.";
        }
        var _ = cluster.callOperation("UpdateArchive", description.createUpdate("STOP"));
        return "Stopped the continuous backup. Its archive stays restorable.";
    }

    /** Runs until the thread is interrupted, or an error occurs that a retry cannot change. */
    public void runWithLock() {
        runArchiver(true);
    }

    /**
     * Like {@link #runWithLock}, for an access key that the cluster revokes before another archiver reads the archive. {@code listener} is
     * called after each checkpoint.
     */
    public void runAsRunner(Runnable listener) {
        checkpointListener = listener;
        runArchiver(false);
    }

    private void runArchiver(boolean locksDirectory) {
        try (var openLock = archive.openForWriting(locksDirectory);
                baseWriter) {
            lock = openLock;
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
            if (archive.cipher().signsManifests()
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
        int number = archive.findNextPeriodNumber();
        Map<String, Object> request = Map.of(
                "Action",
                "START",
                "ArchiveId",
                archiveId,
                "RetentionDays",
                options.getRetentionDays(),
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
        return createPeriod(number, start, first, new TableWindows(), false);
    }

    /**
     * {@code number} must be chosen before the request for {@code description}. A runner that is replaced after that request then cannot
     * create a period after one of its successor.
     */
    private Period createPeriod(
            int number,
            ArchiveDescription description,
            Checkpoint first,
            TableWindows windows,
            boolean continuesUnsignedPeriod) {
        if (!archive.cipher().signsManifests()) {
            return archive.createPeriod(number, description.createPeriodHeader(null, windows), first);
        }
        ArchiveHead.initializeHead(archive);
        return archive.createPeriod(
                number,
                description.createPeriodHeader(new Period.Signing(first.timestamp(), continuesUnsignedPeriod), windows),
                first);
    }

    /** Returns once the cluster no longer continues the archive. */
    private void archiveChanges(String archiveId, Period firstPeriod) throws IOException, InterruptedException {
        Period period = firstPeriod;
        String streamArn = period.readStreamArn();
        List<Checkpoint> checkpoints = period.readCheckpoints();
        Checkpoint first = checkpoints.getFirst();
        Checkpoint last = period.readCheckpointsWithTables(checkpoints.size() - 1, checkpoints.size() - 1)
                .getFirst()
                .withoutChanges();
        ArchiveDescription start = ArchiveDescription.fetchDescription(cluster);
        var windows = TableWindows.readWindows(new ArchiveDirectory(archive.path()), this::logDamage);
        // The increment reveals a rollback to disks from before this run, during the first read of the changes.
        if (!start.hasHistory(archiveId, streamArn, last.timestamp())
                || !reportProgress(start, start.getArchivedTimestamp() + 1, last, windows)) {
            return;
        }
        String site = Objects.requireNonNullElse(
                options.site, adminClient.getClusterFile().listSites().getLast());
        var reader = IntervalReader.openReaderAfter(
                adminClient.connectToStreams(site), start.getStreamArn(), last.timestamp());
        while (true) {
            // A successor checks this before it appends, so it never extends a period that its predecessor continues in
            // the next.
            if (baseWriter.isNextBaseDue(period, first, last, archive.cipher().signsManifests())) {
                int number = archive.findNextPeriodNumber();
                ArchiveDescription current = ArchiveDescription.fetchDescription(cluster);
                if (!current.hasHistory(archiveId, streamArn, reportedTimestamp)) {
                    return;
                }
                period = createPeriod(number, current, last, windows, !period.isSigned());
                first = last;
            }
            baseWriter.requireProgress(windows.hasBase());
            baseWriter.ensureBase(period, lock);
            long startNanos = System.nanoTime();
            CatalogWatcher.Catalog endCatalog = catalog.fetchCatalog(last.eventCount());
            ArchiveDescription end = endCatalog.description();
            if (!end.hasHistory(archiveId, streamArn, reportedTimestamp)) {
                return;
            }
            // The clock of another node can be behind.
            long timestamp = Math.max(end.getTimestamp(), reportedTimestamp + 1);
            Checkpoint previous = last;
            List<DataFile> files = writeChanges(reader, period, last.timestamp(), timestamp, readTimestamp -> {
                // The report after the last change detects a refusal.
                var _ = reportProgress(end, readTimestamp, previous, windows);
            });
            // The records may have come from a cluster that was rolled back, or that stopped recording, meanwhile.
            if (files == null || !reportProgress(end, timestamp, last, windows)) {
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
            baseWriter.takeWindowStartMillis().ifPresent(windows::limitEarliestMillis);
            if (period.isSigned() && windows.hasBase()) {
                new ArchiveHead(period.getNumber(), last.timestamp()).writeHead(archive);
            }
            if (!reportProgress(end, timestamp, last, windows)) {
                return;
            }
            checkpointListener.run();
            Thread.sleep(CHECKPOINT_INTERVAL.minusNanos(System.nanoTime() - startNanos));
        }
    }

    /**
     * Writes the changes through {@code endTimestamp} durably, or returns null if the stream has ended.
     * During a catch-up it passes its progress to {@code reportTimestamp}, because the cluster stops recording once its last report has expired.
     */
    private @Nullable List<DataFile> writeChanges(
            IntervalReader reader, Period period, long startTimestamp, long endTimestamp, LongConsumer reportTimestamp)
            throws InterruptedException {
        var reportNanos = new AtomicLong(System.nanoTime());
        try (var writer =
                new ChangeWriter(period, startTimestamp, period.getWritingCipher(), lock.createNameSuffix())) {
            boolean isComplete = reader.readThrough(
                    endTimestamp,
                    records -> writer.addLines(records.stream()
                            .map(record -> ChangeFile.createLine(record.getJson()))
                            .toList()),
                    (readTimestamp, isReadingBacklog) -> {
                        stallDetector.checkPosition(readTimestamp, isReadingBacklog);
                        if (readTimestamp > reportedTimestamp
                                && System.nanoTime() - reportNanos.get() > CATCH_UP_REPORT_INTERVAL.toNanos()) {
                            reportTimestamp.accept(readTimestamp);
                            reportNanos.set(System.nanoTime());
                        }
                    });
            return isComplete ? writer.finishFiles() : null;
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
                options.getRetentionDays()));
        List<Map<String, String>> tables = windows.getEarliestMillisByTableId(options.retention).entrySet().stream()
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
