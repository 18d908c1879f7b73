package wold.gateway.api.backup;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.AccessDeniedException;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.table.JobTables;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.item.TableDefinitionBuilder;
import wold.item.ValidationException;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;

/** ImportTable, DescribeImport and ListImports. */
public final class ImportRequests {
    private static final String DESCRIPTION = "ImportTableDescription";
    private static final String SOURCE = "S3BucketSource";
    private static final String KEY_PREFIX = "S3KeyPrefix";
    private static final String FORMAT = "InputFormat";
    private static final String TABLE = "TableCreationParameters";
    private static final int MAX_LIST_COUNT = 25;

    private enum Format {
        DYNAMODB_JSON,
        ION,
        CSV
    }

    private enum Compression {
        GZIP,
        ZSTD,
        NONE
    }

    private ImportRequests() {}

    public static Runnable prepareImport(Call call) {
        if (!call.getAccessKey().rights().tableNames().isEmpty()) {
            throw new AccessDeniedException(
                    call.getAccessKey(), "import, because a bucket can have the exports of all tables");
        }
        JsonReader json = call.getJson();
        Map<String, String> parameters = new HashMap<>(Map.of(BackupJob.COMPRESSION, Compression.NONE.name()));
        TableDefinition requested = null;
        String clientToken = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "ClientToken" -> clientToken = json.readString();
                case SOURCE -> readSource(json, parameters);
                case FORMAT ->
                    parameters.put(name, json.readEnum(Format.values()).name());
                case BackupJob.COMPRESSION ->
                    parameters.put(name, json.readEnum(Compression.values()).name());
                case TABLE -> requested = JobTables.readCreationParameters(call);
                default -> throw json.createUnsupportedError();
            }
        }
        if (!Parameters.require(parameters.get(FORMAT), FORMAT).equals(Format.DYNAMODB_JSON.name())
                || Compression.ZSTD.name().equals(parameters.get(BackupJob.COMPRESSION))) {
            throw new ValidationException(
                    "Only the InputFormat DYNAMODB_JSON is supported, with the InputCompressionType GZIP or NONE");
        }
        var jobs = new BackupJobs(call);
        TableDefinition table = Parameters.require(requested, TABLE);
        String name = RestoreRequests.resolveTargetName(call, table.name());
        String token = jobs.createToken(clientToken);
        Consumer<BackupJob> respond = job -> {
            TableDefinition started = TableDefinitionBuilder.builder(job.table())
                    .creationMillis(table.creationMillis())
                    .build();
            if (started.equals(table) && job.parameters().equals(parameters)) {
                jobs.respondWithJob(DESCRIPTION, job, (output, _) -> writeDescription(output, jobs, job));
            } else {
                call.sendResponse(ApiError.IMPORT_CONFLICT.toResponse(
                        "Import conflict: Duplicate request detected with conflicting parameters"));
            }
        };
        BackupJob earlier = jobs.getBackups().findJobByToken(Kind.IMPORT, token).orElse(null);
        if (earlier != null) {
            return () -> respond.accept(earlier);
        }
        if (jobs.getCatalog().getTable(name) != null) {
            throw new ApiException(ApiError.RESOURCE_IN_USE, "Table already exists: " + name);
        }
        BucketMembers.requireAllowed(
                jobs.requireConfiguration(), Parameters.require(parameters.get(BackupJob.BUCKET), BackupJob.BUCKET));
        return jobs.createStartTask(jobs.createJob(Kind.IMPORT, token, table, parameters, 0), respond);
    }

    private static void readSource(JsonReader json, Map<String, String> parameters) {
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case BackupJob.BUCKET -> parameters.put(name, json.readString());
                case KEY_PREFIX -> parameters.put(BackupJob.PREFIX, BucketMembers.readPrefix(json, name));
                default -> throw json.createUnsupportedError();
            }
        }
    }

    public static Runnable prepareDescribe(Call call) {
        var jobs = new BackupJobs(call);
        BackupJobs.Reference reference =
                jobs.parseArn(Kind.IMPORT, "ImportArn", Parameters.readOnlyString(call.getJson(), "ImportArn"));
        return jobs.createDescribeTask(
                reference,
                ApiError.IMPORT_NOT_FOUND.toResponse(
                        "Import not found: Import with arn: " + reference.arn() + " doesn't exist"),
                DESCRIPTION,
                (json, job) -> writeDescription(json, jobs, job));
    }

    public static Runnable prepareList(Call call) {
        var jobs = new BackupJobs(call);
        return jobs.createListTask(
                jobs.readListing(Kind.IMPORT, "ImportSummaryList", "PageSize", MAX_LIST_COUNT),
                (json, job) -> writeSummary(json, jobs, job));
    }

    private static void writeSummary(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        json.writeStringProperty("ImportArn", jobs.formatArn(job))
                .writeStringProperty("ImportStatus", BackupJobs.formatStatus(job))
                .writeStringProperty("TableArn", jobs.formatTableArn(job.table().name()))
                .writeStringProperty(FORMAT, job.getParameter(FORMAT))
                .writeObjectPropertyStart(SOURCE)
                .writeStringProperty(BackupJob.BUCKET, job.getParameter(BackupJob.BUCKET))
                .writeStringProperty(KEY_PREFIX, job.getParameter(BackupJob.PREFIX))
                .writeEndObject();
        BackupJobs.writeRun(json, job);
    }

    /** An invalid item fails the whole import. */
    private static void writeDescription(JsonGenerator json, BackupJobs jobs, BackupJob job) {
        writeSummary(json, jobs, job);
        json.writeStringProperty(BackupJob.COMPRESSION, job.getParameter(BackupJob.COMPRESSION))
                .writeNumberProperty("ErrorCount", job.state() == BackupJob.State.FAILED ? 1 : 0)
                .writeNumberProperty("ProcessedSizeBytes", job.progress().byteCount())
                .writeNumberProperty("ProcessedItemCount", job.progress().itemCount())
                .writeNumberProperty(
                        "ImportedItemCount",
                        job.state() == BackupJob.State.COMPLETED
                                ? job.progress().itemCount()
                                : 0);
        JobTables.writeCreationParameters(json.writeObjectPropertyStart(TABLE), job.table());
        json.writeEndObject();
    }
}
