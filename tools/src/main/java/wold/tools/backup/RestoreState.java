package wold.tools.backup;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.tools.cluster.CommandException;

/**
 * The progress of one table's restore. It is kept in the table {@code TARGET.restoring}, which exists from before the
 * target's creation until the restore is complete, so any machine can resume and any client can see that it is incomplete.
 */
final class RestoreState {
    private static final String SUFFIX = ".restoring";
    private static final int MAX_TABLE_NAME_CHARS = 255;
    private static final String SOURCE_KEY = "source";
    private static final String TARGET_KEY = "target";

    private final ClusterClient cluster;
    private final TableExport export;
    private final String targetName;
    private final String stateTableName;
    private final Map<String, String> values = new ConcurrentHashMap<>();

    /** Progress is recorded for one incarnation of the target, because an operator can delete that between runs. */
    private String targetCreationTime = "";

    RestoreState(ClusterClient cluster, TableExport export, String targetName) {
        this.cluster = cluster;
        this.export = export;
        this.targetName = targetName;
        stateTableName = (targetName.length() + SUFFIX.length() <= MAX_TABLE_NAME_CHARS
                        ? targetName
                        : UUID.nameUUIDFromBytes(targetName.getBytes(StandardCharsets.UTF_8)))
                + SUFFIX;
    }

    /** Throws if the target exists and no earlier restore of this export created it. Changes nothing. */
    void loadState() {
        Map<String, Object> request = new HashMap<>(Map.of("TableName", stateTableName));
        Optional<JsonNode> lastKey;
        do {
            Optional<JsonNode> page = cluster.callUnlessError("Scan", request, "ResourceNotFoundException");
            page.ifPresent(json -> json.path("Items")
                    .forEach(item -> values.put(
                            item.at("/name/S").asString(""), item.at("/value/S").asString(""))));
            lastKey = page.map(json -> json.get("LastEvaluatedKey"));
            lastKey.ifPresent(key -> request.put("ExclusiveStartKey", key));
        } while (lastKey.isPresent());
        if (!values.isEmpty() && !export.computeFingerprint().equals(values.get(SOURCE_KEY))) {
            throw createOtherSourceError();
        }
        if (values.isEmpty() && TableSchema.fetchSchema(cluster, targetName).isPresent()) {
            throw createExistsError();
        }
    }

    void createTables() {
        TableSchema.createWithKeys(stateTableName, List.of(new KeyAttribute("name", TableDefinition.KeyType.S)))
                .createTable(cluster, stateTableName);
        putValue(SOURCE_KEY, export.computeFingerprint());
        export.schema().createTable(cluster, targetName);
        TableSchema target = TableSchema.fetchSchema(cluster, targetName)
                .orElseThrow(
                        () -> new CommandException("table " + targetName + " is being deleted; run the command again"));
        targetCreationTime = target.creationTime();
        String key = TARGET_KEY + "/" + targetCreationTime;
        if (!values.containsKey(key)) {
            boolean hasItems = !cluster.callOperation("Scan", Map.of("TableName", targetName, "Limit", 1))
                    .path("Items")
                    .isEmpty();
            if (hasItems || !target.keys().equals(export.schema().keys())) {
                throw createExistsError();
            }
            putValue(key, "created");
        }
    }

    boolean isLoaded(int fileIndex) {
        return values.containsKey(getFileKey(fileIndex));
    }

    void recordLoaded(int fileIndex) {
        putValue(getFileKey(fileIndex), "loaded");
    }

    void deleteState() {
        cluster.callUnlessError("DeleteTable", Map.of("TableName", stateTableName), "ResourceNotFoundException");
    }

    private String getFileKey(int fileIndex) {
        return TARGET_KEY + "/" + targetCreationTime + "/" + fileIndex;
    }

    /** A value never changes, so only one of two concurrent restores from different sources proceeds. */
    private void putValue(String key, String value) {
        var item = Map.of("name", Map.of("S", key), "value", Map.of("S", value));
        if (new ItemInserter(cluster, stateTableName, "name")
                .insertItems(List.of(JsonFiles.MAPPER.writeValueAsString(item)))
                .isPresent()) {
            throw createOtherSourceError();
        }
        values.put(key, value);
    }

    private CommandException createOtherSourceError() {
        return new CommandException(
                "table %s has an incomplete restore from another backup or with other keys; finish that, or delete the tables %s and %s"
                        .formatted(targetName, targetName, stateTableName));
    }

    private CommandException createExistsError() {
        return new CommandException("table %s already exists; delete it, or pass --table %s:NEW_NAME"
                .formatted(targetName, export.schema().name()));
    }
}
