package wold.gateway.api.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.TableSizes;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.table.KeyDefinitions.Attribute;
import wold.gateway.api.table.KeyDefinitions.KeyRole;
import wold.gateway.json.JsonReader;
import wold.item.IndexDefinition;
import wold.item.IndexDefinition.Projection;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.item.ValidationException;

/** One element of LocalSecondaryIndexes, as CreateTable reads it. */
record IndexSpecification(String name, List<Attribute<KeyRole>> roles, ProjectionMembers projection) {
    static final String LIST_NAME = "LocalSecondaryIndexes";

    private static final int MAX_INCLUDED_ATTRIBUTES = 20;

    record ProjectionMembers(@Nullable Projection type, List<String> includedAttributes) {}

    static List<IndexSpecification> readIndexes(JsonReader json) {
        List<IndexSpecification> indexes = new ArrayList<>();
        json.beginArray();
        while (json.nextElement()) {
            if (indexes.size() == KeyLayout.MAX_INDEX_NUMBER) {
                throw ValidationException.createForParameter(
                        "Number of LocalSecondaryIndexes exceeds per-table limit of " + KeyLayout.MAX_INDEX_NUMBER);
            }
            indexes.add(readIndex(json, LIST_NAME + "." + (indexes.size() + 1) + ".member."));
        }
        return indexes;
    }

    /** Validates {@code specifications} for a table with {@code tableKeys}. */
    static List<IndexDefinition> resolveIndexes(
            List<IndexSpecification> specifications, List<KeyAttribute> tableKeys, List<Attribute<KeyType>> types) {
        List<IndexDefinition> indexes = new ArrayList<>();
        for (IndexSpecification specification : specifications) {
            if (indexes.stream().anyMatch(index -> index.name().equals(specification.name))) {
                throw ValidationException.createForParameter("Duplicate index name: " + specification.name);
            }
            indexes.add(specification.resolveIndex(indexes.size() + 1, tableKeys, types));
        }
        return List.copyOf(indexes);
    }

    /** Writes the member of a table's description. An index that {@code sizesByKeySpace} lacks gets no size. */
    static void writeIndexes(
            JsonGenerator json, TableDefinition table, String tableArn, Map<Integer, TableSizes.Size> sizesByKeySpace) {
        if (table.indexes().isEmpty()) {
            return;
        }
        json.writeArrayPropertyStart(LIST_NAME);
        for (IndexDefinition index : table.indexes()) {
            json.writeStartObject()
                    .writeStringProperty("IndexName", index.name())
                    .writeStringProperty("IndexArn", tableArn + "/index/" + index.name());
            KeyDefinitions.writeRoles(
                    json, index.listKeys(), index.partitionKeys().size());
            json.writeObjectPropertyStart("Projection")
                    .writeStringProperty("ProjectionType", index.projection().name());
            if (index.projection() == Projection.INCLUDE) {
                json.writeArrayPropertyStart("NonKeyAttributes");
                index.includedAttributes().forEach(json::writeString);
                json.writeEndArray();
            }
            json.writeEndObject();
            TableSizes.Size size = sizesByKeySpace.get(KeyLayout.getKeySpaceId(table.id(), index.number()));
            if (size != null) {
                json.writeNumberProperty("ItemCount", size.itemCount())
                        .writeNumberProperty("IndexSizeBytes", size.byteCount());
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private static IndexSpecification readIndex(JsonReader json, String pathPrefix) {
        String indexName = null;
        List<Attribute<KeyRole>> roles = null;
        ProjectionMembers projection = null;
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "IndexName" -> indexName = Tables.readIndexName(json);
                case "KeySchema" -> roles = KeyDefinitions.readRoles(json);
                case "Projection" -> projection = readProjection(json);
                default -> throw json.createUnsupportedError();
            }
        }
        return new IndexSpecification(
                Parameters.require(indexName, pathPrefix + "indexName"),
                Parameters.require(roles, pathPrefix + "keySchema"),
                Parameters.require(projection, pathPrefix + "projection"));
    }

    private static ProjectionMembers readProjection(JsonReader json) {
        Projection type = null;
        List<String> includedAttributes = List.of();
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "ProjectionType" -> type = json.readEnum(Projection.values());
                case "NonKeyAttributes" ->
                    includedAttributes =
                            Parameters.readList(json, MAX_INCLUDED_ATTRIBUTES, CreateTableRequest::readAttributeName);
                default -> throw json.createUnsupportedError();
            }
        }
        return new ProjectionMembers(type, List.copyOf(includedAttributes));
    }

    private IndexDefinition resolveIndex(int number, List<KeyAttribute> tableKeys, List<Attribute<KeyType>> types) {
        if (tableKeys.size() == 1) {
            throw ValidationException.createForParameter(
                    "Table KeySchema does not have a range key, which is required when specifying a LocalSecondaryIndex");
        }
        List<KeyAttribute> keys = KeyDefinitions.resolveKeys(roles, types);
        if (keys.size() == 1) {
            throw ValidationException.createForParameter(
                    "Index KeySchema does not have a range key for index: " + name);
        }
        if (!keys.getFirst().equals(tableKeys.getFirst())) {
            throw ValidationException.createForParameter(
                    "Index KeySchema does not have the same leading hash key as table KeySchema for index: %s. index hash key: %s, table hash key: %s"
                            .formatted(
                                    name,
                                    keys.getFirst().name(),
                                    tableKeys.getFirst().name()));
        }
        Projection type = projection.type();
        List<String> included = projection.includedAttributes();
        if (type == null) {
            throw ValidationException.createForParameter("Unknown ProjectionType: null");
        }
        if ((type == Projection.INCLUDE) == included.isEmpty()) {
            throw ValidationException.createForParameter("ProjectionType is " + type + ", but NonKeyAttributes is "
                    + (included.isEmpty() ? "not specified" : "specified"));
        }
        if (Set.copyOf(included).size() < included.size()) {
            throw ValidationException.createForParameter("Duplicate element in NonKeyAttributes of index: " + name);
        }
        return new IndexDefinition(number, name, List.of(keys.getFirst()), List.of(keys.getLast()), type, included);
    }
}
