package wold.gateway.api.backup;

import java.util.Map;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.TableNames;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.table.JobTables;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.metadata.BackupCommand;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;
import wold.metadata.BackupJob.State;

/** CreateBackup, DescribeBackup, ListBackups and DeleteBackup. */
public final class BackupRequests {
    private static final String NAME = "BackupName";
    private static final String DESCRIPTION = "BackupDescription";
    private static final int MAX_LIST_COUNT = 100;

    private enum TypeFilter {
        USER,
        SYSTEM,
        AWS_BACKUP,
        ALL
    }

    private BackupRequests() {}

    public static Runnable prepareCreate(Call call) {
        JsonReader json = call.getJson();
        String tableName = null;
        String backupName = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case NAME -> backupName = TableNames.readName(json);
                default -> throw json.createUnsupportedError();
            }
        }
        var jobs = new BackupJobs(call);
        TableDefinition table = jobs.requireTable(tableName);
        BackupJob job = jobs.createJob(
                Kind.BACKUP,
                jobs.createToken(null),
                table,
                Map.of(
                        NAME,
                        Parameters.require(backupName, NAME),
                        BackupJob.DESTINATION,
                        jobs.requireConfiguration().destination(),
                        BackupJob.ENCRYPTED,
                        Boolean.toString(jobs.requireConfiguration().isEncrypted())),
                0);
        // DynamoDB's backup lacks the writes that follow its response, so this waits for the snapshot.
        return jobs.createStartTask(
                job,
                started -> jobs.waitUntil(
                        () -> !awaitsSnapshot(
                                jobs.getBackups().findJob(started.id()).orElse(started)),
                        () -> jobs.respondWithJob(
                                "BackupDetails",
                                jobs.getBackups().findJob(started.id()).orElse(started),
                                (output, current) -> writeDetails(output, jobs, current))));
    }

    private static boolean awaitsSnapshot(BackupJob job) {
        return job.state() == State.RUNNING && job.progress().timeMillis() == 0;
    }

    public static Runnable prepareDescribe(Call call) {
        var jobs = new BackupJobs(call);
        BackupJobs.Reference reference = readReference(jobs);
        return jobs.createDescribeTask(
                reference,
                createNotFoundError(reference).toResponse(),
                DESCRIPTION,
                (json, job) -> writeDescription(json, jobs, job));
    }

    public static Runnable prepareDelete(Call call) {
        var jobs = new BackupJobs(call);
        BackupJobs.Reference reference = readReference(jobs);
        BackupJob job = jobs.findJob(reference).orElseThrow(() -> createNotFoundError(reference));
        return () -> call.getCatalog().changeBackups(new BackupCommand.DeleteJob(job.id()), status -> {
            switch (status) {
                case OK ->
                    jobs.respondWithJob(
                            DESCRIPTION,
                            job.withState(State.DELETING),
                            (json, deleted) -> writeDescription(json, jobs, deleted));
                case NOT_FOUND ->
                    call.sendResponse(createNotFoundError(reference).toResponse());
                case IN_TRANSITION ->
                    call.sendResponse(ApiError.BACKUP_IN_USE.toResponse(
                            (job.isFinished() ? "Backup is being used to restore table: " : "Backup is being created: ")
                                    + reference.arn()));
                default -> call.sendResponse(Failures.describeStatus(status, "The backup", ""));
            }
        });
    }

    public static Runnable prepareList(Call call) {
        JsonReader json = call.getJson();
        String tableName = null;
        String startId = "";
        int limit = MAX_LIST_COUNT;
        var range = new Object() {
            double minSeconds = 0;
            double endSeconds = Double.POSITIVE_INFINITY;
            TypeFilter type = TypeFilter.USER;
        };
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = call.getContext().tables().resolveName(json.readString());
                case "Limit" -> limit = json.readInt(1, MAX_LIST_COUNT);
                case "ExclusiveStartBackupArn" -> startId = BackupJobs.parseStartId(json.readString());
                case "TimeRangeLowerBound" -> range.minSeconds = json.readEpochSeconds();
                case "TimeRangeUpperBound" -> range.endSeconds = json.readEpochSeconds();
                case "BackupType" -> range.type = json.readEnum(TypeFilter.values());
                default -> throw json.createUnsupportedError();
            }
        }
        var jobs = new BackupJobs(call);
        return jobs.createListTask(
                new BackupJobs.Listing(
                        Kind.BACKUP,
                        "BackupSummaries",
                        "LastEvaluatedBackupArn",
                        tableName,
                        startId,
                        limit,
                        job -> (range.type == TypeFilter.USER || range.type == TypeFilter.ALL)
                                && getCreationMillis(job) / 1e3 >= range.minSeconds
                                && getCreationMillis(job) / 1e3 < range.endSeconds),
                (output, job) -> {
                    writeDetails(output, jobs, job);
                    writeTableIdentity(output, jobs, job.table());
                });
    }

    static ApiException createNotFoundError(BackupJobs.Reference reference) {
        return new ApiException(ApiError.BACKUP_NOT_FOUND, "Backup not found: " + reference.arn());
    }

    /** Returns the time of the snapshot once there is one. */
    static long getCreationMillis(BackupJob job) {
        return job.progress().timeMillis() == 0
                ? job.startMillis()
                : job.progress().timeMillis();
    }

    private static BackupJobs.Reference readReference(BackupJobs jobs) {
        return jobs.parseArn(
                Kind.BACKUP, "BackupArn", Parameters.readOnlyString(jobs.call().getJson(), "BackupArn"));
    }

    /** DynamoDB has no status for a failed backup. */
    private static void writeDetails(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        json.writeStringProperty("BackupArn", jobs.formatArn(job))
                .writeStringProperty(NAME, job.getParameter(NAME))
                .writeStringProperty("BackupType", "USER")
                .writeNumberProperty("BackupSizeBytes", job.progress().byteCount())
                .writeStringProperty(
                        "BackupStatus",
                        switch (job.state()) {
                            case RUNNING, PUBLISHED -> "CREATING";
                            case COMPLETED -> "AVAILABLE";
                            case FAILED, DELETING -> "DELETED";
                        });
        BackupJobs.writeTime(json, "BackupCreationDateTime", getCreationMillis(job));
        BackupJobs.writeMessage(json, job);
    }

    private static void writeDescription(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        writeDetails(json.writeObjectPropertyStart("BackupDetails"), jobs, job);
        writeTableIdentity(json.writeEndObject().writeObjectPropertyStart("SourceTableDetails"), jobs, job.table());
        BackupJobs.writeTime(json, "TableCreationDateTime", job.table().creationMillis());
        JobTables.writeKeysAndBilling(json, job.table());
        json.writeNumberProperty("ItemCount", job.progress().itemCount())
                .writeEndObject()
                .writeObjectPropertyStart("SourceTableFeatureDetails");
        JobTables.writeIndexes(json, job.table());
        json.writeEndObject();
    }

    private static void writeTableIdentity(JsonGenerator json, BackupJobs jobs, TableDefinition table) {
        json.writeStringProperty("TableName", table.name())
                .writeStringProperty("TableId", table.computeUuid().toString())
                .writeStringProperty("TableArn", jobs.formatTableArn(table.name()));
    }
}
