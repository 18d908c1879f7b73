package wold.gateway.api.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.api.AccessDeniedException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.table.TableDescriptions;
import wold.gateway.http.Response;
import wold.item.ValidationException;
import wold.metadata.BackupCommand;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.metadata.Backups;
import wold.metadata.MapStatus;
import wold.metadata.rights.Right;

/** The operations of `wold backups` and of the runner: ConfigureBackups, DescribeBackupJobs and UpdateBackupRunner. */
public final class RunnerRequests {
    public static final int MAX_MESSAGE_CHARS = 1_000;

    private static final int MAX_CONFIGURATION_BYTES = 8 << 10;
    private static final Pattern S3_URL =
            Pattern.compile(BackupConfiguration.S3_SCHEME + BucketMembers.BUCKET_NAME + "(/[^/\\p{Cntrl}]+)*");
    private static final Pattern DIRECTORY = Pattern.compile("(?!\\w+://)\\P{Cntrl}+");

    /** Credentials in it would reach the audit log. */
    private static final Pattern ENDPOINT = Pattern.compile("(https?://[\\w.:\\[\\]-]+(/[\\w./-]*)?)?");

    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.UPPER_CAMEL_CASE)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    /** The body of UpdateBackupRunner. It has {@code failure} or {@code job}. The audit log omits the {@code action} REPORT, which changes no state. */
    public record Update(
            String action,
            String failure,
            @JsonSetter(nulls = Nulls.SET) BackupCommand.@Nullable UpdateJob job) {}

    private RunnerRequests() {}

    public static Runnable prepareConfigure(Call call) {
        BackupConfiguration configuration = readBody(call, BackupConfiguration.class);
        // Whoever chooses the destination can read every item there.
        call.requireRight(Right.BACKUP, "configure backups");
        var jobs = new BackupJobs(call);
        jobs.requireVersion();
        if (call.copyBody().length > MAX_CONFIGURATION_BYTES) {
            throw new ValidationException("The configuration exceeds " + MAX_CONFIGURATION_BYTES + " bytes");
        }
        requireMatch(
                configuration.destination().startsWith(BackupConfiguration.S3_SCHEME) ? S3_URL : DIRECTORY,
                "Destination",
                configuration.destination());
        requireMatch(ENDPOINT, "S3Endpoint", configuration.s3Endpoint());
        configuration.buckets().forEach(bucket -> requireMatch(Pattern.compile("[a-z0-9.-]*\\*?"), "Buckets", bucket));
        if (configuration.baseIntervalSeconds() < 0 || configuration.maxMibPerSecond() < 0) {
            throw new ValidationException("BaseIntervalSeconds and MaxMibPerSecond must not be negative");
        }
        for (String name : configuration.nodeNames()) {
            if (jobs.getCatalog().getTopology().getNodes().stream()
                    .noneMatch(node -> node.member().name().equals(name))) {
                throw new ValidationException("The cluster has no node with the name " + name);
            }
        }
        return createChangeTask(call, new BackupCommand.Configure(configuration));
    }

    public static Runnable prepareUpdate(Call call) {
        Update update = readBody(call, Update.class);
        if (!call.getAccessKey()
                .id()
                .equals(call.getContext().catalog().getBackups().runner().getKeyId())) {
            throw new AccessDeniedException(call.getAccessKey(), "act as the runner of the cluster's backups");
        }
        return createChangeTask(call, update.job == null ? new BackupCommand.ReportRunner(update.failure) : update.job);
    }

    /** With {@code UnfinishedOnly}, it lists those jobs with their tables, and the backups that they restore. */
    public static Runnable prepareDescribe(Call call) {
        boolean isUnfinishedOnly = readBody(call, Selection.class).unfinishedOnly;
        var jobs = new BackupJobs(call);
        return () -> call.refreshCatalog(() -> call.respondWithObject(json -> {
            Backups backups = jobs.getBackups();
            backups.findConfiguration(jobs.getCatalog().getTopology())
                    .ifPresent(configuration -> writeRecord(json, "Configuration", configuration));
            json.writeNumberProperty(
                            "RecoveryPeriodInDays",
                            backups.recoveries().stream()
                                    .mapToInt(Backups.Recovery::periodDays)
                                    .max()
                                    .orElse(0))
                    .writeStringProperty("Failure", backups.runner().failure())
                    .writeArrayPropertyStart("Jobs");
            backups.jobs().stream()
                    .filter(job -> !isUnfinishedOnly || !job.isFinished() || backups.isBeingRestored(job.id()))
                    .forEach(job -> writeJob(json, job, isUnfinishedOnly));
            json.writeEndArray();
        }));
    }

    private record Selection(boolean unfinishedOnly) {}

    private static void writeJob(JsonGenerator json, BackupJob job, boolean includesTable) {
        json.writeStartObject()
                .writeStringProperty("Id", job.id())
                .writeStringProperty("Kind", job.kind().name())
                .writeStringProperty("State", job.state().name())
                .writeStringProperty("TableName", job.table().name())
                .writeNumberProperty("StartMillis", job.startMillis());
        writeRecord(json, "Parameters", job.parameters());
        writeRecord(json, "Progress", job.progress());
        if (includesTable) {
            TableDescriptions.writeBackupEntry(json.writeName("Table"), job.table());
        }
        json.writeEndObject();
    }

    private static void writeRecord(JsonGenerator json, String name, Object value) {
        json.writeName(name).writeRawValue(MAPPER.writeValueAsString(value));
    }

    private static <T> T readBody(Call call, Class<T> type) {
        call.getJson().skipBody();
        try {
            return MAPPER.readValue(call.copyBody(), type);
        } catch (JacksonException exception) {
            throw new ValidationException(exception.getOriginalMessage());
        }
    }

    private static void requireMatch(Pattern pattern, String name, String value) {
        if (!pattern.matcher(value).matches()) {
            throw new ValidationException(name + " is \"" + value + "\", expected a match of " + pattern);
        }
    }

    private static Runnable createChangeTask(Call call, BackupCommand command) {
        return () -> call.getCatalog()
                .changeBackups(
                        command,
                        status -> call.sendResponse(
                                status == MapStatus.OK
                                        ? Response.EMPTY_JSON
                                        : Failures.describeStatus(status, "The job in that state", "")));
    }
}
