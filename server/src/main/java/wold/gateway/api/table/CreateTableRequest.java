package wold.gateway.api.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import wold.gateway.api.Call;
import wold.gateway.api.TableSizes;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.item.TableOptions;
import wold.item.ValidationException;
import wold.metadata.MapStatus;

/** CreateTable. The table serves as soon as the call returns. */
public final class CreateTableRequest implements Runnable {
    private static final int MAX_ATTRIBUTE_NAME_BYTES = 255;
    private static final int MAX_KEY_ATTRIBUTES = 2;
    private static final KeyType[] KEY_TYPES = {KeyType.B, KeyType.N, KeyType.S};

    private final Call call;
    private final TableDefinition definition;

    private enum KeyRole {
        HASH,
        RANGE
    }

    private record Attribute<T>(String name, T property) {}

    public CreateTableRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        String tableName = null;
        List<Attribute<KeyRole>> roles = null;
        List<Attribute<KeyType>> types = null;
        boolean deletionProtected = false;
        Map<String, String> tags = Map.of();
        var settings = new TableSettings();
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case "KeySchema" ->
                    roles = Parameters.readList(
                            json, MAX_KEY_ATTRIBUTES, _ -> readAttribute(json, "KeyType", KeyRole.values()));
                // More definitions than keys usually precede an index, whose refusal is the clearer error.
                case "AttributeDefinitions" ->
                    types = Parameters.readList(
                            json, Parameters.MAX_KEY_COUNT, _ -> readAttribute(json, "AttributeType", KEY_TYPES));
                case "DeletionProtectionEnabled" -> deletionProtected = json.readBoolean();
                case "Tags" -> tags = TagRequests.readTags(json);
                default -> settings.readSetting(json, name);
            }
        }
        Parameters.requireValidMembers(json, tableName);
        if (tableName == null) {
            throw new ValidationException("The parameter 'TableName' is required but was not present in the request");
        }
        tableName = call.getContext().tables().resolveName(tableName);
        roles = Parameters.require(roles, "KeySchema");
        types = Parameters.require(types, "AttributeDefinitions");
        if (roles.size() > types.size()) {
            throw new ValidationException("Invalid KeySchema: Some index key attribute have no definition");
        }
        if (roles.size() < types.size()) {
            throw ValidationException.createForParameter(
                    "Number of attributes in KeySchema does not exactly match number of attributes defined in AttributeDefinitions");
        }
        KeyAttribute partitionKey = createKeyAttribute(roles.getFirst(), KeyRole.HASH, types);
        KeyAttribute sortKey = roles.size() == 1 ? null : createKeyAttribute(roles.getLast(), KeyRole.RANGE, types);
        if (partitionKey.equals(sortKey)) {
            throw new ValidationException(
                    "Both the Hash Key and the Range Key element in the KeySchema have the same name");
        }
        long nowMillis = call.getContext().loop().clock().getWallMillis();
        definition = settings.applyTo(new TableDefinition(
                        0,
                        tableName,
                        partitionKey,
                        sortKey,
                        nowMillis,
                        deletionProtected,
                        null,
                        false,
                        ConflictMode.EXCLUSIVE)
                .withOptions(TableOptions.DEFAULT.withTags(tags)));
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

    private static <T extends Enum<T>> Attribute<T> readAttribute(JsonReader json, String propertyName, T[] constants) {
        json.beginObject();
        String attributeName = null;
        T property = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("AttributeName")) {
                attributeName = readAttributeName(json);
            } else if (name.equals(propertyName)) {
                property = json.readEnum(constants);
            } else {
                throw json.createUnsupportedError();
            }
        }
        return new Attribute<>(
                Parameters.require(attributeName, "AttributeName"), Parameters.require(property, propertyName));
    }

    private static KeyAttribute createKeyAttribute(
            Attribute<KeyRole> key, KeyRole expectedRole, List<Attribute<KeyType>> types) {
        if (key.property() != expectedRole) {
            throw new ValidationException("Invalid KeySchema: The %s KeySchemaElement is not a %s key type"
                    .formatted(expectedRole == KeyRole.HASH ? "first" : "second", expectedRole));
        }
        return types.stream()
                .filter(type -> type.name().equals(key.name()))
                .map(type -> new KeyAttribute(key.name(), type.property()))
                .findFirst()
                .orElseThrow(() -> ValidationException.createForParameter(
                        "Some index key attributes are not defined in AttributeDefinitions. Keys: [%s], AttributeDefinitions: %s"
                                .formatted(
                                        key.name(),
                                        types.stream().map(Attribute::name).toList())));
    }

    @Override
    public void run() {
        TableDefinition[] createdTable = new TableDefinition[1];
        call.getCatalog().createTable(definition, table -> createdTable[0] = table, status -> {
            if (status == MapStatus.OK) {
                TableRequests.respondWithTable(call, "TableDescription", createdTable[0], new TableSizes.Size(0, 0));
            } else {
                TableRequests.respondWithFailure(call, status, definition.name());
            }
        });
    }
}
