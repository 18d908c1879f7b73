package wold.tools.runner;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import tools.jackson.databind.JsonNode;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.State;
import wold.tools.backup.ExportSummary;
import wold.tools.backup.ExportWriter;
import wold.tools.backup.ImportScanner;
import wold.tools.backup.TableExport;
import wold.tools.backup.TableSchema;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/** The jobs of ExportTableToPointInTime and ImportTable, whose files are not encrypted. */
final class TransferTasks {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    private TransferTasks() {}

    static void exportTable(JobRun run) throws IOException, InterruptedException {
        JobList.Job job = run.job;
        String bucketName = job.getParameter(BackupJob.BUCKET);
        Location bucket = run.context.locateBucket(bucketName);
        awaitArchive(run);
        String tableId =
                Objects.requireNonNull(TableSchema.parseTable(job.table()).tableId());
        var summary = new ExportSummary(
                job.getParameter(BackupJob.TABLE_ARN),
                tableId,
                job.id(),
                Instant.ofEpochMilli(job.startMillis()),
                Instant.ofEpochMilli(job.progress().timeMillis()));
        var writer = new ExportWriter(bucket, bucketName, job.getParameter(BackupJob.PREFIX), summary);
        FileCipher cipher = run.context.createArchiveCipher();
        RestoreTasks.mergeArchive(run, cipher, job.tableName(), tableId, (_, export) -> {
            writer.writeExport(export, cipher);
            run.finishJob(
                    State.RUNNING,
                    State.COMPLETED,
                    progress -> progress.itemCount(export.countItems()).directory(writer.getExportKey()));
        });
    }

    static void importTable(JobRun run) {
        JobList.Job job = run.job;
        ImportScanner.Result input = ImportScanner.scanObjects(
                run.context.locateBucket(job.getParameter(BackupJob.BUCKET)),
                job.getParameter(BackupJob.PREFIX),
                job.getParameter(BackupJob.COMPRESSION).equals("GZIP")
                        ? TableExport.Layout.GZIP_OBJECTS
                        : TableExport.Layout.PLAIN_OBJECTS,
                TableSchema.parseTable(job.table()));
        run.confirmState(progress -> progress.byteCount(input.byteCount()));
        RestoreTasks.loadTable(run, input.export(), FileCipher.PLAINTEXT, Duration.ZERO);
    }

    /** Returns once the archive has reached the job's time, or no longer has the table. */
    private static void awaitArchive(JobRun run) throws InterruptedException {
        while (run.context
                .cluster
                .callUnlessError(
                        "DescribeContinuousBackups", Map.of("TableName", run.job.tableName()), "TableNotFoundException")
                .map(response -> response.findPath("LatestRestorableDateTime"))
                .filter(JsonNode::isNumber)
                .filter(latest ->
                        Math.round(latest.asDouble() * 1e3) < run.job.progress().timeMillis())
                .isPresent()) {
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
