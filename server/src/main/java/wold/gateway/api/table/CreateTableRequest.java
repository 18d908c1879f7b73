package wold.gateway.api.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.Call;
import wold.gateway.api.TableSizes;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.table.KeyDefinitions.Attribute;
import wold.gateway.api.table.KeyDefinitions.KeyRole;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.item.TableOptions;
import wold.item.ValidationException;
import wold.metadata.MapStatus;
import wold.metadata.TableUpdate;

/** CreateTable. The table serves as soon as the call returns. */
public final class CreateTableRequest implements Runnable {
    private static final int MAX_ATTRIBUTE_NAME_BYTES = 255;

    private final Call call;
    private final TableDefinition definition;
    private final @Nullable StreamSpecification stream;

    public CreateTableRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        String tableName = null;
        List<Attribute<KeyRole>> roles = null;
        List<Attribute<KeyType>> types = null;
        List<IndexSpecification> indexes = new ArrayList<>();
        boolean deletionProtected = false;
        Map<String, String> tags = Map.of();
        var settings = new TableSettings();
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case "KeySchema" -> roles = KeyDefinitions.readRoles(json);
                case "AttributeDefinitions" -> types = KeyDefinitions.readTypes(json);
                case IndexSpecification.LOCAL_LIST_NAME, IndexSpecification.GLOBAL_LIST_NAME ->
                    indexes.addAll(IndexSpecification.readIndexes(json, name));
                case "DeletionProtectionEnabled" -> deletionProtected = json.readBoolean();
                case "Tags" -> tags = TagRequests.readTags(json);
                default -> settings.readSetting(json, name);
            }
        }
        if (json.hasViolations()) {
            ValidationException error = json.takeViolations(List.of("globalSecondaryIndexes", "localSecondaryIndexes"));
            if (tableName != null) {
                call.getContext().tables().parseNameInScope(tableName);
            }
            throw error;
        }
        if (tableName == null) {
            throw new ValidationException("The parameter 'TableName' is required but was not present in the request");
        }
        tableName = call.getContext().tables().resolveName(tableName);
        roles = Parameters.require(roles, "KeySchema");
        types = Parameters.require(types, "AttributeDefinitions");
        TableUpdate options = settings.createUpdate(call, null, null);
        if (roles.size() > types.size()) {
            throw new ValidationException("Invalid KeySchema: Some index key attribute have no definition");
        }
        List<KeyAttribute> keys = KeyDefinitions.resolveKeys(roles, types);
        stream = settings.getStream(tableName);
        if (stream != null) {
            stream.checkForNewTable();
        }
        long nowMillis = call.getContext().loop().clock().getWallMillis();
        definition = options.applyTo(new TableDefinition(
                        0,
                        tableName,
                        keys.getFirst(),
                        keys.size() == 1 ? null : keys.getLast(),
                        nowMillis,
                        deletionProtected,
                        null,
                        false,
                        ConflictMode.EXCLUSIVE)
                .withIndexes(IndexSpecification.resolveIndexes(indexes, keys, types))
                .withOptions(TableOptions.DEFAULT.withTags(tags).withIdempotencyRequired(true)));
        KeyDefinitions.requireUsedTypes(definition, types);
    }

    /** Reads the name of a key attribute or of the time-to-live attribute. */
    static String readAttributeName(JsonReader json) {
        int offset = json.findNextToken();
        String name = json.readString();
        int length = name.getBytes(UTF_8).length;
        if (length < 1 || length > MAX_ATTRIBUTE_NAME_BYTES) {
            json.addViolation(offset, name, Violations.formatLengthConstraint(length, 1, MAX_ATTRIBUTE_NAME_BYTES));
        }
        return name;
    }

    TableDefinition getDefinition() {
        return definition;
    }

    boolean hasStream() {
        return stream != null && stream.view() != null;
    }

    @Override
    public void run() {
        TableDefinition[] createdTable = new TableDefinition[1];
        call.getCatalog()
                .createTable(
                        definition, stream == null ? null : stream.view(), table -> createdTable[0] = table, status -> {
                            if (status == MapStatus.OK) {
                                TableRequests.respondWithTable(
                                        call,
                                        "TableDescription",
                                        createdTable[0],
                                        createdTable[0].listKeySpaceIds().stream()
                                                .collect(Collectors.toMap(id -> id, _ -> new TableSizes.Size(0, 0))));
                            } else {
                                TableRequests.respondWithFailure(call, status, definition.name());
                            }
                        });
    }
}
