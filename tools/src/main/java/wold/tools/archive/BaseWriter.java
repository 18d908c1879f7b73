package wold.tools.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import wold.time.TimestampClock;
import wold.tools.backup.Backup;
import wold.tools.backup.BackupCommand;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.RestoreTables;
import wold.tools.backup.TableExport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.CommandException;

/** Writes the base of a period on its own thread, until it succeeds, and then deletes the periods that have left the retention. */
final class BaseWriter implements AutoCloseable {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final BackupCommand options;
    private final AdminClient adminClient;
    private final ArchiveDirectory archive;
    private final PrintWriter log;
    private @Nullable Thread thread;
    private volatile boolean isCancelled;

    BaseWriter(BackupCommand options, AdminClient adminClient, ArchiveDirectory archive, PrintWriter log) {
        this.options = options;
        this.adminClient = adminClient;
        this.archive = archive;
        this.log = log;
    }

    void ensureBase(Period period) {
        if (!isRunning() && period.readBaseEnd().isEmpty()) {
            isCancelled = false;
            thread = Thread.ofPlatform().name("base-writer").daemon().start(() -> writeBaseWithRetries(period));
        }
    }

    /** A table that is older than the period, and that its base lacks, needs a new base: a restore or an undeletion has added it. */
    boolean isNextBaseDue(Period period, Checkpoint first, Checkpoint last) {
        if (isRunning()
                || period.readBaseEnd()
                        .filter(end -> end.timestamp() <= last.timestamp())
                        .isEmpty()) {
            return false;
        }
        return TimestampClock.getElapsedMillis(first.timestamp(), last.timestamp())
                        >= options.archive.baseInterval.toMillis()
                || last.requireTables().entrySet().stream()
                        .anyMatch(table -> !RestoreTables.isInternal(table.getValue())
                                && !period.readBaseEnd().orElseThrow().coversTable(table.getKey()));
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
    }

    private boolean isRunning() {
        return thread != null && thread.isAlive();
    }

    private void writeBaseWithRetries(Period period) {
        while (!isCancelled) {
            try {
                if (period.readBaseEnd().isEmpty()) {
                    writeBase(period);
                }
                deleteExpiredPeriods();
                return;
            } catch (IOException | RuntimeException exception) {
                log.printf(
                                "Cannot complete the base of %s, and will retry: %s%n",
                                period.path(), exception.getMessage())
                        .flush();
                LockSupport.parkNanos(isCancelled ? 0 : RETRY_DELAY.toNanos());
            }
        }
    }

    private void writeBase(Period period) throws IOException {
        IoUtil.delete(period.getBaseDirectory().toFile(), false);
        var cluster = new ClusterClient(adminClient);
        String summary = new Backup(options, period.getBaseDirectory(), adminClient, log).runBackup();
        long endTimestamp = cluster.fenceTimestamps();
        ArchiveDescription end = ArchiveDescription.fetchDescription(cluster);
        List<Checkpoint> checkpoints = period.readCheckpoints();
        long reportedTimestamp =
                checkpoints.get(Math.max(0, checkpoints.size() - 2)).timestamp();
        if (!end.hasHistory(archive.readManifest().archiveId(), period.readStreamArn(), reportedTimestamp)) {
            throw new CommandException("the cluster no longer continues this period");
        }
        Map<String, Integer> numberByTableId = end.json()
                .path("Tables")
                .valueStream()
                .collect(Collectors.toMap(
                        table -> table.path("TableId").asString(),
                        table -> table.path("TableNumber").asInt()));
        Map<Integer, String> nameByNumber = new TreeMap<>();
        for (TableExport export : TableExport.readExports(period.getBaseDirectory(), List.of())) {
            Integer number = numberByTableId.get(export.schema().tableId());
            if (number == null) {
                throw new CommandException("table " + export.schema().name() + " was deleted during the backup");
            }
            nameByNumber.put(number, export.schema().name());
        }
        period.writeBaseEnd(new Period.BaseEnd(
                endTimestamp,
                end.getWallMillis(),
                nameByNumber,
                period.readHeader().nextTableNumber()));
        log.printf("%s%n", summary).flush();
    }

    private void deleteExpiredPeriods() throws IOException {
        List<Period> periods = archive.listPeriods();
        int expiredCount = Coverage.readCoverage(archive)
                .findOldestRequiredPeriod(options.archive.retention)
                .map(periods::indexOf)
                .orElse(0);
        for (Period period : periods.subList(0, expiredCount)) {
            period.deleteFiles();
        }
    }
}
