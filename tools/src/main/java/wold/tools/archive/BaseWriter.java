package wold.tools.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import wold.time.TimestampClock;
import wold.tools.backup.Backup;
import wold.tools.backup.BackupOptions;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.RestoreTables;
import wold.tools.backup.SnapshotInUseException;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** Writes the base of a period on its own thread, and then deletes the periods that have left the retention. */
final class BaseWriter implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final ArchiveOptions options;
    private final BackupOptions backupOptions;
    private final AdminClient adminClient;
    private final ArchiveDirectory archive;
    private final PrintWriter log;
    private @Nullable Thread thread;
    private volatile boolean isCancelled;

    /** A base whose files are written, and that waits for a checkpoint. */
    private record PendingBase(Period period, Period.BaseEnd end, String summary) {}

    private volatile @Nullable PendingBase pendingBase;

    /** The last failure of the running task, once all of {@link #MAX_ATTEMPT_COUNT} attempts have failed or an error has ended it. */
    private volatile @Nullable CommandException lastingFailure;

    /** The start of the last window without a gap, if the last reading of all periods has found a damaged one. */
    private final AtomicReference<@Nullable Long> windowStartMillis = new AtomicReference<>();

    BaseWriter(
            ArchiveOptions options,
            BackupOptions backupOptions,
            AdminClient adminClient,
            ArchiveDirectory archive,
            PrintWriter log) {
        this.backupOptions = backupOptions;
        this.options = options;
        this.adminClient = adminClient;
        this.archive = archive;
        this.log = log;
    }

    /** Throws if the attempts keep failing. Another backup may take any time while an older base keeps the archive restorable. */
    void requireProgress(boolean hasOlderBase) {
        CommandException failure = lastingFailure;
        if (failure != null && !(hasOlderBase && failure.getCause() instanceof SnapshotInUseException)) {
            throw failure;
        }
    }

    void ensureBase(Period period, ArchiveLock lock) {
        if (!isRunning() && pendingBase == null && period.readBaseEnd().isEmpty()) {
            startThread("complete the base of " + period.path(), () -> writeBase(period, lock.createNameSuffix()));
        }
    }

    /** Marks the base as complete once {@code last} follows it. That checkpoint proves that no rollback has abandoned its writes. */
    void completeBase(Period period, Checkpoint last) {
        PendingBase base = pendingBase;
        if (base != null
                && base.period().equals(period)
                && base.end().timestamp() <= last.timestamp()
                && !isRunning()) {
            period.writeBaseEnd(base.end());
            pendingBase = null;
            log.printf("%s%n", base.summary()).flush();
            startThread("delete the expired periods", () -> {
                period.deleteOtherBases();
                deleteExpiredPeriods();
            });
        }
    }

    /** A table that is older than the period, and that its base lacks, needs a new base: a restore or an undeletion has added it. So does the start of signatures. */
    boolean isNextBaseDue(Period period, Checkpoint first, Checkpoint last, boolean needsSignatures) {
        Period.BaseEnd base = isRunning() ? null : period.readBaseEnd().orElse(null);
        if (base == null || base.timestamp() > last.timestamp()) {
            return false;
        }
        return (needsSignatures && !period.isSigned())
                || TimestampClock.getElapsedMillis(first.timestamp(), last.timestamp())
                        >= options.baseInterval.toMillis()
                || last.requireTables().entrySet().stream()
                        .anyMatch(table ->
                                !RestoreTables.isInternal(table.getValue()) && !base.coversTable(table.getKey()));
    }

    Optional<Long> takeWindowStartMillis() {
        return Optional.ofNullable(windowStartMillis.getAndSet(null));
    }

    /** Cancels the current base. Another one can follow. */
    @Override
    public void close() {
        isCancelled = true;
        if (thread != null) {
            thread.interrupt();
            try {
                thread.join();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        pendingBase = null;
        lastingFailure = null;
    }

    private boolean isRunning() {
        return thread != null && thread.isAlive();
    }

    private interface Task {
        void runTask() throws IOException;
    }

    private void startThread(String description, Task task) {
        isCancelled = false;
        thread = Thread.ofPlatform()
                .name("base-writer")
                .daemon()
                .uncaughtExceptionHandler((_, error) ->
                        lastingFailure = new CommandException("cannot " + description + ": " + error, error))
                .start(() -> runWithRetries(description, task));
    }

    private void runWithRetries(String description, Task task) {
        for (int attemptCount = 1; !isCancelled; attemptCount++) {
            try {
                task.runTask();
                lastingFailure = null;
                return;
            } catch (IOException | RuntimeException exception) {
                if (attemptCount >= MAX_ATTEMPT_COUNT) {
                    lastingFailure = new CommandException(
                            "cannot %s in %d attempts: %s"
                                    .formatted(description, attemptCount, CommandException.describeFailure(exception)),
                            exception);
                }
                log.printf("Cannot %s, and will retry: %s%n", description, CommandException.describeFailure(exception))
                        .flush();
                LockSupport.parkNanos(isCancelled ? 0 : RETRY_DELAY.toNanos());
            }
        }
    }

    private void writeBase(Period period, String nameSuffix) {
        Location directory = period.getBaseDirectory(nameSuffix);
        directory.deleteTree();
        var cluster = new ClusterClient(adminClient);
        var backup = new Backup(backupOptions, directory, period.getWritingCipher(), adminClient, log);
        String summary;
        try {
            summary = backup.runBackup();
        } catch (RuntimeException exception) {
            // A full destination would stay full.
            CloseHelper.quietClose(directory::deleteTree);
            throw exception;
        }
        long endTimestamp = cluster.fenceTimestamps();
        var end = new Period.BaseEnd(
                endTimestamp,
                ArchiveDescription.fetchDescription(cluster).getWallMillis(),
                backup.getTableNameByNumber(),
                period.readHeader().nextTableNumber(),
                Period.computeManifestMd5(directory),
                nameSuffix.isEmpty() ? null : nameSuffix);
        pendingBase = new PendingBase(period, end, summary);
    }

    private void deleteExpiredPeriods() throws IOException {
        Coverage coverage = Coverage.readCoverage(archive);
        coverage.damageByPeriod()
                .values()
                .forEach(damage -> log.printf("The times of a period are lost: %s%n", damage)
                        .flush());
        if (!coverage.damageByPeriod().isEmpty() && !coverage.spans().isEmpty()) {
            windowStartMillis.set(coverage.listWindows().getLast().startMillis());
        }
        coverage.findOldestRequiredPeriod(options.retention)
                .ifPresent(oldest -> archive.deletePeriodsBefore(oldest.getNumber()));
    }
}
