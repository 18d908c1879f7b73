package wold.gateway.api.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;

/** ExportTableToPointInTime, DescribeExport and ListExports. */
public final class ExportRequests {
    private static final String DESCRIPTION = "ExportDescription";
    private static final String FORMAT = "ExportFormat";
    private static final String TIME = "ExportTime";
    private static final int MAX_LIST_COUNT = 25;

    /** The client's clock can be this far ahead when it asks for the current time. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

    private enum Format {
        ION,
        DYNAMODB_JSON
    }

    private enum Type {
        FULL_EXPORT,
        INCREMENTAL_EXPORT
    }

    private ExportRequests() {}

    public static Runnable prepareExport(Call call) {
        JsonReader json = call.getJson();
        Map<String, String> parameters = new HashMap<>(Map.of(FORMAT, Format.DYNAMODB_JSON.name()));
        String tableArn = null;
        String clientToken = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableArn" -> tableArn = json.readString();
                case "ClientToken" -> clientToken = json.readString();
                case TIME -> parameters.put(TIME, Long.toString(Math.round(json.readEpochSeconds() * 1e3)));
                case BackupJob.BUCKET -> parameters.put(name, json.readString());
                case BackupJob.PREFIX -> parameters.put(name, BucketMembers.readPrefix(json, name));
                case FORMAT ->
                    parameters.put(name, json.readEnum(Format.values()).name());
                case "ExportType" -> {
                    if (json.readEnum(Type.values()) != Type.FULL_EXPORT) {
                        throw new ValidationException("ExportType INCREMENTAL_EXPORT is not supported");
                    }
                }
                default -> throw json.createUnsupportedError();
            }
        }
        var jobs = new BackupJobs(call);
        String tableName = call.getContext().tables().resolveName(Parameters.require(tableArn, "TableArn"));
        parameters.put(BackupJob.TABLE_ARN, jobs.formatTableArn(tableName));
        String token = jobs.createToken(clientToken);
        Consumer<BackupJob> respond = job -> {
            if (job.parameters().equals(parameters)) {
                jobs.respondWithJob(DESCRIPTION, job, (output, _) -> writeDescription(output, jobs, job));
            } else {
                call.sendResponse(ApiError.EXPORT_CONFLICT.toResponse(
                        "Export conflict: Duplicate request detected with conflicting parameters"));
            }
        };
        BackupJob earlier = jobs.getBackups().findJobByToken(Kind.EXPORT, token).orElse(null);
        if (earlier != null) {
            return () -> respond.accept(earlier);
        }
        if (Format.ION.name().equals(parameters.get(FORMAT))) {
            throw new ValidationException("ExportFormat ION is not supported");
        }
        TableDefinition table = jobs.requireTable(tableName);
        long timeMillis = selectTime(jobs, table, parameters.get(TIME));
        BucketMembers.requireAllowed(
                jobs.requireConfiguration(), Parameters.require(parameters.get(BackupJob.BUCKET), BackupJob.BUCKET));
        return jobs.createStartTask(jobs.createJob(Kind.EXPORT, token, table, parameters, timeMillis), respond);
    }

    /** The job waits for a time that the archive has yet to reach. */
    private static long selectTime(BackupJobs jobs, TableDefinition table, @Nullable String requestedMillis) {
        ContinuousBackupsRequests.Window window = ContinuousBackupsRequests.requireRecovery(jobs.getCatalog(), table);
        long timeMillis = requestedMillis == null ? jobs.getWallMillis() : Long.parseLong(requestedMillis);
        if (timeMillis > jobs.getWallMillis() + MAX_CLOCK_LEAD_MILLIS || timeMillis < table.creationMillis()) {
            throw new ApiException(ApiError.INVALID_EXPORT_TIME, "Export Time is invalid");
        }
        if (window == null || timeMillis < window.earliestMillis()) {
            throw new ApiException(
                    ApiError.INVALID_EXPORT_TIME, "Point in Time Recovery is not available for specified export time");
        }
        return timeMillis;
    }

    public static Runnable prepareDescribe(Call call) {
        var jobs = new BackupJobs(call);
        BackupJobs.Reference reference =
                jobs.parseArn(Kind.EXPORT, "ExportArn", Parameters.readOnlyString(call.getJson(), "ExportArn"));
        return jobs.createDescribeTask(
                reference,
                ApiError.EXPORT_NOT_FOUND.toResponse("Export not found: Export not found: " + reference.arn()),
                DESCRIPTION,
                (json, job) -> writeDescription(json, jobs, job));
    }

    public static Runnable prepareList(Call call) {
        var jobs = new BackupJobs(call);
        return jobs.createListTask(
                jobs.readListing(Kind.EXPORT, "ExportSummaries", "MaxResults", MAX_LIST_COUNT),
                (json, job) -> writeSummary(json, jobs, job));
    }

    private static void writeSummary(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        json.writeStringProperty("ExportArn", jobs.formatArn(job))
                .writeStringProperty("ExportStatus", BackupJobs.formatStatus(job))
                .writeStringProperty("ExportType", Type.FULL_EXPORT.name());
    }

    private static void writeDescription(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        writeSummary(json, jobs, job);
        json.writeStringProperty("TableId", job.table().computeUuid().toString());
        job.parameters().forEach((name, value) -> {
            if (!name.equals(TIME)) {
                json.writeStringProperty(name, value);
            }
        });
        BackupJobs.writeTime(json, TIME, job.progress().timeMillis());
        BackupJobs.writeRun(json, job);
        if (job.state() == BackupJob.State.COMPLETED) {
            json.writeStringProperty("ExportManifest", job.progress().directory() + "/manifest-summary.json")
                    .writeNumberProperty("ItemCount", job.progress().itemCount())
                    .writeNumberProperty("BilledSizeBytes", 0);
        }
    }
}
