package wold.gateway.api.table;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.item.ValidationException;

/** Reads, validates and writes the members KeySchema and AttributeDefinitions, for a table and for its indexes. */
final class KeyDefinitions {
    private static final int MAX_KEY_ATTRIBUTES = 2;
    private static final int MAX_GLOBAL_KEYS_PER_ROLE = 4;

    /** The keys of a table, of its local indexes and of its global indexes. */
    private static final int MAX_TYPE_COUNT = MAX_KEY_ATTRIBUTES
            + KeyLayout.MAX_INDEX_NUMBER
            + IndexSpecification.MAX_GLOBAL_INDEXES * 2 * MAX_GLOBAL_KEYS_PER_ROLE;

    private static final KeyType[] KEY_TYPES = {KeyType.B, KeyType.N, KeyType.S};

    enum KeyRole {
        HASH,
        RANGE
    }

    record Attribute<T>(String name, T property) {}

    private KeyDefinitions() {}

    static List<Attribute<KeyRole>> readRoles(JsonReader json) {
        return Parameters.readList(json, MAX_KEY_ATTRIBUTES, _ -> readAttribute(json, "KeyType", KeyRole.values()));
    }

    static List<Attribute<KeyType>> readTypes(JsonReader json) {
        return Parameters.readList(json, MAX_TYPE_COUNT, _ -> readAttribute(json, "AttributeType", KEY_TYPES));
    }

    /** Returns the partition key, and the sort key if there is one. */
    static List<KeyAttribute> resolveKeys(List<Attribute<KeyRole>> roles, List<Attribute<KeyType>> types) {
        KeyAttribute partitionKey = createKeyAttribute(roles.getFirst(), KeyRole.HASH, types);
        if (roles.size() == 1) {
            return List.of(partitionKey);
        }
        KeyAttribute sortKey = createKeyAttribute(roles.getLast(), KeyRole.RANGE, types);
        if (partitionKey.equals(sortKey)) {
            throw new ValidationException(
                    "Both the Hash Key and the Range Key element in the KeySchema have the same name");
        }
        return List.of(partitionKey, sortKey);
    }

    static List<Attribute<KeyRole>> readGlobalRoles(JsonReader json) {
        return Parameters.readList(
                json, 2 * MAX_GLOBAL_KEYS_PER_ROLE, _ -> readAttribute(json, "KeyType", KeyRole.values()));
    }

    static int countPartitionKeys(List<Attribute<KeyRole>> roles) {
        return (int) roles.stream()
                .takeWhile(role -> role.property() == KeyRole.HASH)
                .count();
    }

    /** Returns the partition keys of a global index, and then its sort keys. */
    static List<KeyAttribute> resolveGlobalKeys(List<Attribute<KeyRole>> roles, List<Attribute<KeyType>> types) {
        int partitionKeyCount = countPartitionKeys(roles);
        if (partitionKeyCount == 0 || (partitionKeyCount == 1 && roles.size() <= MAX_KEY_ATTRIBUTES)) {
            return resolveKeys(roles, types);
        }
        if (Math.max(partitionKeyCount, roles.size() - partitionKeyCount) > MAX_GLOBAL_KEYS_PER_ROLE
                || roles.stream().skip(partitionKeyCount).anyMatch(role -> role.property() == KeyRole.HASH)) {
            throw new ValidationException(
                    "Invalid KeySchema: A global index has up to %1$d HASH keys, followed by up to %1$d RANGE keys"
                            .formatted(MAX_GLOBAL_KEYS_PER_ROLE));
        }
        if (roles.stream().map(Attribute::name).distinct().count() < roles.size()) {
            throw new ValidationException("Invalid KeySchema: Two elements have the same name");
        }
        return roles.stream()
                .map(role -> createKeyAttribute(role, role.property(), types))
                .toList();
    }

    static void requireDistinctTypes(List<Attribute<KeyType>> types) {
        Set<String> names = new HashSet<>();
        for (Attribute<KeyType> type : types) {
            if (!names.add(type.name())) {
                throw ValidationException.createForParameter("Attribute Name is duplicated: " + type.name());
            }
        }
    }

    /** Throws if one of {@code types} is repeated, or defines no key of {@code table} or of its indexes. */
    static void requireUsedTypes(TableDefinition table, List<Attribute<KeyType>> types) {
        List<String> usedNames =
                listAllKeys(table).stream().map(KeyAttribute::name).toList();
        if (usedNames.size() < types.size()) {
            throw ValidationException.createForParameter(
                    table.indexes().isEmpty()
                            ? "Number of attributes in KeySchema does not exactly match number of attributes defined in AttributeDefinitions"
                            : "Some AttributeDefinitions are not used. AttributeDefinitions: %s, keys used: %s"
                                    .formatted(
                                            types.stream().map(Attribute::name).toList(), usedNames));
        }
    }

    static void writeRoles(JsonGenerator json, List<KeyAttribute> keys, int partitionKeyCount) {
        json.writeArrayPropertyStart("KeySchema");
        for (int index = 0; index < keys.size(); index++) {
            writeAttribute(json, keys.get(index), "KeyType", index < partitionKeyCount ? KeyRole.HASH : KeyRole.RANGE);
        }
        json.writeEndArray();
    }

    static void writeTypes(JsonGenerator json, TableDefinition table) {
        json.writeArrayPropertyStart("AttributeDefinitions");
        listAllKeys(table).forEach(key -> writeAttribute(json, key, "AttributeType", key.type()));
        json.writeEndArray();
    }

    static List<Attribute<KeyType>> listTypes(TableDefinition table) {
        return listAllKeys(table).stream()
                .map(key -> new Attribute<>(key.name(), key.type()))
                .toList();
    }

    private static List<KeyAttribute> listAllKeys(TableDefinition table) {
        return Stream.concat(
                        table.listKeys().stream(), table.indexes().stream().flatMap(index -> index.listKeys().stream()))
                .distinct()
                .toList();
    }

    private static void writeAttribute(JsonGenerator json, KeyAttribute key, String propertyName, Enum<?> property) {
        json.writeStartObject()
                .writeStringProperty("AttributeName", key.name())
                .writeStringProperty(propertyName, property.name())
                .writeEndObject();
    }

    private static <T extends Enum<T>> Attribute<T> readAttribute(JsonReader json, String propertyName, T[] constants) {
        json.beginObject();
        String attributeName = null;
        T property = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("AttributeName")) {
                attributeName = CreateTableRequest.readAttributeName(json);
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
}
