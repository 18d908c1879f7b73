package wold.tools.runner;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import wold.metadata.BackupJob.State;
import wold.tools.backup.Backup;
import wold.tools.backup.BackupOptions;
import wold.tools.backup.TableSchema;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** The job of CreateBackup. Each attempt has its own directory, and the job names the one that has completed. */
final class BackupTask {
    private BackupTask() {}

    static void writeBackup(JobRun run) throws InterruptedException {
        deleteAttempts(run);
        BackupOptions options = run.context.createBackupOptions();
        options.name = run.job.id();
        options.tableNames = List.of(run.job.tableName());
        String name = UUID.randomUUID().toString();
        var backup = new Backup(
                options,
                run.context.locateBackup(run.job).resolve(name),
                run.context.createCipher(run.job),
                run.context.client,
                run.log);
        String tableId = TableSchema.parseTable(run.job.table()).tableId();
        backup.setSnapshotListener((time, tables) -> {
            if (!Objects.equals(tables.getFirst().tableId(), tableId)) {
                throw new CommandException(
                        "table " + run.job.tableName() + " was deleted or replaced before its snapshot");
            }
            run.confirmState(progress -> progress.timeMillis(time.toEpochMilli()));
        });
        run.context.snapshotPermit.acquire();
        try {
            var _ = backup.runBackup();
        } finally {
            run.context.snapshotPermit.release();
        }
        long timestamp = run.fetchTimestamp();
        run.finishJob(
                State.RUNNING,
                State.COMPLETED,
                progress -> progress.timestamp(timestamp)
                        .itemCount(backup.getItemCount())
                        .byteCount(backup.getByteCount())
                        .directory(RunnerContext.formatBackupKey(run.job) + "/" + name));
    }

    static void deleteAttempts(JobRun run) {
        Location directory = run.context.locateBackup(run.job);
        List<String> names = directory.listNames();
        // This proves that none of the listed attempts is a successor's.
        run.confirmState(UnaryOperator.identity());
        names.forEach(name -> directory.resolve(name).deleteTree());
    }
}
