package wold.gateway.api.table;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.Call;
import wold.item.Provisioning;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.BackupJob;

/** Reads and describes the table of a {@link BackupJob}. */
public final class JobTables {
    private JobTables() {}

    /** Reads an object with the members of CreateTable that an import has. */
    public static TableDefinition readCreationParameters(Call call) {
        call.getJson().beginObject();
        var request = new CreateTableRequest(call);
        if (request.hasStream() || !request.getDefinition().options().tags().isEmpty()) {
            throw new ValidationException("TableCreationParameters cannot have a StreamSpecification or Tags");
        }
        return request.getDefinition();
    }

    public static void writeCreationParameters(JsonGenerator json, TableDefinition table) {
        writeKeysAndBilling(json.writeStringProperty("TableName", table.name()), table);
        KeyDefinitions.writeTypes(json, table);
        writeIndexes(json, table);
    }

    public static void writeKeysAndBilling(JsonGenerator json, TableDefinition table) {
        Provisioning provisioning = table.options().provisioning();
        KeyDefinitions.writeRoles(json, table.listKeys(), 1);
        json.writeStringProperty("BillingMode", provisioning.hasCapacityUnits() ? "PROVISIONED" : "PAY_PER_REQUEST");
        ProvisioningMembers.writeThroughputs(json, provisioning, provisioning);
    }

    public static void writeIndexes(JsonGenerator json, TableDefinition table) {
        IndexSpecification.writeIndexes(json, table, null, Map.of());
    }

    /** Describes the table that a restore or an import has yet to publish. */
    public static void respondWithTarget(Call call, String memberName, BackupJob job) {
        String tableArn = call.getContext().tables().formatArn(job.table().name());
        call.respondWithObject(json -> {
            json.writeObjectPropertyStart(memberName)
                    .writeStringProperty("TableArn", tableArn)
                    .writeStringProperty(
                            "TableStatus", job.state() == BackupJob.State.DELETING ? "DELETING" : "CREATING");
            TableDescriptions.writeDefinition(json, job.table(), tableArn, Map.of());
            if (job.kind() != BackupJob.Kind.IMPORT) {
                writeSource(json.writeObjectPropertyStart("RestoreSummary"), call, job);
                json.writeBooleanProperty("RestoreInProgress", true).writeEndObject();
            }
            json.writeEndObject();
        });
    }

    /** Only the job of a restore has its source and its time, so they are omitted for a command's, and once the job is no longer listed. */
    static void writeCompletedRestore(JsonGenerator json, Call call, TableDefinition table) {
        if (!table.history().restored()) {
            return;
        }
        json.writeObjectPropertyStart("RestoreSummary");
        call.getContext().catalog().getBackups().jobs().stream()
                .filter(job -> job.getParameter(BackupJob.TARGET_TABLE_NUMBER).equals(Integer.toString(table.id())))
                .findFirst()
                .ifPresent(job -> writeSource(json, call, job));
        json.writeBooleanProperty("RestoreInProgress", false).writeEndObject();
    }

    private static void writeSource(JsonGenerator json, Call call, BackupJob job) {
        json.writeStringProperty("SourceTableArn", formatSourceArn(call, job))
                .writeNumberProperty(
                        "RestoreDateTime", BigDecimal.valueOf(job.progress().timeMillis(), 3));
        String backupArn = findSourceBackupArn(call, job);
        if (backupArn != null) {
            json.writeStringProperty("SourceBackupArn", backupArn);
        }
    }

    public static @Nullable String findSourceBackupArn(Call call, BackupJob job) {
        return job.kind() == BackupJob.Kind.RESTORE_BACKUP
                ? formatSourceArn(call, job) + "/backup/" + job.getParameter(BackupJob.SOURCE_BACKUP_ID)
                : null;
    }

    private static String formatSourceArn(Call call, BackupJob job) {
        return call.getContext().tables().formatArn(job.getParameter(BackupJob.SOURCE_TABLE_NAME));
    }
}
