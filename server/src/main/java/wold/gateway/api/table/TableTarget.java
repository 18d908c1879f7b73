package wold.gateway.api.table;

import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.Call;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.TableDefinition;
import wold.item.ValidationException;

/**
 * The table that a request changes.
 *
 * @param tableId the {@link TableDefinition#computeUuid} that the table must have, or null for any
 */
public record TableTarget(String name, @Nullable UUID tableId) {
    /** Reads the rest of a request. {@code readOtherMember} gets the name of each member but TableName and TableId. */
    static TableTarget readRequest(Call call, Consumer<String> readOtherMember) {
        JsonReader json = call.getJson();
        String tableName = null;
        UUID tableId = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case "TableId" -> tableId = parseTableId(name, json.readString());
                default -> readOtherMember.accept(name);
            }
        }
        // An invalid name takes precedence over the violations of other members.
        ValidationException error = json.hasViolations() ? json.takeViolations() : null;
        var target = new TableTarget(call.getContext().tables().resolveName(tableName), tableId);
        if (error != null) {
            throw error;
        }
        return target;
    }

    /** Reads a request without other members. */
    static TableTarget readRequest(Call call) {
        return readRequest(call, _ -> {
            throw call.getJson().createUnsupportedError();
        });
    }

    public static UUID parseTableId(String memberName, String text) {
        if (!text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) {
            throw Violations.createError(memberName, text, "be the TableId of a table description");
        }
        return UUID.fromString(text);
    }

    boolean matchesTable(TableDefinition table) {
        return table.name().equals(name) && (tableId == null || tableId.equals(table.computeUuid()));
    }

    String formatSubject() {
        return "Table: " + name + (tableId == null ? "" : " with TableId " + tableId);
    }
}
