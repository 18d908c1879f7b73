package wold.gateway.api.table;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.Call;
import wold.gateway.json.JsonReader;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.item.TableOptions;
import wold.item.ValidationException;
import wold.metadata.TableUpdate;

/** The members that CreateTable and UpdateTable share. A value that requests an unsupported feature is refused. */
final class TableSettings {
    private static final String INVOCATION_ID_REQUIRED = "InvocationIdRequired";
    private static final String IDEMPOTENCY_REQUIRED = "IdempotencyRequired";
    private static final String ACCESS_LOGGED = "AccessLogEnabled";

    private final ProvisioningMembers provisioning = new ProvisioningMembers();
    private @Nullable Boolean requiresInvocationId;
    private @Nullable Boolean requiresIdempotency;
    private @Nullable Boolean logsAccess;

    private @Nullable StreamSpecification stream;

    /** Returns null unless the request has that member. */
    @Nullable
    StreamSpecification getStream(String tableName) {
        if (stream != null) {
            stream.checkTableName(tableName);
        }
        return stream;
    }

    boolean enablesAccessLog() {
        return Boolean.TRUE.equals(logsAccess);
    }

    /** Validates the members together. */
    TableUpdate createUpdate(Call call, @Nullable Boolean deletionProtected, @Nullable ConflictMode conflictMode) {
        var update = new TableUpdate.Settings(
                deletionProtected,
                conflictMode,
                requiresInvocationId,
                logsAccess,
                provisioning.resolveChanges(call.getContext().encryptsFiles()));
        return requiresIdempotency == null ? update : new TableUpdate.IdempotencyChange(requiresIdempotency, update);
    }

    /** Includes the tags, so that a backup reads them atomically with the other settings. */
    static void writeOptions(JsonGenerator json, TableDefinition table) {
        TableOptions options = table.options();
        json.writeBooleanProperty(INVOCATION_ID_REQUIRED, options.requiresInvocationId())
                .writeBooleanProperty(ACCESS_LOGGED, options.logsAccess());
        if (options.requiresIdempotency()) {
            json.writeBooleanProperty(IDEMPOTENCY_REQUIRED, true);
        }
        TagRequests.writeTags(json, table);
    }

    /** Reads the current member, which is called {@code name}. */
    void readSetting(JsonReader json, String name) {
        switch (name) {
            case INVOCATION_ID_REQUIRED -> requiresInvocationId = json.readBoolean();
            case IDEMPOTENCY_REQUIRED -> requiresIdempotency = json.readBoolean();
            case ACCESS_LOGGED -> logsAccess = json.readBoolean();
            case "StreamSpecification" -> stream = StreamSpecification.readFrom(json);

            // CreateTable reads its tags and indexes itself. The tags of an existing table change through
            // TagResource.
            case "Tags",
                    "GlobalSecondaryIndexes",
                    "LocalSecondaryIndexes",
                    "GlobalSecondaryIndexUpdates",
                    "ReplicaUpdates" -> {
                json.beginArray();
                if (json.nextElement()) {
                    throw new ValidationException("The parameter " + name + " is not supported, unless it is empty");
                }
            }
            default -> provisioning.readMember(json, name);
        }
    }
}
