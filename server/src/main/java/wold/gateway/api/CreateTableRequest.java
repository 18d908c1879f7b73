package wold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.item.ValidationException;
import wold.placement.catalog.Catalog;

/** CreateTable. The table serves as soon as the call returns. */
final class CreateTableRequest implements Runnable {
    private static final int MAX_ATTRIBUTE_NAME_BYTES = 255;
    private static final int MAX_KEY_ATTRIBUTES = 2;

    private final Call call;
    private final TableDefinition definition;

    private enum KeyRole {
        HASH,
        RANGE
    }

    /** Stock tools always send one of these. No table has a throughput limit under either. */
    private enum BillingMode {
        PAY_PER_REQUEST,
        PROVISIONED
    }

    private record Attribute<T>(String name, T property) {}

    CreateTableRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        String tableName = null;
        List<Attribute<KeyRole>> roles = null;
        List<Attribute<KeyType>> types = null;
        boolean deletionProtected = false;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case "KeySchema" ->
                    roles = Parameters.readList(
                            json, name, MAX_KEY_ATTRIBUTES, _ -> readAttribute(json, "KeyType", KeyRole.values()));
                // More definitions than keys usually precede an index, whose refusal is the clearer error.
                case "AttributeDefinitions" ->
                    types = Parameters.readList(
                            json,
                            name,
                            Parameters.MAX_KEY_COUNT,
                            _ -> readAttribute(json, "AttributeType", KeyType.values()));
                case "DeletionProtectionEnabled" -> deletionProtected = json.readBoolean();
                case "BillingMode" -> json.readEnum(BillingMode.values());
                case "ProvisionedThroughput" -> readThroughput(json);
                default -> throw json.createUnsupportedError();
            }
        }
        tableName = Tables.parseName(tableName);
        roles = Parameters.require(roles, "KeySchema");
        types = Parameters.require(types, "AttributeDefinitions");
        if (roles.size() != types.size()) {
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
        definition =
                new TableDefinition(0, tableName, partitionKey, sortKey, nowMillis, deletionProtected, null, false);
    }

    /** Reads the name of a key attribute or of the time-to-live attribute. */
    static String readAttributeName(JsonReader json) {
        String name = json.readString();
        int length = name.getBytes(UTF_8).length;
        if (length < 1 || length > MAX_ATTRIBUTE_NAME_BYTES) {
            throw new ValidationException(
                    "AttributeName must have 1 to " + MAX_ATTRIBUTE_NAME_BYTES + " bytes of UTF-8, got " + length);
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

    private static void readThroughput(JsonReader json) {
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            if (!name.equals("ReadCapacityUnits") && !name.equals("WriteCapacityUnits")) {
                throw json.createUnsupportedError();
            }
            json.readInt(0, Integer.MAX_VALUE);
        }
    }

    private static KeyAttribute createKeyAttribute(
            Attribute<KeyRole> key, KeyRole expectedRole, List<Attribute<KeyType>> types) {
        if (key.property() != expectedRole) {
            throw new ValidationException(
                    "Invalid KeySchema: the KeyType of " + key.name() + " must be " + expectedRole);
        }
        return types.stream()
                .filter(type -> type.name().equals(key.name()))
                .map(type -> new KeyAttribute(key.name(), type.property()))
                .findFirst()
                .orElseThrow(() -> ValidationException.createForParameter(
                        "The key attribute " + key.name() + " is not defined in AttributeDefinitions"));
    }

    @Override
    public void run() {
        call.getContext().catalog().createTable(definition, status -> {
            if (status == Catalog.Status.OK) {
                TableRequests.respondWithTable(call, "TableDescription", definition);
            } else {
                TableRequests.respondWithFailure(call, status, definition.name());
            }
        });
    }
}
