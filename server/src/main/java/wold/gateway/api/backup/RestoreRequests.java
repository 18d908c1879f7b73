package wold.gateway.api.backup;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.TableNames;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.table.JobTables;
import wold.gateway.api.table.RestoreOverrides;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;

/** RestoreTableFromBackup and RestoreTableToPointInTime. The key must cover both the source and the target. */
public final class RestoreRequests {
    private static final String TARGET_NAME = "TargetTableName";

    private RestoreRequests() {}

    public static Runnable prepareFromBackup(Call call) {
        JsonReader json = call.getJson();
        var overrides = new RestoreOverrides();
        String targetName = null;
        String arn = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case TARGET_NAME -> targetName = TableNames.readName(json);
                case "BackupArn" -> arn = json.readString();
                default -> overrides.readMember(json, name);
            }
        }
        var jobs = new BackupJobs(call);
        BackupJobs.Reference reference = jobs.parseArn(Kind.BACKUP, "BackupArn", arn);
        String name = resolveTargetName(call, targetName);
        String token = jobs.createToken(null);
        return findReplay(jobs, Kind.RESTORE_BACKUP, token).orElseGet(() -> {
            BackupJob backup = jobs.findJob(reference)
                    .filter(job -> job.state() != BackupJob.State.FAILED)
                    .orElseThrow(() -> BackupRequests.createNotFoundError(reference));
            if (backup.state() != BackupJob.State.COMPLETED) {
                throw new ApiException(ApiError.BACKUP_IN_USE, "Backup is being created: " + reference.arn());
            }
            requireFreeName(jobs, name);
            return createStartTask(
                    jobs,
                    jobs.createJob(
                            Kind.RESTORE_BACKUP,
                            token,
                            overrides.createTarget(call, backup.table(), name),
                            Map.of(
                                    BackupJob.SOURCE_BACKUP_ID,
                                    backup.id(),
                                    BackupJob.SOURCE_TABLE_NAME,
                                    backup.table().name()),
                            BackupRequests.getCreationMillis(backup)));
        });
    }

    public static Runnable prepareToPointInTime(Call call) {
        JsonReader json = call.getJson();
        var overrides = new RestoreOverrides();
        var request = new Object() {
            @Nullable
            String sourceName;

            @Nullable
            String targetName;

            @Nullable
            Long timeMillis;

            boolean usesLatestTime;
        };
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "SourceTableName", "SourceTableArn" -> {
                    if (request.sourceName != null) {
                        throw new ValidationException("SourceTableName and SourceTableArn cannot be combined");
                    }
                    request.sourceName = json.readString();
                }
                case TARGET_NAME -> request.targetName = TableNames.readName(json);
                case "RestoreDateTime" -> request.timeMillis = Math.round(json.readEpochSeconds() * 1e3);
                case "UseLatestRestorableTime" -> request.usesLatestTime = json.readBoolean();
                default -> overrides.readMember(json, name);
            }
        }
        if (request.usesLatestTime == (request.timeMillis != null)) {
            throw new ValidationException(
                    request.usesLatestTime
                            ? "Invalid Request: Both RestoreDateTime and UseLatestRestorableTime cannot be set for point-in-time restore request. Please specify either RestoreDateTime time or UseLatestRestorableTime"
                            : "Invalid Request: Either one of RestoreDateTime or UseLatestRestorableTime must be specified, but not both");
        }
        var jobs = new BackupJobs(call);
        TableDefinition source = jobs.requireTable(Parameters.require(request.sourceName, "SourceTableName"));
        String name = resolveTargetName(call, request.targetName);
        String token = jobs.createToken(null);
        return findReplay(jobs, Kind.RESTORE_TO_TIME, token).orElseGet(() -> {
            long timeMillis = selectTime(jobs, source, request.timeMillis);
            requireFreeName(jobs, name);
            return createStartTask(
                    jobs,
                    jobs.createJob(
                            Kind.RESTORE_TO_TIME,
                            token,
                            overrides.createTarget(call, source, name),
                            Map.of(
                                    BackupJob.SOURCE_TABLE_NAME,
                                    source.name(),
                                    BackupJob.SOURCE_TABLE_ID,
                                    source.computeUuid().toString()),
                            timeMillis));
        });
    }

    /** Selects the latest time if {@code timeMillis} is null. */
    private static long selectTime(BackupJobs jobs, TableDefinition source, @Nullable Long timeMillis) {
        ContinuousBackupsRequests.Window window = ContinuousBackupsRequests.requireRecovery(jobs.getCatalog(), source);
        if (window == null) {
            throw new ApiException(
                    ApiError.RECOVERY_UNAVAILABLE,
                    "Table '" + source.name() + "' has no restorable time until its base backup is complete");
        }
        if (timeMillis != null && (timeMillis < window.earliestMillis() || timeMillis > window.latestMillis())) {
            throw new ApiException(
                    ApiError.INVALID_RESTORE_TIME,
                    "RestoreDateTime '%s' must be within EarliestRestorableDateTime '%s' and LatestRestorableDateTime '%s' for table '%s'"
                            .formatted(
                                    Instant.ofEpochMilli(timeMillis),
                                    Instant.ofEpochMilli(window.earliestMillis()),
                                    Instant.ofEpochMilli(window.latestMillis()),
                                    source.name()));
        }
        return timeMillis == null ? window.latestMillis() : timeMillis;
    }

    static String resolveTargetName(Call call, @Nullable String requestedName) {
        String name = call.getContext().tables().resolveName(Parameters.require(requestedName, TARGET_NAME));
        if (TableDefinition.isStagingName(name)) {
            throw new ValidationException("The name " + name + " is reserved for a staging table");
        }
        return name;
    }

    private static void requireFreeName(BackupJobs jobs, String name) {
        if (jobs.getCatalog().getTable(name) != null) {
            throw new ApiException(ApiError.TABLE_ALREADY_EXISTS, "Table already exists: " + name);
        }
        jobs.getBackups().findReservation(name).ifPresent(job -> {
            String backupArn = JobTables.findSourceBackupArn(jobs.call(), job);
            throw new ApiException(
                    ApiError.TABLE_IN_USE,
                    backupArn == null
                            ? "Table is in the process of being created: " + name
                            : "Table: " + name + " is already being restored from backup: " + backupArn);
        });
    }

    private static Optional<Runnable> findReplay(BackupJobs jobs, Kind kind, String token) {
        return jobs.getBackups()
                .findJobByToken(kind, token)
                .map(job -> () -> JobTables.respondWithTarget(jobs.call(), "TableDescription", job));
    }

    private static Runnable createStartTask(BackupJobs jobs, BackupJob job) {
        return jobs.createStartTask(
                job, started -> JobTables.respondWithTarget(jobs.call(), "TableDescription", started));
    }
}
