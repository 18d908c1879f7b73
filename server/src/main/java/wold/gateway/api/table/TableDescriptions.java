package wold.gateway.api.table;

import java.math.BigDecimal;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.TableSizes;
import wold.item.TableDefinition;

/** Writes the members that describe a table's definition. */
public final class TableDescriptions {
    private TableDescriptions() {}

    /** Writes an object with all that a backup or an archive keeps of a table, in any state. */
    public static void writeBackupEntry(JsonGenerator json, TableDefinition table) {
        json.writeStartObject().writeNumberProperty("TableNumber", table.id());
        if (table.timeToLiveAttribute() != null) {
            json.writeStringProperty("TimeToLiveAttributeName", table.timeToLiveAttribute());
        }
        writeDefinition(json, table.withoutDuplicateKeys(), null, Map.of());
        if (table.history().restored()) {
            json.writeObjectPropertyStart("RestoreSummary").writeEndObject();
        }
        json.writeEndObject();
    }

    /** The indexes get no ARN if {@code tableArn} is null. */
    static void writeDefinition(
            JsonGenerator json,
            TableDefinition table,
            @Nullable String tableArn,
            Map<Integer, TableSizes.Size> sizesByKeySpace) {
        BigDecimal creationSeconds = BigDecimal.valueOf(table.creationMillis(), 3);
        json.writeStringProperty("TableName", table.name())
                .writeNumberProperty("CreationDateTime", creationSeconds)
                .writeBooleanProperty("DeletionProtectionEnabled", table.deletionProtected())
                .writeStringProperty("ConflictMode", table.conflictMode().name())
                .writeNumberProperty("SettingsVersion", table.history().settingsVersion());
        // The target of a restore gets its id later.
        if (table.id() != 0) {
            json.writeStringProperty("TableId", table.computeUuid().toString());
        }
        KeyDefinitions.writeRoles(json, table.listKeys(), 1);
        KeyDefinitions.writeTypes(json, table);
        IndexSpecification.writeIndexes(json, table, tableArn, sizesByKeySpace);
        TableSizes.Size size = sizesByKeySpace.get(table.id());
        if (size != null) {
            json.writeNumberProperty("ItemCount", size.itemCount())
                    .writeNumberProperty("TableSizeBytes", size.byteCount());
        }
        TableSettings.writeOptions(json, table);
        ProvisioningMembers.writeTableMembers(json, table.options().provisioning(), creationSeconds);
    }
}
