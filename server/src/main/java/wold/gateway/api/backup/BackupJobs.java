package wold.gateway.api.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.catalog.BackupChanges;
import wold.catalog.Catalog;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.BackupCommand;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;
import wold.metadata.Backups;
import wold.metadata.MapStatus;
import wold.metadata.Requester;

/** What the operations that start and describe a {@link BackupJob} share. */
record BackupJobs(Call call) {
    private static final Pattern JOB_ARN = Pattern.compile("(arn:[^/]*/[^/]*)/(backup|export|import)/([^/]+)");
    private static final long POLL_INTERVAL_MILLIS = 100;

    /** Below the SDKs' timeouts. It suffices for the first base of a small cluster. */
    private static final long MAX_WAIT_MILLIS = SECONDS.toMillis(15);

    /** The name of the table and the id in the ARN of a job. */
    record Reference(Kind kind, String arn, String tableName, String id) {}

    Catalog getCatalog() {
        return call.getContext().catalog();
    }

    Backups getBackups() {
        return getCatalog().getBackups();
    }

    long getWallMillis() {
        long ownMillis = call.getContext().loop().clock().getWallMillis();
        long medianMillis = getCatalog().getMedianWallMillis(ownMillis);
        return medianMillis == 0 ? ownMillis : medianMillis;
    }

    void requireVersion() {
        if (!getCatalog().isVersion6Active()) {
            throw new ValidationException(
                    "The cluster runs backups from cluster version 6 on; run `wold cluster finalize`");
        }
    }

    BackupConfiguration requireConfiguration() {
        requireVersion();
        return getBackups()
                .findConfiguration(getCatalog().getTopology())
                .orElseThrow(() -> new ValidationException(
                        "The cluster has no destination for backups; set one with `wold backups configure`"));
    }

    /** Valid only during preparation. */
    TableDefinition requireTable(@Nullable String nameOrArn) {
        String name = call.getContext().tables().resolveName(nameOrArn);
        TableDefinition table = getCatalog().getTable(name);
        if (table != null && table.isActive() && !TableDefinition.isStagingName(name)) {
            return table;
        }
        if (table == null && getBackups().findReservation(name).isEmpty()) {
            throw new ApiException(ApiError.TABLE_NOT_FOUND, "Table not found: " + name);
        }
        throw new ApiException(
                ApiError.TABLE_IN_USE,
                table == null || table.isActive()
                        ? "Table is in the process of being created: " + name
                        : Tables.describeInactiveTable(table));
    }

    /** Valid only during preparation. It checks that the key covers the ARN's table. */
    Reference parseArn(Kind kind, String memberName, @Nullable String text) {
        Matcher arn = JOB_ARN.matcher(Parameters.require(text, memberName));
        if (!arn.matches() || !arn.group(2).equals(formatResourceType(kind))) {
            throw new ValidationException("Invalid " + memberName + ": " + text);
        }
        return new Reference(kind, arn.group(), call.getContext().tables().resolveName(arn.group(1)), arn.group(3));
    }

    /** Omits a job that is being deleted. */
    Optional<BackupJob> findJob(Reference reference) {
        return getBackups()
                .findJob(reference.id)
                .filter(job -> job.kind() == reference.kind
                        && job.table().name().equals(reference.tableName)
                        && job.state() != BackupJob.State.DELETING);
    }

    String formatArn(BackupJob job) {
        return formatArn(job.kind(), job.table().name(), job.id());
    }

    String formatArn(Kind kind, String tableName, String id) {
        return formatTableArn(tableName) + "/" + formatResourceType(kind) + "/" + id;
    }

    String formatTableArn(String tableName) {
        return call.getContext().tables().formatArn(tableName);
    }

    /** Valid only during preparation. Without {@code clientToken}, only the attempts of one call share the result. */
    String createToken(@Nullable String clientToken) {
        if (clientToken != null) {
            if (clientToken.isEmpty() || clientToken.length() > 255) {
                throw new ValidationException("ClientToken must have 1 to 255 characters");
            }
            return "client:" + clientToken;
        }
        long callId = call.getCallId();
        return Long.toHexString(
                callId != Requester.NO_CALL_ID
                        ? callId
                        : call.getContext().loop().random().nextLong());
    }

    /** {@code timeMillis} is that of the items to read, or 0. Tags would only fill the cluster map. */
    BackupJob createJob(
            Kind kind, String token, TableDefinition table, Map<String, String> parameters, long timeMillis) {
        long startMillis = getWallMillis();
        return new BackupJob(
                String.format(
                        Locale.ROOT,
                        "%014d-%08x",
                        startMillis,
                        call.getContext().loop().random().nextInt()),
                kind,
                BackupJob.State.RUNNING,
                token,
                table.withoutDuplicateKeys().withOptions(table.options().withTags(Map.of())),
                parameters,
                startMillis,
                new BackupJob.Progress(timeMillis, 0, 0, 0, 0, "", ""));
    }

    /** Returns the task that passes the job with the token of {@code job} to {@code onStarted}, which another attempt can have started. */
    Runnable createStartTask(BackupJob job, Consumer<BackupJob> onStarted) {
        return () -> call.getCatalog().changeBackups(new BackupCommand.StartJob(job), status -> {
            BackupJob started =
                    getBackups().findJobByToken(job.kind(), job.token()).orElse(null);
            if (started != null && status != MapStatus.UNAUTHORIZED) {
                onStarted.accept(started);
            } else {
                call.sendResponse(describeRefusal(job, status));
            }
        });
    }

    private static Response describeRefusal(BackupJob job, MapStatus status) {
        String name = job.table().name();
        return switch (status) {
            case ALREADY_EXISTS ->
                (job.kind() == Kind.IMPORT ? ApiError.RESOURCE_IN_USE : ApiError.TABLE_ALREADY_EXISTS)
                        .toResponse("Table already exists: " + name);
            case NOT_FOUND ->
                ApiError.BACKUP_NOT_FOUND.toResponse(
                        "Backup not found: " + job.getParameter(BackupJob.SOURCE_BACKUP_ID));
            case LIMIT_EXCEEDED ->
                ApiError.LIMIT_EXCEEDED.toResponse(
                        "The cluster has %d unfinished jobs or %d backups, or its metadata is full"
                                .formatted(BackupChanges.MAX_UNFINISHED_COUNT, BackupChanges.MAX_BACKUP_COUNT));
            case OK -> Failures.REPEATED_CALL;
            default -> Failures.describeStatus(status, "Table: " + name, "");
        };
    }

    /** Runs {@code task} once the cached map meets {@code condition}, or after {@link #MAX_WAIT_MILLIS}. */
    void waitUntil(BooleanSupplier condition, Runnable task) {
        pollCondition(condition, task, MAX_WAIT_MILLIS / POLL_INTERVAL_MILLIS);
    }

    private void pollCondition(BooleanSupplier condition, Runnable task, long remainingCount) {
        if (remainingCount == 0 || condition.getAsBoolean()) {
            task.run();
        } else {
            call.getContext()
                    .database()
                    .scheduleResend(
                            (int) POLL_INTERVAL_MILLIS, () -> pollCondition(condition, task, remainingCount - 1));
        }
    }

    /** Returns the task that responds with the object {@code memberName} for the current state of the job. */
    Runnable createDescribeTask(
            Reference reference, Response notFound, String memberName, BiConsumer<JsonGenerator, BackupJob> writeJob) {
        return () -> call.refreshCatalog(() -> findJob(reference)
                .ifPresentOrElse(job -> respondWithJob(memberName, job, writeJob), () -> call.sendResponse(notFound)));
    }

    void respondWithJob(String memberName, BackupJob job, BiConsumer<JsonGenerator, BackupJob> writeJob) {
        call.respondWithObject(json -> {
            writeJob.accept(json.writeObjectPropertyStart(memberName), job);
            json.writeEndObject();
        });
    }

    /** The members of a response with a page of jobs, and the jobs that its request selects. */
    record Listing(
            Kind kind,
            String listName,
            String tokenName,
            @Nullable String tableName,
            String startId,
            int limit,
            Predicate<BackupJob> filter) {}

    /** Reads a request of ListExports or ListImports. */
    Listing readListing(Kind kind, String listName, String limitName, int maxLimit) {
        JsonReader json = call.getJson();
        String tableName = null;
        String startId = "";
        int limit = maxLimit;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("TableArn")) {
                tableName = call.getContext().tables().resolveName(json.readString());
            } else if (name.equals("NextToken")) {
                startId = parseStartId(json.readString());
            } else if (name.equals(limitName)) {
                limit = json.readInt(1, maxLimit);
            } else {
                throw json.createUnsupportedError();
            }
        }
        return new Listing(kind, listName, "NextToken", tableName, startId, limit, _ -> true);
    }

    /** Returns the task that lists jobs in the order of their ids. The token of the next page is the ARN of the last job. */
    Runnable createListTask(Listing listing, BiConsumer<JsonGenerator, BackupJob> writeSummary) {
        return () -> call.refreshCatalog(() -> call.respondWithObject(json -> {
            List<BackupJob> jobs = getBackups().jobs().stream()
                    .filter(job -> job.kind() == listing.kind
                            && job.state() != BackupJob.State.DELETING
                            && job.id().compareTo(listing.startId) > 0
                            && job.table()
                                    .name()
                                    .equals(Objects.requireNonNullElse(
                                            listing.tableName, job.table().name()))
                            && call.getAccessKey()
                                    .rights()
                                    .coversTable(job.table().name()))
                    .filter(listing.filter)
                    .sorted(Comparator.comparing(BackupJob::id))
                    .toList();
            json.writeArrayPropertyStart(listing.listName);
            jobs.stream().limit(listing.limit).forEach(job -> {
                writeSummary.accept(json.writeStartObject(), job);
                json.writeEndObject();
            });
            json.writeEndArray();
            if (jobs.size() > listing.limit) {
                String arn = formatArn(jobs.get(listing.limit - 1));
                json.writeStringProperty(listing.tokenName, listing.kind == Kind.BACKUP ? arn : padToken(arn));
            }
        }));
    }

    /** Clients refuse a NextToken of imports below 112 characters. */
    private static String padToken(String arn) {
        return "=".repeat(Math.max(0, 112 - arn.length())) + arn;
    }

    static String parseStartId(String token) {
        return token.substring(token.lastIndexOf('/') + 1);
    }

    static String formatStatus(BackupJob job) {
        return job.isFinished() ? job.state().name() : "IN_PROGRESS";
    }

    /** Writes the times and the message of an export or an import. */
    static void writeRun(JsonGenerator json, BackupJob job) {
        writeTime(json, "StartTime", job.startMillis());
        writeTime(json, "EndTime", job.progress().endMillis());
        writeMessage(json, job);
    }

    /** Omits an unknown time. */
    static void writeTime(JsonGenerator json, String name, long wallMillis) {
        if (wallMillis != 0) {
            json.writeNumberProperty(name, BigDecimal.valueOf(wallMillis, 3));
        }
    }

    /** Writes the cause of a failure with DynamoDB's members, or else what an unfinished job waits for. */
    static void writeMessage(JsonGenerator json, BackupJob job) {
        if (job.state() == BackupJob.State.FAILED) {
            json.writeStringProperty("FailureCode", "JobFailed")
                    .writeStringProperty("FailureMessage", job.progress().message());
        } else if (!job.progress().message().isEmpty()) {
            json.writeStringProperty("StatusMessage", job.progress().message());
        }
    }

    private static String formatResourceType(Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }
}
