package wold.tools.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.State;
import wold.time.TimestampClock;
import wold.tools.archive.ArchiveCut;
import wold.tools.backup.Backup;
import wold.tools.backup.Restore;
import wold.tools.backup.RestoreOptions;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

/** The jobs that create a table. A later attempt or runner resumes them as a repeated command would. */
final class RestoreTasks {
    /** Several restores can share the runner's heap. */
    private static final int CONCURRENCY = 64;

    private RestoreTasks() {}

    static void restoreBackup(JobRun run) {
        JobList.Job backup = run.findJob(run.job.getParameter(BackupJob.SOURCE_BACKUP_ID));
        String directory = backup.progress().directory();
        FileCipher cipher = run.context.createCipher(backup);
        TableExport export = TableExport.readExports(
                        run.context.locateBackup(backup).resolve(directory.substring(directory.lastIndexOf('/') + 1)),
                        List.of(),
                        cipher)
                .getFirst();
        requireTableId(export, TableSchema.parseTable(backup.table()).tableId());
        // The cluster map has the backup, so the cluster's history has its timestamp.
        loadTable(run, export, cipher, Restore.computeAge(backup.progress().timestamp(), run.fetchTimestamp()));
    }

    static void restoreToTime(JobRun run) throws IOException, InterruptedException {
        FileCipher cipher = run.context.createArchiveCipher();
        mergeArchive(
                run,
                cipher,
                run.job.getParameter(BackupJob.SOURCE_TABLE_NAME),
                run.job.getParameter(BackupJob.SOURCE_TABLE_ID),
                (cut, export) -> loadTable(run, export, cipher, cut.fetchAge(run.context.cluster)));
    }

    /** Passes the items of a table at the job's time to {@code consumer}, and then deletes their files. */
    static void mergeArchive(
            JobRun run,
            FileCipher cipher,
            String tableName,
            String tableId,
            BiConsumer<ArchiveCut, TableExport> consumer)
            throws IOException, InterruptedException {
        Path directory = run.context.createWorkDirectory();
        try {
            ArchiveCut cut;
            TableExport export;
            run.context.mergePermit.acquire();
            try {
                run.log.printf("Merging the base and the changes.%n").flush();
                cut = new ArchiveCut(
                        run.context.locateArchive(),
                        Instant.ofEpochMilli(run.job.progress().timeMillis()),
                        cipher);
                // The job has the definition, and the table's id shows that it existed.
                cut.allowInexactTables();
                export = cut.writeExports(Set.of(tableName), directory).getFirst();
            } finally {
                run.context.mergePermit.release();
            }
            requireTableId(export, tableId);
            consumer.accept(cut, export);
        } finally {
            new FileLocation(directory).deleteTree();
        }
    }

    /** Creates the job's table with the items of {@code export}. */
    static void loadTable(JobRun run, TableExport export, FileCipher cipher, Duration minAge) {
        RunnerContext context = run.context;
        long startTimestamp = run.fetchTimestamp();
        run.confirmState(progress -> progress.timestamp(startTimestamp).itemCount(export.countItems()));
        var options = new RestoreOptions();
        options.tableMappings = List.of(export.schema().name() + ":" + run.job.tableName());
        options.concurrency = CONCURRENCY;
        options.skipsTokenWait = context.configuration.skipsTokenWait();
        options.maxMibPerSecond = Objects.requireNonNullElseGet(
                context.createBackupOptions().maxMibPerSecond,
                () -> Backup.computeDefaultRate(context.cluster.describeCluster()));
        new Restore(options, cipher, context.cluster, run.log, run.log)
                .runRestore(List.of(export.withDefinitionOf(TableSchema.parseTable(run.job.table()))), minAge);
        run.finishJob(State.PUBLISHED, State.COMPLETED, progress -> progress);
    }

    /** Ends a restore that was interrupted after its publication. */
    static void completePublication(JobRun run) {
        Restore.discardState(run.context.cluster, run.job.tableName());
        if (TimestampClock.getGeneration(run.fetchTimestamp())
                == TimestampClock.getGeneration(run.job.progress().timestamp())) {
            run.finishJob(State.PUBLISHED, State.COMPLETED, progress -> progress);
        } else {
            run.finishJob(
                    State.PUBLISHED,
                    State.FAILED,
                    progress -> progress.message("`cluster recover` reset shards during the restore, so table "
                            + run.job.tableName() + " may be incomplete; delete it and restore it again"));
        }
    }

    private static void requireTableId(TableExport export, @Nullable String tableId) {
        if (!Objects.equals(export.schema().tableId(), tableId)) {
            throw new CommandException("the files have table %s with TableId=%s, expected %s"
                    .formatted(export.schema().name(), export.schema().tableId(), tableId));
        }
    }
}
