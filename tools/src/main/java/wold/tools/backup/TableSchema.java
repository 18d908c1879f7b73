package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.tools.cluster.CommandException;

/**
 * What a restore needs to create a table.
 *
 * @param keys the partition key, and the sort key if there is one
 * @param creationTime distinguishes the table from others that had its name
 * @param tableId identifies the table, also after its publication; absent in a backup of release 0.2.0
 * @param restored whether a restore published the table; null if unknown
 * @param settingsVersion the number of changes of the settings; absent in a backup of release 0.2.0
 * @param options further members of CreateTable; absent in a backup of a release before 0.4.0
 */
public record TableSchema(
        String name,
        List<KeyAttribute> keys,
        String creationTime,

        @JsonProperty(required = true) @JsonSetter(nulls = Nulls.SET) @Nullable
        String conflictMode,

        @JsonProperty(required = true) @JsonSetter(nulls = Nulls.SET) @Nullable
        String timeToLiveAttribute,

        @JsonProperty(required = true) boolean deletionProtected,
        @JsonSetter(nulls = Nulls.SET) @Nullable String tableId,
        @JsonSetter(nulls = Nulls.SET) @Nullable Boolean restored,
        @JsonSetter(nulls = Nulls.SET) @Nullable Integer settingsVersion,
        @JsonSetter(nulls = Nulls.SET) @Nullable Map<String, JsonNode> options) {
    private static final String IDEMPOTENCY_REQUIRED = "IdempotencyRequired";
    private static final List<String> OPTION_NAMES =
            List.of("AccessLogEnabled", "InvocationIdRequired", IDEMPOTENCY_REQUIRED, "Tags");
    static final String ENCRYPTION_OPTION = "SSESpecification";
    static final String LOCAL_INDEXES = "LocalSecondaryIndexes";
    private static final String INDEX_CREATIONS = "GlobalSecondaryIndexCreations";
    private static final String NOT_FOUND = "ResourceNotFoundException";

    static TableSchema createWithKeys(String name, List<KeyAttribute> keys) {
        return createWithTableId(name, keys, null);
    }

    static TableSchema createWithTableId(String name, List<KeyAttribute> keys, @Nullable String tableId) {
        return new TableSchema(name, keys, "", null, null, false, tableId, null, null, null);
    }

    /** Returns nothing if the table is absent, or is being created or deleted. */
    static Optional<TableSchema> fetchSchema(ClusterClient cluster, String name) {
        Map<String, String> request = Map.of("TableName", name);
        return cluster.callUnlessError("DescribeTable", request, NOT_FOUND)
                .map(response -> response.path("Table"))
                .filter(table -> List.of("ACTIVE", "UPDATING")
                        .contains(table.path("TableStatus").asString()))
                .flatMap(table -> cluster.callUnlessError("DescribeTimeToLive", request, NOT_FOUND)
                        .map(timeToLive -> parseSchema(table, timeToLive.at("/TimeToLiveDescription/AttributeName"))));
    }

    /** Returns a list of tables in the description of a snapshot or an archive, by their numbers. */
    public static SortedMap<Integer, TableSchema> parseTables(JsonNode list) {
        SortedMap<Integer, TableSchema> tables = new TreeMap<>();
        for (JsonNode table : list) {
            tables.put(table.path("TableNumber").asInt(), parseTable(table));
        }
        return tables;
    }

    /** Parses one element of the list of {@link #parseTables}. */
    public static TableSchema parseTable(JsonNode table) {
        return parseSchema(table, table.path("TimeToLiveAttributeName"));
    }

    private static TableSchema parseSchema(JsonNode table, JsonNode timeToLiveAttribute) {
        return new TableSchema(
                table.path("TableName").asString(),
                table.path("KeySchema")
                        .valueStream()
                        .map(key ->
                                findAttribute(table, key.path("AttributeName").asString()))
                        .toList(),
                table.path("CreationDateTime").asString(),
                table.path("ConflictMode").stringValue(null),
                timeToLiveAttribute.stringValue(null),
                table.path("DeletionProtectionEnabled").asBoolean(),
                table.path("TableId").stringValue(null),
                table.has("RestoreSummary"),
                table.path("SettingsVersion").asInt(0),
                readOptions(table.deepCopy()));
    }

    private static Map<String, JsonNode> readOptions(JsonNode table) {
        Map<String, JsonNode> options = new HashMap<>(readThroughputs(table));
        Stream.of(table.path("BillingModeSummary"), table.path("TableClassSummary"))
                .flatMap(summary -> summary.properties().stream())
                .filter(member -> member.getValue().isString())
                .forEach(member -> options.put(member.getKey(), member.getValue()));
        if (table.has("SSEDescription")) {
            options.put(ENCRYPTION_OPTION, JsonNodeFactory.instance.objectNode().put("Enabled", true));
        }
        OPTION_NAMES.stream().filter(table::has).forEach(option -> options.put(option, table.get(option)));
        if (table.has(GlobalIndexes.LIST_NAME)) {
            options.put(INDEX_CREATIONS, GlobalIndexes.extractRequests(table));
        }
        if (table.has(LOCAL_INDEXES)) {
            table.get(LOCAL_INDEXES)
                    .forEach(index -> ((ObjectNode) index).retain("IndexName", "KeySchema", "Projection"));
            List.of(LOCAL_INDEXES, "AttributeDefinitions").forEach(option -> options.put(option, table.get(option)));
        }
        return options;
    }

    /** Returns the throughputs in the description of a table or index, without the members that a request cannot have. */
    static Map<String, JsonNode> readThroughputs(JsonNode description) {
        Map<String, JsonNode> throughputs = new HashMap<>();
        description.forEachEntry((member, value) -> {
            if (member.endsWith("Throughput")) {
                throughputs.put(member, ((ObjectNode) value).remove(List.of("Status", "NumberOfDecreasesToday")));
            }
        });
        return throughputs;
    }

    /** Returns the result of {@link GlobalIndexes#extractRequests}. */
    Iterable<JsonNode> listIndexCreations() {
        return options != null && options.containsKey(INDEX_CREATIONS) ? options.get(INDEX_CREATIONS) : List.of();
    }

    /** What determines the contents and the constraint of an index. */
    record IndexDefinition(List<KeyAttribute> keys, JsonNode projection, boolean isUnique, boolean isLocal) {}

    /** Returns the global and local indexes by their names. */
    Map<String, IndexDefinition> getIndexDefinitions() {
        Map<String, IndexDefinition> indexByName = new TreeMap<>();
        for (JsonNode request : listIndexCreations()) {
            JsonNode index = request.at("/GlobalSecondaryIndexUpdates/0/Create");
            indexByName.put(index.path("IndexName").asString(), parseIndex(request, index, false));
        }
        if (options != null && options.containsKey(LOCAL_INDEXES)) {
            JsonNode request = JsonNodeFactory.instance.objectNode().setAll(options);
            for (JsonNode index : request.path(LOCAL_INDEXES)) {
                indexByName.put(index.path("IndexName").asString(), parseIndex(request, index, true));
            }
        }
        return indexByName;
    }

    /** {@code request} has the definitions of the key attributes of {@code index}. */
    private static IndexDefinition parseIndex(JsonNode request, JsonNode index, boolean isLocal) {
        return new IndexDefinition(
                index.path("KeySchema").findValuesAsString("AttributeName").stream()
                        .map(attributeName -> findAttribute(request, attributeName))
                        .toList(),
                index.path("Projection"),
                index.path("Unique").asBoolean(false),
                isLocal);
    }

    boolean requiresIdempotency() {
        return options != null && options.containsKey(IDEMPOTENCY_REQUIRED);
    }

    /**
     * Returns this schema with those settings and indexes of {@code replaced} that it does not define. An export defines only keys, and a
     * backup of a release before 0.4.0 has no options.
     */
    TableSchema withDefaultsOf(TableSchema replaced) {
        if (options != null) {
            return this;
        }
        if (!keys.equals(replaced.keys) && !replaced.getIndexDefinitions().isEmpty()) {
            throw new CommandException(
                    "table %s has other keys than the input, which therefore cannot keep its indexes %s; correct the keys, or delete the table"
                            .formatted(
                                    replaced.name,
                                    replaced.getIndexDefinitions().keySet()));
        }
        return new TableSchema(
                name,
                keys,
                creationTime,
                conflictMode == null ? replaced.conflictMode : conflictMode,
                describesExport() ? replaced.timeToLiveAttribute : timeToLiveAttribute,
                deletionProtected,
                tableId,
                restored,
                settingsVersion,
                replaced.options);
    }

    /** Keeps what identifies the items' history. */
    TableSchema withDefinitionOf(TableSchema target) {
        return new TableSchema(
                name,
                keys,
                creationTime,
                target.conflictMode,
                target.timeToLiveAttribute,
                target.deletionProtected,
                tableId,
                restored,
                settingsVersion,
                target.options);
    }

    private boolean describesExport() {
        return creationTime.isEmpty();
    }

    TableSchema withoutEncryptionSetting() {
        return options == null ? this : copyWithoutOption(ENCRYPTION_OPTION, timeToLiveAttribute);
    }

    public TableSchema withoutTimeToLiveAndGlobalIndexes() {
        return copyWithoutOption(INDEX_CREATIONS, null);
    }

    private TableSchema copyWithoutOption(String option, @Nullable String newTimeToLiveAttribute) {
        Map<String, JsonNode> keptOptions = new HashMap<>(options == null ? Map.of() : options);
        keptOptions.remove(option);
        return new TableSchema(
                name,
                keys,
                creationTime,
                conflictMode,
                newTimeToLiveAttribute,
                deletionProtected,
                tableId,
                restored,
                settingsVersion,
                keptOptions);
    }

    static List<String> listTableNames(ClusterClient cluster) {
        List<String> names = new ArrayList<>();
        JsonNode page;
        do {
            page = cluster.callOperation(
                    "ListTables", names.isEmpty() ? Map.of() : Map.of("ExclusiveStartTableName", names.getLast()));
            page.path("TableNames").forEach(name -> names.add(name.asString()));
        } while (page.has("LastEvaluatedTableName"));
        return names;
    }

    /** Creates a table with these keys and options, unless {@code targetName} exists. */
    void createTable(ClusterClient cluster, String targetName) {
        Map<String, Object> request = new HashMap<>(Map.of(
                "TableName",
                targetName,
                "AttributeDefinitions",
                keys.stream()
                        .map(key -> Map.of("AttributeName", key.name(), "AttributeType", key.type()))
                        .toList(),
                "KeySchema",
                IntStream.range(0, keys.size())
                        .mapToObj(index -> Map.of(
                                "AttributeName", keys.get(index).name(), "KeyType", index == 0 ? "HASH" : "RANGE"))
                        .toList()));
        if (options != null) {
            options.forEach(request::putIfAbsent);
            request.remove(INDEX_CREATIONS);
            // It is the default.
            request.remove(IDEMPOTENCY_REQUIRED);
            // These include the keys of the indexes.
            request.compute(
                    "AttributeDefinitions",
                    (member, tableKeys) -> options.containsKey(member) ? options.get(member) : tableKeys);
        }
        cluster.callUnlessError("CreateTable", request, "ResourceInUseException");
        // A table of a backup keeps its behavior. CreateTable cannot say so, because release 0.4.0 rejects the member.
        if ((options != null || !describesExport())
                && !requiresIdempotency()
                && cluster.callOperation("DescribeTable", Map.of("TableName", targetName))
                        .path("Table")
                        .has(IDEMPOTENCY_REQUIRED)) {
            cluster.callOperation("UpdateTable", Map.of("TableName", targetName, IDEMPOTENCY_REQUIRED, false));
        }
    }

    /** Returns the element of a PublishTables request that gives a staging table these settings. {@code epoch} is that of the backup. */
    Map<String, Object> createPublication(
            TableSchema staging, String targetName, int epoch, @Nullable String replacedTableId) {
        Map<String, Object> publication = new HashMap<>(Map.of(
                "StagingTableName",
                staging.name(),
                "StagingTableId",
                Objects.requireNonNull(staging.tableId()),
                "TableName",
                targetName,
                "DeletionProtectionEnabled",
                deletionProtected));
        if (replacedTableId != null) {
            publication.put("ReplacedTableId", replacedTableId);
        }
        if (conflictMode != null) {
            publication.put("ConflictMode", conflictMode);
        }
        if (timeToLiveAttribute != null) {
            publication.put("TimeToLiveAttributeName", timeToLiveAttribute);
        }
        if (tableId != null) {
            publication.putAll(Map.of("SourceTableId", tableId, "Epoch", epoch));
        }
        return publication;
    }

    /** Returns whether the items may have been written under {@code otherName}, from which a restore may have renamed them. */
    boolean mayHaveHadName(String otherName) {
        return name.equals(otherName) || restored == null || restored;
    }

    private static KeyAttribute findAttribute(JsonNode table, String name) {
        return table.path("AttributeDefinitions")
                .valueStream()
                .filter(attribute -> attribute.path("AttributeName").asString().equals(name))
                .map(attribute -> new KeyAttribute(
                        name,
                        TableDefinition.KeyType.valueOf(
                                attribute.path("AttributeType").asString())))
                .findFirst()
                .orElseThrow();
    }
}
